# R1a: a lone triple's proofs were on only three disks

**Who found it.** It was what [R1](R1-a-state-on-three-disks.md) left. If the three lost their disks before an archive came, those results could never be verified.

**Cause.** Provers send copies only to the other four nodes, which are down.

**Fix.** Each prover of a candidate, or one with under five nodes in reach, also sends the proof to two validators of four, before it reports. A validator writes the one that the ledger then names, and keeps it until the archives have it. An archive asks the validators for a proof that no node or archive gives.

**Not chosen.** Holding the report until a quorum has the proof on disk. That wait would come after the permit, so slow validators would spend openings, and a few such failures stop a triple for good.

**Tests.** `the_proof_that_the_ledger_names_is_kept_over_a_restart_and_served_until_the_archives_have_it` and `a_proof_that_only_a_validator_has_is_fetched_from_there`. The simulator runs with `no_archive`, so no test there has the node's part.

**On real processes** three nodes traded while the archive was away, and lost their disks. The first version sent only candidates' proofs, and two results stayed unverified (2 runs of 2). With every proof sent while under five are in reach, the whole record verified (one run).

**Cost,** reckoned for 40,000 traders, and only while a triple runs slots: 11 MB a slot from each member, and 5.4 MB a slot on each validator's disk until ten minutes after it is archived.

**What is left.** The verdict does not wait for the copies. Three disks that are lost while a proof is on its way still take it with them.
By reading, a copy is also sent only once, so validators that all restart just then never get it.

A fix is possible, and **has not been tried**. A validator would write an offer before the ledger names it, and sign for it as for a state. A prover would send it again until two had, and only then report.
It must bound what a corrupt node can have written. It would put a second write into each slot of a triple, after the permit, and would stop a triple that reaches only one validator unless they passed the proof on. The simulator must run with archives to show either cost.
