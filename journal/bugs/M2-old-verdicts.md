# M2: after 1,024 more transfers a debited withdrawal could never be paid, and the error said to debit it again

M2, M3, M5, M10 and L8 had one cause, and this is their account.

**How it showed.** A withdrawal was debited, and 1,030 deposits followed before anybody was told to pay. Repeating the command advised a new number and a new consent
(`scripts/money/old_withdrawal_never_payable.py`).

**Cause.** The only record of transfers was a ring of the last 1,024 on the ledger. The custodian wrote nothing down: not what it had signed, nor the verdicts, nor what it had been told to pay.

**Fix.** The custodian keeps books (`cli/src/operate/books.rs`). Each instruction's memo says how many verdicts are in them, and the ledger forgets a verdict only when it is booked and
no halt can reach it (`ledger/src/registry/accounts.rs`). So every verdict is always in one place or the other. Lost books get their verdicts back from an archive.
`transfers` and repeats read a stalled ledger, or a copy with `--ledger`. No message advises a new number.

**Not chosen.** Keeping every verdict on the ledger makes each checkpoint grow for good, until it fits no frame. A log kept by the auditor has holes wherever the auditor has gaps.

**Tests.** `a_verdict_is_kept_until_the_custodian_has_booked_it`, `every_verdict_is_on_the_ledger_or_in_the_books_and_lost_books_get_theirs_from_an_archive`, and the runbook's
`all_that_was_credited_is_in_a_balance_or_owed_or_paid`.

**Cost.** The formats of an instruction, an attempt and a checkpoint have changed. A command needs to write in its folder, syncs up to four times, and reads all the books, about 350 bytes a transfer.
The ledger's state grows by about 40 bytes a transfer for as long as the custodian's tools book nothing, or an old result stays unproved. That a command said "Pay" is recorded only in the books.
