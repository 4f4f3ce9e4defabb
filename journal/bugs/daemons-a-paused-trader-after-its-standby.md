# A paused trader sent its orders again after its standby had run

**Found by** outside testing of the fixes to the daemons' brakes.

**How it showed.** A daemon was paused with orders resting. A standby ran, filled one of their ids, and stopped. When the first went on it sent them again, and they then stayed working for good.

**Cause.** It gave new tries before it had heard of the slots of its pause. The standby's life then cut each claim below the try that was out, so no verdict could end it.

**Fix.** After more than three slots with no packet, an order with retries gets no try until those slots have been heard of. A later life stops this life's orders, and a claim keeps the slot of a try that is out.

**Tests.** `a_paused_desk_sends_no_resting_order_again_before_it_has_heard_whether_a_standby_ran`, `a_try_that_is_out_when_a_standby_is_shown_is_called_back_and_has_its_ending`.

**Cost.** After a pause or a cut, resting orders wait for the daemon to catch up.

A pause of over 300 slots needed [another fix](an-absence-raised-no-doubt.md).
