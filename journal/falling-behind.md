# Why traders fall behind, and stay there

## The problem
On separate machines, with a link for each trader, half of 10,000 traders fell behind and never recovered, and a relay of a venue of 40,000 sent 46 to 80 MB a slot where its links need about 29. The clients' network dropped a tenth of their packets, so loss was the suspect.

## How it was shown on one machine
`scripts/lossy_links.py` puts the traders in a network namespace of their own, and harms their links for 30 slots. `--bursts 0.1` loses everything for 50 ms at a time. `--bottleneck X` carries X times the bytes that the traders took in the five slots before, behind a queue of 256 KB.

All runs are of 59b94395 with 2,000 traders, 4 makers, 2 assets, 20 orders a slot and slots of 500 ms. Each had ten cores of a quiet 32-core machine, beside two others. There were three runs of each row. A healthy slot costs the relays 6.2 MB. "Later" is the last five slots, 23 s after the harm's end.

| harm | relays' MB a slot: at its end; later | packets missed | slots refused, of 100 | later: median wait, ms |
| --- | --- | --- | --- | --- |
| bursts | 6.7 to 9.6; 6.4 to 8.4 | 0.9 to 2.6% | 0 to 2 | 108 to 111 |
| a bottleneck of 3, which stays | 6.3 to 7.6; 6.6 to 7.3 | 0 | 0 | 122 to 133 |
| both, and the bottleneck stays | 7.3 to 11.0; 6.5 to 6.8 | 1.6 to 2.6% | 0 to 1 | 112 to 132 |
| bursts and a bottleneck of 1.5, and both end | 20 to 41; 6.4 to 8.1 | 14 to 22% | 7 to 17 | 118 to 129 |
| **a bottleneck of 1.5, which stays** | 40 to 80; 37 to 62 | 49 to 53% | 36 to 45 | 11,600 to 17,600 |
| the same, with bursts | 51 to 77; 35 to 50 | 48 to 56% | 37 to 54 | 9,800 to 11,700 |

**The first guess was wrong: loss alone does not do it.** With room to spare, traders are level again in the slot after the loss ends. What does it is a path with under twice the room that they need. It then needs no other loss, and the relays send six to thirteen times the usual bytes into it for as long as the run lasts.

## The cause
Two rules answer lateness with more bytes, and a full path makes lateness.

1. **The standby is called.** A standby relay's offer is a few bytes, and overtakes the first relay's kilobytes. The client takes that for a relay that withholds, and has both serve it, which doubles its bytes. The span doubles at each relapse, and lasts until the first keeps up, which it now cannot. Even on unharmed links this cost up to a third more bytes.
2. **A relay sends again what TCP still holds.** It takes a position that stands still for a lost slot. But a link loses nothing, so the copy queues behind the original. Each position draws up to 16 slots and their proofs, from both relays, and a client that is behind stands by at neither.

`falling-behind-switches.patch`, on 59b94395, turns each off. The harm is the table's last row, with the same three seeds.

| switch | relays' MB a slot, later | packets missed | slots refused | later: median wait; slowest, ms |
| --- | --- | --- | --- | --- |
| none | 35 to 50 | 48 to 56% | 37 to 54 | 9,800 to 11,700; 41,700 to 47,500 |
| `SEND_ONCE`: nothing twice on one link, unless the client is 16 slots back | 16 to 56 | 2.9 to 21% | 0 to 2 | 1,240 to 5,240; 8,200 to 44,500 |
| `ONE_RELAY`: the standby serves only if the first has no link, or lies | 6.9 to 7.2 | 1.6 to 2.7% | 0 | 239 to 252; 457 to 640 |
| both | 6.2 | 1.6 to 2.4% | 0 | 186 to 321; 494 to 843 |

So the standby starts it, and the copies make it ten times worse. We had expected the copies to matter most. With both off, no sampled order was missed from five seconds after the bursts, though the slowest still wait for over a slot on so narrow a path.

A first try on a crowded machine collapsed with or without the bursts, and showed nothing: the nodes were short of processors too.

## What to build
Neither switch can ship. `ONE_RELAY` lets a first relay withhold slots for good, and `SEND_ONCE` never mends a slot that the client had dropped.

- **Ask the link before sending again.** After anything that it sends again, a relay sends a numbered mark, and positions give the last mark that was read. A slot is sent again only if it went before that mark, and is still lacking. So a copy never queues behind its original, and a link has one batch on its way at most.
- **Swap the relays, and do not add one.** A client that is overtaken makes the standby its first, and the first its standby. It then pays for the slots that it lacks, once. A relay that withholds still loses the client. A slot without three receipts needs only the other's receipts, and not its outcomes.
- **Be slower to swap than the path is.** A first relay whose bytes are still arriving is not withholding. The least wait should grow with each swap that did not help.
- **Catch up from one relay,** at a pace that the marks set.

None of these may depend on an order. Each follows from what a link has carried, which is the same for cover.

## Not known
- Whether this is all that happened on separate machines. Their relays' 1.6 to 2.8 times the usual bytes fit it. Their tunnels were short of packets a second, and not of bytes.
- Calls that are made again after three silent seconds, with their handshakes, were not counted.
- Bursts cost 1 to 3% of packets, and sometimes a slot for its floor, as all traders send at one instant and to both relays at once. No switch helps that.
