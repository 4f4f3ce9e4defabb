# A cheaper circuit

**The problem.** At full size the venue had no slack, and nearly every cost of a node follows the words of a run and of its
tape. On real machines a run's word cost the trader about 130 ns and a round about 4 ms, or 30,000 words. A tape's word
costs no wait, but about as much work and traffic. So we scored a design as `run + tape / 2 + 30,000 * rounds`, and
`Shape::for_peak` does too. All counts are from `examples/costs.rs`, for 40,000 traders, 120 makers and 32 assets.

| peak 500 | rounds | run words | of them not sent ahead | tape words | product terms | score |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 39 | 4,065,187 | all | 5,868,508 | 138 million | 8.17 million |
| powers and packing (3a77d78) | 37 | 3,431,972 | 1,506,752 | 5,494,566 | 88 million | 7.29 million |
| lots and cash apart (c00f498) | 37 | 3,432,542 | 1,432,322 | 5,494,566 | 88 million | 7.29 million |
| outcomes relayed (43bf66a) | 37 | 3,432,542 | 1,232,322 | 5,494,566 | 88 million | 7.29 million |

With `examples/on_shares.rs`, a node sends 27.6 MB in a run, against 32.7, and 37.8 MB in a making, against 40.5. A making
has three more layers of monomials, and so 150 messages a node, against 96. The machine was too busy to show a change in time.

At a peak of 250 it went from 40 rounds, 3,232,589 and 4,155,613 words to 37 rounds, 2,857,689 and 4,162,941.

[Closing a leak](attack-review.md#the-mathematics-after-the-work-on-speed) has since added three rounds and 1% of the tape (1588611). The counts here are from before that, and
[the circuit's page](../docs/circuit.md#a-slot) has today's.

We had hoped for 3.0 million run words, 4 million on the tape and 32 rounds, and did not get there. Each place costs 54
run words and 54 on the tape whatever the lanes do, which is 2.2 million of each. On the tape, most of the rest is
comparisons, and every way that we found to make one came to about a hundred words.

## What changed
- **Powers of a mask.** A function of a short number is a polynomial, so one opened word and a few powers on the tape give
  it. That joins three digits of a comparison in a round, where products joined two. A 26-bit comparison went from 5
  rounds, 20 run words and 92 on the tape to 4, 6 and 103. The same lookup counts a block's orders, two rounds sooner.
- **Three steps in the limit search**, which shorter comparisons made worth their rounds: 13 pivots, not 20.
- **Counts share a word.** Multiplying by two rotates a word of this field. So the rank's tables hold three counts in a
  word, and the sum that picks a lane's word also turns its count to the bottom. Makers' codes are packed the same way,
  and two or three tickets are compared under one mask.
- **One test of funds** serves buyers and sellers, and the size is compared with its own band's ends only.
- **The table waits for nothing.** Transfers' effects stay in the state for a slot, as trades do.
- **Lots and cash are separate gates.** Cash needs two comparisons in a row and lots one, so the lots can arrive three
  rounds later, in round 14.
- **Outcomes are relayed.** Their last step only moves public words from places to traders. So their shares are sent
  ahead, and 120,000 words leave the last round.

## Shapes
| peak | block, seats | groups, lanes | search | rounds | run words | tape words | score |
| ---: | --- | --- | --- | ---: | ---: | ---: | ---: |
| 500 | **64, 4** | **5, 570** | **6 x 3 x 7** | **37** | **3,432,542** | **5,494,566** | **7,289,825** |
| 500 | 64, 4 | 5, 570 | 7 x 2 x 9 | 37 | 3,441,774 | 5,550,654 | 7,327,101 |
| 500 | 64, 4 | 5, 570 | 11 x 11 | 35 | 3,451,800 | 5,856,858 | 7,430,229 |
| 500 | 64, 4 | 3, 543 | 6 x 3 x 7 | 37 | 3,454,575 | 5,443,300 | 7,286,225 |
| 500 | 128, 5 | 2, 550 | 6 x 3 x 7 | 37 | 3,418,402 | 5,542,574 | 7,299,689 |
| 250 | **64, 3** | **5, 305** | **6 x 3 x 7** | **37** | **2,857,689** | **4,162,941** | **6,049,159** |
| 250 | 64, 3 | 3, 285 | 6 x 3 x 7 | 37 | 2,858,427 | 4,113,423 | 6,025,138 |
| 250 | 64, 4 | 3, 279 | 6 x 3 x 7 | 37 | 3,005,493 | 4,176,016 | 6,203,501 |

The chosen ones are in bold. Three groups score up to 0.4% better, but have more product terms (97 million at 500), which
the score leaves out and the sizing does not.

| traders, makers, peak | lanes | rounds | run words | tape words |
| --- | ---: | ---: | ---: | ---: |
| 400, 120, 10 | 10 | 35 | 119,341 | 587,985 |
| 4,000, 120, 100 | 100 | 35 | 494,781 | 1,274,717 |
| 160,000, 480, 2,000 | 2,250 | 37 | 19,773,496 | 34,074,280 |

Two things got worse. The smallest venues take 2 or 3 more rounds, as the two limbs of cash are now compared one after the
other. And the largest has 13% more on its tape, for 11 fewer rounds: the ticket search compares every stretch of a book at once.

## Thought through, and not built
These are counts on paper.

| idea | would save | why not |
| --- | --- | --- |
| settle a part of the table in each slot, and only remask the rest | up to 1.3 million tape words | each old slot's changes are laid out in its own blocks. A gate would have to keep three deals whole, and the lottery breaks the oldest |
| keep each trader's last few trades beside its row | the same | they must be expanded into columns in the end, for every trader, at the same price |
| read only the lanes' rows, at shuffled positions that are opened | most of the table | a liar's error, or a second attempt, would make the positions say something |
| a third step in the ticket search | 310,000 tape words | 3 rounds, at the end, where nothing hides them |
| join digits in a chain where there is slack | 110,000 tape words | a second way to compare, for 1% |
| count before every run of four by powers | a round | 140,000 more tape words, in rounds that wait for the table anyway |
| rank by all pairs | a round | 85,000 more words on each, and more than twice that stage's products |
| multiply by a mask's top bit ahead, to price a trade sooner | a round | a gate would read a mask before its opening, which a test rightly forbids |

## Wrong guesses
- We expected powers to shrink the tape. They moved words from the run to it. The tape's gain is from fewer comparisons.
- Once the table came early, we let transfers read it, which was less code (a826a2c). That put the largest gate on the
  longest chain, where none of it could be sent ahead. Transfers read the old state again.
- We read a negative number's low digit as if in two's complement. In this field it is ones' complement, and orders were given the
  wrong lanes. The tests against the plain matcher showed it at once.
