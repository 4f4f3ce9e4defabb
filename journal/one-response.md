# One response, and a second sumcheck in place of the other

**The problem.** The first design ends with two responses, as Ligero does. The second is a product of rows, 2K long. Its
own estimate was 0.9 of a node's 2 core-seconds a slot. On a circle code it also needs one more coefficient, and a blinder
built from vanishing polynomials.

**What we built.** A second sumcheck folds the rows against their weights, so one row of K is left. We did not build the
first design, so its column here is its estimate, for a circuit of about the same size.

| one slot at 40,000 traders | first design, estimated | as built, measured |
| --- | ---: | ---: |
| three proofs | 8.7 MB | 7.2 MB |
| a node that proves all three | 2 core-seconds | 1.5 |
| the verifier | 2 to 3 core-seconds | 0.6 |
| exchanges in a slot proof | 26 | 13 |

Rows need no longer be values of their polynomials. They are its coefficients, so encoding is one transform and not two.

**Pads that depend on no later challenge.** The second sumcheck's pads get their weights from its own challenges, so
they cannot be among the rows that it folds. They sit in a row of their own, which one last round folds in. That round
has no pads. It is safe because a blinder row has already made the folded row uniform.

We first tried, on paper, to take in the blinder and the pads in one round of three. It leaks: given the response, the
blinder can hide only one of the extra terms.

**A leak that the privacy test found.** We had reasoned that the last round's term `<weights, pad row>` is uniform,
because the pad row is random throughout. The test could not match the views: one extension element was left over in each
tape proof. The pads were at the start of the row, and in a small circuit so were all the weights. The term was then a sum
of pads that had already been used. The pads are now at the end, and a prover refuses to go on unless some word that is
not a pad has weight. The leak is in the parent of commit 71380eb. At full size the weights cover the whole row, so only a small test
could have seen it.

**Fewer exchanges.** A round folds up to 16 tiles into one, and sends the 30 cross terms. It costs `f - 1` products an
entry, so the rounds go 4, 4, 8, 16. The first sumcheck stops at a tile of 1,024 entries, and sends it whole (16 KB),
which saves ten rounds of two. By count, 4, 8, 16 costs 44 products a word on the rows, and 4, 4, 8 costs 29.

**The row length and the rate.** Each line has the fewest queries that give 100 bits. One thread each, on a busy machine,
so the times are good to about a third.

| row | rate | queries | three proofs | tape + sheet + slot, a node |
| ---: | ---: | ---: | ---: | ---: |
| 8,192 | 1/4 | 148 | 9.8 MB | 444 + 47 + 977 ms |
| **16,384** | **1/4** | 148 | 7.2 MB | 470 + 79 + 917 ms |
| 32,768 | 1/4 | 148 | 6.8 MB | 673 + 109 + 847 ms |
| 16,384 | 1/2 | 242 | 10.4 MB | 331 + 66 + 923 ms |
| 32,768 | 1/2 | 242 | 9.0 MB | 487 + 77 + 677 ms |

Rate 1/2 is now possible, but misses 8 MB. The longest rows save 6% of the bytes, and double the response that every
maker sends to every other.
