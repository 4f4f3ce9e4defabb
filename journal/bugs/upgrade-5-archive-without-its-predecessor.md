# Upgrade 5, ops 4: an emptied archive was healthy without its predecessor

**Who found it, and how it showed.** Outside testing of upgrades. An archive that lost its store after a succession came back with only the successor's slots. Reading the code predicted worse: if the store had lost only its first manifest, the successor overwrote the predecessor's genesis file. Outside testing of the operator's tools then showed that.

**Cause.** Only the present venue's record was opened. A store with no manifest was taken for an empty one.

**Fix.** An archive [tours its predecessors' records](../an-archive-mends-itself.md#predecessors), and copies what they lack from other archives. A venue takes the top of a store only if that is vacant, or its manifest, genesis file or blocks are that venue's (`record/src/place.rs`).

**Test.** `a_predecessors_record_is_missed_copied_and_mended`, the same for an earlier format, and `a_successor_never_takes_the_place_of_a_predecessor_that_has_lost_its_manifest`.

**Rerun.** The script of ops 4 passes, and so does that of upgrade 5. The first version took over 15 s to write a lost manifest, as it waited for two rounds of asking other archives.

**Cost.** A new archive of a successor copies all earlier history, one object at a time, and is unhealthy until it has that or a person accepts the loss. The runbook's test of a succession from format 1 has an archive with no old blocks, and now takes that step.
