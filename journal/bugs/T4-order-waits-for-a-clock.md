# T4: with a wrong clock an order waited without bound, could not be stopped, and traded later

With a slow clock the client declined the order in each slot, and the desk moved it on each time: it filled 98 s after it was taken, though it had been stopped. With a fast one it was queued for a slot an hour ahead.
`scripts/daemon_faults.py PROGRAM slow-clock` and `clock-jump` show them on real processes. This is the desk's side. The client's is that of V7 and O2.

The first fix moved an order only once, and took none for a slot ahead of the clock. That left an order that was taken while the clock was fast. Now, as [O1](O1-filled-called-unfilled.md) tells in full:
- an order's slots are fixed when it is taken, and none is taken or sent for a slot that is 12 or more beyond the last verdict. Meanwhile the daemon is not ready, and says why;
- when its time is up by the monotonic clock it is stopped, and is `unknown` unless it has ended;
- a stop calls back a try whose slot is not yet frozen.

The tests are `a_desk_whose_clock_is_fast_takes_no_order_and_says_why`, `an_order_is_unknown_by_its_deadline_though_the_wall_clock_stands_still` and `an_order_that_is_stopped_before_its_slot_is_frozen_is_called_back`.

**What it cost.** From 12 slots into an outage of the ledger, orders are refused at the door. They used to be taken, and were `unknown` until it ended.
