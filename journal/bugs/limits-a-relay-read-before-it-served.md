# A restarted relay read its history before it served

**Found by** the plan `dark`, at full size on separate machines, and by outside testing of a venue that was closed for the day.

**How it showed.** After all servers restarted, fifteen relays saw the first verdict 8 to 14.5 s late, and one 38. Validators sent 21.7 GB in 16 s. Outside a small venue's hours a relay took 14 to 24 s to restart.

**The cause.** A relay ran a ledger from the checkpoint 300 results back, or from the first block that validators had if there were fewer. It fetched three or four checkpoints, and each block from two validators.
A validator that it had replaced went on sending for good.

## The options
| option | |
| --- | --- |
| start at the latest checkpoint, and forget the rest | a trader that was away would be told that its slots are gone |
| run a second ledger forwards, slowly | the slots that clients lack after an outage would come last. A client that is behind by its deadline sends cover |
| the same, a checkpoint at a time, newest first | a checkpoint more for each 30 slots, and slots straddle checkpoints |
| **read blocks backwards, with no ledger** | chosen. Each is vouched for by the hash in the next header. An archive makes the same records with no ledger |
| a message that tells a client to wait | not built. A slot that has not come is one that a client waits for already, and a hostile relay could say it too |

## The fix
- A relay asks two validators for their latest checkpoints, takes the newer, and serves.
- `history.rs` asks the validators in turn for about a megabyte of older blocks, one request at a time. That goes at 4 MB/s, or at 32 while a client or a follower lacks something. A worker, `past.rs`, checks them and makes the records.
- It says `KeptFrom` only for slots that are too old to keep, or once no linked validator supplies a block and a quorum have failed to. So one validator that has the blocks is enough.
- Any follower tells a replaced source to stop, once blocks come again. The validator remembers what it had sent, so a slow node that stops and asks again gains no repeats.

**Counted, at full size:** before it serves, a relay draws two checkpoints and at most 38 slots twice. That is about 100 MB on average, and 1.6 GB for sixteen, whatever the venue's age. The history follows once, at 4 MB/s.

**Measured, on one machine.** Outside a small venue's hours, at blocks 1,900, 7,300, 14,000, 18,000 and 22,500, relays were healthy again after 1.2 s each time. Those of 671bc2d0, run beside them, took 1.2, 5.2, 7.0, 9.1 and 10.9.
`dark` with 200 traders and 16 relays passed both checkers, once. Every order was served from one slot after the relays returned, and two after all servers did, but for four that were missed in slots 255 and 256. **It has not been run at full size.**

**Tests.** `history::` in the client's tests, `sources_that_were_replaced_are_told_to_stop_once_blocks_come_again`, `one_that_starts_late_is_not_held_to_the_old_checkpoint_of_the_first_to_answer`, and the last two of the validator's `chain::`.

## What it costs
- A trader that was away for 300 slots waits up to 20 s more for them, just after both its relays have restarted.
- A guest that follows from before the checkpoint waits until the whole history is read, as it did before. Otherwise it would ask for proofs that the relay cannot yet name.
- A relay passes on only proofs that the ledger has named. With no ledger it learns of a tape's proof only from the block that finished the tape. So for a slot that was proved before its checkpoint, on a tape older than its history, an auditor must get that proof from an archive.
- If no validator has the block before the checkpoint, the slots that were sealed and undecided then are gone too. They used to be served without receipts.
