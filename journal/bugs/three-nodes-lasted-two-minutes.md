# Three nodes lasted two minutes, and `genesis` ignored the wire

**Found by** reading the promises against the defaults (K63), and by runs at full size (K62).

**Cause.** A reserve drew each routine rotation out for hours, so there was none by default. `genesis` bounded only a node's processor time, above anything that had been seen to keep up.

**Fix and cost.** See [a reserve by default](../catching-up.md#a-reserve-by-default), and [what `genesis` allows](../catching-up.md#what-genesis-allows).

**Tests.** `by_default_three_nodes_outlast_a_day_before_a_routine_rotation_and_again_after_it`, `the_usual_reserve_makes_a_routine_rotation_no_longer`, `a_description_gets_the_usual_reserve_unless_it_asks_for_more_or_none_and_is_told_what_disk_that_takes` and `larger_nodes_are_allowed_shorter_slots_and_smaller_ones_are_not`.
