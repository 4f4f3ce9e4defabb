# Overtime

## The problem
On separate machines the lead was 140 to 300 ms for two hops of 10, and 0.5% of packets were still missed. [A lead](the-lead.md) follows the longest recent delay, so one stall of a shared host is paid for by every order for dozens of slots.
The next stall is longer, and loses its packets anyway. The misses came in bunches: 23 slots of 120 had all the missed orders.

## The options
| option | |
| --- | --- |
| more slack | 250 ms would do, and every order would wait that long |
| the same wait before the close, with the early start to win it back | a slot that does not start early would pay all of it, and a lead would be most of a short slot |
| nodes decide alone, from late batches | at 40,000 traders somebody is always late, so their tables would differ in every slot, and none would start early |
| **a relay says that it has more to come, and nodes wait** | chosen. Every node's table is still the sum of the same batches |

A relay expects the accounts that sent for the slot before and are still connected. It gives any of them 30 ms, which the client's slack lost, so a lone trader can be as late as before. Only a crowd gets up to 250 ms past the close, and a node counts that for itself.
A node that has everybody from its last table waits for no relay, so a dead or stalled one costs 20 ms and not 50.

A packet that is late with a crowd is told only of how late crowds usually are. Otherwise each stall would still lengthen the leads.
The points before the close were thousandths of a slot. In slots of 300 ms the last would have been 15 ms before it, which is less than a batch takes.

## What it gains
On virtual time a trader beside its relays has a lead of 65 ms and not 95. With hops of 10 ms (`sim/tests/venue/overtime.rs`), when every client, or both relays, stop for 300 ms round a close, no packet is lost, that slot is 190 to 230 ms late, and no lead changes.
On separate machines, with 10,000 traders. Each is one run, of programs that differ in other ways too, so none shows overtime by itself. None has the credits below.

| | slots, ms | relays | lead | packets missed | slots signed over 40 ms past the close |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 500 | 4 | 207 | 0.5% | |
| before | 350 | 4 | | 44% | |
| overtime, and [remembered prices](one-window.md#what-a-simulated-trader-costs) | 350 | 4 | 175, its cap | 2.1% | most |
| the same | 400 | 4 | 168 | 0.09% | 1 of 130 |
| the same, with three hosts that withheld 38 to 53% | 350 | 8 | 159 | 83 of 1,500,000 | 20 of 150 |
| 5599bf9a | 400 | 8 | 122 | none of 1,500,000 | 1 of 150 |

With 40,000 traders, 25 slots of 70 were that late, and 0.1% of packets were missed.
The one comparison on a single machine showed nothing: both programs were starved, and missed nearly half of their packets.

## What it costs
- Nine accounts, or 0.2% of them if that is more, that send late together can put a slot off by up to 300 ms, and go unfined. Anybody can then order that much later than the makers quoted, where a lead of 140 to 300 ms gave 90 to 250.
  **At first they could do so in every slot,** which a review found. Each account now has credit for four slots, and earns one more in 32. Relays and nodes both count, so a hostile relay is no help. The price is that traders on a host that stalls more often lose packets again.
  On separate machines a few such hosts had put many slots into overtime for everybody, as they were excused each time. From its second lateness a client is now told its true margin. That has not been run on them.
- Where somebody is missing in most slots, those take their 30 ms, and only the crowd's part is gained.
- A hostile relay can hold the nodes until 30 ms past the close, and not until the close, if a packet is missing.
- How many batches a slot takes now depends on when packets came. Their framing is left out of a slot's count in `traffic.csv`, or two replays would differ by chance.

## The lead and overtime, in figures
[A later entry](when-to-stop-waiting.md) changes the lead's rule and the longest wait.

A client sends half a slot before the close for its first eight slots, and then as late as it can: about 65 ms before, if it is beside its relays.
Each relay says what its packets had to spare. The client allows the most that either has lately needed, and 10 ms. A delay counts at once, and its effect halves in 22 slots.
So the lead covers the trader's distance, a slow clock and the relays' load, up to half a slot. A relay or node that lies can only lengthen it.

A relay that lacks packets 50 ms before the close goes into **overtime**, and the nodes wait for it. It waits 30 ms for any account that sent for the slot before.
If over 8 and over 0.2% are missing, as when a shared machine stalls, the slot waits up to 250 ms past its close (or half a slot), and leads grow only if that recurs. An account counts towards that in four slots together, and then in one of 32.
