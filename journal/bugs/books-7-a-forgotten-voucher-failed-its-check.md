# A forgotten voucher was printed with a replaced auditor's signature

**Found by** reading, and shown by outside testing of the operator's tools. A withdrawal was still unpaid when 1,024 transfers had followed, and a decree replaced the custodian. Its voucher was printed again, and failed the payer's check.

**Cause.** New auditors sign the records that the ledger keeps. The books' copy had only the old one's signature.

**Fix.** The command has the key of the custodian's own auditor, and signs with it, once that auditor has verified the debit and no deposit is unknown. It does the same already for a record that the ledger keeps. A newer second auditor cannot be asked, so then no voucher is printed, and the command gives the id to pay under.

**Test.** `transfers_that_the_ledger_has_forgotten_are_repeats_to_the_books_and_stop_an_old_copy`.

**Cost.** One or two signatures are verified for each voucher.

`voucher` also passed the voucher of another venue that had the same keys (K24, from reading). It now refuses that (`a_vouchers_json_passes_only_as_it_was_printed`). A successor does not know the ids of all its predecessors, so there it can only warn.
