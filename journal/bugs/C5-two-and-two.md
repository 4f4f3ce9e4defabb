# C5: two seats before a rotation and two after it read the balances

**How it showed.** With the keys of seats A and B from one day, and of B and C from the next, a test read every balance.

**Cause.** A handover opens sums of old and new shares, so corrupt seats in two consecutive epochs [count together](../rotation.md#two-and-two). Each epoch lasted a day.

**Fix.** A scheduled rotation owes two handovers, as a departure does. The epoch in between lasts about as long as the stock, so two long epochs are never consecutive.

**Tests.** `a_scheduled_rotation_is_a_double_one_and_refuses_no_slot`, with two nodes down. `two_seats_before_a_rotation_and_two_after_it_learn_nothing` runs the attack across two handovers. It used to run it across one, which was
then a whole rotation, and which `three_seats_in_two_consecutive_epochs_read_the_balances` still does.

**Cost.** Two ceremonies and two sets of spare tapes a day, in place of one. The ledger remembers 32 epochs, which is now 16 days in which evidence can be brought, and was 32.

**The custodian's rotations** were at first left single, and each started the schedule again. So was the filling of a seat whose operator had been ejected earlier, as nobody left then. Every `new-epoch` now owes two handovers:
`a_rotation_that_the_custodian_starts_is_a_double_one_too` and `a_rotation_that_fills_a_seat_which_has_long_been_empty_is_a_double_one`. It costs one more ceremony. The command still returns after the first handover, and says that another follows.

**What no scheme gives.** A seat that is corrupt during the change counts on both sides.
