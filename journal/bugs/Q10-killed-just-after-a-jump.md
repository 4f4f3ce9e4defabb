# Q10: an archive that was killed just after a jump did not see its hole for five minutes

**How it showed.** Outside testing of the operator's fixes killed an archive within two seconds of a jump, and started it again. `blocks_missing` was 0 and it asked for nothing, while its audit found blocks missing.

**Cause.** A jump stores its checkpoint at once, and the blocks after it up to two seconds later. A hole shows only once those are there. The next life went on from the checkpoint without jumping, looked for holes too early, and had no reason to look again before its five minutes were up.

**Fix.** An archive that starts from a checkpoint beyond its last block reports the jump again once it has stored a later block, so it looks once more. It costs one more listing at each start.

**A fix that was not enough.** At first it reported the jump at its start. Outside testing of that fix paused its sources for 9 s, and the one look again came too early, in 2 archives of 2.
By reading, so can the look after a jump that no restart follows, if the sources stop just then.
That case was run again with the second fix. One of the two archives jumped, and it filled its hole. The other did not jump, and followed its peer through a history whose proofs were kept for only 60 slots. It lacked two slots' proofs, and counted them as missing.
Outside testing of the second fix saw five archives of five fill their holes. One audit of a running archive called an expired proof missing, and passed once that had stopped. The cause was not found.

**Test.** `an_archive_that_was_killed_just_after_a_jump_reports_it_again`, in which no block comes at first. It fails with the first fix too.

**Since.** The note is gone. An archive [lists its holes](../an-archive-mends-itself.md) up to the checkpoint that it jumped to, and reports them in every status. The test is now `an_archive_that_was_killed_just_after_a_jump_reports_the_hole`.
