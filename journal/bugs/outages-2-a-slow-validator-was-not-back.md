# outages 2: a validator with a slow disk was not back when it was needed

**Found by** outside testing of the servers through outages, at 671bc2d0.

**How it showed.** One validator's syncs took 25 ms more for a minute, and another was then killed. The ledger stood for 47 s, and for over 150 s with syncs of 70 ms.

**Cause.** commonware's voter takes its messages in order, and syncs its journal after each. It passes over outdated ones only when its mailbox is full, and ours had 1,024 places. So a slow voter was up to 1,024 messages behind.

**Fix.** The mailbox has four places. Nothing is lost when it is full: the overflow keeps the latest finalization and all that is later.

**Test.** `one_whose_engine_cannot_keep_up_is_back_within_five_seconds_of_being_needed`. The runtime on virtual time has no slow disk, so it holds the voter up in a call that the voter waits for.

## Standing aside believed two colleagues (X3)
By reading. Among seven validators two may lie, and they could show progress to one that stands aside while the rest lacked a quorum. It now believes one more than may be faulty. `as_many_liars_as_simplex_bears_cannot_show_progress_to_one_that_stands_aside` tests that count. No test runs seven validators.

**Cost.** Not measured. The mailbox of four has not run at full size.
