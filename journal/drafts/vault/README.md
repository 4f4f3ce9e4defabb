# The vault: a foundation

Three patches on 61d664a3, for `git am`. They add only `vault/`, whose README has the commands. [The design](../../the-vault.md) lists what the ledger must gain. **No venue can use it yet.**

## Done
- The contract: deposits, payments, refunds, bonds, succession, winding up, changes with notice, a pause and a daily cap.
- Cores with no clock or socket: final arrivals, the rule that takes each once, what a signer may sign, gathering signatures, and the final list.
- `quillmark-vault`, on alloy. Each command does one step.

## Tested
All 39 tests pass after `npm ci`, with solc 0.8.39 and OpenZeppelin 5.7.0, on x86-64 Linux. clippy is clean. **In every test the ledger is a value that the test writes.**

| tests | of what | on |
| --- | --- | --- |
| 19 | the contract's rules, one by one | revm |
| 2 | properties: 64 histories of 40 to 119 steps against a model, with balances checked after each call; 24 final lists | revm |
| 9 | the signer, with the real contract | revm |
| 4 | arrivals, with 256 histories of reorganisations, restarts and one corrupt witness | nothing else |
| 5 | the program: a deposit and a payment that are undone, a succession, a fine, a winding up, broken finality, 520 arrivals, bad input, a dead node | anvil 1.7.1 |

22 faults were put into the contract, and 9 into the cores, one at a time. The tests caught each. The model was given 12 of the 22, and caught those. Its histories seldom reach a claim (13 paid in one run), and never change the terms. They took one to three minutes on a very busy machine.

Never run: a real chain or token, any load, a process that is killed part way, two carriers at once, and a transaction that is sent and never mined.

## Left
1. The ledger's part, and the auditor's export of `LedgerView`. `Tally` then moves into the ledger.
2. A daemon that repeats `arrivals`, `sign` and `carry`, and a way for signatures to travel: now they are files. Each command reads all arrivals anew, so only a daemon would notice a final block change by itself. It should also raise an alarm on `Announced`, and raise the fee of a stuck transaction.
3. A review of the contract by someone who did not write it, and the fault test on a real venue.
4. A trial chain beside `up`, the operator's page, a CHANGELOG line and a step in CI.
5. A service with JSON and batches for a custodian that uses a bank. It is not begun.
6. In the program: making keys, and keeping them other than as plain hex; a status command; refusals in words, not the contract's error names; HTTPS; a custodian that is a contract, which the vault takes and `gather` does not; signing a corrected final list from a ledger.
7. A repeated `deposit` pays again, as any transfer does. It could take a reference.
