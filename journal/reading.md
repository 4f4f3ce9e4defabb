# What we took from the literature

**The problem.** We need a computation on shares that names a liar, and a proof that outsiders can check. Each exists.
We found nothing that does both at millions of wires a second.

**How much was read.** We had the abstracts or summaries of Attema and Cramer, Damgård and Nielsen, Ozdemir and Boneh,
and the FROST drafts. We looked for the texts of Baum et al., Rivinius et al., Goyal, Liu and Song, and ePrint
2025/1026, and did not get them. Those rows, and the rest, rest on second-hand summaries and on memory, and the one
figure is quoted and not checked.

| work | its idea | what we took | what we left, and why |
| --- | --- | --- | --- |
| Cramer, Damgård, Ishai 2005 | shares of random words from keys held by subsets | all of it: 21 keys, and no talk | nothing. It grows as n choose t, which is fine for seven nodes and not for thirty |
| Damgård, Nielsen 2007 | open a long vector through one "king" for each part | tapes are opened in slices | kings in the run: a second hop in each round is paid by the trader |
| Turbospeedz, ABY2.0 | masked words, and preprocessing that knows the circuit | the engine: a sum of products costs one opening | their MACs: with an honest majority, the shares check each other |
| Baum, Damgård, Orlandi 2014 | commit to everything, so that an auditor can replay even if all collude | the goal: sound against all seven | Pedersen commitments (see `pedersen-or-hashes.md`), and that nobody is blamed |
| Rivinius, Reisert, Rausch, Küsters 2022 | public blame and robustness, at a reported 11 to 20 times the cost of SPDZ | the two requirements: a culprit is named, and an honest party never is | paying for blame on every message. Ours costs a signed hash a round, and the real work is done only after a failure |
| Goyal, Liu, Song 2019 | checking openings late lets a liar learn a secret from two honest nodes that disagree | words are vouched for before use, and a tape serves one attempt | |
| Goyal, Song, Zhu 2020; Boyle et al. 2020 | check many products with one sumcheck on shares | the tape proof | their verifier is the crew. Ours is anyone |
| Ozdemir, Boneh 2022 | run a prover on shares; linear steps are free | provers that are linear in the shares | pairing-based proofs, whose commitments cost at least what Pedersen's do |
| ePrint 2025/1026 | a joint proof on a wrong witness can leak honest inputs | a failed proof must show only the liar's own errors; no column is opened until the sum has been checked | |
| FROST | responses that combine, and can each be checked alone; nonces that the last speaker cannot steer | both, in `crates/sigma` | binding factors: our nonces are fixed by the keys before anyone speaks |
| Attema, Cramer 2020 | reduce everything to opening a linear form on a commitment | the shape of the proof: all rules become one linear claim | compression, which shrinks the proof and makes the prover slower still |
| Ligero, Libra | commit by hashing the columns of encoded rows; mask a sumcheck with committed pads | the commitment and the masks | |
