# R1a: a lone triple's proofs were on only three disks

**Who found it.** It was what [R1](R1-a-state-on-three-disks.md) left. If the three lost their disks before an archive came, those results could never be verified.

**Cause.** Provers send copies only to the other four nodes, which are down.

**Fix.** Each prover of a candidate, or one with under five nodes in reach, also sends the proof to two validators of four, before it reports. A validator writes the one that the ledger then names, and keeps it until the archives have it. An archive asks the validators for a proof that no node or archive gives.

**Not chosen at first.** Holding the report until a quorum has the proof on disk. That wait would come after the permit, so slow validators would spend openings, and a few such failures stop a triple for good.

**Tests.** `the_proof_that_the_ledger_names_is_kept_over_a_restart_and_served_until_the_archives_have_it` and `a_proof_that_only_a_validator_has_is_fetched_from_there`.

**On real processes** three nodes traded while the archive was away, and lost their disks. The first version sent only candidates' proofs, and two results stayed unverified (2 runs of 2). With every proof sent while under five are in reach, the whole record verified (one run).

**Cost,** reckoned for 40,000 traders, and only while a triple runs slots: 11 MB a slot from each member, and 5.4 MB a slot on each validator's disk until ten minutes after it is archived.

## The report waits for a validator
The verdict did not wait for the copies, so three disks that were lost while a proof was on its way took it with them. A copy was also sent only once.

Now a validator answers each copy with `Lodged`, and a prover reports only after one such answer. The ledger needs all three reports, so with honest provers at least two validators hold the proof when it is recorded. After a third of a slot a prover tries the other validators, and it sends again on each new link.

`a_lone_triples_proof_outlasts_its_disks_from_the_moment_that_it_is_recorded` failed before, with a proof that takes 50 ms. `a_triple_that_reaches_only_one_validator_leaves_its_proofs_there_and_loses_no_slot` shows the second try. For these the simulator has `proof_travel_ms`.

**Options,** in the simulator, with the main job's costs and three nodes alone for 18 slots. The figures are the median wait for a result, in ms. None refused a slot, with a validator paused or without. The answer did not yet wake the node, so each may be up to a heartbeat too long.

| a proof's travel, ms | 90 | 300 | 600 | 1,200 |
| --- | --- | --- | --- | --- |
| no wait | 1,551 | 1,551 | 1,551 | 1,551 |
| a wait of a third of a slot at most | 1,653 | 1,890 | 1,862 | 1,862 |
| a wait until the answer (chosen) | 1,653 | 1,871 | 2,155 | 2,785 |

We had guessed that any wait after the permit would spend openings. It does so only if one prover is two thirds of a slot later than another. At full size that takes a link under about 130 Mb/s, by reckoning, and a node needs 1 Gb/s. That case was not run. The bounded wait would have left the loss on just such links.
With a validator killed every two seconds, in turn, three seeds refused no slot at 90 or 600 ms.

**That reckoning was wrong.** Outside testing then slowed every validator's link, on real processes, with slots of two seconds and proofs of 735 kB.

| results, of the slots | at 8.8 Mbit/s | at 3.7 Mbit/s | once the links had healed |
| --- | --- | --- | --- |
| before the wait, one run | 6 of 6 | 11 of 12 | at once |
| with it, two runs | 4 of 6 | 1 of 12 | none in 12 slots. It traded again with more nodes |

A third run, on 7c7e5509, stopped too. After only six slots at 3.7 Mbit/s it came back by itself. By reading, a slot's deadline ends the job after its permit, which spends an opening, and a few of those are K11. The second pair of copies also doubles the load on a slow link. The simulator's proofs do not share a link, so it showed neither.
We kept the wait, as the bounded one loses proofs on just those links, and a stop loses nothing. Sending the second pair only for a link that is down would lower the cost, and was not tried. No test shows the stop.

**What is left.** A validator answers from memory, and writes only what the ledger names, which bounds what a corrupt node can have written. So the proof is lost if those that have it restart in between, and the three disks go too. An answer from disk would put a second write into each of a triple's slots, and [slow disks already cost it slots](R1-a-state-on-three-disks.md).
By reading, a validator with `no_archive` answers too, and keeps nothing.

That wait has since been [replaced](../proofs-wait-for-validators.md), which ends both.
