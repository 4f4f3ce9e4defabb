# M3: the last resort left out withdrawals that were debited and not paid

**How it showed.** Alice withdrew 60,000 of 100,000, and the venue died before "Pay". The table gave her 40,000, and no command named the rest (`scripts/money/last_resort_omits_debits.py`).

**Cause.** It listed only transfers that had no verdict on the ledger, and nothing recorded which had been paid. See [M2](M2-old-verdicts.md).

**Fix.** It lists each withdrawal as paid, owed, not covered or never applied. It fails unless, for each holding, the opening balances and the deposits equal the balances, the debts and the payments
(`cli/src/operate/winding_up.rs`).

**Tests.** `a_withdrawal_that_is_debited_is_paid_or_owed_and_the_sums_fit_no_other_balance`, and the runbook's `all_that_was_credited_is_in_a_balance_or_owed_or_paid`.

**Cost.** With books that lack old verdicts, and no `--archive`, it prints the table and then fails.
