# An archive that was filled from a peer did not know that a predecessor's last results were lacking

**Found by** reading the fix of [core 2b](core-2b-a-succession-drops-unarchived-history.md).

**How it showed.** An archive missed the old venue's end. A second was filled from it, and was healthy. Outside testing of the operator's tools then showed the same of a store that was restored from a backup of before the end. It also showed that a store which a peer had mended stayed unhealthy.

**Cause.** An archive seldom has a venue's very last blocks, and cannot read those of an earlier format. So it took a record for whole unless `succeed` had marked it as unfinished, and that mark was neither copied nor in a backup.

**Fix.** The mark now says the opposite. `succeed` writes `finished/<height>` once the old venue's program has shown that no result came later. It is copied after everything else, and the blocks up to it are owed. A record with no mark is a loss, unless its manifest promises the venue's very last block.

**Not chosen.** Copying the old mark. Two archives would hand it back to each other after one had been mended, and a backup would still lack it.

**Test.** `an_archive_that_is_filled_from_one_which_lacks_a_predecessors_last_results_misses_them_until_another_has_them`, which failed without the fix.

**Cost.** `succeed` checks every predecessor that has no mark, so it needs each one's program once. It must be repeated after a store from before the succession is restored, unless a peer has the mark.
