# Upgrade 7 and 8: earlier history was cut off

**Found by** outside testing of upgrades, at f41fdff8. Reading the code found that `viewing-key --archive` left out an epoch whose committee the archive had lost.

**How it showed.** After a successor that never started, `audit`, `viewing-key` and `succeed --ledger` all failed, and the last resort refused every copy. `audit --ledger` did not make up for an archive's last blocks, and was refused after a second succession.

**Cause.** Three walks through predecessors each handed the rest to the predecessor's program, which needed a block, and got no copies. The audit asked the archive for slots that only the copies had.

**Fix.** One `Lineage` walks back from the newest program, and asks each venue's program about that venue alone. See [the decision](../a-successor-accounts-for-everything.md). An archive's `succeed` files every genesis file in its store. The last resort takes `--never-started`. An audit asks for the slots that the archive has, and at least all that have a result. A committee that is not filed is looked for in the blocks, which must show it or a later one.

**Test.** `a_lived_in_venue_comes_through_an_archive_that_missed_its_end_and_a_successor_that_never_started`, `no_folder_is_stranded_by_a_backup_from_two_venues_ago_or_by_a_venue_that_never_started` and `an_epoch_whose_committee_an_archive_has_lost_is_found_in_its_blocks_or_named`.

**Cost.** A viewing key, and an audit with `--ledger`, work out each predecessor's estate once more.

**Options and wrong guesses.** The report would have had the archive take the last blocks. It cannot write an earlier format's. Two cases are left in `quillmark-2`. It passes over a lost committee. This program at first only warned of that, and now makes no such key: `an_older_programs_key_is_refused_if_it_lacks_an_epoch_that_may_have_served`. It cannot tell an old epoch that never served from a lost one, so that takes two keys, one for each side of it. And it audits its own predecessor if its first slot is 0, which fails if that never started.

**Rerun.** Both scripts pass. The first three tests were not run without the fix.
