# An early `rule reset` after a restore emptied the caps

**Found by** outside testing of the hold after restores.

**How it showed.** A backup was copied over `data/`, and the maker was reset as soon as it answered. It sold 400 lots under a cap of 200.

**Cause.** Such a backup, if no stop has changed since, shows only in the slots that it lacks, and those had not been read.

**Fix.** A reset leaves the caps until every slot before this life has been read. So does the first reset of a life whose anchor has had its times put back, as `cp -a` does.

**Test.** `a_reset_before_the_earlier_slots_are_read_leaves_a_used_cap_used`, and `the_reset_after_the_latest_backup_is_copied_over_its_folder_leaves_a_used_cap_used`.

**Cost.** A reset in the first seconds after any start ends no halt by a cap.

**What is left.** A backup of the very last state, copied over its own folder by a tool that leaves no such trace, is a plain restart. A reset after it starts new windows, as the manual says of any reset.
