# FIX repeated a standby's reports with no flag

**Found by** outside testing of the trader's daemon (desk 2 and 7), and a stress test (stress 5).

A paused daemon was handed back to, and sent the standby's fills again without PossResend. An engine booked 1,800 of 1,000. A rejection that a backup had put off came again unflagged too.

**Cause.** The flag asked only whether an earlier life had the order.

**Fix.** `line/company.rs` keeps how far the records went when another life last may have run: the start, an absence or a rival. Orders, blocks, Trade Cancels and put-off rejections all ask it. A resent mass cancel is dated against the last rival, and not the start. A rival alone would not do for the flag, as a daemon that wakes reads its own fill before the standby's first packet.

With it: a slice's fill now keeps a block in Pending Cancel, and `GET /v1/parents` is spared by the rate of calls, as `working` is.

**Cost.** After a stall of three slots, reports on older orders have the flag though no standby ran.

**Tests.** `the_fills_of_an_order_and_of_a_block_from_before_a_pause_are_flagged_and_later_ones_are_not`, `a_rejection_that_a_backup_had_put_off_comes_again_flagged`, `a_block_can_be_cancelled_and_not_replaced`.
