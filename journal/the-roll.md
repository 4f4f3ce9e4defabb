# The roll

## The problem
At the fast venue packets left 122 ms before the close, and nodes signed 28 ms before it: 94 ms for two hops of 10. [A lead](the-lead.md) allows for the worst recent delay, and then the nodes waited for the relays' last point whether or not anything was still to come.
In a trace from separate machines, most relays had passed on their last packet 70 to 100 ms before the close.

## The options
| option | |
| --- | --- |
| a shorter lead, with [overtime](overtime.md) for the rest | a trader that stalls alone would have that much less time, and miss more |
| a relay sends its last batch once all its accounts have sent | every relay must then have every packet. In the trace one relay of eight was late in about half of the slots, while its traders' other relays were not |
| a node signs once it has every account of its last table | an account that missed one slot, or is new, would be shut out of the next, and so for good |
| **each relay says who is connected, and a node signs once it has all of those, and of its last table** | chosen. Either relay's copy will do, and no deadline moves |
| the same leads for all, as the shortest now decides when a slot can start | not built. A relay takes about 30 ms to read 2,500 links, which unequal leads now hide. By reckoning it gains nothing at the fast venue |

A roll is a bit for each account, sent at the third forwarding point. A node needs one from every relay that spoke of the slot before, so a hostile relay cannot strike an account off by being quick, and a dead one costs a single slot the gain.
The last packet that a relay's roll lacks also brings its next point forward. Nodes sign at most 100 ms before the close, or a tenth of a slot, and validators still seal at the close.

## What it gains
    scripts/workload.py --out W --traders 200 --makers 4 --assets 2 --rate 4 --slots 50 --seed 3
    scripts/wan 20 PROGRAM replay W --record R --slot-ms 1000 --stock 12

Real processes on four cores that builds also used, with 0a8a63e5 and the new program in turn. The figures are medians, of slots 15 to 49 but for the lead. No run missed a packet.

| | lead, ms | nodes sign, ms | from sending to signing |
| --- | ---: | ---: | ---: |
| before | 90 | -36 | 54 |
| after | 90 | -61 | **29** |
| before, with a slow validator | 105 | -38 | 67 |
| after, with one | 95 | -72 | **23** |

So by itself it gains 25 to 45 ms there. A replay of 200 traders on their own links passes `check.py --same-traffic` against one with no orders.
In a trace of the fast venue on separate machines, without rolls, the last batch with a packet reached the nodes 70 ms before the close in the median slot, and they signed at 33. So we expect about 35 ms there.
**That is not shown.** The two runs with rolls on separate machines fell behind, on hosts that withheld a fifth of the nodes' time, and their median slots were signed at -17 and +6 ms.

## A wrong guess
We expected a small venue to gain its 10 ms of slack. On virtual time, with hops of 10 ms and learnt leads, nodes sign 39 ms before the close with rolls and without: the packets catch only the last point.
That is never brought forward, as it ends the slot at that relay. So venues with room for at most 128 accounts send no rolls. That also left the simulator's pinned schedules as they were, which we had no time to draw again.

**So most of the simulator's tests run without rolls.** `Plan::rolls` turns them on in two tests of timing, one of traffic, and 24 schedules of mixed faults. While every venue still had them, 84 of the other tests were run, and passed.

## What it costs
- 1.3 KB from each relay to each node in every slot, at 10,000 traders.
- One account that is late or has just left puts a slot back to the old timing. So does one that is connected and silent, for 16 s.
- It is then left off the roll, and can miss the first packet that it sends again. So can an account that was not in the last table, and whose links both come up after the roll.
- It gains nothing in a slot that goes into overtime, and those are many of the slowest 1%.
