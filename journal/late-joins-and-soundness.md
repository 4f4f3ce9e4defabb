# Each node's own commitment must be a codeword

**The problem.** In the first design the verifier interpolates three nodes' columns, and tests only the result. That is
enough while every triple comes from one making. We found, by working through the argument for a late join, that it is not
enough after one.

A making shows that its makers agree on most columns, and a join shows the same of its crew, but on a different set. Let
an old maker be wrong on a fraction `x` of the columns, and a newcomer on another `x`. A triple with both can choose `2x`
of its interpolated columns, and two codewords already share a quarter. So it can open the tape as other words. Colluders
must get the making and the join past the queries, with chance `(1 - x)^Q` each, and the slot with `(2x + 1/4)^Q`. They
can grind each alone. At `x = 1/4` and 148 queries each costs 2^61, and not 2^100. With two joins it is 2^44.

This is a calculation. We did not mount the attack, and no test does.

**Options.**

| | cost |
| --- | --- |
| more queries | 334 for two joins: over twice the columns and the padding |
| let only triples from one making or join prove | most triples could not finish after a stall, which is what joins are for |
| send all three shares of the response | 0.5 MB more in each proof |
| **send a random combination of the three shares, and the claim's value on each** | 48 bytes, and no exchange |

The last shows that each member's own commitment is close to a codeword. So a root stands for one list of shares,
whoever it is opened with. Members already hold each other's shares of the response, so they work it out alone.

**Two smaller things came from the same reading.**
- The fingerprints' weights hashed the tape's roots, which a join changes. A retry after a join would have used one
  blinder with two sets of weights, and shown a combination of a trader's pads. They now hash the first roots only.
- The first design multiplied its error by 35, for the choice of openers. The ledger names the crew, and it is hashed into
  the first challenge, so that factor is gone, and 148 queries do where it had 160.

**Padding on a circle code.** The first `t` basis functions are a Reed-Solomon code only for odd `t`. A test tries
every set of columns of a code of length 16: paddings of 1, 3, 5 and 7 hide them all, and 2, 4 and 6 do not. So the padding is
odd, and soundness is reckoned for dimension `K + 1`.
