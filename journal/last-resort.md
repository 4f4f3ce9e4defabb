# Getting the balances out of a dead venue

**The problem.** Balances are hidden, so the custodian could pay only what a running venue had confirmed. If the nodes could not be brought
back to work, all the money stayed where it was. Only a test could read it, and it did so by collecting three nodes' keys, which also opens every order of the epoch.

**What an operator gives.** Its Shamir share of the masks of one state: pseudorandom words of one job, from which no key follows. The masked words are public.

**How a wrong share is found.** Three shares of a polynomial of degree two have no redundancy.

| option | finds | why not |
| --- | --- | --- |
| the ledger's totals | a careless error | a cheat knows its Lagrange weight, so it can move money between two accounts and leave every total alone. Kept as a second check, on the computation |
| more than three shares | one cheat among four, but names it only among five, and two only among seven | "any three" would no longer hold |
| a proof of correct evaluation | anything | a new proof about AES, for something that runs once |
| **open the commitment that the tape's makers already have on the ledger** | any wrong word, among three | chosen |

Each maker of a tape commits to its shares of the state's masks in a block of their own, for the link between two slots. A share now comes with that block's
padding and salts. Those are shared with degree two as well, so three shares give every seat's block, and the custodian recomputes the roots. Three that match fix the polynomial.
This also covers an operator that missed the making and has no commitment. Among exactly three shares, a cheat without a commitment is noticed but not named.

**Where the ledger comes from.** A node keeps no ledger on disk. Having it write a certified record of each verdict would cost every slot something, and three
nodes still could not show that theirs was the last. So each party reads a validator, running or not, and checks it against the genesis file.

**What it gives away.** A state holds its last slot's trades apart from the table that they will be added to ([why](opening-the-balances-once.md)). Adding them is a product of
secrets, which three nodes cannot compute without a tape. So the custodian learns that one slot's trades. We did not find a way round this for a venue that is dead.

**Verdicts in flight.** A withdrawal may be debited in the last state, and its verdict not yet released. The owner would lose it. So a share also has the release keys of such slots, which were due anyway.

The simulator and `replay` now read their final balances this way, so every schedule tests it.
