# K18: after a halt a daemon still showed void fills as fills

It was found by reading. A halt voids every result from some slot on, and the daemon only put a sentence in its status. It did not even do that while it waited for a result that the halt had left unreleased, as it learnt of the halt from the next slot in order.

The client now reports a halt from any certificate that shows one, and the daemon keeps it on disk. Then:
- a trader's fills from that slot on become `void`, and its other orders end;
- a FIX session that was told of such a fill gets a Trade Cancel, also if it logs on later;
- a maker's fills have `void` set;
- the balances are null. The daemon cannot undo the transfers that it never saw one by one, and the custodian has the final balances.

The tests are `a_halt_makes_its_fills_void_and_ends_every_order_even_across_a_restart` and `a_session_that_was_told_of_a_fill_is_told_once_that_a_halt_has_undone_it`.

**What it cost.** A new state of an order, a new field of a maker's fill, and a row on disk for each fill that a FIX session is told of.
