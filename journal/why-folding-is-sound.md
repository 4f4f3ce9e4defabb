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
