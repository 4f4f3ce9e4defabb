# The traders' side of a slot

**The problem.** Finding, seating and funding the orders took half of a slot's words and 23 of its rounds. All counts are from
`examples/costs.rs`, for 40,000 traders, 120 makers, 32 assets and a peak of 500. The last column is with no gate put off.

| | run words | tape words | rounds | funds known by |
| --- | ---: | ---: | ---: | ---: |
| before | 6,784,896 | 10,545,286 | 41 | 23 |
| seats by one lookup | 6,566,451 | 10,054,763 | 38 | 20 |
| one-hots without a comparison | 6,565,804 | 9,959,902 | 37 | 19 |
| funds at three scales | 6,550,304 | 9,907,902 | 36 | 17 |
| carried products | 5,737,472 | 9,907,838 | 36 | 17 |
| blocks of 256, and transfers added in the lanes | 5,750,244 | 9,917,952 | 36 | 17 |
| the same without coins | 5,668,126 | 9,151,345 | 35 | 13 |

With `examples/on_shares.rs` on one core, before the transfers moved, a node sent 46.2 MB in a run against 54.6, and 68.2 in a making against 72.5. Both took a tenth less time.

We had hoped to halve the words, and did not. A trader still costs 68 words for its row of the table, 58 for its way to a lane, and 19 for its coin.

## No coins: built, and taken out
A shape could do without coins, and then served nobody in a slot that was over its peak. With the market's side that was 13.15 million words and 32 rounds, against 14.00 and 34.
But daemons send a `busy` order again, so a backlog feeds itself. We modelled a peak of 500, a load of 400 and one burst of 600. If a tenth of the orders came again in the next slot, none of 500 later
slots served anybody, where with coins all did. An owner of as many accounts as the peak could also have stopped all trading. It is in the history, at "Let a venue do without coins".
Adding the transfers in the lanes costs 37,000 words, and won rounds only without coins. It is still there.

## One rule changed
A block with more orders than seats serves none of them, where it served the first ones. That is about one slot in 2^30. The simulator's usual shape admitted every trader, so three of its tests of floods found no fill.

## Two sound changes that were unsound together
A carried product is the one rule whose factor comes later in the list of tensors. A faster backward pass held a wide factor's weights until it reached that factor, and so dropped these. The two merged
without a conflict, and all 94 tests of the market passed, as none on shares had as many assets as a vector has words. With 16 assets or more, or 8 with AVX2, honest makings were spoilt, and
**seven makers who left the product out had proofs that verified, and wrong balances.** A review found it by trying 7, 8, 15, 16 and 32 assets in both builds.

The first cure was one more loop at the end of the pass. That left the next such rule to slip in the same way, so `Adjoint` has the duty: it adds what waits before anything is read, and panics if a weight comes later or is left behind.
The toy circuit has a carried product 16 wide, and the test of privacy has one too, for which its rows had to double.

In the clear the product of masks was zero, so a reader of the table that forgot it was right there. It is now what masks of one would give. We first took one constant off every carried gate, and 33 tests failed:
the transfers read the table through other maps, so the product must be worked out through those.

## Thought through, and not built
These are counts on paper.

| idea | would save | why not |
| --- | --- | --- |
| read and write by power sums over the places, with no seats | about a million words | undoing the sums needs inverses, which must not be found by an opening. By logarithms that is five to seven more rounds |
| a seat for a pair of places | 290,000 words | the lane must then choose between two rows, which is a round |
| fewer seats for a block's first places | 270,000 words | an overflow would spoil other blocks' lanes, and the deal puts neighbours side by side |
| fill a block's seats from both ends | a third of the seats' words | a seat would have two possible lanes |
| settle a quarter of the table in each slot, from a log beside each row | nothing | the log must be masked again too, and spread into columns for every trader |
| masks that last for several slots | the table's run words | a tape would have to know the deal, whatever is done about its seeds |
| choose the level from the number of orders alone | one round, or two for 130,000 words | it must leave a margin, and a small venue would then serve few above its peak |
| an account of at most eight secret positions | 2 million words, and the only cure that we found for 256 assets | a new rule of the market, and perhaps two rounds |
| coins only down to an eighth | 320,000 words | nobody is served above about seven times the peak |
| the level from hidden state | two to four rounds | a sudden flood serves nobody for a slot |
| a table in the order of accounts | nothing | fixed blocks can be filled on purpose, and with no blocks the one-hots cost 3.2 million words against 2.4 |
| gather only the order's asset | nothing | its one-hot costs what is saved |
| admit on the seats | nothing | a flood overflows them first, and the deal then decides who is `busy` |

At 250,000 traders this side is 35.7 million words, against 44.5: it is linear, at 143 words a trader.
