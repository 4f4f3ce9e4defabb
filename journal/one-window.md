# One window for thousands of links

## The problem
On separate machines each relay's device dropped thousands of packets in every slot, and traders stayed behind for minutes beside idle cores ([runs b and q](where-the-time-goes.md)).
TCP cannot help: each link has one packet on its way, and a window of ten. A fixed pace of 83,000 writes a second was too quick for those tunnels, and any lower one is too slow for somebody's wire.

## The options
| option | |
| --- | --- |
| a rate that falls with retransmissions | not built. A loss shows 200 ms later, and a host that stalls the tunnel for 50 ms overflows any useful rate |
| **one window of unacknowledged writes** | chosen. It slows within a round trip, before anything is lost, and only its size has to be learnt |
| one small packet for each link | an outcome is 2.2 KB: a path, a certificate and 844 bytes of nonces. Each is what a client checks, so none could go without a new proof |
| a shorter TCP timeout | not built. A stall would then have every link send again at once, outside the window |

The queue keeps its order, so one write in each sixteenth of the window is watched with `TCP_INFO`. Any later one does as well, so no peer can hold the others up.
Losses are counted by how many writes were ahead. A full queue loses the deep ones and a poor path loses any, so 5% of random loss does not close the window. Only links that have proved an account count.

## What went wrong on the way
All of it showed on virtual time (`net/src/pace/tests.rs`), with 3,000 links on a wire of 20,000 packets a second.

| first form | what it did |
| --- | --- |
| it grew unless a probe was 8 ms late | a queue of 100 packets is 5 ms long, so it overflowed again and again: 430 drops a slot |
| a queue was a round trip of delay | the same with 600 packets at 20 ms. It is now a quarter of one |
| the whole window left at once | a queue that is shorter than the path could not be used. It is now spread over most of a round trip |
| it forgot a loss at once | a queue of 150 at 20 ms overflowed in every third slot |
| two more losses were allowed for chance | 5% of random loss looked like a full queue once in twenty reviews |

## What it gains
    scripts/lossy_links.py PROGRAM --dir D --seed 1 --traders 1200 --rate 20 --slot-ms 1000 --before 12 --during 15 --after 15 --bottleneck 1.5 --keep-bottleneck

One run each, in this order, on five cores of a machine whose load was about 400. The new programs were lightly optimized, and the old was a release.

| | packets missed | the last ten slots: median; slowest, ms | relays' MB a slot, of a usual 4.2 | the script |
| --- | ---: | --- | ---: | --- |
| the window alone | 0.45% | 324 to 362; 552 | 4.1 | fails: two orders were missed in slots 30 to 34, when proofs also took twice as long |
| 0571569f | 1.5% | 694 to 1,010; 10,456 and rising | 8.2 | fails, and did not recover |
| the window and rounds | 0 | 325 to 392; 698 | 4.1 | passes |

The window fell from 1,000 to about 40 in three seconds. It then probed upwards, and lost about 30 writes in each five to ten seconds.

On separate machines, with 10,000 traders, 5,000 links on each of four relays and slots of 500 ms, relays dropped 71 to 310 packets in a whole run. Their windows rose to 2,000 or 3,000, and fell back when they met the device's queue of 2,000.

## Rounds
Receipts left in a burst of their own, fingerprints in waves, and in short slots the seal took a fourth write. They now share one, spread over up to half a slot. So *placed* comes up to half a slot and a seal later, at a relay with over 128 links.
At first a round always took half a slot. In slots of 350 ms on separate machines it then ran into the next packets, which were late, which put off the seal and so the round. It now ends when they may begin.
Waves go by the account's number modulo 16. In order of account, every relay's wave would land on one machine of simulated traders.

## A standby that never stood by again
In that run the slowest 1% had their outcomes 110 ms after the relay at first, and 170 later.
A client that has called its standby lets it go once the first relay keeps up, and it judged that by the clock: the last slot had to be served by the next freeze. Where a verdict takes longer than that, no relay ever keeps up, so each hiccup moved more traders onto both relays for good.
It now goes by the results that it has. That was found by reading.

**We took it for a doubling of all bytes, and it was a sixth.** For each trader and slot, relays sent 7.9 and 8.0 KB in two troubled runs before the fix, 6.8 in two calmer ones, and 6.8 after it. About 1.2 of those go to nodes and makers. The machines' counters, which we had read first, include the tunnel's.

## What a simulated trader costs
Every earlier profile had two assets, and was flat. At 32 assets a trader took 555 µs a slot and not 321, in one run each, and 23% of the samples were in `price_list`, with more in freeing it. It was made at the freeze and again with the outcome, so it was in the lead and in the wait.
A thread now remembers its last eight price lists, nonces and fingerprint weights, which were 30% together.
With that it took 327 µs, in one run on the same crowded machine, and the profile is flat again: a quarter kernel, a fifth the C library's allocator and copies.

**A link's cost to a relay did not fall.** It was 156 µs before and 151 after, with 1,000 links and all that the relay does besides. On separate machines relays took 82 to 106 µs for each link and slot, and their tunnels more. The aim was 40.
Half of it is the kernel's, for a read and one and a half writes. What is left to try is a waker for each of a link's four futures, and no offer on a link whose client has not needed one.
