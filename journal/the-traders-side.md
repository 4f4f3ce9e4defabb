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
