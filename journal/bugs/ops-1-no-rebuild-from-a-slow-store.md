# Ops 1: an archive could not be rebuilt from one with a slow store

**Who found it, and how it showed.** Outside testing of the operator's tools. An empty archive named one whose S3 store took 80 ms a request, and got none of 2,317 pruned blocks in four starts.

**Cause.** The other archive reads a whole batch before it answers. The validators offered a checkpoint at once, and after three seconds the filler jumped to that, past its own hole.

**Fix.** A filler stops asking a source that offers a checkpoint at or beyond the hole's end, and waits its full 20 s for the rest. A batch is also 512 blocks, where it was 2,048.

**Test.** `a_hole_is_filled_from_an_archive_that_is_slow_to_answer`.

**Rerun.** With batches of 2,048, its script saw no block arrive in two lives of 15 s, and then passed within a second of the third start. That pass does not count, as `blocks_missing` read 0 before the store had been listed. That gauge is now absent until then. With that and the smaller batches it passes, with all 2,652 blocks in 24 s, over one restart.

**Cost.** A try at a hole that nobody can fill takes 20 s, where it took three at most. By reckoning, a store that takes about a second a request is still too slow, and a small venue's history is copied at under half the former rate.
