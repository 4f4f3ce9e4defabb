# M14: with a backup of the books, a withdrawal was paid twice

**How it showed.** The books were copied just after the ledger took a withdrawal, and the real ones went on to say "Pay". With the copy, `withdraw` said "Pay" as if for the first time, and the last resort
listed it as owed. Two folders did the same to each other.

**Cause.** That a command had said "Pay" was nowhere but in its own books.

**A fix that failed.** A warning, when the ledger has an instruction that the books do not ([M3](M3-unpaid-withdrawals.md)). A backup that lacks only the payment has every instruction.

**Fix.** Before it says "Pay", a command posts a payment, and the ledger takes one for each withdrawal (`ledger/src/registry/accounts.rs`). A command whose payment is not the first says so, and `transfers` and the
last resort count it as paid. A payment is no numbered instruction, as it would spoil the consent of whoever is next, and a halted ledger takes it.

**Tests.** `a_withdrawal_that_was_paid_after_the_last_backup_of_the_books_is_not_owed`, which was expected to fail, `only_the_custodian_says_that_a_withdrawal_is_paid_and_only_once`, and the runbook's
`all_that_was_credited_is_in_a_balance_or_owed_or_paid`.

**What that broke.** If the books could not be written once the payment was posted, the command said "pay nothing yet", and the withdrawal was listed as paid. It now warns and says "Pay", as the ledger has the record:
`a_payment_that_the_ledger_has_taken_is_made_though_the_books_cannot_be_written`.

**Cost.** A new kind of transaction, and a checkpoint's format. A withdrawal waits for one more block. The ledger keeps 8 bytes for each withdrawal that is never paid. A command that is killed between
the payment and its last line leaves the withdrawal listed as paid, with the advice to check. A repeat still says to pay it once.

**What that left.** A stalled ledger takes nothing, so a payment made on one was only in the books, and the command warned of that. With a backup of the books the last resort listed it as owed.
The ledger and the backup are the same, byte for byte, whether it was made or not, so no fix is possible while such a payment is allowed.

**A wrong argument.** We held that to refuse it would leave a debit unpayable for as long as the ledger stands, which was M3. But if the stall ends, the command is repeated, and if it never does, the last resort lists the withdrawal as owed.
Either way it is paid once.

**The second fix.** `Review::may_pay` (`custody/src/review.rs`) holds every payment on a stalled ledger, and `withdraw` says "Pay" only after it has read the payment in a certified block. A repeat of one that was paid is refused too, and says that it was.
The other option was to go on paying with a louder warning, which is no fix.

**Tests.** `nothing_is_paid_on_a_stalled_ledger_until_the_venue_is_wound_up`, and the runbook's test, which is refused on a dead ledger, loses the books, and finds the same sum owed.
They take the place of `nor_one_that_was_paid_while_the_ledger_was_stalled`, which was expected to fail.

**Its cost.** A withdrawal waits out a stall. If the ledger stalls just as a payment is sent, and takes it later, the repeat says to check with the bank.
Books of format 1 may hold a payment that was made on a stalled ledger. They still count it as paid, so `THESE BOOKS MAY BE BEHIND` stays, for that and for a last resort on too few copies.

## A second look, on real processes
Two validators were frozen just as a payment was posted, in two runs. The command said `LEDGER STALLED` and failed. The ledger took the payment when it went on, and the repeat said "Pay", with the advice to check with the bank.
A second repeat said that it had been told before, and the last resort counted it once.

The runbook's test had stopped checking that `withdraw` itself says `THESE BOOKS MAY BE BEHIND`, as it did that on a dead ledger. `a_payment_from_books_that_lack_its_withdrawal_says_that_they_may_be_behind` does it on a moving one.

`scripts/money/old_withdrawal_never_payable.py` stopped at its own `accept 2-1031`, as its clerk had counted from a block before the withdrawal and sent 1,029. It takes the range from the ledger, demands over 1,024, and passes.

## Listed as paid, though nobody was told to pay
**How it showed.** A stall, an unknown deposit or Ctrl-C just after the payment was sent ended the command with "pay nothing". The ledger took the payment all the same, so `transfers` and the last resort counted the withdrawal as paid.

**Cause.** A payment could not be taken back, and neither the books nor the ledger knew whose it was.

| option | verdict |
| --- | --- |
| note the payment in the books before sending it, and call it unpaid if no `pay` follows | wrong. A backup from between the two entries would have it paid twice |
| a payment that is good only if no instruction has come since, and only for a time | mends the deposit and not the stall: its block can be proposed before the stall and be final after |
| two transactions, a claim and then a confirmation | moves the same window to the second |
| note it when the command gives up, and retract it on the ledger | chosen. "That command never said Pay" stays true in any backup |

**Fix.** `Posting` (`cli/src/operate/books.rs`) writes `gave_up` when it is dropped, so every way out but "Pay" is covered at once. The ledger keeps its last 256 payments' references, and `Review` does not count one that was given up.
The same command, or else the next `withdraw`, retracts it. "Pay" still needs a payment of the command's own, with a new reference, which an older copy of the books then sees as paid.

**Tests.** `a_payment_that_the_ledger_takes_after_its_command_gave_up_is_owed_and_then_paid_once` and `an_unknown_deposit_that_comes_just_before_a_payment_holds_it` both fail if `gave_up` is not written.
`a_retraction_undoes_only_its_own_payment_and_neither_can_be_played_again` has the ledger's part.

**Cost.** 4 KB in a checkpoint. A thief with the custodian's key can retract a true payment, which matters if the books are then restored from a backup. At first nothing warned of that, as a review found.
The ledger keeps a retraction until its withdrawal is paid again, and books that have no `gave_up` for it say that they may be behind: `a_backup_is_warned_of_a_payment_that_a_thief_has_retracted_however_many_follow`.
After SIGKILL or a power cut the books are byte for byte those of a backup from just before "Pay", so that case stays in doubt.
