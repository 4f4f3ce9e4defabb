# The circuit's rounds and words

This is the circuit as it was first built. [A cheaper circuit](a-cheaper-circuit.md) has what came after.

A round costs about as much as 47,000 opened words (2.5 ms, against 53 ns a word). Those two prices come from the
measurements behind the protocol's design, so the times here are estimates. The counts are measured, with
`examples/costs.rs` in `matching`, for 40,000 traders, 120 makers, 32 assets and a peak of 500.

| | rounds | run words | tape words | estimated run |
| --- | ---: | ---: | ---: | ---: |
| the first design, by its own count | 73 | 5.8 million | 4.3 million | 490 ms |
| as first built, with transfers, statements and liveness | 39 | 4,065,187 | 5,868,508 | 313 ms |

The tape grew, since monomials moved onto it. A monomial is committed once, and a gate three times.

## What changed
- [The balances are opened once](opening-the-balances-once.md).
- **Monomials on the tape** make 4-bit digits free in the run. A 26-bit comparison is 5 rounds and 20 words.
- **Guard bits.** We choose the packet's layout, so each field has a zero bit below it, in which the unknown borrow
  lands. A book is then read in two rounds, with no comparison. Sellers send their limit turned over, so nothing is
  multiplied by a sign.
- **Products are fused into openings.** The gate that selects a search's pivots is the gate that opens them.
- **Counting by lookup.** The flags of four neighbours are one lookup, and Sklansky's scan does the rest. Seats are
  known in round 8. Lanes go by the raw count of orders, which is linear, and so are found alongside. An order without a
  seat therefore wastes a lane, which the sizing allows for.
- **A ticket count and its maker share a word**, so a lane selects one row, not two.
- **Out-of-reach choices are cleared before the last digit is known**, so the price does not wait for `filled`.
- **Makers' carries are taken at the start of the next run**, beside the flags.

## Shapes
All are the same code with another `Shape`. The estimate is in rounds, counting words at 47,000 a round.

| block, seats | groups, lanes | search | chunks | rounds | run words | tape words | estimate |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: |
| **64, 4** | **5, 570** | **11 x 11** | **3** | **39** | **4,065,187** | **5,868,508** | **125.5** |
| 64, 4 | 5, 570 | 5 x 5 x 5 | 3 | 48 | 4,011,143 | 5,261,680 | 133.3 |
| 64, 4 | 5, 570 | 121 | 3 | 33 | 5,818,507 | 14,450,428 | 156.8 |
| 64, 4 | 5, 570 | 11 x 11 | 1 | 39 | 4,138,602 | 5,941,923 | 127.1 |
| 32, 3 | 5, 580 | 11 x 11 | 3 | 39 | 4,206,150 | 6,117,572 | 128.5 |
| 128, 6 | 5, 560 | 11 x 11 | 3 | 40 | 4,174,471 | 5,847,265 | 128.8 |
| 64, 4 | 2, 530 | 11 x 11 | 3 | 39 | 4,084,982 | 5,799,900 | 125.9 |
| 64, 4 | 10, 620 | 11 x 11 | 3 | 39 | 4,160,164 | 6,102,520 | 127.5 |

Three steps save a tenth of the tape. In one run each on a busy machine, a node's tape and slot proofs took 2.3 s and
2.8 s with three steps, against 2.4 s and 3.1 s with two. Where cores are scarcer than rounds, three is the better.

| traders, makers, peak | lanes | rounds | run words | tape words |
| --- | ---: | ---: | ---: | ---: |
| 400, 120, 10 | 10 | 33 | 266,873 | 748,225 |
| 4,000, 120, 100 | 100 | 39 | 673,477 | 1,276,699 |
| 40,000, 120, 100 | 100 | 40 | 2,645,407 | 3,152,685 |
| 40,000, 120, 250 | 272 | 40 | 3,232,589 | 4,155,613 |
| 160,000, 480, 2,000 | 2,223 | 48 | 22,907,863 | 30,163,670 |

## Thought through, and not built
- Comparing by Legendre symbols takes one round, but a liar's error could steer the operand to zero, and that shows.
- Looking tickets up by lottery rank during the limit search, and permuting afterwards, would save 3 rounds for about
  230,000 words.
- Ranking by all pairs, with no table of counts, would save a round, but nearly doubles that stage's multiplications.
- Opening the rank's comparisons without a wire for the rank would save a round, for a factor of 690,000 words.

## A wrong guess
We took a price of zero to be enough to stop an invalid order from paying anything. Under a mask of all ones, zero
splits into 1 and -2^13, and a junk size times those is too large to split in turn. Outcomes were right and balances
were not. Fair masks would do that to about one such order in 30,000; the tests found it at once, since one
of their slots in six has masks of all ones. The size is now cleared too.

## The arithmetic
One pass over every map takes 11 ms on one core, the transposed maps 12 ms, and the products 11 ms; a run does the
products twice (`examples/arithmetic.rs`, best of five, on a busy Zen 5). Three product kernels, in microseconds:

| batch, rows, inner, cols | 3, 190, 256, 121 | 625, 64, 4, 34 | 10,000, 1, 4, 4 |
| --- | ---: | ---: | ---: |
| 64-bit tiles, vectorised by the compiler (6d64785) | 1,785 | 4,931 | 482 |
| the same without packing the right factor | 23,511 | 8,481 | 404 |
| **Plonky3's packed dot product, over padded rows** | **1,933** | **1,312** | **119** |

The second was meant to be faster, but the compiler stopped vectorising it. The third does not depend on that.
