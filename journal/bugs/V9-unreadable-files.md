# V9: a file that could not be read halted a node at every start

**How it showed.** With an I/O error on `keys-0`, three starts each ended with "the disk has failed" (`scripts/durability/bad_files.py`). Anybody who fetched such a proof would have halted it too.

**Cause.** Only a failed checksum counted as damage. A bad sector, and any damage on a file system with checksums of its own, shows as an error.

**Fix.** `FolderDisk::read` logs the error and says that the file is absent, so it is fetched or handed over again. It does not remove it. A lack of memory or descriptors is still an error, as it says nothing about
the file. No error in answering a fetch, or in pruning, halts a node. Nothing that a node may sign depends on a file, and [its mark of the ledger](V5-nodes-on-another-history.md) has two.

**Test.** `a_file_that_cannot_be_read_reads_as_absent_and_stays_until_it_is_replaced`, in `qm-net`.

**What a review found.** At first a file that this user may not read counted as damaged too, in every role. With files that root had put back, a node would have started without its mark, and a client without its journal,
and each would have written over the sound file. That is an error again, which names the file. `a_file_that_this_user_may_not_read_is_not_taken_for_lost` shows it.

**Cost.** None.
