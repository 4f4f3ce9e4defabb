# A fifth node that came back for seconds burnt the ration

**Found by** outside testing of the core under faults, at 671bc2d0.

**How it showed.** Four nodes had a stock that was to last an hour. A fifth came back twice for five seconds. The stock was gone within two minutes.

**Cause.** A return ended the ration and forgot its budget. The next outage had a fresh unrationed part of at least 40 slots, and with less stock than that it had no ration.

**Fix.** The ledger remembers the last budget for `outage`. If the stock is still below what that outage found, the difference comes off the unrationed part, and the same ration goes on.

**Options.** To end a ration only once five had stayed for a while would slow every true recovery.

**Why it is safe.** It changes only which slots trade, and only while no five nodes reach each other, which two corrupt ones cannot bring about. Turns that have been announced stay fixed. It depends on no order, and fines nobody.

**Cost.** A ration that resumes can have less than 40 slots' notice, so orders that a desk had queued may meet paused slots.

**Tests.** `a_fifth_node_that_flaps_costs_only_the_slots_in_which_it_is_back`, and `an_outage_has_its_whole_unrationed_part_once_five_have_made_up_for_the_last`, which passed before too. The first form of the first let the five make stock, which in a staged ledger takes no time, so it failed with the fix too.
