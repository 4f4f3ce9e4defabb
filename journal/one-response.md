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

## The routine, step by step
A **block** is a list of words, cut into rows. A row holds the `K` coefficients of a polynomial on the circle: random padding, and then words.
It is evaluated at `N = 4K` columns, or at `2K` if a tape has 2^23 words or more. Each salted column is a leaf of a Merkle tree.
A node commits to its own shares. Encoding is linear, so three nodes' columns give every other node's.

| block | made with | holds |
| --- | --- | --- |
| masks | a tape | the masks of the run's tensors, each gate's product of masks, the fingerprints' blinders, and the pads of the tape's sumcheck |
| state masks | a tape | the masks of the new state, and the tag's blinder |
| pads | a sheet | every sender's pads, and the tag's blinder |
| words, state words | a slot proof | the run's masked words. They are public, so there is one root and no padding |
| kit | every job above | a random blinder row. A slot proof also has a random row that ends in its sumchecks' pads |

A slot proof also opens the two state blocks of its parent, which is the run before it. The ledger and the auditor check that its `parent_state` is the parent's `state`.

### What is proved
Write `w` for a masked word, `m` for its mask, and `v = w - m` for its value.
- **A tape's rules.** Each gate has `product = sum(m_left * m_right)`. A bit has `m * m + m = 0`, a monomial has `m_a * m_b + m = 0`, and a unit has `m * m' = 1`.
- **A slot's rules.** Each gate has `sum(w_left * v_right - m_left * w_right) + product + v_linear = v`. Each fingerprint and each tag is as published, and the tape's claim holds.

A **tag** is a random combination of a block's words, plus a blinder. Its weights hash the first makers' roots. It makes the block stand for the same words whichever three nodes open it.

### The routine
Challenges are in the degree-4 extension of Mersenne-31. A slot proof's first challenge hashes the venue, the parameters, the circuit's wiring, the job, the crew, all roots and tags,
the tape's claim and all public words. Each later challenge hashes all messages before it.

1. **Weigh.** Commit to a kit. Sum the rules with random weights, which gives `<X, Y> + linear = 0`. A gate's weights are `u[batch, row] * v[col]`,
   so `X` and `Y` are no longer than the wires, however many product terms there are.
2. **Fold** `X` and `Y` by a sumcheck, up to 16 tiles into one in each round, until one tile of 1,024 entries is left. Each word of each message has a committed pad added.
3. **Publish** the folded `X`. What is left to show is linear. One pass back through the circuit makes it one claim on all the rows and the pads.
4. **Fold** the rows against their weights in the same way. The last round takes in the blinder row.
5. **Fold** in the row of pads. One row is left, with one linear claim on it.
6. **Respond.** Each member opens its share of that row. The proof gives the claim's value on the first three shares. If these do not interpolate to the claimed sum, the crew stops.
7. **Mix** the three shares with random weights. The result is the response.
8. **Open.** The least nonce whose hash starts with `g` zero bits draws the queries. Once the ledger has counted the opening, each member shows those columns.
   The verifier checks the paths, that the members' columns lie on one polynomial of degree two, and that they combine to the response's column.

**A tape's makers take steps 1 to 3** on the tape's rules, since products of masks have degree four and need five nodes. A tile of pads hides their folded `X`.
The linear claim that is left is the tape's **claim**. The makers open its value, and a tape enters the stock only if that is right. The slot's proof takes the claim in as one more rule.

**Every making and join takes steps 6 to 8,** on a random combination of its rows plus the blinder row. Each member checks every other member's columns, and so knows that the commitments agree. Only a join publishes them.
