# Ops 1: an archive could not be rebuilt from one with a slow store

**Who found it, and how it showed.** Outside testing of the operator's tools. An empty archive named one whose S3 store took 80 ms a request, and got none of 2,317 pruned blocks in four starts.

**Cause.** The other archive reads a whole batch before it answers. The validators offered a checkpoint at once, and after three seconds the filler jumped to that, past its own hole.

**Fix.** A filler stops asking a source that offers a checkpoint at or beyond the hole's end, and waits its full 20 s for the rest. Sending each segment as it is read would only have moved the limit.

**Test.** `a_hole_is_filled_from_an_archive_that_is_slow_to_answer`.

**Cost.** A try at a hole that nobody can fill takes 20 s, where it took three at most. By reckoning, a store that takes over 350 ms a request is still too slow.
