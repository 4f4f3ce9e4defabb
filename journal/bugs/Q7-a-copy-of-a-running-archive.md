# Q7: a store that is copied from a running archive can lack proofs, with no alarm (open)

**How it showed.** A tester of the operator's tools copied a running archive's folders one by one, `proofs/` before `blocks/`. The new archive was healthy, and its audit failed for missing proofs that the nodes still had. With `blocks/` first it passed.

**Cause.** An archive asks only for the proofs in its `wanted/` lists. The lists for the blocks in between had been closed by the time that they were copied.

**What was done.** docs/archive.md had said only to copy the objects. It now says to copy one moment, or in which order, and to audit the copy. The program is unchanged, and no fix was tried.
One would look for every promised proof at a start, which takes executing a week of blocks, as the copy does not say where it is short.

**Test.** `an_archive_whose_store_was_copied_in_the_wrong_order_fetches_the_proofs_that_it_lacks`, expected to fail.
