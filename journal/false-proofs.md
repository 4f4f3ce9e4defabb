# False proofs

**The problem.** Seven colluding nodes minted cash and posted a false proof. The auditor caught it, and nothing followed: the venue traded on, and every bond
stayed whole. The ledger had only the proof's hash, and forgot the slot four slots later.

## What the accusation holds
| option | why not |
| --- | --- |
| validators check every proof | 0.45 s of a core in every slot, and 7 MB to each of them, to guard against what the threshold already rules out |
| the ledger keeps each statement for a while, and an accusation names a slot | 1.5 MB a slot in every follower and every snapshot, and an audit of the archive would come too late |
| nodes sign the statement's hash, and the evidence is their signatures | a lone signature on rubbish that the ledger never took must not halt the venue, so it needs the certificate anyway |
| **the header names the statement's hash, and the accuser brings both** | chosen. Hashing it takes 0.3 ms a slot at 40,000 traders, and the ledger keeps nothing |

The evidence is about 5.5 MB there, which was more than a block or a guest's frame could hold. It could have stayed off the ledger, with findings on its hash alone. But then archives and
evidence files would each need a second way to get it. So a finding still holds it in full, and a block may have one such finding, of bytes that the ledger did name.

## Who may open one
Wrong tapes already had accusations and findings, opened by a node that loses its standing if it is wrong. An auditor has no standing to lose, and 5.5 MB from anybody cannot go on the ledger. So
a validator is the accuser, on the same terms. What is left for a stranger is to have each true proof verified once. With a week of proofs in an archive, that could still have kept a validator
busy for days, so of those that wait it takes the latest slot's.

## Where it halts
The first design stopped at the slot before the accused one. That is not the last *verified* slot, for two reasons. Colluders can mint in one slot and themselves expose a false proof in the next, so a later
accusation must be able to move the halt back, and the kept states must not move on meanwhile. And they can mint in a slot that they never prove, so the void starts at the first result that is unproved or unreleased.

Slots go on being sealed and refused. The other way, to stop sealing, needed a new message for relays to keep and for late clients to ask for.

Nodes keep 120 states, which is 770 MB at full size, and old keys live that much longer. Ten minutes would be 3.9 GB. The tapes of those states are not left in the stock,
as a node keeps about 10 MB in memory for each item there.

Working this out showed that a slot proof binds the *root* of the new state's words, and not the hash that they are stored under. Three colluders could prove truly, store other words, and
have the venue halt on the next slot. So whoever reads the final balances must check them against that root.

## Can an honest node be made to sign one?
No way was found, by argument or by test, and no prover's code changed: [the argument](../docs/proof.md#an-honest-prover-never-signs-a-false-proof). We had guessed that no cheat on a slot proof would
leave anything to sign. Fifteen did, all with true proofs, which is what happens when two liars move their shares and leave the opened word as it was.

A wrong fingerprint for the public party is different. Three corrupt makers among five can shift a mask, and the honest provers cannot see it before the nonces are out. So that halts the venue and costs no bond.

## Accusations, and what a halt goes back to
All but silence also **eject** the operator. Witnesses count only while they have a seat, or have posted a key for the epoch of the balances or a later one.
Evidence that is too slow to check in a block comes as an **accusation**. Each validator checks that in the background, and the ledger acts when more agree than can be corrupt. It takes no more from a false accuser.

A replaced operator's bond stays locked for 60 tolerances after its epoch is out of use. After a halt every bond is released, once the validators have run on for `challenge_slots` and those 60 tolerances. One that has a seat in a successor is at stake again.

Nodes, or two archives, keep those balances until an auditor has verified the result that started from them, and for at least `challenge_slots`, two minutes by default. An accusation after that still halts the venue, and takes the bonds. [The runbook](../docs/recovery.md#a-halted-venue) says what to do.

A proof whose fingerprint of the withdrawals' verdicts is wrong halts the venue too. It costs no bond, as it does not show who lied.
