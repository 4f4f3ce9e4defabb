# Whoever pays was told what was false

**Found by** outside testing of emergencies (1 and 6), of the custodian (money 6, 7 and 12), and under stress.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With a vault, the last resort said to pay what the vault had paid, and then to pay nothing, though the bank still owed an earlier withdrawal | no line asked who pays it | each line does, and the last gives the bank's own sums | `each_line_says_whether_the_bank_or_the_vault_pays_it` |
| A batch said `refused` of money that had moved, to books from a backup | every error was a refusal | it is `unanswered` if the books cannot tell, if the ledger is out of reach, or if the terms cannot be read and the reference or the consent's number is known. That covers an identity that a new key has replaced | `a_request_that_the_ledger_may_have_taken_is_never_called_refused` |
| `GET /transfers?from=` showed no withdrawal after a vault's first deposit | one cursor went over two series of numbers | see below | `arrivals_are_no_unknown_deposits_even_once_forgotten_and_a_debit_gets_no_voucher` |
| A voucher from `serve` "has not been printed here" | the note was never written | it is written before the reply | `a_voucher_that_the_service_hands_out_is_in_the_books_on_disk` |
| `transfers --json` gave `2500` of `?` for 2.5 of an asset that was listed later | it read the genesis file's assets | it reads the ledger's | `an_asset_that_was_listed_later_has_its_symbol_and_its_lot` |
| A batch of refused deposits kept a freeze out, ignored SIGTERM, and left its references in the books | only requests that were sent counted towards a round | a round looks at 2,048 at most, and then yields. A reference is noted when its deposit is signed | `a_long_batch_of_refusals_gives_up_the_turn_before_its_end_and_leaves_nothing_in_the_books` |
| Dust paid into a vault kept every withdrawal of `serve` waiting | strangers' deposits counted against the batch's share of the queue | only instructions do | `strangers_deposits_through_a_vault_leave_a_batch_its_room` |

`voucher --offline` cannot check an asset that was listed later, and now says just that. A voucher could carry the asset's place and lot, but no signature ties those to its symbol, so whoever passed it on could change what is paid.

**The order of transfers** is a change to the ledger's rules. A vault's deposit had its own number twice, as `sequence` and as `reference`. The second now holds the number of the ledger's next instruction when it was taken, which orders the two series for good, in the books too. A second cursor would have left every existing caller skipping. No rule reads that field of a vault's deposit but the set of names, which only a bank's deposit is checked against, and a venue with a vault takes none. A halt now puts void transfers back in that order. It had put a deposit behind the withdrawal that it covered (`a_halt_keeps_a_deposit_ahead_of_the_withdrawal_that_it_covered`, seen to fail with the old order). Every validator computes the same from public state, and no node's duty changes.

**Cost.** `serve` writes the books, and then reads them again, once for each call that hands out a new voucher.
