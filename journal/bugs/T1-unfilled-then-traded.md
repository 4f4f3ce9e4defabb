# T1: after one slow sync an order was called unfilled, and then traded

One sync of the records lasted until the order's slot was settled. The verdict, which showed cover, ended the order. Then came the client's word that the order had been too late, and the desk sent it again.
FIX had been told Canceled, and never heard of the fill. `scripts/daemon_faults.py PROGRAM slow-disk` shows it on real processes.

The first fix was a test of the ticket's state in that one place. Now an order's right to be sent is dropped as it ends, and no report sends anything: see [O1](O1-filled-called-unfilled.md), also for the cost.
The test is `an_order_that_has_been_called_unfilled_never_fills`.
