# outages 3 and 4: a machine that may have the seat was treated as any guest

**Found by** outside testing of the servers through outages, at 671bc2d0.

**How they showed.**
- A standby that had the seat restarted with no validator in reach, and lost a tenth of its bond. A node without a standby lost nothing.
- A first machine came back after its standby had had over 128 lives, and exited at each start, as no validator bore its last block out.

**Cause.** Each life starts from the genesis file, in which a standby has no seat. So it knew no node, and none could carry its excuses. And validators compared a shown block only for a seated node.

**Fix.** Until it has read a recent block, a machine that has served knows the listed nodes and greets them, as a newcomer does. Validators compare blocks for any link key that has had a seat. Other guests are still not answered, as each question can cost a read. A node now asks for a checkpoint at its start, so a standby gets one too, where it used to read every kept block.

**Tests.** `a_standby_that_has_the_seat_and_restarts_with_no_validator_in_reach_is_heard_through_its_peers` and `a_guest_is_told_whether_its_block_is_of_this_history_if_it_has_had_a_seat`.

**Left.** It knows only the listed addresses, so peers that have all moved cannot carry for it (K53).
