# D1: after two crashes close together, an order's proof stayed pending for good

The desk's drawn schedules found it, in one of their first 1,920: a fill that was never `done`, at a daemon which said that it lacked nothing.

The records kept only the first result whose proof was awaited, and a restarted client went back to that. Once it was proved, and before the next had been reported again, the records said that none was awaited. After a second crash nobody asked
for the rest, so their fingerprints were never checked either.

The records now keep all the awaited results, which are the same with orders and without. The test is `a_proof_is_still_awaited_after_a_crash_that_comes_while_earlier_ones_are_fetched`. It cost a change to the records' format.
