# K29: two nodes that have just started late cannot stand in for three (open)

**How it shows.** In `simulate 245` two nodes first start as slot 0 closes, and three others pause 1.07 s later. Slots 2 to 6 are refused, though four nodes are up. No answer is wrong.
The check used to excuse any slot of a small stock that was never tried, and [no longer does](K28-loose-checks.md).

**Cause.** The two sign no receipt until the three are back, and then do at once. Presumably they still lack keys, and the two nodes that are left cannot give them those. That has not been confirmed.
If so, the check is wrong to count a node as sound one slot after its first start, or the keys must come sooner.

**No fix has been tried.**

**Test.** `nodes_that_have_just_started_late_can_stand_in_for_three_that_pause` is expected to fail. The plain schedules hold the seed to that one finding.
