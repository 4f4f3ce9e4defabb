# `fills` wrote to a stopped daemon's records

**Found by** reading, in outside testing of the desk. It failed on a read-only backup.

**Cause.** It opened the records as a daemon does.

**Fix.** It opens a copy, as it did for those of an earlier format.

**Test.** `an_export_from_a_stopped_daemons_folder_changes_no_byte_of_it`, which failed before.

**Cost.** Room and time for the copy.
