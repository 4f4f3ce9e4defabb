# F13: after a restore, only 64 of the orders that an engine resent got their answers

**How it showed.** On real processes, stock QuickFIX had sent 101 orders since a backup. After the restore it resent them all, and 36 stayed pending new for good.
On virtual time, with 150 orders of which the last had filled, the fill never came. The orders that are resent last are the very ones whose reports may have been lost.

**Cause.** An id that the records lack waits until the slots before the start are read. Those ids were a map in the session's row, which is written whole, so there were at most 64.
The manual said that a client must ask again after any more. A stock engine never does.

**Fix.** They are rows of a shelf, under a hash of the ClOrdID, with no limit. A turn looks at 64 of them, and the next goes on from there. So a turn's work is bounded as it was.

**Passed over,** and not built:
- *A higher limit.* Any limit is passed by an older backup, and the row is written again for each id.
- *Reading no more while 64 wait.* With no archive they wait for good, and so would the heartbeats.

**Test.** `every_order_that_a_backup_lacks_gets_its_answer_however_many_there_are`. The tests of format 1's journal have an id that waits.

**What it cost.** Each id that is put off has a write of its own, as a rejection has. Ids that become known together are answered in order only within each 64.
