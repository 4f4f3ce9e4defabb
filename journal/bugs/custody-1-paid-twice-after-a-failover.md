# custody 1: after a failover and a return, a withdrawal got a second plain "Pay"

**Found by** outside testing of the custodian's tools.

**How it showed.** The ledger stalled as `withdraw` posted its payment, so the first folder noted `gave_up`. The ledger took the payment later. A standby copy saw it, and said "Pay" with the advice to check with the bank.
The first folder then listed the withdrawal as owed, and said "Pay" with no warning.

**Cause.** The standby said "Pay" on the strength of a payment that was not its own, and that the first folder discounts.

| option | verdict |
| --- | --- |
| never say "Pay" beside another's payment | a command that was killed would leave the withdrawal unpayable |
| always doubt a payment that was given up and then taken | every stall would end in a call to the bank, which undoes [M14](M14-paid-twice-after-a-restore.md)'s last fix |
| a numbered instruction as the standby's mark | it spoils the consent of whoever is next |
| retract the other's payment, and post one's own | chosen |
| one transaction that replaces a payment | better, as it has no moment between the two. It changes the ledger's rules |

**Fix.** `Books::step_to_pay` (`custody/src/paying.rs`). Retracting and posting is not enough by itself: a standby that is cut short after the retraction, and then gives its own payment up, would have it as plainly owed once the ledger forgot the first retraction.
So the books first note `paid_elsewhere` or `retracted_elsewhere`. Older books lack those entries, and open as they are. `succeed` does not call an estate too old for a payment that it has seen retracted.

**Tests.** `books_that_gave_a_payment_up_learn_that_a_standby_has_since_said_to_pay` runs the command's own code. `once_any_copy_of_the_books_has_said_to_pay_none_has_it_as_plainly_owed` plays 200 schedules of three folders, with late transactions, kills and restores.

**Cost.** By reading, a repeat from another copy waits for two more blocks and one sync. A first payment waits for nothing more. Between the two blocks the ledger has the withdrawal as unpaid, so if it stops just then, a third copy lists it as owed, with `THESE BOOKS MAY BE BEHIND`.

**A remainder, since closed.** A payment that was held up on its way across another copy's "Pay" and a third's retraction, and then given up, was discounted with no doubt once the ledger had forgotten that retraction. `a_payment_that_was_held_up_across_anothers_pay_is_in_doubt_however_many_follow` showed it, after 256 further entries.
No replacing transaction was needed. `gave_up` now names the ledger's last payment when it was sent. Once that has left the ledger's latest 256, something may have been forgotten, and the withdrawal is in doubt. Keeping one more retraction on the ledger would only have moved the hole.

**Left.** A failover that was made with f41fdff8 left nothing on the ledger: the changelog has the step for it.
