# The lead

**Problem.** A packet left half a slot before the close. The wait that we measure does not count that, and a trader does.

| option | why not |
| --- | --- |
| a fixed 150 ms (be665ae) | it missed 1.3% of packets at 20 ms round trips |
| the client times its round trip | it sees neither its own clock's error, nor a relay's queue, nor the 30 to 60 ms that 40,000 packets take to reach the nodes |
| relays move their last point to suit the nodes | a client with a fixed lead would be cut off |
| **fixed points, and margins passed back from node to relay to client** | chosen |

A lie can only lengthen a lead, as the client takes the greater need of its two relays. At a relay the slowest two nodes get a tenth of a slot at most, so two corrupt ones cost traders 100 ms, and not 400.
Nodes time every batch and not only the last. Timing the last alone would show nothing until the lead was already too short for the load.

The lead changes only at a freeze, from what relays have said, and relays saw the same packet whether it was an order or cover. A test compares every send, with orders and without.

| `quillmark up`, 100 traders, 2 ms round trips, 34 orders by `scripts/call_to_fill.py` | lead | call to fill: least, median, most |
| --- | ---: | --- |
| before (beside a build) | 500 | 832, 1,339, 1,892 |
| after, with tests running on the same four cores | 180 | 499, 1,135, 1,828 |
| after, with that day's other work on hops and runs | 105 | 378, **837**, 1,386 |

So the lead by itself gains 395 ms. At 20 ms round trips it was 120 ms, and at 10 ms with 1% loss, 210. Those two replays missed none of their 6,000 packets, but their traders share two links, so that does not show 1 in 10,000.

**At full size it is slow to learn.** On separate machines at 20 ms round trips, the first dozen slots' batches took 150 to 230 ms to reach the nodes, and later ones 40 to 95. The relay's peak and the client's fade in series,
so the lead was 425 ms in the median of 50 slots. It had come down to 355 by the end, and was still falling by 5 ms a slot. No packet was missed. With 868 ms from close to fill there, and half a slot's wait for the next freeze,
950 ms from call to fill is out of reach at any lead. Keeping the maximum of a window, in place of a fading peak, would forget a bad start sooner.

**What it costs.** A new delay of over 40 ms on the way to both relays loses two slots' packets, where it took 375 ms. Relays send nine batches, and not three. The simulator's plans that step clocks or delay links expect no miss, so they keep half a slot. So do two whose situations were found with it. All others run the default. When they were changed over, 257 of 260 tests passed as they were. That moved their timing, and only those with `assert_arose` show that they still reach their situations.

**Left.** The daemon keeps still for 40 ms before it sends. be665ae halved that, but it guards against timing, and we did not repeat the capture test.

## Why it was 225 ms at full size
The traces of two runs at 2 ms round trips, of 150 slots each, show where it came from.

| ms | |
| ---: | --- |
| 30 | nodes send their tables ahead |
| 120 | the relays' allowance for a batch, rounded up to a forwarding point |
| about 35 | the client's fading peak of its way to the slower relay. The replay's links carry 2,500 traders each, and now and then one took 100 ms or more |
| 40 | slack |

A batch took 35 ms to the median node, of which about 30 are 10 MB on a relay's wire. To a slot's slowest node it took 47 and 51 in the median, but over 95 in one slot of twenty.
The relay kept a fading peak for each node, and went by the highest. So one stall anywhere lengthened every lead for dozens of slots, and another had come by then. Yet a batch that is late at one node loses nothing: there is the other relay, and three receipts place a packet.

| option | |
| --- | --- |
| **each node is allowed its median of nine slots, and a delay at three nodes counts at once** | chosen. A link's first batch is left out: at 40 ms that one took 273 ms, and the leads began at 455 |
| two margins, so that the client's own peak need reach only the relay's last point | about 25 ms more, by reckoning. It would leave a client 80 ms for a stall |
| the client keeps the most of 16 slots | it forgets a bad start sooner, but with a stall every twenty slots we reckon that the median is the same |

By reckoning, relays then ask for packets 85 ms before the close and not 150, and the lead is about 160. **The price** is that a client which stalls on its way to both relays has about 105 ms before it misses the slot, where it had 170.
One or two nodes that become slow are allowed for after five slots, and not at once.
