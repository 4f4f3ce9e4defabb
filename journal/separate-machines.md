# Full size on separate machines

## The questions, written before the machines were borrowed
One 32-core machine is full at 250 orders a slot, so its waits say more about crowded cores than about the venue.

1. With eight cores for each node, 40,000 traders and 500 orders, where does a slot's time go at 2 and at 20 ms round trips, before any of the work on hops, overlap and cost?
2. What do the same runs give after it, and with two nodes down, one late, 40 ms, 1% loss, 100,000 traders and 1,500 orders?

The smallest set that answers them is seven machines of 8 cores, and nine smaller ones for the validators, the relays and the clients.
