# One false arrival locked the vault for good

**Found by** reading (K1). Two signers on one bad chain node, or a changed final block, gave the ledger an arrival that the chain lacks. Its running hash then never matched, and honest signers signed nothing more. It had been left, as "two faulty signers could also refuse". But a refusal can end.

**Fix, on the ledger.** It believes three witnesses, of arrivals and of payments. A witness may say up to four different things of one arrival, and all of them stand. The ledger also keeps the arrivals that its last block took, and each auditor appends them to `arrivals.jsonl`.

**Fix, in the signer.** When the hashes differ, `vault/src/correction.rs` rebuilds the ledger's list from that file, and matches the two lists by value. What only the chain has goes back to its payer. What only the ledger has is a shortfall, which `pay-in` cures. Trading, succession and winding up all go on, with the contract as deployed.

**Why it is safe.**
- Three witnesses include two honest ones, where two included one. Three honest ones are up whenever a payment can be made.
- If a witness could not change its word, two wrong and two right ones would stop all deposits for good. If a new word replaced the old, anybody could replay the old. Words only add up, so a replay is obsolete, and a corrupt witness adds at most 4 × 256 entries. Two arrivals can both have three words only if two witnesses said both, and the signers' own check then decides whether the one taken was false.
- The file counts only if it gives the ledger's own hash, so it needs no trust, and all signers make the same correction. Each still signs only while the vault holds all that the corrected books owe.
- A chain node that is behind looks like a false arrival at the end of the list. So while the vault is open that is shown as a wait, and never as a shortfall that somebody might pay in for. No witness says that a false arrival's refund was paid.
- No rule about bonds or fines has changed.

| question | options | chosen, and why |
| --- | --- | --- |
| where the ledger's list comes from | the ledger's state; an archive; the auditors' notes | the notes. The state would grow for good, and a venue may have no archive. Any one of five copies will do |
| a reorganisation that only renumbers | match by number; by value | by value. By number, each later deposit would have been both credited and refunded |
| who bears a false credit | all customers in proportion; the custodian | the custodian, as for any shortfall. The final list then never depends on the vault's balance |

**Tests.** `neither_the_custodian_nor_two_witnesses_can_mint_or_fill_the_ledger`, `after_a_false_credit_the_true_deposit_goes_back_and_payments_wait_only_for_the_custodian`, `arrivals_that_a_reorganisation_has_only_renumbered_cost_nobody_anything`, `false_arrivals_past_the_chains_last_do_not_keep_a_vault_from_being_wound_up`, and `vault/tests/crashes.py`. The first fails if two witnesses are believed, or if each has only one word. With two, `a_debit_is_owed_through_a_succession_until_three_witnesses_have_seen_it_paid` loses its debt early. Both were seen with the setup cut to two witnesses, as it otherwise fails first.

**Cost.** Deposits and bonds wait while two signers are down. Each auditor's folder grows by about 200 bytes an arrival. A false arrival that was refused stays among the ledger's debts. One that a venue of format 4 took is in no file, so its line must be written by hand, from the witnesses' chain nodes.

**What is left,** by a second reading. A renumbering is free only if the ledger had taken all that moved. If a changed final block turns [A] into [X, A] after it took A, it takes A again. X goes back, and the custodian bears A's second credit. If A is a bond, that goes back, and its operator must be replaced before a succession.

**Later:** [what this left](vault-9-a-moved-deposit-and-another-folder.md) was mended.
