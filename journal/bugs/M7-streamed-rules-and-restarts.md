# M7: a maker's restart dropped its streamed rules and their caps

**How it showed.** The daemon confirmed a rule for 3,600 slots that stopped an asset, or capped it. After a restart the file's rule quoted at once:
9,600 lots, with room for 500.

**Cause.** Streamed rules were kept only in memory.

**Fix.** The slot in which each asset's streamed rule lapses is on disk before the rule is confirmed. A daemon that no longer has the rule quotes
nothing in that asset until then, or until it is sent another, and `withheld` says so. The rule itself is not written, as a program may change
it 200 times a second.

**Tests.** `a_streamed_rule_that_stops_an_asset_outlasts_a_restart`, `a_streamed_cap_outlasts_a_restart`, and
`after_a_restart_an_asset_is_quoted_again_once_its_streamed_rule_lapses_or_is_replaced`.

**Cost.** The records have a new field. Streaming adds a write whenever an asset's lapse moves, which is once a slot if `life_slots` stays the same. After a restart the file's
rule waits for up to `life_slots`.

A backup from before the rule is [M15](M15-a-makers-backup.md).
