# Transfers have names, and a withdrawal has one voucher

## The problem
Five faults, all in release 59b94395, and all with one cause: a transfer was known only by its place in the custodian's queue.

- A repeated `deposit` credited twice, for good, unless it was given `--number`.
- A repeated `withdraw` warned, and then printed the same "Pay" line and exited with 0.
- A frozen `withdraw` said "Pay" after a standby had paid (ops 5).
- A killed one was listed as paid, though nobody had paid (M14).
- A consent named the venue's next instruction, so any other customer's deposit voided it.

Payments, retractions, entries for giving up, and a rule of two seconds had each narrowed the middle three. None could close them. Whoever pays can stop between a record and the deed, in either order.

## What was chosen
The order to pay is made idempotent, and the payer keeps its id as a unique key. The ledger no longer hears of payments at all.

| question | options | chosen, and why |
| --- | --- | --- |
| the id | the instruction's number; the account and its counter; the hash of the consent | the hash. It binds every term, the owner knows it when it signs, it differs between venues, and it needs no rule for a succession |
| the auditors' word | their latest "verified up to slot N"; a signature on the id | the id. The first changes every few seconds, so repeats would differ. It also names no payment, so a thief of the custodian's key could put a second auditor's word on anything |
| where that is kept | the auditor's folder; the ledger | the ledger, and then the books. A standby and a remote auditor share no folder |
| a deposit's name | 16 bytes on the ledger for good; a window of dates; a Merkle set; kept as long as the verdict | as long as the verdict. See below |
| an account's counter | strictly the next; any higher; a window of 64 | the window. With the others, two consents that are given in the wrong order void one |

**Bounding names.** Funding 40,000 accounts in 33 holdings is 1.3 million deposits, so names that stay for good would put 21 MB in every checkpoint. A window of dates fails as soon as a script repeats a deposit with today's date. A Merkle set needs whole books for its proofs, and whole books are already enough: an instruction is taken only under the next number, which makes "search, then sign" atomic. So the ledger refuses a repeat among the transfers that it still has, at least 1,024, and the command refuses the rest. Books that lack a forgotten transfer give no deposit until an archive has filled them.
The name is 8 bytes, in the field that held a random reference, so no verdict, estate or old book changed its form.

**A wrong first idea** was to find a withdrawal by 8 bytes of its id, in that same field. An owner picks its salt, so in 2^32 tries it could make two consents that pass for one debit, and have two vouchers. The ledger keeps the whole hash.

**No "Pay" line is left.** Keeping it for old scripts needs the ledger's payments again, and a standby's script, which relied on their warnings, would pay twice without them. An old script now pays nothing until it is changed.

**Withdrawals from formats 1 to 3** have no id at the bank. One gets a voucher only if the old ledger had it as unpaid and the books agree. One that is in doubt, or whose verdict the old ledger had forgotten, so that no auditor can sign it, is paid by hand under a fixed id.

## What it costs
By reckoning: 16 bytes of state and a key for each account that has withdrawn, 8 for each remembered deposit, and 45 for each remembered withdrawal, with 96 more for each auditor. Trading traffic is unchanged.

- The bank must refuse a second payment with one id, or the custodian must look first. The venue can no longer say what is paid, only what may be.
- A withdrawal waits for every auditor. Only a second one stops a thief of the custodian's key, as the first one's key follows from that. The second has no books, so it cannot see a minted deposit.
- An old copy of the books cannot deposit without an archive, once the ledger has forgotten a transfer that it lacks.
- If the books are lost and the custodian's key is also replaced, the key that named old deposits is gone.
