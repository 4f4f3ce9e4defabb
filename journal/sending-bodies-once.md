# A table or a list of outcomes crosses each link once, and early

**The problem.** At full size, on busy machines, the close to the run's start took 100 to 160 ms, and the run's end to a verified outcome 110 to 200.
Counting bytes showed why. At the close every node sent its 480 KB table to four validators and two relays, and the block then took the same
table back to every node and relay, twice. The result's 600 KB went the same way. All seven copies were nearly always identical. And between the votes and the
outcome each relay sent its traders 23 MB of paths (`fan-out.md`). Some of the seal's time was not ours: the machines' clocks were up to 40 ms apart.

| for the body | cost while a trader waits | |
| --- | --- | --- |
| from every node, with its signature | 6 copies out of each node, 7 into each listener | the old way (fc27380) |
| each listener asks the first signer | a round trip, and the quickest node sends all 6 copies. Who that is varies, so no node's traffic is constant | not built |
| from one fixed node | nothing, unless that node is one of the two that a result does not wait for | not built |
| **from two fixed nodes, ahead, and asked for if it is lacking** | nothing: the table goes before the close, and the outcomes while the state is synced | built |

A table that changes after it was sent is sent again whole. Differences would be smaller, but a packet that late is rare, and they need a second format.
A trader that gives each node a different packet makes all tables differ. The slot then costs what it used to, and 25 ms.

**Blocks.** A validator could work out who holds a body, from the seal's receipts and the result's votes. But it knows nothing of relays. So every node and relay
gets the block without its bodies, and one that lacks them asks to follow from that height, which was already there, and sends whole blocks. That
costs a round trip to a node that has not finished the run, for which nobody is waiting. Followers then hardly load a validator, so we did not spread the relays over them.

**The state** is written in two goes: its head in mid-run, and the rest at the end. Two files would have touched all that reads, serves, copies or prunes a state. Instead the
disk takes the head as a hint, and uses its draft only if the file that it is later given starts with those bytes.

**Not built:** ordering blocks without their bodies. A voter would have to keep them on a disk of its own, and fetch them when it catches up. From proposal to final is
about 30 ms on quiet machines, and an empty block takes about 8, so this is the largest gain that is left here. Nor are outcome keys prepared ahead: the nonces go into the cipher's key, on purpose.

**Bytes**, with 4,000 traders and 120 makers on loopback, over the same 20 slots, one run each. The machine's load was about 200, so the waits meant nothing.

| MB sent in a slot | before | after |
| --- | ---: | ---: |
| a validator, consensus included | 3.0 to 3.2 | 0.9 to 1.2 |
| a relay, of what is counted under slots | 8.9 | 1.8 |

At full size a node sends validators and two relays 12/7 of each body on average, in place of 6. By arithmetic that is 1.9 MB a slot, and was 6.5.
