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

**Review.** A model that did not write c410c251 read it, and ran nothing. No id is lost or answered twice: a row goes in the transaction that keeps its answer, and the pages wrap round.
Nothing is quadratic. A turn reads 65 rows at most, though each id that is put off takes a turn, and so a page, of its own. These remain:
- *The shelf has no bound.* While slots are missing for good, even after `resume`, each status request for a new unknown id leaves a row, which a reset does not clear.
  The id is not checked, so it may be 8 KB long, and is stored twice: about 3 MB a second at the limit of 200 messages, from a client that has the token. An id that `check_id` refuses could be answered at once.
- *Rows that wait for good delay the others.* An idle session turns a page every 200 ms, so an answer may come 31 s late behind 10,000 of them.
- *No message is read while every page has an answer.* A backlog that takes two heartbeats and more to clear logs the session out. The next Logon goes on with it.
- *A bad order takes the place of a waiting one with its id,* where the first used to stay. After `resume` that id is then rejected, as it already was if a valid order reused it.
