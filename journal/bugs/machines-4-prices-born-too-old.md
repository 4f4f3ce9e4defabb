# machines 4: a price source with a slow clock stopped all trading, and every check passed

**Found by** outside testing with wrong clocks. At five slots slow, 14 of 14 orders got no quote.

**Cause.** The checks called a price fresh for its 30 slots on the ledger, and makers stop at five. The runbook also told feeds to write only every 30 slots.

**Fix.** `health::is_too_old` goes by makers' default age, for `ReferenceStale` and the source's `/health`. The runbook says every three slots.

**Test.** `prices_that_are_born_too_old_for_makers_raise_the_alarm`. **Cost.** A slower feed raises the alarm even where every maker allows older prices. Trading still stops until the clock is put right.

The outside script now passes: `ReferenceStale` fires, and the source is unhealthy. One run before that had no result, on saturated cores.
