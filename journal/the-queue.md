# A queue in place of all pairs

**The problem.** The cure for [ties](bugs/C1-ties-name-a-trader.md) compared the keys of every two lanes, so a run grew with the square of the peak. And the market's
side of the circuit, from the makers' order to their reports, was half of all words.

All counts are from `examples/costs.rs`, for the whole circuit, with 40,000 traders, 120 makers and 32 assets.

| peak 500 | rounds | words in a run | on the tape |
| --- | ---: | ---: | ---: |
| before | 41 | 6,784,896 | 10,545,286 |
| the queue | 42 | 6,222,985 | 10,098,819 |
| a name from the powers of one opening | 41 | 6,202,185 | 10,037,559 |
| packets checked by sums of squares | 41 | 6,294,945 | 9,731,439 |
| a hand's last place from its sum | 41 | 6,245,793 | 9,682,287 |
| six benches, and no code for a bench's last place | 41 | 6,249,985 | 9,620,479 |
| the reach two rounds sooner | 41 | 6,330,985 | 9,662,479 |
| digits joined by a sum of tests | 40 | 6,370,199 | 9,510,317 |
| the reach one more round sooner | 40 | 6,369,199 | 9,511,317 |
| a report's line weighs the maker, and not the book | 40 | 6,301,699 | 9,442,817 |

The reach is now done two rounds before the funds, so those rounds are won only when the funds are faster.

With `examples/on_shares.rs`, a node sends 50.7 MB in a run, against 54.6, and 65.1 MB in a making, against 72.5. A making has one more layer of monomials. Its processor time did not measurably change.

| peak | lanes | rounds | run and tape, before | now |
| ---: | ---: | ---: | ---: | ---: |
| 250 | 250 | 41 to 40 | 13.5 million | 12.8 |
| 822 | 1,000 | 41 to 45 | 26.8 | 20.0 |
| 2,000 | 2,664 | 41 to 45 | 81.9 | 35.9 |
| 4,096 | 5,467 | 41 to 45 | 255.2 | 63.8 |

With [the traders' side](the-traders-side.md) the whole is 5,235,649 words in a run and 8,766,216 on the tape, in 34 rounds. We had aimed at 8.7 million together, and 26. The makers' tables are a second chain, so 32 is the floor
however fast the traders' side gets. A peak of 4,096 is then 59.9 million words and 39 rounds, or about 470 MB a node, which is too much for a second. `Shape::highest_peak` is as it was, since no higher peak has been timed on nodes.

Eight benches at a peak of 500 save 300,000 words for three rounds, and chunks of 128 save 130,000 for one. Weighing the maker loses 224,000 words with 480 makers. With 256 assets as well the market's side would be
124 million words by reckoning, so such a venue needs sparse packets, or a circuit for each group of assets.

## What changed
- **The keys are sorted a digit at a time.** A digit is a one-hot on the tape, so a lane's place by it is one product with some running sums. The order is just the one that the keys gave before.
- **Words go into the queue in two rounds, and come back in two.** A full permutation matrix would take one each way, but is the square again.
- **A weight that is known only in the run can ride on a wire.** So a sum of squares checks a whole packet in one gate, and the tape holds half the powers.
- **A comparison's digits are joined by a sum.** One polynomial for all of them doubled with each digit.

## Thought through, and not built
These are counts on paper. Wherever we could trade one for the other, a round cost from 100,000 to 700,000 words.

| idea | would give | why not |
| --- | --- | --- |
| a table for each book, from a ticket's number to its maker | 9 rounds | about 230 words for each quote, or 6 million more |
| search for as many tickets as a book has orders, before their ranks are known | 2 or 3 rounds | the makers' tables are not ready any sooner, and bringing each order its ticket costs 4 rounds and 750 words |
| find the rung in one step | the traders' outcomes 3 rounds sooner | the makers' reports are no sooner, and the result waits for both |
| leave the makers' search to the next run | 4 rounds, with the last | makers would hear of their fills a slot later |
| two or three orders of makers for all books, with a fixed shuffle for each book between them | 0.6 to 0.9 million words | a slot has only about 2,000 secret bits then, and an owner of ten makers can see more than that |
| a secret multiple and offset for each book | 0.7 million | any two makers are exactly independent, but an owner of two finds the third |
| swaps that several books share, in other places | 0.4 million | we have no figure for how independent the books would be |
| a lottery of tickets, so that makers need no order | 2.2 million, and 3 rounds | we found no exact way to draw them in few rounds, and it favours large quotes |
| makers prove their own packets to be in bounds | 0.1 million more | the proof's challenge must bind the pad, which the maker does not see committed |
