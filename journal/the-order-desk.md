# The order desk

**The problem.** The client sends an order once and reports its slot. A trader wants more: a retry that is safe, an order that tries
again, and a history. All three must survive a crash, and none may show on the daemon's links.

How the desk binds an order to its slots has since been replaced: see [O1](bugs/O1-filled-called-unfilled.md). The rest stands.

## When may an order go again?
| option | what is wrong with it |
| --- | --- |
| When it has no receipts by some time | It may be in the slot all the same (trap 9) |
| Queue it with no slot, and note the slot that the client picks | A crash between the client's choice and the note leaves an order whose slot nobody knows |
| **Pick the slot, write it, and only then tell the client** | The slot may have gone meanwhile. The client says so, and the order takes the next |

We built only the third. A restarted desk sends nothing. It reads the verdict of each open order's slot, where the sealed packet shows
whether the earlier life sent the order or cover. The test kills a real daemon just after `queued`, `placed` and `filled`, with orders of 1, 2
and 4 lots, and the venue's own statement then shows 7.

A verdict usually comes before the next packet goes, so an order can try in every slot: on a local venue one tried in slots 5, 6, 7 and 8. The span
is counted in slots and not in tries, so that an order cannot trade long after it was meant to. On a starved machine that showed its
price: a slot was refused at its deadline, five slots on, and an order with `retry_slots = 2` got one try.

## What could show an order
- **Where a restart resumes.** Going back to the oldest order that awaits its proof would tell the relays its slot. The desk goes back to the oldest
  *result* that awaits its proof, and ignores the slots that it has already entered.
- **Fetching quotes on demand** would show that a trader is about to act. They come on a fixed schedule. At first a relay served only 256 traders in a slot.
  Now every trader gets [the ticker](ticker.md).
- **A failed disk.** An order is the likeliest write to fill it. So the daemon refuses calls, and keeps sending cover.
- **The disk is shared.** The client syncs its journal just before it sends, and the desk syncs when an order comes. We expected the one to
  delay the other. A script that imitated both, on ext4 at a load of about 150 on 32 cores, could not show it:

  | the journal's write | samples | quartiles, ms |
  | --- | --- | --- |
  | alone | 124 | 5.0, 7.3, 12.0 |
  | with the desk's at the same moment | 116 | 4.1, 7.8, 11.7 |
  | with the desk's 40 ms before | 120 | 4.6, 8.1, 11.9 |

  That noise would hide a millisecond, and a relay has every slot to average over. So the desk still keeps still for a 25th of a slot on each side of
  the moment of sending. It is a precaution, not a measured fix. It costs about one order in 25 a slot's wait. It does not cover a sync that takes
  longer than that, nor the work of parsing a request.

## Smaller choices
- **redb, not a log of our own.** It gives one transaction for orders and the cursor, an index of ids that need not fit in memory, and a file
  lock, which keeps a second daemon off the same pads.
- **Streamed rules are not renewed.** If the daemon renewed them, a maker's dead program would leave its last prices standing for good.
- **The console draws only what the ledger shows.** Nodes' own counters of traffic would be their word alone. The sizes of sealed packets and of masked
  outcomes can be checked by anybody, but they are not the whole of the traffic: `quillmark capture` measures that.
- **The token is never a cookie**, so no other site can make a browser send it. The page gets it after the `#`, and a WebSocket as a protocol.
- **A body is read before its request can be refused.** At first it was not, and a Python client that flooded a real daemon got a broken pipe
  in place of the 429 that tells it to slow down.

## Records that are an old copy
A daemon was restored from a backup that was taken between two tries of an order. It ended the order as unfilled at the backup's try, and listed the later tries as orders that it had found. Had one of them filled, the
order's id would have said otherwise. By our reading, inside the order's span it would also have sent it again. A desk cannot tell an old copy from a crash, so after either it follows the order through each slot that an earlier life
could have used, and takes a like order there as its own. That can delay a retry after a plain crash by a slot or two.

The first version showed such an order as `placed`, on the receipts for the new life's cover: one order in 794. Receipts now count only for a slot in which this life gave the client an order.
