# K29: two nodes that have just started late cannot stand in for three (open)

**How it shows.** In `simulate 245` two nodes start at 1 s without their keys, and three others pause 65 ms later. Slots 2 to 6 are refused, though four nodes are up. No answer is wrong.
The check used to excuse any slot of a small stock that was never tried, and [no longer does](K28-loose-checks.md).

**Cause.** It takes three holders to hand keys back, and only two are up. So the latecomers sign no receipt until the others return. The check counts them as sound from their start, and a second reader holds that to be its mistake.
It has not been changed.

**No fix has been tried.**

**Test.** `nodes_that_have_just_started_late_can_stand_in_for_three_that_pause` is expected to fail. The plain schedules hold the seed to that one finding.
