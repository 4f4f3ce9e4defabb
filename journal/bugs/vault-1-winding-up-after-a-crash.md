# After a crash the vault could not be wound up

**Found by** outside testing of the vault. The nodes and three validators were lost while a result awaited its proof, as one nearly always does. Every member's `wind-up` said `NOT VERIFIED`, and `audit accept` said that the auditor had found nothing in those slots. All tokens stayed in the vault.

**Cause.** Only a finding can be accepted, and a result is overdue only by the ledger's own clock, which had stopped.

**Fix.** `wind-up` writes the last result's slot to `ended.json`. Whoever reads the report then sees a gap wherever the auditor has said nothing up to that slot, as at a succession. It is a file of its own because a running auditor replaces `report.json`. The member still has to accept the gap by name, and a false proof can never be accepted.

Reading on found a second way to be stuck. If the one copy that is left lacks the block that refused a deposit, and the refund was paid, the signers counted it as still owed and saw a shortfall. They now read what was sent for every arrival that the copy has not taken.

**Tests.** `results_that_a_crash_left_unproved_can_be_accepted_and_no_later_slot`, `a_refund_that_the_last_copy_of_the_ledger_lacks_does_not_pass_for_a_shortfall`, and `vault/tests/crashes.py`.

**Cost.** None.
