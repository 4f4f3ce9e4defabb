# M3: the last resort left out withdrawals that were debited and not paid

**How it showed.** Alice withdrew 60,000 of 100,000, and the venue died before "Pay". The table gave her 40,000, and no command named the rest (`scripts/money/last_resort_omits_debits.py`).

**Cause.** It listed only transfers that had no verdict on the ledger, and nothing recorded which had been paid. See [M2](M2-old-verdicts.md).

**Fix.** It lists each withdrawal as paid, owed, not covered or never applied. It fails unless, for each holding, the opening balances and the deposits equal the balances, the debts and the payments
(`cli/src/operate/winding_up.rs`).

**Tests.** `a_withdrawal_that_is_debited_is_paid_or_owed_and_the_sums_fit_no_other_balance`, and the runbook's `all_that_was_credited_is_in_a_balance_or_owed_or_paid`.

**Cost.** With books that lack old verdicts, and no `--archive`, it prints the table and then fails.

**What a review found.**
- Two commands for one withdrawal could overlap. Each had read the books before the verdict, so both said "Pay" as if for the first time. A command now takes the folder's turn, and reads the books again,
  before it books a payment. The runbook's test starts two at once.
- Books from a backup that had a withdrawal as signed listed it as owed with no word of doubt, and `withdraw` and `transfers` had none even with lost books. All three now say that the books may be behind, if the
  ledger has that instruction or a later one that they do not (`books_that_lack_a_later_instruction_are_said_to_be_behind`, and the runbook's test).

- The list of what is owed went to stderr as a remark, so on a full disk it was lost, and the command exited with 0. It now fails (the runbook's test).
- A payment was recorded only in the books: see [M14](M14-paid-twice-after-a-restore.md).
