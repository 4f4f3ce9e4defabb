# The main job's near misses

**The problem.** At 40,000 traders and 500 orders, [six figures](separate-machines.md) were near or over their targets. This entry has the trace or profile of each, its floor, and what was tried. The traces are of 307b216e and the two builds before it, on separate machines.

## The wait
| round trip | slowest 1% | its target | the slowest slots, against a usual one |
| --- | --- | ---: | --- |
| 2 ms | 470 | 500 | three of four waited 225 to 298 ms for peers, against 160. One was sealed at 123, against 25 |
| 2 ms | 592 | 500 | slots 20, 21 and 24, in which the median node computed for 160 to 180 ms. Hosts withheld 172 and 190 s from two of the nodes in that run |
| 20 ms | 905 | 900 | four of 300 took 944 to 1,020 ms, with no one cause. The fifth was slot 0, whose seal was proposed at 143 ms, against 23 |
| 40 ms | 1,570 | 1,500 | slots 0, 1 and 2, whose seals were proposed at 315, 121 and 264 ms, against 49. Slot 0's batches took 273 ms, against about 55, and its run waited 1,026, against 735. No later slot took over 1,486 |

A slot has about 41 hops, which are 41, 410 and 820 ms. A run's bytes take 200 ms at 2.5 Gbit/s, and [its computing](outside-the-provers.md#a-runs-floor) at least 20. Those overlap only in part.

**Slot 0 was slow as its connections were cold.** Its receipts took 150 to 236 ms from the close to reach the validators with their tables, and later ones about 5. [Those links are now warmed](sockets.md#cold-connections).
Our first guess was that this explained all three slots, but in slots 1 and 2 the receipts were in time. Slot 1's run waited until 526 ms for slot 0's state. In slot 2 the leader proposed at 25 ms, and the others had a proposal only at 228 to 281.
That is a cold link of consensus, or a view that timed out, and the trace cannot say which. It is not mended.

Of the 55 ms from a run's end to the trader, 6 are the disk, 14 the votes and the proposal, 13 consensus, 8 the relay's certificate, and 13 the replay's clients, each of which reads 2,500 accounts' outcomes.
The floor is the disk and six hops, or 12 ms. We tried nothing there, nor on a run's computing.

## From a call to its fill
It is half a slot, 20 ms from the freeze to the sending, the lead, and the wait. The manual's 1,090 ms left the freeze out, and should have been 1,110. [The lead](the-lead.md#why-it-was-225-ms-at-full-size) should now be about 65 ms shorter.
But no lead is under 90 ms, so with a median wait of 367 the floor is 977. **At full size 950 needs a quicker run.** A venue of 100 traders at 2 ms took 830 in the median, and 322 to 1,297, over 60 orders by `scripts/call_to_fill.py`. Its lead was 100.

**Not built:** the validators have every receipt about 35 ms before the close, and then wait for it. Sealing at once would give a trader those 35 ms. [It moves the close](hops.md#not-waiting-for-the-slowest-node), and with it the timing of every fault test.

## Bytes
A node sends 129 to 133 MB a slot, against a target of 100. `on_shares` counts 61.9 MB in a run, and 55.0 in making a tape. The other 15 are the rest of a making, a sheet, proofs, tables and outcomes.

| | words | sent for each | at 31 bits |
| --- | ---: | ---: | ---: |
| a run | 5.30 million | 3, the least with which any four peers finish a round | 61.6 MB |
| a tape | 9.87 million | 10/7 | 54.6 MB |

**So this design's floor is 116 MB,** and those two jobs are within 1% of it. The words are uniform, so they cannot be compressed. [Stripes](folds.md) would save 21 MB, [short corrections](short-corrections.md) 7, and [comparing no columns](one-proof-a-slot.md#not-built) 4.
All three together come to about 100. With the first, one late node trebles a run, and the last trades blame. We took none.

## Cores
The busiest node took 2.69, 2.65 and 2.65 cores in three runs, against a target of 2.5. The mean node took 2.35, 2.44 and 2.36, and the least busy 2.18, 2.26 and 2.12. All seven send the same to within 6%, and the busiest was not always the same one.
In the one run for which we have both figures, it was the node whose host withheld most. So we put the spread down to the hosts.

These are shares of user time on one thread of a Zen 5, built for AVX-512. `proof_costs` also replays a making, and `on_shares` expands a tape before each of its seven runs, so both overstate the random words.

| | `proof_costs` | `on_shares` |
| --- | ---: | ---: |
| random words: AES, and their sums | 15% | 21% |
| clearing, wiping and copying | 14% | 12% |
| matrix products | 10% | 19% |
| hashing | 12% | 12% |
| the largest other symbol | 3% | 4% |

There a tape took 600 ms, a sheet 53, a run about 200, and 3/7 of a slot's proof 380. That is 1.2 cores for the arithmetic alone. [Another entry](outside-the-provers.md#where-it-went) has a whole node's profile.
The missing 7% would take half of one of those rows, and each has been tuned before. We changed none.
