# A slice's fill had one ExecID and two statuses

**Found by** outside testing of the trader's daemon. At first only the manual was reworded, which weakened P376.

**How it showed.** A fill was partly filled (39=1) in its block's session, and Filled in a drop copy or as a found fill. While a cancel was pending it was 39=6, in the session that had asked.

**Cause.** Each session gave the status of whatever it took the order to be.

**Fix.** A Trade's status follows from the block's fills alone: 1, until the one that completes it. A session that hears of the slice as an order then gets a status with 2, which has no ExecID of its own.

| option | why not |
| --- | --- |
| a drop copy hears of the block, and not of slices | the released manual says that it hears of slices, and a found fill has no block |
| another ExecID in the drop copy | a fill would be booked twice after a restore |
| keep 39=6 | no slot shows whether the cancel came first, so a restored daemon could not give it again. The released manual says 1 |

**Left.** Records that lack the block cannot tell a found slice from an order, and call it Filled. Those that read the last slice before an earlier one call it partly filled. Both come with PossResend. Holding a drop copy's fill until every earlier slot is read could hold it for good. A bit in the packet's label would mend both, and would halve the marks that tell sessions apart.

**Tests.** `a_slices_fill_has_its_blocks_status_in_a_drop_copy_too_and_the_slice_then_ends` and `a_slice_that_a_backup_lacked_is_found_with_the_status_that_its_fill_had` failed before. `a_block_can_be_cancelled_and_not_replaced` wanted 39=6.

**Cost.** A drop copy gets one more message for each slice but the last. That slice's Trade has 39=1 with no LeavesQty.
