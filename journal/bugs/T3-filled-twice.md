# T3: with a backup put back, an order filled twice

The backup had an order with tries left, which had later filled. The fill's slot was heard of before the order's first, which lay in a gap. So the fill was listed as `found:`, and the order was sent again.
`scripts/daemon_faults.py PROGRAM old-backup` shows it on real processes.

The first fix matched fills to tickets that wait in a gap. Now a restarted desk sends no earlier order at all, and keeps each fact until the slots before it have been heard of: see [O1](O1-filled-called-unfilled.md), also for the cost.
The test is `an_order_whose_later_try_is_heard_of_before_its_first_is_not_sent_again`.
