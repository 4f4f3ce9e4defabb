# T2: a daemon that was long away never became ready while its archive was down

**How it showed.** After over 300 slots away, with both relays well, it stayed `not_ready`, and `missing_slots` grew by about 21 at a time (`scripts/daemon_faults.py PROGRAM archive-down`).

**Cause.** It waited 20 slots for the archive, and then jumped to the relays' oldest slot. They had forgotten that one by then, so it waited another 20, for ever.

**Fix.** It does not wait again straight after a gap (`client/src/settling.rs`). Later slots can then be heard of before earlier ones, so this was mended together with T3.

**Test.** `a_trader_that_was_away_for_long_catches_up_from_its_relays_though_its_archive_is_down`.

**What a review found.** That fix took any gap that ended at the next slot for one that had been waited for. But a slot that only lacks its fingerprints is a gap
too, and a client that is cut off nearly always has one there. So it gave up at once beside a healthy archive, and reported later slots before earlier ones: two traders
did in `long-absence`, seed 80108. A maker with a cap halts at such a gap. The client now remembers the slot that it skipped to, and waits anywhere else.
`a_trader_that_lacks_its_last_slots_proof_still_hears_of_the_next_in_order` shows it. If the archive is down, such a client again waits its 20 slots, once.
