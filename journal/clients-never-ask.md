# A client never asks for anything

## The problem
A client that fetches a receipt, retries, or catches up sooner when it has an order gives the order away. Messages are still lost,
and clients and relays still restart.

## The choice
With its packets, in every slot, a client sends its **position**: the first slot that it lacks, and the proofs that it awaits. The relay
sends again whatever was finished more than half a slot ago ([now](own-connections.md) only if the position stands still, or is far back). There is no other request, and no timer for one. So the test is simple:
through a dead relay, a partition, a restart and 10% loss, the trace of every link is the same with orders and without.

The price is that a loss on both relays' links costs up to a slot and a half, and that catching up goes at 16 slots in a slot.

## Orders, and the disk
- We meant to choose between order and cover in constant time at the moment of sending. It is simpler to have nothing to choose:
  each slot starts as cover for all, an order overwrites its words when it comes, and sending only adds pads.
- We meant to keep orders on disk, encrypted. The masked packet already is that, has one length, and is also on the ledger. So the
  journal holds packets, and a trader with no disk reads its order back from the sealed table.
- No order of "write the cursor" and "report" gives exactly once by itself. We report first, which keeps the write out of the wait, and
  let an embedder that stores outcomes say where to resume.

## Never a pad twice
The disk may be old or empty, so it cannot be the only guard. The clock may have been set back, and relays may show an old ledger.
A starting client obeys all three, after listening for one slot. We considered sending only within a few slots of the latest
certified verdict, which needs no clock. Then a stall of the ledger would silence every trader, and the slots after it would be refused.
[In the end](bugs/C3-a-pad-used-twice.md#no-clock-at-all) that rule was taken for orders alone. Cover goes on.

## What we got wrong
- A position could name one proof 64 times and be sent it 64 times. The flood test found it: 169 answers to one link.
- On real sockets, a relay that woke from a 3-second pause found three slots' positions at once, and told 100 honest traders that they
  had asked for too much. A longer pause would have cut them off. Bunched positions and late packets are now forgiven for 16 slots.
