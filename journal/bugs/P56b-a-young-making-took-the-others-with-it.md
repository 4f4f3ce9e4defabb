# P56b: a pause ended a young making, and that ended all the others

**Who found it, and how it showed.** `slow_machines_lose_no_slot_to_one_nodes_pause_half_a_minute_after_their_stock_ran_out`, when [locks](../a-triples-hops.md) moved its timing by a few milliseconds. A node paused for 1.5 s, six makings ended, and ten slots were refused.

**Cause.** A laboured job outlasts a link that is down at one seal. But a job counted as laboured only if three nodes had said that they were busy since it was opened. The youngest making did not yet, so it ended, and left a dispute with the paused node. That dispute ends every older job of its crews. The test had passed because those notices happened to fall in the half second between that making's start and the pause. We inferred this from the order in which the jobs ended.

**Fix.** While three nodes have lately been busy, any background job with no complaint outlasts one such seal.

**Why it is safe.** The scheduler only proposes. Such a job ends at most one seal later than it did, and nobody is marked who was not. Two nodes cannot make the venue busy.

**Cost.** On busy machines, a young job whose member has really gone keeps its room for one more slot.

**Tests.** That one, unchanged, fails without the fix. So does `a_young_making_outlasts_a_node_that_misses_one_seal_if_three_nodes_are_busy_and_not_if_two_say_so`, which needs no luck.
