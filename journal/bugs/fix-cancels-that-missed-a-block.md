# FIX cancels that missed a block

**Found by** outside testing of the clients (find 5, and two leads).

| what showed | cause | now |
| --- | --- | --- |
| a block with a ClOrdID that was once a cancel's was called Filled, and could not be cancelled | only an order came before the table of cancels' ids | a block, a list, a rejection and an order that waits for its answer do too |
| a working list was called Rejected | only a parent with one leg was looked for | a BusinessMessageReject says that it is a list |
| a mass cancel that an engine queued during a crash was refused, and the blocks resumed | the refusal dates from when a restart ended everything | it stops the parents that were taken before it was first sent. With none, it is refused as before |

A block may make slices between the restart and the engine's Logon, as nothing has told the daemon yet.

**Tests.** The last three in `fix/src/tests/blocks.rs`.
