# Dust for one account held up every deposit

**Found by** outside testing of the operator's tools. A stranger paid 2,200 deposits of one cent for one account. Nobody else's deposit was taken for minutes, and `serve` sent no withdrawal, with no alarm.

**Cause.** A slot applies one transfer to each balance. Arrivals are taken in order, and only while under 2,048 transfers wait. So one balance filled the queue, which then fell by one a slot.

**Fix.** Once four transfers wait for a balance, the deposits that one block takes for it become one transfer, under the first one's number. Once 64 wait, further ones go back.

**Why it is safe.** Only transfers that the same block has made are added up, before any run can have them. The sum is checked against the venue's bound, and the totals, which signers compare with the vault, are the same. A refund is an outcome that any deposit already had.

**Not chosen:** adding to a transfer that is already queued, which a run may have; refunding all over a few, which would send back an honest burst.

**Tests.** `dust_for_one_balance_is_added_up_or_goes_back_and_holds_up_no_other`, and `deposits_of_one_block_do_not_together_pass_the_venues_bound`. `deposits_wait_while_they_would_crowd_out_withdrawals` filled the queue from one balance. It now takes 64, and asserts the same. The first was seen to fail with the fix taken out. The second guards the fix itself, and was seen to fail once each deposit is checked in the place of the sum.

**Cost.** An owner sees such deposits as one. Dust in every block can still make one account's own transfers wait 64 slots, and send its deposits back. Dust for 32 balances can fill the queue, which then falls by a slot's whole number of transfers. `least` is the price of both.
