# Tables go by their changes, and relays get one copy

It follows [sending-bodies-once](sending-bodies-once.md), which was written for two relays, and guessed that a late packet is rare.

## The problem
At full size there are 20 listeners, and some packet was late in most slots. A node then sent its 1.49 MB table to all its listeners again.
Where tables differed, each listener asked each signer for a whole one, and each node and relay then asked two or three validators for the whole block.
Those are the slots whose runs wait for the seal, and they made the slowest 1%.

## What was built
| | rule | a bad sender costs |
| --- | --- | --- |
| changes | a table that is like one already held goes as a bit for each account, and the packets that the other lacks | a second round trip, for the whole |
| the seal | an abridged block has the sealed rows in which receipts differ, so any near table restores it | the whole block, as before |
| asking ahead | a validator asks those that have not signed 50 ms after the first table, and they answer with their receipts | one round trip |
| one copy | a relay has one bearer, by turn, for a table, for fingerprints and for a triple's outcomes | 175 ms for a table at full size, 75 for outcomes, and a round trip |
| three signers | a relay asks only for a body that three have named, as it shows no other | |
| second hand | each of a triple sends its state to one validator. The fourth has it from a colleague | 0.8 s on that validator's word, in one slot of 60 |

**Why it is safe.** Nothing new is trusted. A listener knows a table only by the root that it works out, a block by its hash, fingerprints by their commitment and a state by its hash. No rule of the ledger has changed.
The length of changes follows from who has a packet, and never from its words: rows are not compared. Disputed rows are those that a seal already lists.
Every request is answered: with changes twice at most, and then with the whole. So a hostile node that makes a validator ask needlessly cannot use up an honest node's answers, and keep it out of the seal. The first draft allowed that.
A few bytes of changes cost the receiver a table's hashing, so each node's are charged as tables, at 25 MB/s.

## Bytes
MB that a node sends in a slot, **counted** from the sizes and from the copies that the simulator's tests assert. Four validators, 16 relays.

| | seven, before | after | a triple, before | after |
| --- | ---: | ---: | ---: | ---: |
| the table | 8.5 | 5.1 | 19.9 | 11.9 |
| the table again, and requests | 11, measured | under 0.5 | 19.9 or more, if a packet is late | under 1 |
| outcomes | 3.4 | 3.4 | 7.9 | 4.7 |
| fingerprints | 4.4 | 1.5 | 10.3 | 3.4 |
| copies of a proof | 3.0 | 3.0 | 0 | 0 |
| the state, from the busiest member | | | 19.6 | 9.8 |

**Measured** on 44 machines, 20 ms apart, in one run each of healthy slots. The second run had only the first two rows of the design. It had other hosts and other changes too, so its times show little by themselves.

| | before | with changes |
| --- | ---: | ---: |
| MB that a relay took in a slot: least, mean, most | 6.8, 10.0, 18.0 | 6.6, 7.1, 8.6 |
| MB that a node sent in its worst slot | 225 | 159 |
| where the run waited for its seal, median ms from the last receipt until a validator had all seven | 135 | 40 |
| until the first proposal, and until every validator had it | 123, 154 | 43, 80 |
| until the median node had the seal, and the last | 229, 307 | 106, 111 |

With the whole design, in a third run, a relay took 4.2, 4.3 and 5.2 MB. No triple has been measured.
In the simulator, asking ahead gives every validator differing tables after one hop, and without it after three.

## What it costs
- Relays wait longer before they ask for a whole body, and validators too: 61 ms for a table and 37 for outcomes, where it was 25. One that asks sooner has a single node send again what is on its way.
- A trader that gives nodes different packets makes changes miss. That slot's seal takes one round trip more than it did.
- Disputed rows count towards the 128 KB of a pledge. Beyond about 1,300 differing packets, nodes get the seal with its certificate.
- A validator sends a triple's state once in each slot. A prover keeps its fingerprints in memory for three slots.

## Not built
| | gain, counted | why not |
| --- | --- | --- |
| validators pass tables on to relays | 3.4 MB, and 8 in a triple | They would send 6 MB each just as the seal is proposed. Passing on the first table lets one node have 16 relays ask an honest one, so it must wait for three receipts. Small venues would need the other path too |
| relays take the whole seal from their sources | the same | Nearly all follow the same two validators: 24 MB each, ahead of the nodes' blocks |
| a triple's proof at second hand | 5.3 MB or more, for one member | The ledger stops asking at the quorum, so the fourth would never have it |
| fewer copies of a proof, or later ones | up to 3 MB | They go before the report so that a recorded proof is on two honest disks. Later ones would hold up the report |
| one copy of a full crew's outcomes | 1.4 MB | A result does not wait for two nodes, so traders would wait for a request |
| words of 31 bits | 3% | |
| rehashing only changed leaves | under 2 ms a table | Late packets are all over the tree, and the whole is hashed many leaves at once |
| proposals without their tables | about 25 ms of a seal | It is the largest step that is left. A voter must have the table on disk, and consensus knows no shelf |

**Differences by rows,** the first plan, do not work for requests. A signer does not hold the asker's table, so the asker must describe it.
