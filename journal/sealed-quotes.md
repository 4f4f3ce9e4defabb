# Sealing the makers' quotes

**The problem.** Rules were public, and that defeated the venue's purpose in three ways, each of which a reviewer showed.
- A maker that skews on its inventory, as every real one does, published the asset, side and size of its fills.
- Ties went by the public deal. One trader and one maker named a trader who kept asking, among 40,000, in about 25 slots.
- A rule was a spread on whatever reference stood at the seal. Fed 1.00 for 100.00, a maker sold 3,000,000 of stock for 30,300 in three slots.

## The circuit
Sorting 120 secret prices in each of 256 books would cost more than the rest of a run. So a quote is a secret *rung* of a public ladder, and a book
is a histogram: its tickets by rung are a fixed map of power sums, which are one matrix product. See [the circuit](../docs/circuit.md).

| at 40,000 traders, 120 makers, 500 orders | rounds | words in a run | on the tape |
| --- | ---: | ---: | ---: |
| public rules | 40 | 3,435,392 | 5,557,836 |
| sealed, 32 rungs | 32 | 4,105,372 | 6,677,815 |

Matched in the clear on `scripts/workload.py`, fills pay a mean spread of 1.18 bp on 32 rungs and on 64 alike, against 1.05 with free prices, and 1.5% fewer orders fill.
So there are 32. Finding the bench in a step of its own saved 2% of the bytes for three more rounds, and was left out.

## How a maker's packet travels
| option | why not, or why |
| --- | --- |
| a signed transaction, as rules were | 369 KB in the seal's block, on the path that traders wait for, with no way to send it abridged. One proposer would choose which makers are in a slot, and could take a friend's packet after the close. It needs its own Merkle tree to show a maker what the slot held |
| **more rows of the packet table** | chosen. Receipts, the seal, bodies that are sent once and openings already work on rows, and needed no new rule. The ledger lost its book of rules. A packet is fixed at the close, by three nodes' receipts, as an order is |

Rows are merged one by one, so two corrupt nodes can leave a slot with part of a packet that reached only one or two honest ones. Part of a packet is no packet.

A fingerprint shows that the proof is about the packet in the slot, and not that the maker sent it: three nodes can forge one. Our first client remembered a hash of each packet, which
a restart forgot. Now a packet has a last row that the circuit does not read, with a keyed hash of the rest under the key that salts a trader's flag.

## References
| option | why not, or why |
| --- | --- |
| each packet names the references that its maker saw, and counts only if the seal has the same | a source that signs in every slot would void every packet, unless makers could know the next seal's references. And then the name adds nothing |
| fix them at the seal before | half a slot is left to reach the makers, so one slow block empties every book |
| **fix them two seals before** | chosen. A client takes quotes only for a slot whose certified references it has. There is no rule on the ledger to get wrong, and nothing public about what a maker saw |

The price is that a reference is two slots older when it is used. It is only the ladder's anchor: a maker with a fresher price of its own picks the rung that gives that price.
A seal that is half a slot late is not waited for, or slow nodes would empty the books two slots on. After the ledger itself has stalled for over a slot, the slots whose packets had already gone have no quotes.

The first two slots are announced as the venue opens. Our test venue opened before its price source had a link, and twenty tests found no quote in them.

## Ties
Slots until a trader who asks in every slot is the attacker's best guess among 40,000, in a model with 20 other orders in each slot:

| | by the deal | shuffled lanes alone | secret keys alone | **both** | both, in 5 groups |
| --- | ---: | ---: | ---: | ---: | ---: |
| one account | 21 | 420 | 4,700 | **over 100,000** | 1,500 |
| 16 accounts | 17 | 200 | 390 | **7,400** | 3,300 |

Keys cost 53,107 words in a run. The last column is why `Shape::for_peak` takes as few groups as can hold the lanes, even at 160,000 traders, where five would be cheaper.

`busy` leaks in the same way to someone with hundreds of accounts, and we found no remedy worth its cost. A secret rotation of lanes changed nothing (77 slots against 73), 8 seats in place of 5
cost 3.8 MB and fail against 2,000 accounts, and only a secret deal ends it, at a pass over the 17 MB table for each layer of the shuffle. So it is [stated](../docs/security.md#known-limits).

## What it costs
At full size a run went from 40 rounds and under 3.45 million words to 32 rounds and 4.11 million, and a tape from under 5.56 million words to 6.68 million. The table of accounts
has three rounds in which to travel, where it had eight. One healthy run on separate machines, whose hosts were noisy, waited 370 ms at the median and 791 ms for the slowest 1%.
Its busiest node used 4.2 cores and sent 114 MB/s, where [the targets](../docs/performance.md) are 3.5 and 80.

Run in turn with the build before, three times on one set of machines, the slowest 1% went from 544-597 ms to 812-1,030. In the slow slots most nodes took in 38 MB more, as they do when they give up on their peers' stripes.
**We guessed that they gave up too soon, and were wrong.** With 500 ms of patience in place of 250, three medians were 3,938, 860 and 4,304 ms against 936, 807 and 583, and two of those runs refused slots.
The hosts were busy throughout. [The earlier figures](earlier-figures.md#with-sealed-quotes) has every run.

The remedy for the bytes is known, and **not built**. A product's share is `opened - r`, but `opened * L(j) - r` is as good for any quadratic with `L(0) = 1`. Take the one that is zero at
two nodes, by turns for each slice: those two need neither speak nor hear. In a prototype a making sent 26.7 MB in place of 38.2. But nodes then hold different
words, so a tape's name, its storage and its serving must change. A wrong degree-4 share is no longer seen at once in a crew of seven, so the tests of blame must be done again too.

## Tickets, benches and ties in the circuit of 18 rounds
With [panels](../docs/market.md#panels), each asset's quotes are read into its panel's **places**, and only those are checked, shuffled and counted. The panels and each asset's bands are public inputs.

A book's live fills are numbered **tickets**: by rung, and then by the makers' secret order. The order of rank n is offered ticket n.
Its trader needs only that ticket's rung, which follows from the number of tickets on each, in any order of makers.
The next run finds its **bench** of 16 makers, and then its maker. The state has each book's quotes in their secret order, so every attempt finds the same one.

A maker's packet with a word out of bounds passes its check with chance 2^-180, even if the maker and all seven nodes collude.

If ties or `busy` followed the public lottery, a few dozen of them would name a rival. So they follow secrets from the tape.
- A 14-bit **key** orders each lane and each maker. Every order is equally likely unless three keys agree in 13 bits, as any three do once in 67 million times.
- Nine layers of **swaps** give each book its own order of makers, so that ties in two books cannot be linked.
- A **coin** for each trader says whether it is served in a slot that is over its peak.

**No other randomness changes an answer.** The proof shows that these are bits, but not that they are random. So colluding nodes can choose ties, and who is turned away from a slot over its peak.
An auditor cannot replay either, so `check.py` accepts any order among ties.
