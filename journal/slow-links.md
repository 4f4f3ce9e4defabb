# A slow link is crossed once

**The problem.** On separate machines, a node whose packets were delayed by 700 ms for 80 s lost half its bond. Its links kept ending with "its second connection was not made".

**The cause.** A SYN was given 700 ms, so that a healed partition would not wait for the kernel's retry. On a path with a longer round trip no call could ever succeed. And the delay's
onset looked like three missed heartbeats, so the peer dialled again. A handshake had 4 s, which would have been the next limit.

| option | slow path | healed partition |
| --- | --- | --- |
| long timeouts | works | waits for TCP's back-off: 1, 3, 7 and 15 s after the first SYN |
| a timeout that doubles after each failure | works after several tries, each paid in silence | as slow, after a long partition |
| **one patient attempt, and hasty ones beside it** | works the first time | within 700 ms |

A hasty handshake starts only after 4 s, or 40,000 clients would double the load on a relay that is starting.

**Two more faults were found by reading.** A link that has just been accepted hears nothing for a round trip, so it was doubtful at once, and two peers that called each other could each drop
the link that the other kept. And a node that is in no run lacks the outcomes that an abridged block leaves out. It asked for the whole block, which crossed the slow link, before its receipt could cross it. So a delay of five
seconds made a receipt ten late. Validators now send whole blocks unasked to a node that has missed a seal, which is about 1 MB a slot at full size.

**Measured** on one machine with 100 traders: one node 2 s late for 90 slots, and another 6 s late for 70. No link ended, no slot was refused and nobody was fined. That has no delayed SYN, and too few bytes
to fill a link.

**Seals.** We thought of no longer waiting for a node that is always just inside the cutoff, which can add up to 250 ms to each seal. But two quick corrupt nodes could then keep two honest ones, 200 ms away,
out of every seal. So the rule stands: a node that is later than the cutoff delays one seal, and one that is within it is waited for.

## At full size
The same delay of 700 ms, on separate machines with 40,000 traders, still cost the node bond. Twice.

| build | fines in 80 s | cause | remedy |
| --- | ---: | --- | --- |
| 85fe5c0 | 3 | Its follower asked again every 500 ms, and each time the validator sent all the blocks since, into a link that carried a few MB a second. 256 MB were queued | repeats have a budget |
| 5dfce11 | 1, at the onset | Bytes come in bursts a round trip apart, so its links kept looking silent, and were replaced six times in 11 s. Each lost all that was in flight | the old link is given up only if it was silent all through the new call |

Both times the node was fined because it was behind with the *blocks*, over 1 MB a slot, though all that it needs for a late receipt is to know that the slot is sealed. So a
node that misses a seal is now sent the certificate alone, on its other connection.

With that, the same node was 700 ms late for 80 s and then 2,000 ms late for 40 s, in one run. Nobody was fined and no slot was refused. The median wait was 428 ms, and the
slowest 1% waited 1,171.
