# Where a node's processor time went

**The problem.** With the whole venue on one 32-core machine, at 40,000 traders and 250 orders a slot, the seven nodes took 21 cores, and on
a busy host that was more than there was. Nobody had profiled it. The aim was to halve it. **It fell by a quarter.**

## The profile
`perf record -e cpu-clock` on all seven nodes of a replay, on a quiet machine with AVX2. Milliseconds a slot, for the mean node. It is one
run of each, and the second is from before the last two changes. We have no profile after those. Between the two the circuit was changed too.

| | 866a086 | de91804 |
| --- | ---: | ---: |
| pseudorandom words: the cipher, and summing | 152, 236 | 128, 128, and some of a mixed 51 for key schedules |
| clearing and copying memory | 214, 135 | 165, and over 124 |
| sumchecks' folds and weights | 147, 45 | 132, 43 |
| cross terms, and adding vectors | 146, 90 | 228 together, and 32 |
| encoding rows, and opening columns | 157, 80 | over 79, 41 |
| hashing columns and trees | 153 | 98 |
| the circuit's sums and products | 166 | 136 |

Nothing was over a tenth of the whole, so there was no one thing to mend.

## What we changed
| | before | after |
| --- | ---: | ---: |
| a random share: all 15 streams are summed in registers, from aligned blocks | 4.8 to 5.0 ns | 3.2 to 3.3 ns |
| a share of zero | 30 streams | 8 |
| deriving pads, and outcome masks | for the making, the run and perhaps the proof | once |
| encoding and hashing a tape and a sheet | for the making, and for each proof | once |
| a tree's branches | one at a time | 16 |
| cross terms of 9.6 million words, eight tiles at a time | 49 ms | 29 ms |
| a tape's proof, a slot's, and making the tape, on one thread | 693, 1,197, 373 ms | 581, 823, 270 ms |

- **Zero.** Two corrupt nodes know two points of a degree-4 sharing of zero, so two more dimensions must be hidden from them. We took two words
  from each pair's key. But a word that three nodes lack serves three pairs at once, and its key can be hashed from those pairs' seeds. Two Fano
  planes with no common line cover each pair twice with 14 triples, and a node is off 8 of them. Taking such keys from a covering design is the idea of
  Benhamouda, Boyle, Gilboa, Halevi, Ishai and Nof (2021). The privacy tests find the same views as before.
- **Keeping.** A making leaves its leaves, pads and outcome masks in memory, about 10 MB a slot (`node/src/jobs/kept.rs`). Committing again had also
  checked a node's shares before it signed anything. So kept leaves are found by working out the first column afresh, which any wrong word changes.
- **The backward pass** sums weights where they will stay, and not in a vector of their own that is then added. It skips tensors that are zero.
- **Opening columns** follows only the branches of the transform that have a query, and ends in one inner product of 512 words.
- **A row's padding** is rounded up to 16 words, so that rows start on whole vectors.
- **A run** has a pool of threads to itself, as each background job had. Started from outside a pool, each of its short parallel steps woke another thread and slept.

All of these but the zeros and the cross terms, against the commit before them (90ebc4f and de91804), alternately, 20 slots each, with `--stock 10`:

| | 90ebc4f | de91804 |
| --- | --- | --- |
| the seven nodes' cores | 21.6, 20.7, 21.8 | 16.8, 17.1, 16.8 |
| median wait, ms | 400, 383, 411 | 276, 298, 270 |
| slowest 1% | 519, 439, 498 | 314, 380, 326 |
| slowest proof | 1,892, 1,827, 2,059 | 1,046, 1,154, 1,083 |

`docs/performance.md` has the last commit against the first.

## Wrong guesses
- *That idle pools were spinning.* Switching and waking threads was about 240 ms of 3,000, and stealing work hardly showed.
- *That short streams were slow for the same reason as long ones.* They are bound by the instruction that schedules a key. A party's pad shares took 1.1 us before
  and after, so we stopped deriving them again instead.
- *That cross terms wanted longer inner products* (the loser, which is in de91804). They were no faster: two lists at a time leave the memory idle while the products are worked
  out. Copying stripes into the first-level cache first was slower, 109 to 128 ms against 81. Widening them to 64 bits there gave 59 to 70 against 68 to 82. Reading sixteen lists side by side
  in one plain loop won, and beat the same loop in the field library's vectors by 36 to 38 ms against 56 to 61, though in a later run the two were close. These were on a busy machine, so compare only within a sentence.

## A second pass, at 6.8 million words
The profile was as flat as before. These are milliseconds a slot for the mean node, at 40,000 traders and 500 orders, with each node on one thread of a busy Emerald Rapids.
Each row is one run of two builds side by side. No word of any proof changed.

| | what it touches, before and after |
| --- | --- |
| huge pages | the kernel: 170, 128 |
| loops that name their 512-bit vectors | cross terms: 592, 416. The streams' sums: 305, 228. Hashing columns: 173, 116 |
| matrix products that are reduced every 32 terms, with IFMA | 639, 419. Copies: 310, 210 |
| all gates' weights on one factor in one pass | 765, 622 |
| transposing squares of words | 425, 376 |
| an expansion's powers once, and its coefficients once for four planes | 175, 83 |
| Karatsuba's rule and IFMA in the cross terms | 402, 296 |

Together they save about a fifth, and a tenth in a build for AVX2. What is left waits for memory as much as it computes: a weight is 16 bytes, and the early sums are 26 million words.

Five things gained nothing that we could measure: turning off the compiler's preference for 256-bit vectors, starting large blocks at different places in their pages, encoding two layers at a time,
subtracting a slot's masks after they are summed, and reading a run's negated terms straight from the tape. The field library does not unroll an inner product of sixteen terms, so that gave only two thirds of what IFMA did.

## A third pass, for AVX2
The aim was another quarter. **It gave about an eighth.** No word of any proof changed: at full size the run and all three proofs have the same hashes as at d9d34043, with AVX2 and with IFMA.
These are milliseconds a slot for the mean node, at 40,000 traders and 250 orders, with each node on one thread of a very busy Zen 5. Each pair is two builds side by side.

| | before, after |
| --- | --- |
| a build for AVX2 | 2,047, 1,714; 2,220, 1,924; and under `perf`, with many page faults, 2,267, 2,215 |
| a native build | 1,312, 1,332; 1,434, 1,377; 1,476, 1,339 |

The changes were built together, so each one's gain is read from its own symbols in that one profile. Symbols that did not change moved by up to a fifth.

| | what it touches, before and after |
| --- | --- |
| cross terms in 27 products and not 48, with each side's sums shared among the other's planes, and read ahead | 161, 133 |
| sums of vectors: loops for 4, 8, 12 and 16 terms that read ahead, and one multiplier for a spread's narrow rows | about 318, about 289 |
| reading ahead in transpositions; in the columns' hashes | 30, 19; 29, 19 |
| the encoding's first step in one pass with eight lanes | 33, 15 |
| inverse roots four vectors at a time | 20, under 10 |
| columns of a matrix added as vectors, a band of rows at a time | 102, about 89 |
| reading ahead in matrix products | 125, 130: nothing that we could see |
| clearing a new vector a chunk at a time, on one thread | nothing that we could see. All clearing was 111, 115 in one pair, and 107, 166 in this one |
| a run's offsets kept from the making, which had already multiplied the same shares | not in the figures above, which pay for it and do not gain. The threads that did it had 0.65 of a core in a whole venue. We have no profile after |

A kept tape is now 138 MB, so 14 fit in the 2 GB. With a larger stock the others are expanded again, as before.

**The loops wait for memory more than we thought.** Our first cross terms of 27 products took 306 ms, twice as long as the old, and 89% of the samples in their sums were on loads.
The processor does not read ahead in forty lists of 4 KB. Asking it to took those sums from 242 ms to 53. That needs the `safe_arch` crate, and does nothing on ARM.
Unrolling the encoding's last six layers, two at a time, gained nothing again (95, 102), and is left out. Clearing memory has no large caller: the largest is 6 ms of 107.

## Not built
- **Five senders for each slice of degree four**, not seven. It saves a sixth of a making's bytes, but seven makers could no longer name a liar at once, and traffic is under its target without it. [It has since been built](what-a-word-costs.md), and they still can.
- **Running a tape without expanding it again**, about 150 ms a slot by our estimate. It needs over 40 MB for each tape in stock, or the newest tape to be used first, and then the reserve goes stale as accounts are admitted.
- **Rate 1/2, and grinding.** They would halve the encoding. But even with 20 bits of grinding rate 1/2 needs 193 queries, and a slot's proofs are 7.3 MB of the 8 allowed.
- **Proving a sheet along with a tape.** A sheet is 81 ms, and about half of that is deriving its pads.
- **Not clearing a list before it is written, and after.** The second is zeroising. The first needs `unsafe`, or every list built in order.
- **One proof for several tapes**, which would share the backward pass and the second sumcheck. It is the largest step left.

Side by side, the mean node went from 4,873 to 3,780 ms, and with AVX2 from 6,600 to 5,970. By the rates of one core, the floor for these algorithms is about 1,720 ms, or 2,300 with AVX2, so kernels cannot halve a node.
Our first kernel for IFMA was slower than none, as a call in its loop spilled the sums.

**Short corrections** were tried again, and left out. They saved 17 MB a slot and 4% of the time. But four of the simulator's tests failed, two with needless refusals, and seven makers no longer saw a wrong share at once.
[What came next](one-full-machine.md) has the whole venue's figures, and what is left to try.
