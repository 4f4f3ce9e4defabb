# A lapsed rule's spread was published for good

**Found by** outside testing of makers (maker 5). A rule with `on_lapse = "stop"` stopped its asset, and its 1 bps stayed the best published spread, even after its token was revoked.

**Cause.** The lapsed rule stayed in place as the stop, with its spreads, its cap and its guard.

**Fix.** A rule with no fills takes its place, under the file's bounds, just as if a stop had been streamed. The file's spread is published again, or none.

**Test.** `a_rule_that_has_stopped_its_asset_by_lapsing_is_published_no_longer`.

**Cost.** `GET /v1/rules` shows the stop, and no longer the rule that lapsed.
