# Three nodes lacked a slice of a tape

**Found by** the simulator, when [short corrections](../short-corrections.md) were built (K65).

**How it showed.** A node that had lost its disk, or had kept none of the reserve, could not use a tape beside the two peers that had been spared the same slice.

**Fix and cost.** Makers fetch what they were spared, once a tape lies in stock. See [whole tapes](../catching-up.md#whole-tapes).

**Tests.** `a_wiped_node_gets_every_tape_though_four_peers_fail_while_it_is_fetching` and `a_node_that_keeps_none_of_the_reserve_trades_on_it_with_two_that_were_spared_the_same_slice`, which were expected to fail. The second still failed while the reserve's tapes waited eight slots like the rest.
