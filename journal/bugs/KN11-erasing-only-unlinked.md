# KN11: erasing a key only unlinked its file

**Who found it, and how it showed.** It was a documented limit, which the outside list of known bugs counted as a broken promise. A file that was open while the node erased it still gave the seed, as the disk's free blocks would.

**Fix.** `Disk::erase` overwrites the file with zeros, syncs it, and then removes it. Epoch keys and spare keys go that way, also in a succession.
A node that is handed its keys replaces its epoch's file, which left the old seed behind in the same way. `Disk::replace_secret` overwrites that one, once the new file is in place.
If a file cannot be overwritten, that is logged, and it is still removed.

**Test.** `a_secret_that_is_erased_or_replaced_is_overwritten_where_it_lay`.

**Cost.** One more write and sync for each key file, in the background.

**That fix spoilt backups.** A second reader saw that the zeros also reached every hard link to the file, such as those of `cp -al`. A file that has another name is now only unlinked, and that is logged. The key then lasts in that backup, as in any other. `a_backup_of_hard_links_outlasts_the_erasing_or_replacing_of_a_secret` failed without this.

**What is left.** A flash drive, or a file system that copies on write, may keep the old blocks all the same. The draft of a write that a power cut ended is only unlinked.
A spare file with its operator's key still opens the epochs that the node missed, as a node that was down must be able to give its share. One node can still hold a rotation up.
