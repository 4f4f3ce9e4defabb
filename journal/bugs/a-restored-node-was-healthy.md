# A node that was restored from a recent backup was healthy without the proofs since

**Found by** reading the fix of [core 2](core-2-stock-proofs-only-on-nodes.md).

**How it showed.** In a test only. With the archive away for under a quarter of `keep_minutes`, restoring each node in turn would have lost every proof since the backups, with `/health` at 200 throughout.

**Cause.** A node waited for an archive only if its disk had been empty. It does not fetch the proofs of slots that it has missed, and cannot tell a backup from a long stop.

**Fix.** After every start, a node is unhealthy until an archive has the proofs up to the block at which it became ready (`cli/src/watch.rs`). That is then forgotten, so an archive's restart makes no node unhealthy.

**Test.** `a_node_that_is_restored_from_a_recent_backup_is_unhealthy_until_an_archive_has_the_proofs_since`, which failed without the fix.

**Cost.** By reckoning a restarted node is healthy up to six seconds later: the archive's flush, its status and the node's question each come every two. It works meanwhile. While the archives are away it stays unhealthy, even if nobody has traded.
