# A token was tied to its asset only by its place

**Found by** outside testing of the vault, and by reading (K17). CORK and DUNE were added to the vault, and the custodian listed DUNE first. A deposit of 5 CORK was credited as 5 DUNE, with no alarm. A later asset's `unit` was never checked either.

**Cause.** The vault's program read only the genesis file, and compared no names.

**Fix.** The auditor's view has each asset's symbol and lot, and the chain's view each token's. `list` refuses an asset whose token is not the next in the vault. Each witness names the holdings whose token does not fit, and the ledger refunds their deposits. `status` and `/health` say so. A member's `[tokens]` ties a token whose own symbol differs. A holding that has balances is taken to be its token's, unless that has another asset's name, so a renamed token and a deployed vault keep working.

**Why the ledger's rule is safe.** The mark is part of a witness's word, so it takes three. It can only turn a credit into a refund, which the signers' books already cover. The hash of arrivals leaves it out, so no signer has to make it again.

**Not chosen:** mapping places by name, so that any order works. Payments would then depend on `symbol()`, which tokens do change, or on a new table in the estate. As it is, a wrong name can stop deposits, and never a payment.

**Tests.** `a_witness_has_a_token_credited_only_as_the_asset_with_its_name_and_unit`, `an_asset_is_listed_only_over_its_own_token`, `a_token_that_is_not_the_holding_in_its_place_goes_back_though_witnesses_first_disagree`. The last was seen to fail with a ledger that ignores the mark, and with one that gives each witness only one word.

**Cost.** Two more calls to the chain node for each token every five seconds, and every second while an arrival waits. Balances that 671bc2d0 has already credited as another asset are not moved.
