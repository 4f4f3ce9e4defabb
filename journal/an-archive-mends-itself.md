# An archive mends itself

## The problem
Outside testing found eight ways for an archive to lack something while `/health` said ok. Each kind of object had its own repair, or none: evidence was drawn up again in three places, proofs were looked for once at each start, and committees never. Nothing compared what should be there with what was.

## The choice
| option | why not, or why |
| --- | --- |
| a repair for each find | that is what there was. Reading the code predicted three more of the same kind |
| an index of objects, with checksums | it would be copied and damaged with the store, and says nothing of an object that was never written |
| a `repair` command | somebody must know to run it |
| **execute the blocks again, for ever, and check all that they imply** | the blocks are certified, so they are an index that cannot be wrong. Old stores need no migration |

`archive/src/walk.rs` is the one list of what a record should have. `stocktaking.rs` decides where to walk.

A damaged segment is moved to `damaged/` and not deleted, since one flipped bit leaves its other blocks sound, and there may be no other copy. A failed read is never taken for damage: running out of file handles would otherwise empty a store.

## Health
Waiting for a whole tour would leave a full-size archive unhealthy for days after each restart. It waits for the last hour, and for a listing of all segments. `blocks_unchecked` shows the rest.

A loss that nobody can mend would fail `/health` for good, and hide the next one. So a person can accept losses before a slot. Slots go on across successions, where heights start again.

## Predecessors
We considered running a whole archive for each earlier venue, with its messages wrapped. That cannot work for an earlier format, whose blocks this program cannot read. So archives copy those records from each other by the names of objects. One of the same format is then walked. One of an earlier format is held to checksums from when it was first seen, so a peer's copy is believed until an audit reads it.

An archive owes a predecessor's blocks only as far as it has had them. Archives seldom have a venue's very last blocks, so all would otherwise be unhealthy.

## What we got wrong
- A proof that arrived after it had stopped being sought was deleted, on the guess that it had lapsed. It could also have been found in the store a moment before its writer reported. Only those that are known to have lapsed or expired are deleted now.
- Tours made a test of two virtual hours take 162 s, mostly in signatures. Remembering the hashes of segments that have passed, and retrying owed blocks less often, brought that to 67 s. Both are from a loaded machine.

## What it costs
Every block is executed twice, and then once in each tour. Tours read up to 32 MB/s, and the first after a start reads as fast as it can. Nothing was measured at full size.

The manifest has a new field, its checksum. A manifest without one is read as before. `damaged/`, `ends/`, `sums/` and `predecessor-ID/` are new folders.

## What is mended from where
`crates/record/src/lib.rs` lists the objects. Blocks are verified, and stored in segments of two seconds or 8 MB, with a checkpoint every 300 slots. An outage or a wrong clock ages no proof. An archive may be killed at any moment.

The proof of a tape or a sheet is fetched when it is made, and deleted if that lapses unused. Masked balances that [have long awaited an auditor](../docs/audit.md#what-nodes-keep-for-it) are kept until one has passed them, at 8.7 MB a slot at full size. `quillmark_states_lacking` counts those that it lacks.

| absent or damaged | is |
| --- | --- |
| a checkpoint, a committee, evidence, the manifest, the genesis file | made again |
| blocks | fetched from the validators or its `archives`. It tries at least every five minutes |
| a proof | fetched from the nodes or its `archives`, or a triple's from the validators, as often |
| any of a [predecessor's](../docs/succession.md) record | made again, or copied from its `archives`. A record that the store never had goes to `predecessor-ID/` |

A damaged segment or proof is moved to `damaged/`, which you may empty once the archive is healthy. If an object cannot be read at all, `/health` names it: delete it, and it is mended.
A predecessor's record counts as lacking its last results until `succeed` has checked it, at this archive or at one that it copies from. So repeat `succeed` after restoring a store from before a succession.
A predecessor of an earlier format is held to checksums that are taken when it is first seen. Only an audit finds damage from before then. If the archive never ran at some predecessor that never started, put that one's `genesis.json` in the folder that `/health` names.
