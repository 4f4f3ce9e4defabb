# Core 2: only the nodes had the proofs of the stock, and an emptied server was healthy

**Who found it, and how it showed.** Outside testing of the core servers. After each node's disk was changed in turn, results stood on makings whose proofs existed nowhere, though an archive ran throughout. By reading, changing the validators' disks while the archive was away would lose blocks likewise.

**Cause.** An archive asked for a making's proof only once a result stood on it. A server's health took no account of history that it had never had.

**Fix.** An archive fetches each making's proof when it enters the stock (`archive/src/stock.rs`). Keeping all for a week would have stored a sheet's proof for every idle slot, so one that lapses unused is deleted at once. A validator that has jumped, or a node that has started on an empty disk, is unhealthy until an archive has passed that height (`cli/src/watch.rs`). We did not ask that after every start, as a plain restart loses nothing.

**Test.** `a_makings_proof_is_fetched_when_it_is_made_and_deleted_if_its_stock_lapses_unused`, and two in `cli/src/watch.rs`.

**Cost.** An idle venue's archive fetches, writes and deletes one sheet's proof a slot. A node that was restored from a recent backup was not held back, [until later](a-restored-node-was-healthy.md).
