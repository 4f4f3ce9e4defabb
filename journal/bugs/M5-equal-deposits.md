# M5: two equal deposits became one, and both commands said "Credited"

**How it showed.** Two clerks booked the same amount at once (`scripts/money/same_deposit_twice_at_once.py`), or one after the other on a slow clock (`deposit_lost_on_a_slow_clock.py`).

**Cause.** Equal terms under one number were one transaction. Nothing made commands take turns, and a command took its own clock as proof that it had read to the tip.

**Fix.** Each command signs a random reference, and says "Credited" only if the ledger took that one. Commands in a folder hold a lock until the ledger has their instruction, and read at least as far as
the last number in [the books](M2-old-verdicts.md). A deposit is written there before it is sent, so an equal one cannot take the number of one that was cut short. A reader finds the tip by the ledger
keeping pace with the time that passes, whatever the clock reads (`cli/src/reader/pace.rs`).

**Tests.** The runbook's `all_that_was_credited_is_in_a_balance_or_owed_or_paid`, and `a_reader_stops_at_the_tip_whatever_its_clock_says`.

**Cost.** A repeat no longer says "Credited", but that the deposit "was given before". A command that reads the ledger takes up to about 0.1 s longer, and 5 s on a fast clock.
