# Fewer words on the makers' side

**The problem.** A slot of the full venue [took 3% more processor time than the release's, and sent 18% more](timed-against-the-release.md). The aim was a quarter less time, and no more bytes.
On separate machines the bytes also hold up the wait. A node sends three words for each that a run opens, and 8/7 for most of a tape's. So a run's word counted most.

**Both aims are still missed:** [timed in turn](#timed-against-the-release), a slot takes 3 to 5% more time than the release's, and sends 13% more. A run opens 4.5% fewer words at full size, and 9.2% fewer in the fast venue. No round, rule of the market, packet or outcome changed.

## What each change gains
All are counted by `costs`, each on top of those above it. The megabytes are what a node sends, from those counts. The full venue is 40,000 traders, 120 makers, 32 assets and a peak of 500, and the fast one 10,000, 60, 32 and 200.

| change | full: run | tape | MB | work, ms | fast: run | tape | MB | work, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 6,521,513 | 11,714,034 | | 1,858 | 2,215,816 | 3,971,946 | | 620 |
| 1. the state's products are short corrections | 0 | 0 | -1.51 | 0 | 0 | 0 | -0.38 | 0 |
| 2. quotes are checked by whole polynomials | -92,160 | +183,600 | -0.26 | -9 | -46,080 | +91,800 | -0.13 | -5 |
| 3. the starts go straight into the state | -90,112 | -57,344 | -1.30 | -4 | -62,976 | -38,400 | -0.90 | -4 |
| 4. names are packed | -109,132 | -40,884 | -1.43 | -9 | -49,736 | -14,040 | -0.63 | -3 |
| 5. longer digits in the ticket search | -16,000 | -32,000 | -0.33 | -3 | -6,400 | -38,400 | -0.24 | -4 |
| 6. a code's fills are kept by a product | +15,000 | -222,500 | -0.81 | -14 | +4,000 | -71,200 | -0.27 | -4 |
| 7. benches are a power of two | 0 | 0 | 0 | 0 | -42,528 | -5,344 | -0.52 | -7 |
| **after** | **6,229,109** | **11,544,906** | **-5.6** | **1,819** | **2,012,096** | **3,896,362** | **-3.1** | **593** |

**What it costs.** Changes 4 and 6 each take a round of the makers' search, which had two to spare. It is now as long as the traders' chain, so less of it is sent ahead: at full size the words that a round waits for fell only from 3.80 million to 3.75.

## Timed against the release
The release is 59b94395, and new is 712dfd24, which also has other changes to the run and the receipts. They ran in turn, three times each, with [the same commands and kind of machine as before](timed-against-the-release.md): 32 cores without AVX-512, and 30 slots of two seconds. Every run is here.

| seed | program | stolen | ms a slot: most, mean | MB a slot: most, mean | wait: median, 99% |
| --- | --- | ---: | --- | --- | --- |
| 63401 | release | 0.07% | 3,160, 3,116 | 133.2, 131.3 | 282, 324 |
| 63401 | new | 0.07% | 3,288, 3,265 | 151.5, 149.3 | 221, 333 |
| 63402 | release | 0.07% | 3,094, 3,073 | 133.3, 131.3 | 281, 323 |
| 63402 | new | 0.08% | 3,181, 3,154 | 150.6, 148.2 | 239, 329 |
| 63403 | release | 1.58% | 3,628, 3,590 | 133.2, 131.3 | 334, 393 |
| 63403 | new | 0.58% | 3,740, 3,699 | 150.1, 148.1 | 290, 379 |

No run refused a slot or missed a packet, and all passed `audit` and `check.py`. The mean node sent 154 MB before these cuts, so it lost the 5.6 that were counted. **No gain in time shows:** the model's 2% is less than these runs differ by. The fast venue was not timed.

## Why each is sound
The proof is unchanged, and proves whatever circuit it is given. So each change must be right for every tape that colluders may choose, and must open nothing but under a fresh mask. The only new opening is a `Split`, in 4.

1. **The state's products** (`circuit/src/reading.rs`, `mpc/src/tape/draft.rs`). A making opens `p + r` for each, as for a monomial, and the share becomes `(p + r) q - r`. They only move from the first round to the second, where `q` [vanishes at two nodes](short-corrections.md).
   Their factors are masks of gates, which need no correction. Whatever reads them is in a later layer, or is a gate's product, which comes last. The tape's check and the replay of a void making do not depend on the round.
   A maker that lacks a tape may need three peers for these slices too.
2. **The quotes' check** (`stages/bounds.rs`). Word `i` has a polynomial `P_i` that is zero just on its allowed values. Check `k`, from 0 to 5, is the sum of `w_i (i + 1)^k P_i`, with public weights `w_i` that are not zero and are hashed from the packets.
   Before, it was the same sum with `w_i^2`, and `P_i` written as a square and a rest. With up to six faults the matrix is Vandermonde's, so some check is not zero. With more, fix all the faulty words' weights but six: only one choice of those six passes, which has chance `(p - 1)^-6`.
   A lookup of a polynomial is exact for any word and any mask. The digits' higher powers are now looked up too, and have the values that the products gave.
3. **The starts** (`stages/tickets.rs`). A bench's start on a rung is the tickets on all better rungs, and on earlier benches of that one. The first term is the traders' `ends`, which counts the same live fills before the shuffle. A permutation changes no total, and an unsound packet has no fills in either.
   With `n` starts in a word, field `f` of word `w` less the same of word `w - 1` is the tickets of `n` benches. So that difference is one product over `2n - 1` benches, with fixed weights. The next run adds the differences up before its wire, and goes on from the same words as before.
   A spare field of the last word now holds the last bench's start and not zero. That is in range, so it spoils no neighbour.
4. **The names** (`stages/shuffle.rs`, `stages/clearing.rs`). The last pass of the shuffle is linear, so packing its outputs is a fixed map of its matrices, which are a permutation's whoever chose the bits. A name is public data below 2^b, or zero for a spare turn.
   Each has a zero bit below it, and at most `31 / (b + 1)` share a word. Dividing by 2^k rotates a word of this field, and no such word is all ones. So the chosen name ends in bits 1 to `b`, with zeros in bits 0 and `b + 1`, where `Split::field` is exact for every mask.
   A lane that was not filled has no book, so its word and name are zero as before. The state holds the same names, so the last resort shows no more.
5. **The digits** (`gadgets/compare.rs`). A comparison is right for any cut of its bits into digits. Only the cut changed.
6. **The codes** (`gadgets/split.rs`, `stages/clearing.rs`). `are_zeros` is the old test, and is exact for every mask. If it gives one, the highest of the zeros is a guard, so `field` is exact too. If not, the field is a word that depends on the mask.
   That word is only opened as a wire, under a fresh mask, and only read as a factor of the zero. So nothing that is settled or told depends on it.
7. **The benches** change only the cost, and a genesis file names its own.

The tests against the plain matcher cover all of these, on random shapes and under masks that are steered onto the edges.

## Tests that changed
- `privacy/alibi.rs` and `proof/src/tests/lies.rs` look for the state's products in a making's second round. What they assert is the same.
- The gadgets' test of `field_after_zeros` asks the same of the product of `are_zeros` and `field`, on the same words and masks.
- The test of 700 lanes and 128 assets wanted over 100 fills from three slots, and got exactly 100, with every answer right. Its scenes and its masks come from one stream, so any change to the circuit draws other scenes.
  Under unsteered masks twelve seeds gave from 0 to 202 fills, and five gave over 100. It now plays on from the same seed until it has checked over 200.
- The bounds on the full size's words and work are lower.

## Where the time goes
One run of `slot_costs` under `perf`, before these changes, on one busy Zen 5 core with AVX-512: a tape 417 ms, a sheet 30, a run 159 and a proof 860, so 975 for the mean node.
Its largest symbol is the random words, at 56 ms. Clearing and copying memory are about 110 together, and nothing else is over 45. No kernel was changed.

## Not built
These are counted on paper, at full size.

| idea | would save | why not |
| --- | --- | --- |
| no seats by place: gather `sum(real * place^k * row)`, whose factor is one bit a place, and invert a Vandermonde matrix for each block | about 6 MB | the inverses take several rounds on the traders' chain, and must be right for any tape |
| seats for pairs of places, where a gathered count says which of the two is meant | about 3 MB | choosing between the two rows takes a round |
| fewer seats for a block's first places | about 2 MB | a carried factor would no longer be one gate, and blocks would overflow in new ways |
| relayed gates that a run does not open, as only the proof needs their words | about 1 MB | the provers would have to open them, and a run's words would differ from its proof's |
| one wire for both directions of a pair of lanes, as their sum is "the same book" | 1.3 MB | counting each book's covered orders takes a round |
| no one-hot of a fill's maker, by dividing out of its report's row | 0.7 MB | a new kind of opening, of a word that a liar could make zero |
| codes with no copy for each low digit | 0.5 MB | the test for zero grows from 11 monomials to 57 |
| members work out each other's columns from three, as they do shares | 2 MB | the evidence of a false column would have to be designed again |

The traders' table and seats are 2.2 million of a run's words, and we found no way to cut either in 18 rounds. Parity with the release needs about 17 MB more. That is the price of [the 18 rounds](clearing-in-the-next-run.md), or of [any four peers finishing a round](folds.md), so it would take giving one of them up.
