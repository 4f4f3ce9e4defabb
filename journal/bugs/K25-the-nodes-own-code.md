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

**What is left.** A test shows only what it runs. These nodes salvage no proof, replay no making and take in no new operator, and the handover is a full crew's. Those were not tried.
No slashing can be undone: by the evidence alone, a node on a bad release is one that computes wrongly. `the_nodes_replay_a_making` is expected to fail.

**Tests.** `the_known_answers_run_the_nodes_own_code`, `a_build_whose_nodes_make_something_else_is_caught_by_nodes_alone` and `the_nodes_do_every_kind_of_job`.
