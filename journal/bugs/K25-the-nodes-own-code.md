# K25: the known answers missed the node's own code

**How it showed.** By reading. The self-test ran the ledger and the engine, and nothing of what lies between: which accounts, keys, masks and inputs a node gives each job. A release that changed
only that would pass, send wrong shares, and cost its operator the whole bond.

**Cause.** To run that code takes whole nodes, and an answer that depended on their timing would lock out harmless releases.

**Fix.** A tenth answer (`selftest/src/node.rs`). Seven real nodes take over the recorded run once it has its keys, make the stock, run two slots and prove them. They go in lockstep, and the answer takes only the
products and claims that they give the ledger. Only nodes work it out.

**What it cost.** A node's self-test takes 1.5 s of a core, where it took 0.5 s, and `genesis` a second more. That would have made [a slow start](O6b-a-slow-start.md) worse at each upgrade, so the test can now be taken beforehand.
A release that makes a node a tenth of a second slower to start or report a job may number the jobs otherwise,
and is then refused though it is harmless.

**At first they did no join, rerun, inquiry or triple's run,** and no maker sent. Now the makers send, and three mishaps are staged. A node misses the first seal, and joins what is made without it. The first proof is said to be spoilt and its
words lost, so it is looked into, and its run is done again. Only three nodes are in the second seal. That last saves the making of a tape and a sheet, so the whole takes about a twentieth longer than before.

**That lost the commonest job of all,** as a second reader found: a full crew's run from another slot's balances. The changed `the_nodes_do_every_kind_of_job` asked more than the old one, but not that. Now there are three slots, the triple's is the last,
and the test asks for a run from a parent in each mode. It fails with two. It took 4.4 and 4.5 s of a busy core, against 4.5 and 3.8 s with two.

**Nor did they go through a change of epoch.** Now they make their keys themselves, and the custodian asks for a new epoch as soon as the venue opens. There are four slots: two in the first epoch, the handover, and a triple's under the new keys.
Their stock is two slots, where it was four, and that pays for most of it: `node --self-test` takes 2.0 s of a core, against 1.8 s, in five runs of each side by side. `the_nodes_go_through_a_change_of_epoch` was expected to fail, and now also asks which epoch ran and proved each slot.
The `node` answer has changed. It now follows from the nodes' own dealings, so a release that draws those otherwise is refused, though it is harmless.

**Nor did they salvage a proof, replay a making or take in a new operator,** and the handover was always a full crew's. The outside list of known bugs counted that as a broken promise. Now there are two scenes.
In the first, a tape and a sheet are also said to be spoilt, so one is replayed from its seeds and the other is played again, and triples run both of the new epoch's slots.
In the second, the first seat gets a new operator. A proof fails twice, so it is guarded and then salvaged, and the newcomer is in the full crew of the handover.
Sealing the first three nodes gave no triple, as the mishaps had put them in dispute. So each triple is tried on a copy of the ledger. No triple with the newcomer in it could run the handover, which is why it has the full crew's.

**Six of the nine kinds of evidence were never judged,** among them a validator's replay of a tape. A release that was wrong there could have convicted an honest node. An eleventh answer, `evidence`, now finds and judges the four kinds that take computation, against a liar and against honest makers.
Validators and auditors work it out too. The ledger's recorded run has the other five. No honest prover can be made to break a pledge, so that charge is a fixed sample.

The answers have changed, as part of format 3. A node's self-test, and `genesis`, play two scenes where they played one, so they take roughly twice as long. That was not timed.

**Nor did they salvage a join, play a run again or use a spare sheet.** A third scene has an outage, after which a triple runs a slot on a spare sheet. Its proof is said to be spoilt, so five play the run again, and then run and prove the slot.
Other fives are then sealed in turn, until no three of those present can prove a result. That takes guarded joins, of which one fails and is salvaged. Three fives in turn never needed a join, as the scheduler found a tape that fitted.
On a busy machine `node --self-test` took 8.4, 7.8 and 6.7 s of a core, against 4.2, 4.9 and 3.7 s, run alternately.
`the_nodes_salvage_a_join` was expected to fail. See also `the_nodes_play_a_run_again_and_prove_a_slot_on_a_spare_sheet`.

**What is left.** A test shows only what it runs. A false column is judged only in an ordinary proof, and not after a salvage.
No slashing can be undone: by the evidence alone, a node on a bad release is one that computes wrongly.

**Tests.** `the_known_answers_run_the_nodes_own_code`, `a_build_whose_nodes_make_something_else_is_caught_by_nodes_alone`, `every_kind_of_evidence_convicts_here_or_in_the_recorded_run`, and those in `selftest/src/node.rs`.
Of those, `the_nodes_replay_a_making` was expected to fail.

The second scene made a build with other exchange keys panic, where it should name both versions. `a_build_with_any_one_label_changed_refuses_to_join_and_names_both_versions` found that. A panic in the scenes now counts as a different answer.
