# The proofs of blocks that filled a hole never expired

**Found by** reading the code.

**How it showed.** In a test, a segment was lost, and came back from a peer after its proofs' time. They stayed in the store for good.

**Cause.** Each segment lists the proofs that expire with it, and expiry passes each height once.

**Fix.** The walk deletes what a segment lists, if the manifest says that expiry has passed it and promises none of its results. It goes through every filled hole, and all history in each tour, so no crash can make it miss one.

**Not chosen.** Sending expiry back to the hole: it would read all later history again before it deleted anything new.

**Test.** `proofs_whose_time_ran_out_while_their_blocks_were_a_hole_are_deleted_once_that_is_filled`, which failed without the fix.

**Cost.** Each tour makes one deletion for each expired proof, nearly always of nothing. In a bucket that is a few requests more for each segment. It was not timed.
