# One wrong bit in the index let a filled id trade again

**Found by** a review of the design (X5), and staged by a stress test (stress 2).

redb checks its pages only as it opens, and a row's checksum covers only a row that is found. A key that changed on disk made a filled order `not_found`, and its retry traded.

**Fix.** The index's file is behind `store/src/pages.rs`, which keeps each page's checksum in memory and fails a read that differs. The index is then removed, calls get `stopped`, and a restart makes it again. A compaction that meets such a page stops too, and no longer blames the disk.

**Options.** Checking the neighbours of a missing key misses a changed count or pointer, and a stale page.

**Cost.** A hash for each page that is written or read from the file, and about 0.5% of the index's size in memory.

**Test.** `a_key_that_changes_on_disk_while_the_index_is_open_hides_no_row`.
