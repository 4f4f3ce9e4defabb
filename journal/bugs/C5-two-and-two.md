# C5: two seats before a rotation and two after it read the balances

**How it showed.** With the keys of seats A and B from one day, and of B and C from the next, a test read every balance.

**Cause.** A handover opens sums of old and new shares, so corrupt seats in two consecutive epochs [count together](../rotation.md#two-and-two). Each epoch lasted a day.

**Fix.** A scheduled rotation owes two handovers, as a departure does. The epoch in between lasts about as long as the stock, so two long epochs are never consecutive.

**Tests.** `a_scheduled_rotation_is_a_double_one_and_refuses_no_slot`, with two nodes down. `two_seats_before_a_rotation_and_two_after_it_learn_nothing` runs the attack across two handovers. It used to run it across one, which was
then a whole rotation, and which `three_seats_in_two_consecutive_epochs_read_the_balances` still does.

**Cost.** Two ceremonies and two sets of spare tapes a day, in place of one. The ledger remembers 32 epochs, which is now 16 days in which evidence can be brought, and was 32.

**What is left.** A seat that is corrupt during the change counts on both sides, as in any proactive scheme. The custodian's `new-epoch` with no newcomer is still one handover, and starts the schedule again:
`a_rotation_that_the_custodian_starts_is_a_double_one_too` is expected to fail. The runbook says to do it twice. Owing a second handover there too was not tried.
