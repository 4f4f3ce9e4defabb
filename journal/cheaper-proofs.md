# Halving a slot's proofs

**The problem.** Proofs were about 60% of a node's time, and 9.3 MB a slot, at 40,000 traders and 500 orders. The aim was half the time, and 6 MB.
**Both were missed. The time fell by 10 to 16%, and the bytes rose by 2%.** Another choice of code gives 6% and 7.5 MB.

All figures are from `examples/proof_costs.rs`, built for AVX2, with each node on one thread of a Zen 5 at a load of 20 to 70 on 32 cores. We took the replay out, and counted user time alone,
as the example's first touch of its memory was a fifth of all samples. One build's times move by a tenth or more between runs. "The mean node" is a tape, a sheet and 3/7 of a slot.

## The profile, and the floor
Samples of 1 ms, over 14 provers of a tape, 7 of a sheet, 3 of a slot, and a verifier of each. The first two columns ran side by side, and then the other two.

| | before | **after** | after, at rate 1/4 | after, with no kept encoding |
| --- | ---: | ---: | ---: | ---: |
| rows of 2^k, rate, queries | 14, 1/4, 148 | 15, 1/2, 201 | 15, 1/4, 123 | 15, 1/2, 201 |
| encoding and hashing columns | 3,110 | 1,923 | 3,387 | 1,821 |
| trees | 156 | 165 | 328 | 150 |
| working the queried columns out again | 992 | 165 | 196 | 702 |
| `X` and `Y` | 829 | 771 | 763 | 768 |
| a tape's backward pass | 2,195 | 2,104 | 2,084 | 2,169 |
| a slot's | 1,551 | 1,307 | 1,312 | 1,285 |
| cross terms | 1,499 | 1,697 | 1,670 | 1,755 |
| folds | 1,044 | 1,044 | 1,070 | 1,080 |
| the engine, with the work, and reading and wiping an encoding | 1,746 | 2,012 | 1,901 | 1,833 |
| random words, which did not change | 3,788 | 3,723 | 3,758 | 3,694 |
| **a prover's ms: tape, sheet, slot** | 677, 89, 970 | 564, 93, 770 | 643, 91, 877 | 636, 96, 810 |
| **the mean node** | 1,182 | 987 | 1,110 | 1,079 |
| **MB: tape, sheet, slot** | 3.01, 0.99, 5.32 | 3.00, 1.44, 5.08 | 2.18, 1.18, 4.15 | |

Another pair of the first two, without `perf`, gave less: 586, 77 and 857 ms, and then 531, 71 and 757. That is 1,030 and 926 for the mean node. We did not find why cross terms are dearer with longer rows.

By counting instructions, a tape's commitment at rate 1/2 is 22 million vector butterflies of 19 operations, and 210,000 compressions of 1,000. At the 4 to 6 operations a nanosecond that a shared core gives, that is 105 to 160 ms, and it takes about 120.
Cross terms are 22 products an entry, at under half a nanosecond for four. So both are at their floors. The backward pass is about 25 million products in the extension field, at 19 operations each: 80 to 120 ms, against 140.
**No kernel has a factor of two left.** Half needs half as many words, or one of the designs below.

## What each change gains by itself
| change | gains | costs |
| --- | --- | --- |
| 17 bits of work before the queries | 148 queries to 123, and 9.32 MB to 8.19 | about 2 to 4 ms a proof on average, and 4.6 times that once in a hundred |
| rows twice as long, at rate 1/4 | 8.19 MB to 7.52 | trees, salts and kept leaves double |
| rate 1/2, on those rows | 123 ms of 1,110 | 7.52 MB to 9.52 |
| reading columns from the encoding | 537 samples, less about 280 for writing, reading and wiping it: some 15 ms a prover. The table's totals say 92, most of which we take for noise | 110 MB while a tape is proved |
| one `u` for all gates with four rows or more, and no copies of a slot's factors | 393 samples of 4,575, most in a slot | a gate of one column multiplies its right factor by a weight |
| freeing the weights after the first fold | not timed. The example's memory at one moment was 3.5 GB, before and after all of these | |

**The work** has no field in `Params`, whose bytes are in a format 1 estate. It is the fewest bits that reach 100, so 148 queries need none. A successor has its predecessor's parameters, so it gains nothing from the first three rows.
Twenty bits would save 3% more, for eight times the hashes.

**The rate** is a real trade-off. We chose time, for tapes of 2^23 words or more: a full machine refuses slots, larger venues are capped by time, and 6 MB is missed at either rate.
We compared them only in this example, and not in a venue, where a proof is also sent round and stored. `proof_costs 40000 120 32 500 15 2` runs the other, and a genesis file may name it.

At 100,000 traders and 1,500 orders the three proofs verify, and are 4.49, 1.46 and 9.30 MB.

## Wrong guesses
- *That a common `u` would halve the backward pass.* When we counted, left factors were read as 26.3 million words and were only 9.2 million. Twelve million of that gap were two Toeplitz matrices, which the circuit lost within the hour.
- *That the kept encoding would save 90 ms.* That was from a first profile on a slower machine, at rate 1/4, and left out the cost of the memory.
- *That clearing and copying were the waste.* Within the proofs they are about a tenth of the backward pass, and less elsewhere.

## Not built
The first of these [was built later](one-proof-a-slot.md). These gains are reckoned from the table, for the mean node's 987 ms.

| design | would give | what it needs |
| --- | --- | --- |
| **leave a tape's linear claim to its slot's proof.** Makers stop at step 3, and check the claim on their shares, with no backward pass. The slot's three provers add it to their own pass and second sumcheck | about 180 ms | the tape's messages and pads must reach the slot's provers. A making's proof would no longer show an outsider that a tape is right, so blame for a bad tape by five colluders must be designed again |
| one proof for four tapes | about 130 ms, and 0.7 MB | the ledger's stock and openings, and four tapes in memory at once. One liar voids four. Folding tapes together would scale `X`, `Y` and the linear terms differently, and so need three backward passes. One pass serves all only if each tape publishes its folded `Y` too, which needs a pad of its own |
| a sheet proved with a tape, or eight in one making | 0.8 to 0.9 MB | the same ledger changes |
| a kit's column hashed into its block's leaf, and one tree for a tape's two blocks | 1.3 MB | a second form of commitment beside format 1's, and new evidence |
| queries reckoned at the Johnson bound | a third fewer at rate 1/4 | the proven gap has an error of about `N^2 / q`, which is under 100 bits here. A root would also stand for a list of decodings, and not for one |
| only three makers run the second sumcheck | about 120 ms | the other four would sign what they had not checked, which trades blame |

## Why the proofs stay private
Any two nodes lack one key, which makes every pad, padding word, salt and blinder uniform to them.
- Padded messages, tags and the row of step 6 are uniform. The value of a right tape's claim follows from its messages.
- Step 5 has no pads. The unused part of the pad row hides one of its terms, and the claim fixes the other.
- A row has at least `9Q` coefficients of padding, which make any `9Q` columns uniform. The count is first made odd, since with an even count some sets of columns would leak.
- So a tape or sheet may be **opened 9 times**. Its making, each join, each slot proof and each link from the next slot count, even if they fail. A node sends no column until the ledger has counted it.
- A [guarded](../docs/protocol.md#stock) proof announces its Merkle paths before that. Hashes of salted columns show nothing.
- A kit serves one job. The seeds of a sheet, a join or a slot proof are never revealed, even if the job failed.

`tests/privacy.rs` finds a value of the missing key that gives other orders the very same view, over two slots. It shows that there is none if any one of twelve kinds of mask is taken away.

A slot proof has a 16-byte **fingerprint** for each party. It is a random combination of that party's pads and outcome masks, plus a blinder that the party can derive once the nonces are out.
A wrong pad or mask passes with a chance of at most `C^2 / q` for each hash. The weights hash only the first commitments to the tape and the sheet, so a second proof of one run repeats the same fingerprints.
The public party has no client, so the auditor checks its fingerprint.
