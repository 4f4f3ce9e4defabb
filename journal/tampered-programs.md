# A node whose program was tampered with

**The problem.** The simulator's `tampered` node drops a term from the new balances, and believes itself. With sealed quotes it was no longer convicted. We put that down to its
being out of step in proofs, and narrowed the adversary. That was a wrong guess: it had also signed wrong shares in a run, and nobody had looked.

Drawn into 150 schedules and 64 sieges, and held to a conviction for any wrong share in a run, it showed two ways to escape.

| where it lied | why nobody looked | now |
| --- | --- | --- |
| in a triple | Each member adds relayed wires to the opened words for itself, and the last round's sums were in no transcript. So all three confirmed the run, and it voted for another result. The run ran out of time, and none had said that it was spoilt | The crew confirms the sums. The run is spoilt at once, and the inquiry convicts |
| in a vouched crew of just five: 2 schedules and 12 sieges | Four witnesses are too few, and only whole crews' jobs were played again. Any `liar` could do the same | A member that holds five headers which fit no polynomial says so when the run is ended, and the run is played again |

| option | why not |
| --- | --- |
| play every failed run again | It would also catch a liar that then keeps back its vote. But most runs fail by a crash or a split, and the replays would come just when the venue is short |
| put the sums in the transcript in every round | A node that gets one wrong would be out of step from then on, and could not be convicted of the shares that follow from it |
| report the lie as soon as five headers disagree | With six or seven members the run then goes on, and needs no inquiry |

**What was still free,** until [a few such runs were played again](bugs/K9-lies-that-keep-the-bond.md). It can lie in a triple's run, and vanish before the end, as in `--tampered 158`. Three shares always fit, so nobody has seen anything, and only the first option above would find it. A corrupt member can
fail several attempts in each slot, so no bound on replays would find every such lie. The run is never used, as if it had only vanished.

In a proof or a making its transcript starts from its own circuit, so it is out of step before it sends a share. That is [the same as giving up](../docs/security.md#what-costs-no-bond-and-why),
and it is left out of crews. It is caught in the first run that names it, which is every full crew's.

## A node that recants
`--tampered 357` and `390` broke "no honest node is slashed" after a redraw. In each, a node sent wrong shares in a run of five that then failed, was restarted with its own program, and signed the true shares for the same round in the inquiry.
It lost its bond for two headers, where the check knew only of wrong shares and results. The node did sign both, and the first was false, so the ledger is right and the check was not.
The check now allows that offence only if the evidence is two headers for a round that the node had sent while tampered with, at or after the first that its program gets wrong. To allow any equivocation by such a node would have hidden a bug in an honest restart.
