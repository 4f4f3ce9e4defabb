# Three nodes lasted two minutes, and `genesis` ignored the wire

**Found by** reading the promises against the defaults (K63), and by runs at full size (K62).

**Cause.** A reserve drew each routine rotation out for hours, so there was none by default. `genesis` bounded only a node's processor time, above anything that had been seen to keep up.

**The first is still open.** [A reserve by default](../catching-up.md#a-reserve-by-default) was built, and taken out again, as it let a liar go free. `any_three_nodes_finish_every_slot_however_long_they_are_alone` is expected to fail.

**The second's fix and cost** are in [what `genesis` allows](../catching-up.md#what-genesis-allows). Its test is `larger_nodes_are_allowed_shorter_slots_and_smaller_ones_are_not`.
