# Q7: a store that is copied from a running archive can lack proofs, with no alarm

**How it showed.** Outside testing of the operator's tools copied a running archive's folders one by one, `proofs/` before `blocks/`. The new archive was healthy, and its audit failed for missing proofs that the nodes still had. With `blocks/` first it passed.

**Cause.** An archive asks only for the proofs in its `wanted/` lists. The lists for the blocks in between had been closed by the time that they were copied.

**What was done first.** docs/archive.md gave an order to copy in, which is no fix, and does nothing for a store that loses an object.

| option | verdict |
| --- | --- |
| a mark in the store of how far it has been checked | wrong: the mark is copied with the store |
| check each segment's `expiring` list, which needs no execution | misses the proofs of the last result's tape, and those before a hole |
| a small index of the proofs that each stretch names | saves reading the blocks, and costs a new kind of object. Worth it if restarts are frequent at full size |
| execute the promised blocks again at each start | chosen. It uses the copier's own rule, `proofs_of` |

**Fix.** `archive/src/stocktaking.rs`, a background worker, goes back a checkpoint at a time, and stores a `wanted/` list for what it does not find. It begins with the latest, which the nodes still have.

**Cost,** reckoned for a week at 40,000 traders: each start reads 900 GB and makes about 2.7 million requests (about $1 on S3 within a region), on one background core for some 17 hours. The last hour takes about six minutes. Copying does not wait for it.

**Test.** `an_archive_whose_store_was_copied_in_the_wrong_order_fetches_the_proofs_that_it_lacks`, which was expected to fail. It now loses every proof of the first, a middle and the last result.
