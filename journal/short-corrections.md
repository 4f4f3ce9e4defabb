# Short corrections

A correction is a public word `w = p + r`, from which a node takes `w - r` as its share of a product `p`. Take `w * q - r`, with a quadratic `q` that is one at zero and vanishes at two nodes, and those two need no word.
A slice's opener then tells four peers and not six. Bits and units are multiplied by their corrections, so a making's first round still goes to all. That is 21% of a tape at 10,000 traders, and 24% at 40,000.

| choice | why |
| --- | --- |
| the five whose shares fix a slice are the five that hold it | that spares nodes outside the crew first. So each of five makers holds all, and one who was no maker needs only the first round |
| the digest goes by each slice's length, hash and spared nodes | the headers have those hashes already, so the finished tape is not hashed again. Decoding hashes what is held, so expanding does not either |
| a peer sends only the slices that the asker needs, and the asker pools answers | a slow node that is left out of makings fetches a quarter of each tape. The peer must decode its file for that |
| an opener takes the inverse roots of its slice for all | `x^((p-3)/4)` is one to one, so a lying opener could already choose any correction |
| short messages stay whole | slicing those cost the refusals [below](#the-first-attempt) |

## What they gain
10,000 traders, 32 assets and a peak of 250, built for AVX2, with nothing else changed. Bytes are exact.

| for one node | before | after |
| --- | ---: | ---: |
| a bare making, with 120 makers (`on_shares 10000 250`), MB | 32.6 | 27.5 |
| a slot of a real venue, with 60 makers, MB | 61.9 | 58.0 |
| a stored tape, counted | 1 | 0.75 |
| the bare making on one core, three times in turn, ms | 552, 217, 203 | 122, 117, 115 |

Do not believe the last row's ratio. Each is a process's first work, so it is mostly fresh pages, and other runs of the new code took up to 301 ms. In [the venue's profile](what-is-not-arithmetic.md) the workers' hashing fell from 33 and 37 ms a slot to 29 or 30.

## What they cost
- **A maker that has lost a tape may need three peers,** where one did. An empty disk needs three for its keys anyway. But if only two others are left before it has fetched a tape, and both were spared one of its slices, that triple cannot use the tape.
- **A making by six or seven ends on five reports.** A slice is then on at least three disks, not five, until the last two have written theirs.

The products of the state's masks go with the first round, and could be short too. That would save 0.4 MB at this size and 1.5 at full size, and was not built.

## The first attempt

That design (0c62d892) also opened each slice from five shares. It saved 17 MB a slot. But two of the simulator's tests refused slots with them, and nobody knew why.
The guesses were the extra hops of the tape's proof, and fetching a tape from two peers.

**The experiment.** Eight draws of the network's delays for each plan, on three builds. The third is the parent with one line changed, so that short degree-4 messages go in slices, as they do with short corrections. That adds a hop to each, and nothing else.

| draws of eight that break a promise | the parent | short corrections | the parent with only the extra hops |
| --- | ---: | ---: | ---: |
| `--costs 164` | 1 | 5 | 5 |
| `--costs 740046` | 0 | 1 | 1 |
| 730039, at the main job's prices | 0 | 0 | 0 |

**So the cause is timing, and not the corrections.** In schedule 164 two nodes lie and two die as slot 3 begins. With the extra hops its run started 141 ms after the close, and not 108. At 108 the liars were convicted in the first round,
and a triple took over at 303 ms. At 141 they were not, as the log suggests that two witnesses had died by then. So the run stalled for its two slots of allowance, and a liar was in the next triple.
Quicker runs [broke the other test too](overlapping-runs.md#what-quicker-runs-broke), through thresholds of the scheduler that had no margin.

**They stayed out then.** Ten of the 17 MB were saved with no loss of blame, by sending an opener four shares and checking the other two against their hashes. The rest needed nodes to hold
different words of a tape.
