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

## What a restore still got wrong
Each test below failed before its fix.

### The shelf
An id that no order can have is answered at once. A request for a status gets a row only while its session has fewer than 1,024, and is otherwise told to ask again. So a round of the pages takes 3.2 s at most, unless the rows are orders,
each of which leaves a rejection anyway. Keeping the requests in memory was passed over, as the answer would no longer follow across a cut. Test: `requests_for_the_status_of_unknown_ids_leave_a_bounded_number_of_rows`.

### An engine that resets never heard of a lost fill
A found fill went only to a session that named an id with its label, and such an engine resends nothing. A packet has no room for its session, and the backup may lack the session too. So every found order is now on a shelf,
each session has a place in it, and gets each fill once. This was passed over before, for two reasons:
- *Two engines would book one fill.* It has one ExecID everywhere, and PossResend. A fill that nobody books is the greater harm.
- *An empty folder finds its whole history.* It does, and tells it, 256 to a turn. Only a session that the records lack is spared what was found over a week before.

Test: `an_engine_that_resets_gets_a_fill_that_a_backup_lacks_without_asking`. The drawn schedules had hidden this, as their engines asked after every open order. Half of them now never ask.

### Canceled, and then Rejected
- If a slot held the order, it is found, and its id now gets the ending that the slot shows.
- If the engine has reset, or its numbers show that it heard what the records lack, the answer to a resend from before the start is a status, which is no event. So no second ending is sent.
  After a plain crash the numbers show that nothing was forgotten, and the order gets its first ending, a rejection, as before.

Test: `an_order_that_a_backup_lacks_gets_its_status_and_no_second_ending_when_it_is_resent`. The cost: an order that never reached the daemon, resent by such an engine, ends by OrdStatus 8 under ExecType I.

**What cannot be.** Take an order that missed its slot, and was told Canceled, and one that came while no relay was up, and was told Rejected. The backup, every slot and the resend are the same in both, so one of them gets the other's OrdStatus.
The only way out is one word for both. Canceled for a refusal drops OrdRejReason, and Rejected for a missed slot follows New, which order management systems refuse. Either would harm every user to mend a word after a restore.
`an_order_that_a_backup_lacks_and_no_slot_held_keeps_its_status` is expected to fail.

### A rejected id with no flag
An engine that keeps its numbers resends the original, so the rejection is made again. For the others, an order with no flag is now stale if its TransactTime lies between the end of the records and the start.
Using any old TransactTime was passed over: systems stage orders for hours, and our own test against hotfix sends a fixed one. Test: `a_rejected_order_that_a_backup_lacks_is_known_by_its_time_when_it_comes_with_no_flag`.
The cost: an engine that resets has an order rejected that it made while the daemon was down, as one that keeps its numbers always had. Only the last start's span is known.

**What cannot be.** With a new TransactTime too, the message is byte for byte a new order, and nothing of the rejection left the machine. A ledger entry for each rejection would show that the trader asked.
`a_rejected_id_that_a_backup_lacks_is_rejected_with_no_flag_and_a_new_time` is expected to fail.
