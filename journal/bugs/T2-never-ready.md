# T2: a daemon that was long away never became ready while its archive was down

**How it showed.** After over 300 slots away, with both relays well, it stayed `not_ready`, and `missing_slots` grew by about 21 at a time (`scripts/daemon_faults.py PROGRAM archive-down`).

**Cause.** It waited 20 slots for the archive, and then jumped to the relays' oldest slot. They had forgotten that one by then, so it waited another 20, for ever.

**Fix.** It does not wait again straight after a gap (`client/src/settling.rs`). Later slots can then be heard of before earlier ones, so this was mended together with T3.

**Test.** `a_trader_that_was_away_for_long_catches_up_from_its_relays_though_its_archive_is_down`.
