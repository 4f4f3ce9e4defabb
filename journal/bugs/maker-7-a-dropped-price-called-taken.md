# maker 7: `prices` said that the ledger took a price which it dropped

**Found by** outside testing of the price source, with a second source on the same key.

**Cause.** The ledger takes an update if it wants any of its prices, and the source counted all as taken.

**Fix.** It compares each with the ledger's, and counts the others as failures. **Test.** `a_price_that_the_ledger_drops_for_another_sources_is_a_failure`. **Cost.** None.
