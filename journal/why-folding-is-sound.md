# Why folding rows is sound

These are the longer steps of [the argument for soundness](../docs/proof.md#soundness), which defines the terms. [An earlier entry](late-joins-and-soundness.md) says how it came about.

**The code.** With `z = x + iy`, a row is `z^(-K/2)` times a polynomial in `z` of degree at most `K` [HLP24, section
3.2]. So over `E` rows lie in a Reed-Solomon code `C` of dimension `K + 1`, up to a fixed factor for each column. We
decode in `C`, and ignore the one coefficient that an honest row lacks. Two codewords agree in at most `K` columns, and
two sets of `N - e` columns share more than `K`. So a matrix has at most one **decoding**: a matrix of codewords that it
equals on some set of `N - e` columns. If the matrix is over the base field then so is its decoding, since the conjugate
of the decoding is another.

## Folding many rows with one challenge
We take one result from the literature, the correlated agreement of Ben-Sasson, Carmon, Ishai, Kopparty and Saraf
[BCIKS20]. It holds for a Reed-Solomon code over any finite field, and for single rows `u_i`:

- *Curves (Theorem 1.5).* If `u_0 + t u_1 + ... + t^(f-1) u_(f-1)` has a decoding for more than `(f - 1) N` values of
  `t`, then the `u_i` have a decoding together, on one set of columns.
- *Affine spaces (Theorem 1.6).* The same follows if `u_0 + sum(a_i u_i)` has a decoding for more than `N / q` of all
  choices of the `a_i`.

A round folds hundreds of groups of rows with one `t`, and a union bound over them would leave under 100 bits. We also need the fold to decode on the same columns as the rows.

**Lemma (interleaved codes).** Let `U_0, ..., U_(f-1)` be matrices over `E` of `m` rows and `N` columns, and let
`U(t) = sum(t^i U_i)`. Call `t` *bad* if there is a set of at least `N - e` columns on which `U(t)` equals a matrix of
codewords, and on which some `U_i` does not. At most `(f - 1) N` values of `t` are bad, whatever `m` is.

*Proof.* Either the `U_i` have a decoding together, or they do not.

1. Suppose that they do not. Let `L` be the extension of `E` of degree `m`, and fix a basis of it over `E`. That makes
   each column of `m` entries one element of `L`, and each `U_i` a single row over `L`. Multiplying by a `t` in `E` acts
   on each entry alone. The code's points are in `E`, so a row over `L` is a codeword on a set of columns exactly if
   each of its `m` coordinate rows is. Now apply the theorem on curves over `L`. It bounds the *number* of `t` in `L`
   for which `U(t)` has a decoding by `(f - 1) N`, and that does not depend on the field. Every bad `t` is one of those.
2. Suppose that they decode to the `V_i`, and differ from them in a set `D` of at most `e` columns. If `U(t)` equals
   codewords on a set `S` of `N - e` columns, those are its one decoding, `V(t)`. If `S` misses `D`, each `U_i` equals
   `V_i` on `S`. So a bad `t` has `sum(t^i (U_i - V_i)) = 0` in some column of `D`. That is a polynomial of degree under
   `f` which is not zero, so there are at most `(f - 1) e` such `t`. ∎

For independent weights and `m = 1` the same two cases, with the theorem on affine spaces, give a chance of `N / q`.
Compare [DG25, Theorem 3.1] for the first case, and [ACFY24, Lemma 4.10] for the second.

## A doomed proof stays doomed
In steps 4, 5 and 7, suppose that the challenge is not bad and that the folded stack decodes on a set of usable columns.
By the lemma the stack before it decodes on that same set, and the new decoding is the fold of the old. The old one is
unique, so it was fixed before the challenge, and it fails the old claim. That leaves only the sumcheck's own error. The
pads do not change this: they are words of that decoding, so a message less its pads is fixed before its challenge too.
A row that a round leaves alone, or a short last group, is a group whose other rows are zero.

Step 6 has no challenge. The verifier checks that the three values interpolate to the sum, so the claim becomes that
each member's row has its value. In step 8 the response is a codeword that meets the claim. A doomed stack therefore
equals it in at most `N - e - 1` usable columns, which is 3/4 of all, and `(3/4)^201 = 2^-83.42`. The work and the queries are
two independent hashes of the response's transcript and the nonce, so each such pair that a cheat tries passes both with a chance of `2^-100.42`.

## An honest member of a join
Its own checks leave one thing open: that a further member's columns are the interpolated ones *row by row*. An error there was committed to before the rows' weights were drawn,
and vanishes under them with a chance of about 2^-117 for each hash.

## References
- [ACFY24] Arnon, Chiesa, Fenzi and Yogev, [WHIR: Reed-Solomon proximity testing with super-fast verification](https://eprint.iacr.org/2024/1586).
- [BCIKS20] Ben-Sasson, Carmon, Ishai, Kopparty and Saraf, [Proximity gaps for Reed-Solomon codes](https://eprint.iacr.org/2020/654). FOCS 2020. The numbers are those of the version of July 2021.
- [DG25] Diamond and Gruen, [Proximity gaps in interleaved codes](https://eprint.iacr.org/2024/1351). IACR Communications in Cryptology 1(4), 2025.
- [HLP24] Haböck, Levit and Papini, [Circle STARKs](https://eprint.iacr.org/2024/278).

## The arithmetic of the 100 bits
| | is | at full size |
| --- | --- | --- |
| `q` | the size of `E`, the field of the challenges | 2^123.99 |
| `K`, `N` | the coefficients and the columns of a row | 32,768 and 65,536 |
| `e` | the unique decoding radius | 16,383 |
| `Q` | the number of queries | 201 |
| `g` | the bits of work: the fewest, up to 17, that make 100 bits in all | 17 |
| `f` | the tiles or rows that one round folds into one | at most 16 |
| `C` | the candidates of one making | at most 710 |

Rows lie in a Reed-Solomon code of dimension `K + 1` [HLP24]. So a matrix has at most one **decoding**, which is a matrix of codewords that it equals in `N - e` columns.
By correlated agreement [BCIKS20], if a fold of `f` matrices decodes then all of them decode on the same columns, for all but `(f - 1) N` challenges.
The first section proves this for any number of rows. The steps are those of [the routine](one-response.md#the-routine-step-by-step).

### What a making can stand for
Step 7 shows that each prover's own commitment has a decoding. If all makers collude, their decodings need not agree, so different triples may interpolate to different words.
Call each such list a **candidate**. Any crew of five has three of the first makers, so a join puts a newcomer on the polynomial through three of them.
All candidates are therefore fixed by the first roots, before any challenge. There are most with five first makers: 10 with no newcomer, 200 with one, and 500 with two.

No two candidates have the same tag, except with the chance in the table below. So a sheet stands for one list of pads, and a state's masks are the same in the proof that leaves them and in the proof that starts from them.
The other masks have no tag. Every candidate that meets the tape's claim follows the tape's rules, and the circuit is right for any masks that do.

### Round by round
A proof is **doomed** unless its rows, folded by the challenges so far, have a decoding that meets the current claim, on columns that every member can open.
At the start the claim is the rules themselves, so the proof of a false statement starts doomed. It stays doomed at each challenge, whatever the provers send, but for these chances:

| challenge | how a cheat escapes | its chance, at full size |
| --- | --- | --- |
| a tag's weights | two candidates have one tag | `C^2/q`, or 2^-105 |
| each of a tape's | as in steps 1 to 3, for any candidate | `2fC/q`, or 2^-109 |
| step 1 | broken rules sum to zero. Each has its own monomial in the weights, and only the tape's claim has the weight one | `3/q` |
| each of steps 2 and 3 | a false claim becomes a true one | `2f/q` |
| each of steps 4 and 5 | the same, or the fold decodes where the rows do not | `((f-1)N+2f)/q`, or 2^-104 |
| step 7, and a join's combination | the same | `(N+1)/q` |
| step 8 | the nonce shows the work, and every query falls where the response fits | `((N-e-1)/N)^Q/2^g`, or 2^-100.42 |

A cheat can retry any one round. If BLAKE3 is a random oracle, one who computes `h` hashes succeeds with a chance of at most `h` times the worst round's, plus about `3 h^2 / 2^256` for collisions.
`Params::soundness_bits` adds the two worst rounds and gets **100.3 bits**. It chooses `Q` for each venue, and every process refuses a genesis file that has under 100.

**What is not proved.** Colluders can choose the tape's random wires. They can commit to a wrong pad or outcome mask, which only [its owner](../docs/proof.md#soundness) can tell.
The proof binds the root of the new state's words, and not the hash by which nodes fetch them.

### Its references
- [AHIV17] Ames, Hazay, Ishai and Venkitasubramaniam, Ligero: lightweight sublinear arguments without a trusted setup. CCS 2017.
- [BCIKS20] Ben-Sasson, Carmon, Ishai, Kopparty and Saraf, [Proximity gaps for Reed-Solomon codes](https://eprint.iacr.org/2020/654). FOCS 2020. The numbers are those of the version of July 2021.
- [BCS16] Ben-Sasson, Chiesa and Spooner, Interactive oracle proofs. TCC 2016.
- [CCH+19] Canetti, Chen, Holmgren, Lombardi, Rothblum, Rothblum and Wichs, Fiat-Shamir: from practice to theory. STOC 2019.
- [HLP24] Haböck, Levit and Papini, [Circle STARKs](https://eprint.iacr.org/2024/278).
