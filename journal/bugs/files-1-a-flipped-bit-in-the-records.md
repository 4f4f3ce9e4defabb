# Files 1: one flipped bit gave a wrong price, marked `proved`

**Found by** outside testing of users' files.

**How it showed.** A fill at 100.23 read 101.23, from `fills` and over HTTP, with no alarm.

**Cause.** Rows had no checksum, and redb checks its own only after an unclean stop.

**Fix.** Each frame of [the log](../records-as-a-log.md) has a chained checksum, and a start checks them all. The index is checked as it opens, and made again if it fails. Each of its rows has a checksum too, so a bit that flips while the daemon runs is neither served nor compacted into the log. Records of formats 1 and 2 are checked before they are taken over.

**Tests.** `a_flipped_bit_anywhere_in_the_records_is_refused` and `a_flipped_bit_in_the_index_is_mended_from_the_log`. `flipped_bit_in_the_records.py` passes: the daemon refuses to start. A flip under a running daemon was not tried.

**Cost.** Damage to a row that has since been replaced also takes a backup to mend. Mending the log from a sound index was not built.
