# Files 2: a store that was unmounted for a while had a hidden hole

**Who found it, and how it showed.** Outside testing of users' files. Ten seconds of segments went under the mount point. The store then lacked 215 blocks, and its archive was healthy.

**Cause.** The library makes any missing folder at each write. Holes were looked for only after a jump, or every five minutes.

**Fix.** A store holds its folder open, which keeps the volume busy, and checks before each write that its path still leads there. Recent holes are looked for every five seconds.

**Test.** `nothing_is_written_to_a_folder_that_has_taken_the_stores_place`. The seeded tests lose segments under a running archive.

**Rerun.** Its script passes, as the volume cannot be unmounted.

**Cost.** Two `stat` calls a write, and a few listings every five seconds.
