# From 34 rounds to 28

**The problem.** A run at full size took 34 rounds, and 31 of them lay between one state and the next. A round costs about 14 ms at 20 ms round trips, and 24 ms at 40, where a run outlasted its slot.
The aims were 26 rounds, a much shorter chain from state to state, and fewer words. `costs` now prints both chains.

**The result is 28 rounds, and 24 from state to state. No word was saved:** the tape has 12% more, and the proof's pairs fell by a third to pay for them.

| traders, peak | rounds | from state to state | run, millions of words | tape | pairs | `Cost::work`, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000, 500 | 34 to 28 | 24 | 5.24 to 5.30 | 8.77 to 9.87 | 6.7 to 4.4 | 1,593 to 1,581 |
| 100,000, 500 | 34 to 30 | 24 | 8.85 to 8.92 | 13.43 to 14.05 | 9.3 to 6.4 | 2,451 to 2,394 |
| 40,000, 1,500 | 39 to 37 | 32 | 8.60 to 8.57 | 14.75 to 15.77 | 11.7 to 6.9 | 2,888 to 2,773 |
| 40,000, 4,096 | 39 to 37 | 33 | 18.91 to 18.69 | 35.49 to 37.66 | 29.0 to 17.1 | 6,689 to 6,344 |

At full size a node sends 6.5 MB more in a making and 0.8 MB more in a run, and a slot's proof grows from 5.10 MB to 5.34. No packet, outcome, state or rule of the market changed.
Processor time did not measurably move. Two runs of `proof_costs` side by side, on a loaded machine and before the two maps below were mended, gave 562 and 619 ms for a tape with its making before, and 628 and 559 after.
A slot's proof took 1,923 and 1,463 before, and 1,950 and 990 after.

## The idea: a lookup times a secret, in the lookup's own round
Nearly half of the rounds only made a looked-up value early, so that it could be a factor. But such a value is linear in the tape's monomials. If the other factor is opened too, as `c = y + s`,
then the product is `c` times the value, less the same lookup in the monomials times `s`. That takes no round, and costs the tape a word for each monomial and each word of `y` (`gadgets/monomials.rs`).
The opening is of the usual kind, under a fresh word from the tape.

## What each change gives
Rounds are from `costs`. The words are counted on paper, and come to a little more than the measured 1.16 million.

| change | rounds | more words |
| --- | ---: | ---: |
| the tape multiplies the coins by the flags' signs, so neither `real` nor the chosen level's coins need a wire | 2 | 480,000 |
| "covered" is looked up times the lane's row of the queue. Validity and reach each had to end a round sooner for that, by reading the head's digits before they are wires | 1 | 170,000 |
| the rung is found in one step, and then the bench | 0. It ends the traders' chain sooner, and makes the next row cheap | about 0 |
| the bench's comparisons are joined times its codes | 1 | 180,000 |
| a code's fills are read times "it is on this rung" | 1 | 210,000 |
| the last comparisons are joined times the makers' names | 1 | 40,000 |

The makers' chain from the state to the first search fell from 17 rounds to 13.

| change | rounds | more words |
| --- | ---: | ---: |
| quotes are tested beside the transfers, and not after them (`stages/live.rs`) | 4 | 20,000 |
| three limbs of cash are compared without being carried first: by a rough high limb, and by the sign modulo p | 1 | 0 |
| the fills are multiplied by the low digit's square | 1 | 65,000 |
| the books' ends are fetched in the gate that compares them, and the rank is relayed | 1 | 0 |
| every rung's end is needed at once, and not each stretch's | -3 | 0 |

**Large venues keep the slower ways,** as their processors and links are the limit. Over 65,536 places the coins are not multiplied by signs. Over 768 lanes, or fewer with over 128 makers, the rung is found in two steps, and no lookup in the queue or the search is multiplied in its own round.
With the rung in one step and signs everywhere, the last three rows of the first table had 28, 32 and 32 rounds, for 2,471, 2,891 and 6,769 ms.
Our first rule ignored the makers. With 480 of them the tape grew by 3.0 million words, and `genesis` then refused 160,000 traders, as a false proof would have been 17 MB. Its test caught that.

## Monomials that share a factor
Nearly all monomials are many rows times one: powers by doubling, a bit times the lower bits' products, and all the products above. In the tape's sumcheck such rows now share a segment. Its `Y` is the common factor, and its `X` is the rows' sum, each under its own rule's weight.
The weights are as independent as before, so errors in two rows cannot cancel. That took 3.3 million pairs away, or about 100 ms by the model, which prices each such monomial as a word of a factor instead.

Two dear maps went too. These are single passes from `arithmetic`, on one loaded core, so each is good to a third.
- A one-hot digit was a dense lookup in its bits' monomials: 8,192 terms a lane for the queue's columns. The tape now holds the one-hot of the mask's bits, for the same words, and the map only moves its entries. All such maps took 11 ms of 45.
- The seats' map multiplied rows of 21 words, which fill vectors badly. With the transposition last, it and its constant fell from about 13 ms to 8.

**Larger pieces for other threads gained nothing.** With `PARALLEL_TERMS` and `PARALLEL_WORDS` eight times as large, a node's run in `on_shares` on four loaded cores took 68, 113 and 127 ms, against 65, 106 and 98.
Each is the median of four, and the builds ran in turn. That example's threads never sleep, so a real node may differ.

## Not built
These are counted on paper, at 500 lanes.

| idea | rounds | more words | why not |
| --- | ---: | ---: | --- |
| the rung's comparisons joined times the benches' starts | 1 | 640,000 | about 45 ms of every node's processor, for 14 ms of waiting |
| the reach moved into the queue as a one-hot, or by a whole permutation matrix | 1 | 750,000 | the same. With the row above it makes 26 |
| no queue, and all pairs of lanes | 1, or 2 | 800,000, or 1.3 million | it grows with the square of the peak |
| searching ahead for each book's first tickets, beside the funds | 3 for makers | 375,000 | the traders' side is no shorter, and the state is read in round 0 |
| the transfers' verdicts fused, and the low digit's cube | 1 from state to state | 70,000 | the table would have two rounds in which to travel, and not three |
| the level's comparison in one round | 1 | 850,000 or more | |

From state to state cannot go much below 20 with this search: the table takes two rounds to reach the lanes, funds and rank eight, and the search eleven.

We looked again for a trader's 140 words, and found none to save.
- The table needs two independent sharings, one for this run's factor and one less the carried product for the next run. So its 34 words of the tape stay for as long as three nodes must be able to run.
- Seats as two digits need fewer wires, but the rows that the first digit picks cost as much again.
- A coin's thirteen levels and the sign span 25 dimensions, and the tape holds 30 words for them. Sharing bits between places would let an owner of many accounts learn the others' coins.

**A wrong guess:** that tape-only matrix products would be the cheap form for these monomials. Their weights are laid out with the batch slowest, which suits neither lookups nor vectors. Sharing one factor needs no new weights, and keeps `Y` in the base field.

## What a round may multiply and open
- A factor must be **early**: the tape must have known its mask. Anything else must first pass through a gate, which takes a round.
- The exception is a **carried** product of two parts of the previous state, whose masks the previous tape multiplied.
- A **relayed** gate is only added to other gates, and can be opened in the same round as they are.
- Large gates that are not urgent are sent ahead. The state is read as late as possible, so that runs can overlap.

### What is opened
| gadget | opens | gives |
| --- | --- | --- |
| powers | `x + r`, where the tape holds the powers of `r` | any function of an `x` that has few values |
| split | `x + r`, where `r` is 31 random bits | rough quotients, digits and, a round later, comparisons |
| squares | a flag times `sign * root^2` | whether a packet is an order or cover |

Nothing else opens a value. If another secret is opened too, the tape can multiply its mask by these powers or bits, and a function times that secret then takes no further round.

All three take their randomness straight from the tape. So no error that a liar adds can make an opening reveal anything, except with chance about 2^-30 a word.
They are right for every choice of that randomness, so even seven colluding nodes cannot steer an answer. Nothing that a party is told depends on a lane's rough quotient, which would show it its own lane.
