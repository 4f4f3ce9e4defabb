# F8: a FIX order that was told Rejected was resent, and filled

**How it showed.** The last check from outside saw it on real processes, in 3 of 306 orders, and in 2 of 2 when it was aimed at. An order that came in a daemon's first seconds was rejected, as the daemon was not ready.
The same order, sent again with PossResend (97=Y), was taken and filled. Once the resend had crossed the rejection, so a client that replaces a rejected order would have traded twice.

**Cause.** A refusal left no record, so the resend was taken for a new order.

**Fix.** The FIX journal keeps each rejected ClOrdID, in the transaction that numbers the rejection. A resend (97=Y or 43=Y) of one that the desk does not have is rejected as stale. A message with neither flag is still a new try,
as the rejection's Text invites, and so is the same id over HTTP.

**Test.** `an_order_that_was_told_rejected_is_not_taken_when_it_is_resent`.

**Cost.** A new table in `data/fix`, with a row for each rejected ClOrdID, which is never pruned. If a new try under a rejected ClOrdID is lost in flight, its resend is rejected too, and it must be sent afresh once more.

**What is left.** Outside testing of the fix sent the resend in a second session, while the first was still working through the batch with the rejected order. It was taken and filled: once in 1,976 orders, once in 380, and it was taken 8 times of 8 when aimed at.
In one session it never was, in 672. A rejection that is not yet on disk is known only to its own connection. Sharing those between sessions, under a lock, should mend it. That was not tried, and **no test shows it,** as none was found that does not rest on a race.

## The second fix: a rejection is the ending of its id
**How it showed.** With a full desk, and each order resent in a second session 2 ms later, 4 of 56 fills and 10 of 61 had been told Rejected.

**The lock would not have been enough.** In 3 of those 10 the resend overtook the original and was rejected. The original has no flag, so it was then taken as a new try.

**Fix.** The rejection is written in the turn that makes it, on the office's thread, and `Blotter::submit` refuses the id from then on, whoever calls. See [FIX as a core](../fix-as-a-core.md).

**Test.** `a_rejection_is_the_ending_of_its_id_in_every_session_at_every_door_and_in_every_life`, and the drawn schedules.

**What it cost.** A new try takes a new ClOrdID, as is usual in FIX. Each rejection has a write of its own, where a batch shared one.

**What is left.** A backup lacks later rejections. A flagged resend is still rejected, as [stale](F1-canceled-then-resent.md). The same id with no flag cannot be told from a new order, as nothing of it reached the venue.
