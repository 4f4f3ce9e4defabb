# What a word costs

**The problem.** A node used about 4 cores and 110 MB a slot at 40,000 traders, 120 makers, 32 assets and 500 orders, against a target of 2.5 and 100. `costs` counted only opened words,
and `genesis` still took a slot's work to be the square of its lanes, so it allowed a peak of 822. This entry is the circuit's and the tape's part: **15% of the jobs' time, and 10 MB.** No round was won, and at a peak of 500 no opened word.

## What each change gains
One slot's jobs with each node on one thread, built for `x86-64-v3` with AES instructions, on a Zen 5 under a load of about 30. Each build has the changes above it too. They ran in turn, three times, and every proof verified.
Figures are milliseconds of user time for one node. The mean node does the first, third and fourth jobs, and 3/7 of the fifth. **The load moves a figure by a tenth or more,** so the profile's symbols, below, are the better evidence.

| build | a tape and its proof | a tape alone | a sheet | a run | a slot's proof | the mean node | MB |
| --- | --- | --- | --- | --- | --- | ---: | ---: |
| before | 1,136, 1,087, 964 | 356, 334, 384 | 99, 99, 103 | 199, 231, 216 | 987, 1,083, 1,220 | 1,847 | 110 |
| seats in one pass | 1,043, 1,171, 1,123 | 314, 339, 307 | 93, 96, 86 | 183, 183, 180 | 997, 910, 1,010 | 1,803 | 110 |
| lanes without their matrix | 1,099, 1,004, 961 | 313, 320, 306 | 100, 93, 93 | 170, 189, 143 | 937, 897, 793 | 1,658 | 110 |
| random words | 1,169, 926, 861 | 279, 257, 224 | 57, 53, 43 | 211, 199, 147 | 907, 947, 797 | 1,601 | 110 |
| lookups, and four senders | 1,031, 969, 933 | 254, 247, 223 | 49, 49, 47 | 184, 180, 159 | 983, 813, 853 | 1,578 | 100 |

The megabytes are with a run of 42. Rounds that any four peers finish have since made that 63.

- **Seats in one pass** (`maps/rises.rs`). Each of the running count's 21 powers had its own polynomials in the opened word: 1,771 terms for each place, and then four more maps. Pascal's triangle has 231, and a block goes through all the maps in the cache.
  One pass forwards went from 37 ms to 9, on the run's longest chain, and one plane backwards from 33 to 5. Each power is a tensor of its own, so its factors are no copies.
- **Lanes without their matrix** (`stages/offsets.rs`). Seats by lanes is a Toeplitz matrix for each block. It and its transpose were 3.3 million words, and nine gates read them. Shifting the words that are moved gives the same products.
  Towards the seats that leaves a factor of 78,500 words. Towards the lanes a gate cannot add up diagonals, so it works in tiles, and both factors are shifted a little. All factors went from 33.0 million words to 21.0, for 4% more terms.
- **Random words** (`random/`). The cipher's library spreads its round keys on every call, which was 40 ms a tape, and is now 3. With 256-bit AES it works in batches of 30 blocks, so 4 of our 64 went singly. We could not time that case.
  A party's words were nearly all key schedules, 60 ms for a sheet and as much for a tape, and are now about 20 each. That is the one place where we schedule AES ourselves, and a test holds it to the library. No word of any stream changed.
  Our first loop was slower than the old one, 102 ms against 58, as it worked each weight's sign out again for each vector.
- **Lookups.** The backward pass found each coefficient once for each of four planes: 27 ms of a slot's proof, and now 13.
- **Four senders** (`engine/products.rs`). Five shares fix a word of degree four, but all seven were sent, so that a wrong one is seen at once. [We had thought](processor-time.md#not-built) that this was the price of that check.
  But every header has the hashes of all its author's shares, so the opener can work the other two out and compare. If one differs, that member lied. If both do, it asks for their shares, and names the liar as before.
  So naming one of the four takes a round trip more. If the two do not answer, the making still ends as spoilt, and its seeds convict. A tape's word costs 5.7 bytes, and not 6.9.

**Tried, and gained nothing.** We left the constant out of the coins' and the shuffles' factors, so that a slot's proof has no words of them to weigh. Their spreads fell from 76 ms to 67, but the 830,000 words of extra sums took that back.
It would also have admitted everybody when no level fits. It was never committed.

Matrix products are the largest symbol on a real prover, at 0.3 of a core. Reducing every 128 terms, and not 32, moved twelve shapes by -11% to +3% at best. Reducing products with four columns every 32 terms, and not 8, gained 15% of those,
or about 3 ms a slot. Neither is kept.

**On separate machines this gain did not show.** With it, and with rounds that any four peers finish, nodes of eight cores used 2.7 to 3.9 cores. The busiest had used 3.7 before both, on other machines. We have no such run of this alone.

## The prices
`Cost::work` has them, in nanoseconds at the mean node. They are read off the first profile by symbol, and not fitted, so each is good to a third or so. They give 1,729 and 1,593 ms for the first and last rows above.

| count | millions before | after | price | ms after | what it pays for |
| --- | ---: | ---: | ---: | ---: | --- |
| committed words | 14.0 | 14.0 | 40 | 559 | drawing, encoding, hashing, opening and weighing |
| pairs in the sumcheck | 6.7 | 6.7 | 36 | 242 | cross terms and folds |
| early sums | 22.0 | 20.1 | 10 | 201 | about ten passes, with their clearing |
| a run's words | 5.2 | 5.2 | 27 | 141 | opening, and committing to the words |
| factors | 33.0 | 21.0 | 6 | 126 | summing, and spreading weights |
| a tape's words | 8.8 | 8.8 | 14 | 123 | zeros, hashing and interpolation |
| terms | 350 | 363 | 0.3 | 109 | two products. Large ones take 0.08 ns a term, about twice what AVX2 allows |
| late sums | 10.1 | 6.6 | 14 | 93 | |

**A wrong guess:** that early sums cost 40 ns a word, and that gates which read a factor through strides would save 400 to 600 ms of 5,100. All 22 million took 11 ms in one warm pass, and the late sums took 59.
What cost was factors that many gates read, and one dear map. Both went without any change to the language or the proofs' rules, so no new form of gate has to be trusted.

Two thirds of what is left goes with the committed and opened words. Even with free sums, factors and terms the jobs would take about 1,070 ms.

## Larger venues
A group had at most 512 lanes, and each group needs spare ones. It may now have 4,096, and `for_peak` chooses the groups by cost. Over 2 to 15 layouts for each size, its choice had the least modelled work.

| traders, peak | lanes | run and tape, millions | work, ms | the shortest slot, ms |
| --- | --- | --- | --- | ---: |
| 40,000, 500 | 500 | 14.0 | 1,729 to 1,593 | 500 |
| 100,000, 500 | 500 | 22.3 | 2,692 to 2,451 | 750 |
| 40,000, 1,500 | 1,936 to 1,500 | 26.4 to 23.4 | 3,320 to 2,888 | 900 |
| 40,000, 4,096 | 5,467 to 4,816 | 59.9 to 54.4 | 7,463 to 6,689 | 2,000 |

`genesis` gives a node of eight cores at most 3,400 ms of that work in a second. Before these changes the busiest node used 3.7 cores for 1,729, on separate machines of eight Zen 5 cores. At that rate 3,400 is 7.3 cores.
It does not know an operator's links: 1,500 orders are about 190 MB a slot.

Reading the other limits showed that `genesis` allowed two kinds of venue that could not work. Both are reckoned, and were not run. It now turns them down.
- **From about 350,000 traders no tape could be made,** as its first round has more words than a header can name.
- **From about 250,000 a false proof could not be brought,** as it comes with 50 bytes for each trader, and validators take 16 MB. The check is cautious, and allows a little over 200,000. A successor must have room for all of its predecessor's traders, so it is let off unless it has room for more.
  It also keeps its predecessor's short rows, which make columns longer, so one that grows from a tiny venue reaches the limit at about 35,000 traders. Our first check missed that.
  Raising the limit would have meant longer blocks, and a longer frame from any stranger.
  Nor can such a successor be refused. By its source, format 1's `genesis` allowed any venue whose files fitted in 255 MB, and with few assets and long slots nothing stopped one of 280,000 traders from trading. So the gap stays, with a test that is expected to fail.

## Not built
These are counts on paper, at the prices above.

| idea | would save | why not |
| --- | --- | --- |
| monomials that read rows of other tensors | 6 million words of copies. Only the tape's proof carries them back, so 20 to 30 ms | a new form of rule, for under 2% |
| gates that read a factor transposed | 1.1 million words, about 7 ms | the same |
| fewer powers for a block's first places | 200,000 words | three more tests for overflow in each block, which cost half a seat |
| a seat for a pair of places | 380,000 words | a round, and another layout of the state |
| digits of two bits in comparisons | nothing | the join grows by what the digits lose |
| joining four digits by one quadratic character | 2 words of 7 | a round in each comparison |
| one word for a rung through the shuffles | 170,000 words | longer codes cost the lanes 150,000 |
| letting go of the sums that only a tape's proof reads | 39 MB of a kept tape's 180 | not tried |
| outcomes before reports | 3 rounds for traders | a result in two parts, with a vote on each |

All of a run's sums and products take 77 ms on one thread, and 35 on four, even one tensor after another. The rest of its computing is in opening words.

## The circuit of 18 rounds, step by step
These figures are for 40,000 traders, 120 makers, 32 assets and a peak of 500, from `cargo run --release -p qm-matching --example costs`. **Work** is the mean node's processor time, as `Cost::work` models it.

| step | run, thousands of words | tape | work, ms | rounds so far |
| --- | ---: | ---: | ---: | ---: |
| find the real orders, and thin them if too many | 163 | 1,448 | 151 | 6 |
| give each a seat and a lane | 976 | 903 | 161 | 9 |
| settle the previous slot's traders, and check transfers | 1,385 | 1,452 | 263 | 9 |
| check quotes and makers' balances, and count each rung | 608 | 992 | 169 | 13 |
| check orders, funds and limits | 464 | 1,237 | 232 | 13 |
| rank each book's orders | 582 | 1,326 | 216 | 14 |
| find each order's price | 220 | 1,180 | 124 | 16 |
| shuffle each book's quotes, and count each bench | 882 | 1,452 | 233 | 18 |
| clear the previous slot's makers | 826 | 1,454 | 217 | 18 |
| write trades and outcomes | 416 | 269 | 78 | 18 |
