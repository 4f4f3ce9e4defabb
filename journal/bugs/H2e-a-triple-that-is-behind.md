# H2e: a triple that was behind lost three slots as a split healed

**How it showed.** `simulate --sieges --costs 27` refused slots 22 to 24, where two are allowed. No answer was wrong. A test held this schedule, and it passed at 9c7e94b. Which later change to the rules drew this run was not isolated.

**Cause.** The triple started slot 22 with 2.96 s left. Half a second later the split healed, and makings were opened on a crew that held one of its members. Another member reported that one as stalled, and the proof missed its deadline.
Slot 23 rested on it, and a full crew had a second for 23 and 24. [H2's fix](H2-a-triple-that-starts-late.md) holds such work back only for a slot's second attempt.

**Fix.** While a full crew waits only for a triple's chain, in which some slot began with little time to spare, the ledger opens no background job (`is_handing_back` in `ledger/src/scheduling/slots.rs`).
Such a chain gets no longer, so its own deadlines bound the wait. A full crew that has stalled is not waiting, so the tape that ends a stall is still made. So is a tape or sheet that a slot within the next deadline lacks. The seed now refuses nothing.

**Fixes that failed.** At first no making at all was opened. The chain was saved, but the old epoch's last tapes came two seconds later, and slots 28 and 29 were refused for want of them.
To hold back all but one tape during a stall too cost `--costs 164` two later slots, and did not help [K5d](K5d-a-lie-among-five.md).

**Cost.** After a split on slow machines, the stock and old proofs are made up some two seconds later. The rules change.

**Tests.** `a_triple_that_is_behind_keeps_its_chain_when_the_others_come_back` is the seed, and the test of sieges no longer excuses it. `the_stock_is_not_made_up_until_a_late_triple_has_handed_back_to_a_full_crew` depends on no draw.
