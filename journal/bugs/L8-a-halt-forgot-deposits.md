# L8: a halt put back only the last 1,024 of the transfers that it voided

**How it showed.** Of 1,200 deposits after a false proof, 176 were in neither the final balances nor the queue.

**Cause and fix.** See [M2](M2-old-verdicts.md). The ledger now keeps every verdict from the slot of the oldest tape that it knows, which is as far back as a halt can restore the balances.
After a halt that goes further back, the custodian's books tell the void ones by their slots.

**Tests.** `a_halt_puts_back_every_transfer_of_the_void_results_however_many_there_were`, `a_halt_takes_back_every_void_transfer_however_many_there_were`, and
`a_verdict_that_is_booked_is_still_kept_while_a_halt_could_take_it_back`.
