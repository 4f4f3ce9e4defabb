# One proof a slot

**The problem.** A slot had three proofs: its tape's (3.00 MB), its sheet's (1.44) and its own (5.08). The target was 6 MB. They were also about half of a node's time, and [no kernel had a factor of two left](cheaper-proofs.md).
Counting the bytes showed that 2.2 MB were seven makers' Merkle paths, and 1.0 MB two responses. Counting the time showed that seven makers each carried the tape's weights back through the circuit and folded all its rows, and that the slot's provers then did both again.

**The result.** A slot's proofs are **5.11 MB**, with the same parameters, so a successor of a format 1 venue gains too. They cost the mean node **about a quarter less**. A slot's own proof is dearer, which is the price.
With [the circuit of 28 rounds](fewer-rounds.md), which came just afterwards, they are 5.36 MB. All other figures here are for the circuit before it.

## The design
1. **A tape's makers stop after the first sumcheck.** Only that has degree four. It leaves a linear claim on the masks. They work its value out forwards on their shares, which is four products a word, and open it.
   The messages and the folded `X` are 17.5 KB. They are stored as the last list of the tape's words, so every node that can run or join the tape has them, and the roots have their hash.
   The sumcheck's pads moved from the kit to the end of the block of masks, which the slot's proof opens anyway.
2. **The slot's proof takes the claim in as a rule,** in its own backward pass and its own sumcheck over the rows.
3. **Makers still compare their columns, and do not publish them.** So the ledger, the permits, the count of openings and all evidence against a maker are as they were.
4. **Tags** do for an outsider what those columns did. Without them seven colluders could commit to shares that do not agree, and have one triple leave a state and another read different balances from it.

The last entry had 1 and 2, and reckoned that blame would have to be designed again. What it missed was 3 and 4, which is where the bytes are.

## Why it is sound
All seven may collude. The terms are those of [the page on proofs](../docs/proof.md#soundness).

**Candidates.** A root has at most one decoding, and in the random oracle model that is fixed when the root is hashed into the making's origin. `verify_making` checks that the origin is the hash of the first roots, of which there are five or more.
A slot's proof shows, by step 7, that each of its three provers' roots decodes, and it is about the words that those three interpolate to. A join's proof shows that its whole crew's decodings lie on one polynomial.
Two sets of five out of seven share three, so that crew has three *first* makers, whatever joins came before. A newcomer's decoding is therefore the value at its point of one of the first makers' triples.

| first makers | provers with no newcomer | with one | with two | candidates |
| ---: | ---: | ---: | ---: | ---: |
| 7 | 35 | | | 35 |
| 6 | 20 | 15 x 20 | | 320 |
| 5 | 10 | 2 x 10 x 10 | 5 x 10 x 10 | 710 |

That counts every history of verified joins at once. A result stands on all the joins that it used, and [nothing else may read one](bugs/S8-a-join-that-nobody-verified.md). So whatever happens later, any proof that opens a making is about one of at most 710 lists, all fixed before the first challenge.

**Tags.** Word `c` of tile `t` has the weight `a[t] * b[c]`, from the origin, and the blinder's four words are one element of `E` with the weight one. Two different blocks differ by a polynomial of degree at most two that is not zero.
So any two of 710 collide with a chance of at most `710 * 709 / q`, which is 2^-105.0. The makers may choose the tag after the weights, which only chooses among the candidates, once and before any order is sent.
The tag is in `Roots`, which a join must keep, and all three tags are in a slot proof's first challenge. Each is a rule with a random weight of its own.

**The claim.** Its challenges hash the origin, the venue, the parameters and the wiring. Call the making doomed if each candidate that breaks a tape's rule has a false current claim. For one candidate the chances of escape are as before: `3 / q`,
`30 / q` in a round, and `1 / q` at the end. So the worst is `710 * 30 / q`, or 2^-109.6. The pads are words of the candidate, so a message less its pads is fixed before its challenge.
In the slot's proof the claim is one rule with the weight one. Every other rule's weight is a monomial of degree one to three, so the sum is a polynomial that is zero only if all rules hold.

**Why the other masks need no tag.** One recorded proof reads them, and it shows that they follow the tape's rules. The circuit is right for any such masks, as colluders could always choose them.
The bits that decide ties are all in `X`, and the ledger has the hash of the folded `X`, so they are fixed at the making too. An outcome mask is guarded by its owner's fingerprint, whose weights come from the origins.
Colluders now have up to 710 tapes and 710 sheets to try against those, which is still 2^-105. A tag there would cost about 25 ms a slot.

**Why a sheet needs one.** Its owner's fingerprint does not protect others. A trader who colludes with all seven could otherwise have its packet read as one of several orders, after the seal.

**The last resort** opened a state's masks from three blocks that fit three makers' roots. That rested on the making's proof, so it checks the tag too.

**Format 1.** Its roots have no tag, and its state's block no blinder. Its own proof showed that all makers agree. `verify_making` refuses such roots, and so does `verify_slot` except as the parent's, so they can come only from an estate.
Their bytes are unchanged, as an estate's hash covers them: roots with a tag have a marker where format 1 has a short length.

## Privacy and blame
A tag is hidden by a blinder of its own, which is opened under one set of weights, as a crew signs for one transcript before it sends a share. The claim's value is public if the tape is right. If it is wrong the tape is void, and its seeds are revealed anyway.
The privacy test takes the makers' columns from their announcements, and now shows that twelve kinds of mask are each needed.

With at most two corrupt nodes nothing changes, except for the better: every message up to the claim's value follows from the seeds, so in a making by five only the response lacks witnesses.
An honest maker signs only a tape whose claim it has seen to hold, with tags and a folded `X` on which five shares agreed, so three honest makers can always prove its slot. `tests/signing.rs` proves a slot on everything that two liars get signed.

**What changes is a wrong tape by five or more colluders.** They had to sign a false proof of the tape, and lost five bonds. Now the slot has a false proof, which costs three, or none.
Those same five could always make a right tape and sign a wrong run, with just those two outcomes. So the least that minting costs them is the same, and nothing is paid out either way.

## What each change gains
`proof_costs` at 40,000 traders and 500 orders, built for AVX2, with each node on one thread of a Zen 5 at a load of about 50 on 32 cores. The three builds ran side by side, four times over, with an allocator that keeps its pages.
Times are milliseconds of user time. **The load moved the same work by a factor of two,** and a tape's time is a difference of two such figures.

| | a tape | a sheet | a slot | the mean node | verifying all three | bytes | peak GB |
| --- | --- | --- | --- | --- | --- | ---: | ---: |
| before | 881, 589, 921, 750 | 61, 71, 87, 57 | 733, 1,117, 1,303, 867 | 1,257, 1,139, 1,567, 1,179 | 540, 1,120, 1,150, 910 | 9,524,784 | 5.0 |
| claims and tags | 483, 137, 410, 407 | 63, 43, 81, 53 | 950, 1,477, 1,213, 1,280 | 953, 813, 1,011, 1,009 | 490, 880, 740, 700 | 5,112,928 | 4.0 |
| and each weight spread once | 493, 144, 453, 611 | 71, 44, 59, 74 | 943, 1,293, 1,353, 947 | 969, 743, 1,091, 1,091 | 430, 920, 680, 480 | 5,112,928 | 4.0 |

The means are 1,286, 947 and 974. Four more runs of each with the program's allocator gave 1,307, 889 and 1,058. The last change touches only a slot, so the difference between the last two rows' tapes is all noise.

**Spreading each weight once.** The backward pass kept weights on `m - w` and on `w`, so a weight on a mask alone was spread twice, and a tape's claim has nothing else. It now has three lists.
Rows of two or three words also cost 12 ns an entry, and are now spread a tile at a time. With timers in the code, spreads, outer products and writing weights out went from 410 ms to 185 in a slot's proof, while work that had not changed moved by up to a third either way.

**Cross terms without IFMA.** The kernel took its odd words by loading one word on, which splits every 512-bit load over two lines of the cache. We timed it alone, on 100 MB in huge pages, with the variants in turn.
Figures are nanoseconds an entry, the least and the median of 15. We kept the third, which is also the shortest.

| | words by elements, 512 bits | elements by elements, 512 bits | the same two at 256 bits |
| --- | --- | --- | --- |
| as it was | 2.38, 2.89 | 7.60, 7.69 | 3.19, 4.57 and 11.4, 11.9 |
| shifting for the odd words | 1.96, 2.72 | 7.01, 7.08 | 2.59, 4.94 and 13.0, 13.4 |
| **and plain products** | 1.78, 2.52 | 6.49, 6.66 | the same code: 2.54, 4.95 and 11.4, 13.4 |
| and one side's sums kept in registers | 1.90, 2.23 | 6.47, 6.71 | 2.74, 4.62 and 11.7, 12.7 |

Fetching 256 or 512 words ahead was slower than 128. In small pages, and with no fetching ahead, it took three times as long.

**What it costs.** A slot's own proof takes about an eighth longer than before. A triple's verdict waits for that. A venue of three nodes makes no tapes, so it has the cost and none of the gain.

## Where the time is now
From timers, in a quieter minute. A tape is 280 ms: committing 122, `X` and `Y` 40, cross terms 35, folds 26, the claim's value 14, copying 11, and comparing columns 25.
In a busier one a slot had 528 ms in the backward pass, 150 in cross terms, 147 in folds, 125 in commitments, 95 in `X` and `Y`, and 80 in working columns out again.
The first round over the rows reads 20 bytes for each of 24 million words, twice, and at 0.12 ns a byte that alone is 115 of its 184 ms.

## Wrong guesses
- *That the bytes needed smaller trees and responses.* On paper, pruned paths gave 0.3 MB, no kits for further members 0.5, one tree a making 0.9, recursing the responses 1.3, and 31-bit words 0.1. All together came to 6.4 MB, with a second form of commitment and no time saved.
- *That merging the two backward passes would save one of them.* It saves the maps and the clearing. The tape's weights still have to be spread, by three nodes and not seven.

## Not built
The gains are reckoned, for the mean node.

| design | would give | why not |
| --- | --- | --- |
| makers compare no columns, or only 16 | 60 ms, 4 MB of traffic, and 120 MB while a tape is made | soundness does not need them. But a wrong commitment would be convicted only when a slot's proof opens it, which trades blame |
| only three makers commit, and hand their leaves round. Any three nodes can work out those columns, as a salvage does, so there would be no joins and no tags | 70 ms | 10 MB more traffic for each node. A corrupt committer with a few wrong leaves makes a tape unprovable, unless the verifier lets some columns fail |
| a code of rate 2/3 | 30 ms | 316 queries, and 6.5 MB |
| blocks that borrow a tape's shares | 25 ms, and 57 MB | rows straddle tensors |
| a recursed response | 0.43 MB | 8 ms, and the target is met |
| no file for a making at all | two small files a slot | the origin still has to be checked, and archives, audits and evidence all name those files |
