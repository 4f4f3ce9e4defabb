# A fourth pass over the kernels

**The problem.** In 500 ms slots the stock of tapes ran out, and the machines that we measure on often have only AVX2. The aim was a quarter less processor time than at 59b94395 in the full venue, whose circuit has since grown by 18%.
**That was missed.** Its jobs take what they did at 59b94395, so this pass only paid for the larger circuit.

| the mean node's jobs, ms a slot, with AVX2 | before | after |
| --- | --- | --- |
| fast venue (10,000 traders, 60 makers, peak 200): 0571569f, and it with this pass | 562, 628 | 476, 511 |
| full venue: the same two | 1,604, 1,629, 1,545 | 1,454, 1,542, 1,480 |
| fast venue: 59b94395 and 5599bf9a | 846, 651, 583 | 762, 571, 538 |
| full venue: the same two | 1,417, 1,499 | 1,437, 1,444 |

Compare only figures in the same place of one row.

## How it was timed
`proof/examples/slot_costs.rs` plays whole slots on one thread: seven tapes, sheets and runs, and three proofs. It has no links and no disks, and prints a hash of the tape, the state and the proof.

The machine was a Zen 5 at a load of 100 to 700. One program, run twice in a row, took 574 and 940 ms. So the programs of a comparison ran **at the same time on one core,** and took turns every few milliseconds. Jobs that had not changed then usually agreed within 3%, and at worst within 9%.

Builds were for `x86-64-v3`. The libraries for AES and BLAKE3 pick AVX-512 when they find it, even in such a build, so we turned that off: a copy of `aes` without its 512-bit branch, and `blake3/no_avx512`. We have no figure from a real Zen 3.

## What each change gains
The fast venue, with each change added to those above it. All six programs shared a core, in two runs.

| | the mean node, ms | its own gain |
| --- | --- | --- |
| 0571569f | 728, 693 | |
| rate 1/2 | 687, 651 | 6%, 6% |
| random words in registers | 652, 630 | 5%, 3% |
| small shapes, and panels for large products | 620, 610 | 5%, 3% |
| the arena's index, and five small things in commitments and cross terms | 615, 610 | 1%, 0% |
| Horner's rule for short polynomials, sums of tiles before inner products, and longer tasks | 616, 597 | 0%, 2% |

In the full venue's profile, random words went from 184 ms to 147, products from 163 to 135, and short polynomials from 21 to 8.

- **Rate 1/2** was only for tapes of 8 million words and more. It now starts at 2 million. A slot's proof grows from 3.36 to 3.50 MB, and has the same 100 bits. No other change alters a word, and the hash shows it.
- **Random words.** The library wrote 15 streams to memory, and the sum read them back. `random/vaes.rs` keeps them in registers. To call VAES in a build that does not assume it takes `unsafe`, which the `archmage` crate's macro supplies after a check of the processor. Without VAES the old code runs. It also does again any batch in which a draw is no word.
- **Small shapes.** A batch of `[1 1 2]` products took 44 ns for each, and a strided loop of eight words 2.9 ns a word. Each matrix, or each turn of the longest loop, now has a lane (`maps/sideways.rs`).
- **Sixteen encoded rows** lay a power of two apart, and so needed one set of the cache. Starting each 256 bytes later took the loads for the hash from 9.3 ms to 7.0. Two profiles that were not side by side had said 6.4 and 1.5.
- **The arena's search** was 20 of a real node's 1,020 ms, in the fast venue with a stock of 8. It now has an index by length, whose upkeep takes about 6 ms in the example. That has few gaps, so it shows only the cost. We have no profile of a real node since.
- **Memory taken ahead** now follows the words in a second, and not in a slot. The fast venue was just under the threshold, and took none. The gain is not measured.

## What gained nothing
| tried | result |
| --- | --- |
| the first loop for VAES: all rounds, and then the sum | no quicker than the library at 512 bits. The cipher has only two of the four units, so one stream's sum now runs beside the next one's rounds |
| adding a fold's first tile, whose weight is one, without products | an eighth fewer products, and no time: read alone, that tile waits for memory. Left out |
| BLAKE3's rotations by bytes in one shuffle, where the compiler made two | a tenth fewer instructions, and 45.6 and 45.0 ms. A Zen 5 may wait for each step's result here. It stays, for other processors |
| unrolling the transform's last six layers, for the second time | 35.0 and 34.7 ms |
| fixed strides in a panel's weights; four rows at once for small matrices | 21.5 and 20.8 ms; 17.3 and 17.6. They stay, as they are no longer |

## The three programs
Side by side in the fast venue, `x86-64-v3` took 568 and 534 ms, `x86-64-v4` 474 and 443, and `x86-64-v4-ifma` 477 and 447. All gave the same hash. BLAKE3's library was held to AVX2 in all three.
So **IFMA gains nothing on Zen 5.** We think that its two instructions for a product need the same two units, where a product and a sum use all four. [It gained on Emerald Rapids](processor-time.md), so it is shipped, but a node that has `x86-64-v4` is not told to change. By the times of the other two, building it adds about 400 s to a step of CI that runs beside the sweeps.

## Our wrong guesses
That the library's AES was three times too slow. Much of that showed only where a build for AVX2 met a processor with AVX-512, as the 512-bit code's closures were then not inlined. Our first figures, a gain of 28% in all, had that in them, and a quiet moment too.

That the kernels were at a fifth of their limit. That roofline was for IFMA. With AVX2 a product of eight words is 5.5 instructions, and this core retires 8 to 12 a nanosecond. Counted so, the transform, the sums of vectors, the cross terms and the large products seem to have been within about a third of the limit already. The machine has no counters, so that is from reading the loops. Clearing and copying are 9%, with no caller over 0.7%, and much of it is zeroising.

So we did not work sums out inside their readers. These were counted, and not built:

| | would save, of the mean node |
| --- | --- |
| Karatsuba's rule for the extension field, in folds | 0.7% |
| caching the first two rounds of counter mode | 1.3% |
| signed weights, so that eight products share a fold | 1% |
| reading a word without making it canonical, which the field's library does not allow | 2% |
| Toom's rule for the cross terms; lazy butterflies; products in floating point | nothing |

What is left is in the protocol: fewer words, fewer shares hashed in a run, and makings that stop at their claim.

## Threads cost processor time
With four threads the fast venue's jobs took 565 ms against 494 with one, and 655 against 574. They were only about 1.6 times as quick. Longer tasks took a proof's idling from 23 to 11 ms of the mean node, and made it last a seventh longer. In a real node with eight threads, a run's spinning was another 46 ms. Both buy time on the clock, so they stay. Where nodes lack cores, `WORKER_THREADS` and `SPIN` are the first things to try.
