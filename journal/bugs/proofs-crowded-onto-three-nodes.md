# Proofs crowded onto three nodes, and some three lost their stock

**Found by** the first runs with faults at full size, at 671bc2d0, and by earlier outside checks on busy hosts (K64).

**How it showed.** After an outage the backlog of proofs fell by one in five slots, and the stock did not rise. The stock that the worst three nodes could use fell to nothing.

**Cause.** A venue that was short heeded every mark of ten minutes. One triple then got all proofs, and five nodes made all the stock.

**Fix, cost and wrong guesses.** See [catching up](../catching-up.md). Lags of 128 slots had been the suspect, and capping them gained nothing.

**Tests.** `catching_up` in the simulator. `provers` and `chances` on the staged ledger, and `any_three_keep_their_stock_though_hosts_that_stall_have_little_to_spare`, which was expected to fail.
