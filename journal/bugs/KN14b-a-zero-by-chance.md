# KN14b: a zero by chance kept two nodes out of the stock for ten minutes

**Who found it.** `scripts/overload.py` at full size, on b896958b. In two runs of three, one making failed at all seven nodes with "a random word was zero". Both ended with a stock of 0 or 1, and five healthy nodes of seven. In one the venue had recovered fully before the zero, and every later tape was made by a smaller crew. The run with no zero got its stock and its health back.

**Cause.** Each of a tape's random bits and units is zero with a chance of about 2^-31, and that voids the tape. At full size we saw two in three runs of 260 slots. The ledger took it for a dispute among all seven. That is heeded for four slots, or for 600 while the stock is short. On a machine with few cores to spare, the lost tape and its replay made the stock short. Crews then stayed small, their tapes took 4.5 s where they had taken 2.4, and the stock never came back. We did not find out why they took longer.

We had guessed that true bad luck costs [a smaller crew for a moment](../attack-review.md).

**Fix.** A making leaves no dispute if three members report a zero, so that an honest one has seen it, and no other has in ten slots. Its seeds are still revealed, so a node that feigns one is convicted as before. It can waste one more tape first.

**Not chosen.** Making a zero harmless would change the tapes and their proofs.

**Tests.** `a_zero_by_chance_keeps_no_node_out_of_the_stock` failed before. `a_zero_leaves_a_dispute_if_it_soon_recurs_or_no_honest_node_need_have_seen_it` holds the bound.

**At full size.** In three more runs of b896958b, the one that met a zero failed in the same way, and the other two passed. So all three runs with a zero failed, and all three without one got their stock back. Two runs of f7ca5b23, which has the fix, passed, but neither met a zero.
One run of d60b18b2, with no overload, did meet one. It refused no slot, and no job stalled. Its crews and its last stock were not recorded.
