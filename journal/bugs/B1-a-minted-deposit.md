# B1: the custodian was told to pay out money that a copy of its key had minted

**How it showed.** The custodian's `key` was copied to another folder, which deposited 1,000,000.00 to a trader. That trader withdrew it, and the true custodian's command said "Covered, ... and verified by your auditor. Pay instruction 13 once".
`transfers` listed the false deposit like its own, and `audit show` and `status --check` passed.

**Cause.** The auditor checks that balances follow from deposits, and nobody checked that the deposits were the custodian's. The books knew, as they have each transfer before it is sent.
Whether to pay was also decided in three places: `withdraw`, `transfers` and the last resort.

**Options.**

| option | why, or why not |
| --- | --- |
| hold only the account that was credited | trades are hidden, so the money can be anywhere one slot later |
| hold only for deposits that came before the withdrawal | enough for that withdrawal. But once the key is known to be stolen, a person should decide before more goes out |
| warn, and pay | a script that looks for "Pay" would pay |
| a second key on deposits | the better defence, and a change of the ledger's rules and of every custodian's routine. It would still need this check for two stolen keys |
| **hold every payment until a person accepts the deposit** | chosen |

**Fix.** The custodian's rules are a crate with no I/O, `custody`, and `Review::may_pay` is the one place that decides. A deposit is the books' own if they have its number as taken, or its very terms and random reference as signed.
Any other holds everything: `withdraw` refuses, `transfers` and the last resort say `HELD`, and the last resort fails after its table. `custodian accept` writes who answers for it into the books, and cannot reach ahead of the ledger.
The custodian's auditor compares its ledger with the books, so the alarm comes within a second of the deposit, and not at the next withdrawal.

**A way round that the first design had.** An instruction says how many verdicts the custodian has booked, and the ledger forgets those beyond its last 1,024. A thief can say so too, and bury its deposit under 1,024 small withdrawals.
So while the books lack any verdict, every instruction that they know nothing of counts as a deposit. `--archive` shows what they were. With no archive a person can accept them unseen, or lost books would stop payments for good.

**Not chosen.** To refuse to *send* a withdrawal meanwhile. A debit pays nothing, and it takes minted money out of the market.

**Tests.** `crates/custody/tests/rules.rs`, `nothing_is_listed_as_owed_or_payable_beside_an_unknown_deposit`, the forgotten verdicts in `every_verdict_is_on_the_ledger_or_in_the_books_and_lost_books_get_theirs_from_an_archive`,
and the runbook's `all_that_was_credited_is_in_a_balance_or_owed_or_paid`. `books_of_format_1_open_whole` reads books that the first release wrote.

**Cost.** A new kind of entry in the books, which the first release cannot read. After a restore of the books, or with two folders, a person must accept the deposits that were given elsewhere.

**What it does not do.** The key still cannot be revoked, and minted money still trades: its counterparties end with balances that the custodian does not hold. A thief who can write the books is the custodian.

## A second look, on real processes
**A deposit that came while `withdraw` waited was missed.** We froze the auditor, started a withdrawal, and had a copy of the key mint 999.00. Once the auditor went on, the command said "Pay" and exited with 0. Its repeat was refused.
The command did not read the ledger while it waited, which after a long absence is minutes, and `may_pay` was given the ledger from before.

| option | why, or why not |
| --- | --- |
| ask `may_pay` again once the payment is in a block | exact, but alone it posts a payment for each withdrawal that it then holds, and the last resort lists those as paid |
| connect anew after the wait | a second search of the validators for nearly every withdrawal, and a gap is left before the payment |
| a payment names the next instruction, and the ledger refuses a stale one | exact, but a change of the ledger's rules |
| **read on while waiting, and ask again after the payment** | chosen |

The same steps then gave `UNKNOWN DEPOSIT`, and after `accept` a first "Pay". `an_unknown_deposit_is_seen_while_a_withdrawal_waits_for_its_auditor` and `an_unknown_deposit_that_comes_just_before_a_payment_holds_it` both failed without the fix.
It costs this: a deposit in the block or two before a payment leaves that posted and not made, so a repeat or the last resort says to check with the bank.

**What held.** A deposit that was minted with every node stopped was `HELD`, and the last resort failed after its table. With 1,032 transfers, 8 of them forgotten, and the books lost, nothing was paid until `accept`.
With no archive a forgotten withdrawal was refused, and the last resort failed as its list was not whole. With one, both said that it had been paid.

**Not tried.** A minted deposit on a ledger that a false proof has halted. `estate` says nothing of an unknown deposit.
