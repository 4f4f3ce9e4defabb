# What consensus assumed of its disk

All three were found by reading the code beside commonware's and Linux's own words. None had been seen to happen.

| assumed | what is so | now |
| --- | --- | --- |
| After a failed sync, opening the files again makes them sound | Linux may keep the unwritten pages, as clean. They would be read back, built on, and lost at the next power cut | each start drops the files from the cache first, after the runtime's own sync |
| Files that fail twice within eight blocks may be deleted | a disk that is full twice costs a sound journal | they are moved to `consensus/set-aside/`. Only the latest set is kept |
| Every panic of commonware's storage is caught | the runtime syncs the whole volume before our code runs, and panics if any file on it has failed to be written | that is caught, and tried ten times, half a second apart. It does not count against the files |

**Not chosen.** A sync of our own just before the runtime's would take the error first, but leaves a gap, and syncs twice. To exit in place of setting files aside would need a person after real damage.

**Others with the habit.** A node's and a validator's own files are written whole under a new name, and the process halts if that fails, so no unwritten page is read again. But a life could end between a rename and the folder's sync, and the next took the file for safe: a start now syncs the folder.
A daemon's postscripts are overwritten in place, so they are dropped from the cache too.

**Tests.** `files_that_keep_failing_are_set_aside_and_not_deleted` and `validators_whose_storage_fails_as_they_start_try_again`. The second makes the runtime panic at its lock, a few lines before the sync, as no test can make a sync fail. For that reason nothing tests the dropping of the cache.
