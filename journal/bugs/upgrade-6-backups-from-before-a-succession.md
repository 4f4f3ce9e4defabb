# Upgrade 6: the custodian's backups from before a succession did not restore

**Found by** outside testing of upgrades, at f41fdff8.

**How it showed.** The books and the audit were "another venue's", and `succeed` exited with 0 and changed nothing. A daemon's backup from two venues ago was refused, and with no `data/` the command said that the disk had failed.

**Cause.** `succeed` went by the folder's genesis file, and knew of one predecessor.

**Fix.** Each file is taken from the venue that it names through every later succession, by the genesis files that the folder has kept. The errors, and an emptied daemon's status, name the command.

**Test.** `no_folder_is_stranded_by_a_backup_from_two_venues_ago_or_by_a_venue_that_never_started`, `a_backup_from_two_venues_ago_goes_through_both_successions`, and `scripts/succession/lived_in.py`.

**Cost.** `succeed` reads each earlier genesis file.

**Still owed.** The new tests were not run without the fix. The script that showed it [has passed since](../checks-still-owed.md).
