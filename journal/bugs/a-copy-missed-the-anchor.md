# A copy of a streaming maker's records ended with an error

**Found by** the outside check, once it no longer paused a daemon for its copies.

**Cause.** `data/edition-N` was renamed at each streamed rule, so `cp` listed a name that had gone when it came to it.

**Fix.** That file lies beside `data/`. A second one, `data/original`, never changes, and shows records that have been replaced.

**Not chosen.** One file that holds the edition. A backup that is copied over it would put that back too.

**Test.** `no_file_that_a_copy_of_the_records_has_listed_is_gone_after_a_streamed_rule_or_a_pull`, which failed before. The outside check again allows its copies no error.

**Cost.** A maker whose `data/` is emptied is halted at once, and not by its first old packet. A copy of the whole folder can still miss the file.
