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

**What is left.** A stalled ledger takes nothing, so a payment made on one is only in the books, and the command says so (`nor_one_that_was_paid_while_the_ledger_was_stalled`, expected to fail). No fix is possible
while such a payment is allowed: the ledger and the backup are the same, byte for byte, whether it was made or not. To refuse it would leave a debit unpayable for as long as the ledger stands, which was M3.
