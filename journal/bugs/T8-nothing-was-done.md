# T8: `order` said "nothing was done", and the order filled

**How it showed.** In `scripts/daemon_faults.py busy-door`, another program uses up the daemon's 200 calls a second. The command exited with 1,
saying "nothing was done", and the order filled. Run again, it would have made a second order.

**Cause.** Once its order is taken the command looks at it again and again. It showed the refusal of a look as if it were the order's.

**Fix.** A look that meets the rate is made again. That first fix left every other refusal of a look as it was. Now any failure after the order
was taken says that it may still fill, and gives its id.

**Tests.** `an_order_is_followed_to_its_fill_though_looks_are_turned_away` and `an_order_that_was_taken_is_never_said_to_have_done_nothing`, in `cli/tests/doors.rs`.

**Cost.** None.
