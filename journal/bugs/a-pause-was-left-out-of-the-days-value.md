# A daemon that had been paused traded past `day_value`

**Found by** outside testing of the clients. After a pause of 320 slots, with the archive down, the daemon left out its standby's fill of 80,016, and came to 170,834 against a limit of 100,000.

**Cause.** The limit counted only unread slots from before the start as unknown.

**Fix.** It counts the gaps in this life's absences too.

**Test.** `the_days_value_is_not_known_while_slots_of_a_pause_are_unread` failed before. The script that showed it exited with 0, in one run.
`the_days_value_has_the_fills_that_a_backup_lacks_and_begins_again_at_midnight` jumped over most of a day unread, and so required this bug. An archive now shows that span to be void.

**Cost.** Such a daemon waits for an archive or an `[[unread]]`, as a restarted one does.
