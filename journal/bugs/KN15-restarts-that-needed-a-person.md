# KN15: with one validator down, restarting two others stopped the ledger until people vouched

**Who found it.** A reading of the known issues. It was the price of an earlier fix for V5.

**Cause.** Only the missing validator, or a person, could say that the disks were not backups.

**Fix.** [Five nodes' marks](../durable-marks.md) say it (`validator/src/marks.rs`).

**Tests.** `validators_that_restart_while_one_is_down_need_no_word_if_the_nodes_bear_their_disks_out` and `a_disk_is_borne_out_by_five_nodes_marks_if_three_are_recent_and_none_is_far_beyond_it`.
On real processes, with one validator down and all else killed and started, an order filled after 9 s (one run).

**What is left.** With a validator and three nodes down it still takes people.
