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

## What was built
Neither switch could ship. `ONE_RELAY` lets a first relay withhold slots for good, and `SEND_ONCE` never mends a slot that the client had dropped.

- **Marks.** A relay sends its running time after each slot and each answer, and a position names one that was read. Nothing goes again until a mark that followed it has been read.
- **A window.** A link is sent only the 16 slots that its client has room for, and each position opens it further. Beyond that it gets certificates and receipts, and nothing if it is clogged. A link that stands by is offered slots, and never sent them.
- **A call names what the client has,** so the standby leaves out the receipts and paths that came.
- **A late relay is set aside.** Once both serve, and one supplies a slot while the other's marks are over 150 ms late, that one stands by from the next beat. So a lost tail costs at most three quarters of one slot's bytes, where it cost 4 to 1,024 slots of both relays. Makers and clients that are starting follow the same rule.
- **Patience is the standby's own delay,** as its latest mark shows it. It ends with the first mark that is in time.

Only a relay's own lateness is held against it, so a hostile one cannot keep the client from a prompt one. The exception is a relay that is set aside twice over one backlog. It rests for four times its delay, as each call on it would otherwise copy the backlog again.

### The design that lost
A first draft took the path to be narrow if *both* relays' marks had been late within 32 slots, and then waited one to eight slots and swapped. So one stall of both links let a relay that withheld add 1.3 s to a slot, against the promise of 200 ms.
On a quiet machine it did end the collapse of the table's last row: in three runs 3.4 to 4.7% of packets were missed, and the last five slots had median waits of 233 to 385 ms and 11 to 25% more bytes than usual. The script still exited with 1. It is `journal/drafts/relays` at 30d380a8. **The two designs have not been run in turn,** and its memory may be what a short queue needs.

### What went wrong on the way
| first form | what it did |
| --- | --- |
| whoever's message completed a slot was its supplier | a relay that withheld only outcomes completed the other's slots, and stayed first. And a relay that stood by won its place back with its old backlog, so a maker swapped in every slot |
| a link's first mark followed its first answer | it had queued behind 16 slots, so a delay of 12 s read as none. A mark now opens each link |
| a client that found itself behind took both relays at once | each time that cost 16 slots' copies, on a path that gains a quarter of a slot in each |
| marks were dated to the microsecond | **a leak, found in review.** A relay could choose two marks so that the second was late just if the thread had paused between them, as it does to take an order. Marks are now dated on a grid of 25 ms, and only four in a slot set the origin |
| one rest for all relays | found in review: a hostile standby could earn it, and an honest relay then served it |

**What a position shows.** The mark that it names, like its next slot, says which messages were handled before the freeze. On virtual time positions are the same with orders and without, with marks sent all round the freeze. On a real machine an order's few microseconds can move that edge, under the network's jitter. The capture test has no probe of marks.

## Fewer writes
| in a healthy slot | before | now |
| --- | ---: | ---: |
| writes to a link that is served | 4 | 3 |
| writes to one that stands by | 2 | 1 |
| frames, from both | 10 | 12 |
| bytes at full size, from both | about 4,550 | 4,528 |

The writes are counted by a test on virtual time. **Frames rose, by the marks, and no time was measured,** as the machine was too crowded.
An outcome's path now goes with the nonces, and a margin with the receipts or the offer. Fingerprints went to every link just as packets came in, and are now spread over the slot by account number.

Two more writes could go, and were kept. Fingerprints with the receipts would be checked while the outcome is awaited, and would stand before it on a narrow path. Receipts with the outcome would end *placed*.
Packets are not spread: whatever a client sends earlier is added to its wait from call to fill.

## What is left
[One window for all links](one-window.md) has since ended this.

On virtual time, behind a long queue that loses nothing, traders and makers come level (`client/tests/client/narrow.rs`). **Behind a short queue on real links they still take a quarter more bytes, and in one run did not recover.**

    scripts/lossy_links.py PROGRAM --dir D --seed 1 --traders 800 --rate 20 --slot-ms 1000 --before 15 --during 20 --after 20 --bottleneck 1.5 --bursts 0.1

Each row is one run, on six or eight cores of a machine whose load was 300 to 900. A healthy slot costs the relays 2.8 MB. "After" is from the end of the bursts.

| the bottleneck | build | packets missed | sampled orders missed after | the last five slots: MB a slot; median wait, slowest, ms | links made again | the script |
| --- | --- | ---: | ---: | --- | ---: | --- |
| ends | 17ad9113, release | 3.7% | 0 of 400 | 2.9; 270, 378 | 2,297 | recovered in 0.0 s |
| stays | the same | 2.7% | 0 of 400 | 3.6; 816, 1,877 | 97 | **fails,** for waits of over a slot |
| stays | just before it, lightly optimized, `--after 25` | **28%** | **202 of 500** | 10.1; 5,710, 27,632 | 11,546 in one of two processes | **fails, and did not recover** |
| stays | without this change, `--after 25` | | | | | never finished |

In the second row the venue was already slow before the harm, with a median of up to 741. Three runs with 2,000 traders and slots of 500 ms missed most orders before any harm, and show nothing.

The third row shows a third loop. The likely chain is this, and none of it has been tested alone.

1. A slot's outcomes leave within a few milliseconds, and a queue of 256 KB passes a fifth of them. The rest are all sent again at one moment, and again after twice as long.
2. After three silent seconds a client calls again. That costs a handshake, and the relay sends the new link its whole window.
3. A new link has a new origin for its marks, so the client forgets that the path was slow.

To try, in this order: let a relay spread its outcomes over more time while most of its links' marks are read late; open a new link's window two slots at a time; and keep a relay's rest over a new link.

## Not known
- Whether this is all that happened on separate machines. Their relays' 1.6 to 2.8 times the usual bytes fit it. Their tunnels were short of packets a second, and not of bytes.
- Bursts cost 1 to 3% of packets, and sometimes a slot for its floor, as all traders send at one instant and to both relays at once. No switch helps that.

## When a client changes its first relay
A relay sends timed **marks**, and the client names the last that it has read. A slot goes again only if a mark after it was read, and only slots for which the client has room go at all.
If both relays serve and one's bytes come over 150 ms late (or an eighth of a slot), that one stands by, and the other is first for 128 slots. A relay's offer that is late waits as long again. Only a relay's own lateness counts against it.
One that is set aside twice before the client has caught up then rests, for four times its delay and 64 slots at most. Until the client is level, it is called only if no slot comes for two slots.
