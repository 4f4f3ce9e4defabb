# KN15: with one validator down, restarting two others stopped the ledger until people vouched

**Who found it.** A reading of the known issues. It was the price of an earlier fix for V5.

**Cause.** Only the missing validator, or a person, could say that the disks were not backups.

**Fix.** [Five nodes' marks](../durable-marks.md) say it, if three of those nodes have kept running (`validator/src/marks.rs`).

**Tests.** `validators_that_restart_while_one_is_down_need_no_word_if_the_nodes_bear_their_disks_out` and `a_disk_is_borne_out_by_five_nodes_marks_if_three_have_kept_running_and_none_is_far_beyond_it`.
`only_a_node_that_has_kept_running_says_that_it_watched_the_ledger_stop` has the node's part.
On real processes, with one validator down and the other three restarted, an order filled after 9 s. A site that was restored from its backups waited, and kept its deposit. That is one run of each.

**What is left.** With a validator and three nodes down it still takes people. So does a power cut of everything while a validator is down: nothing tells that from a site that is restored from its backups.
