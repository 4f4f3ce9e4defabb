# Core 2: a node with an empty disk was healthy long before it had the stock

**Who found it, and how it showed.** Outside testing of the core servers. Each node in turn was started with an empty disk, once all were healthy. That took 2 to 6 s each, when the node had a few of some 390 proofs. After the seventh, the venue filled orders on stock whose proofs existed nowhere.

**Cause.** Health meant that blocks came and nobody had complained. What it knew of the stock was whom the ledger lists as makers. And a run needed a tape's words, but not its proof.

**Fix.**
- The node's core has a fixed list of duties (`health.rs`), and `/health` names each that is unmet. A whole disk starts unknown, is shown by holding the files against the ledger, and goes stale after a deadline. The keys of every epoch in use must be on disk too.
- A node votes only once the proofs of the run's tape and sheet are on its own disk. If no peer supplies them, it reports that it is unable.
- Proofs are fetched beside the tapes, at any time. A tape waits at most a slot for a pause between runs.

**Wrong guess.** We first left the fetching alone. It took one file at a time, only between runs, so nodes 20 ms apart took 160 s to be healthy, and with runs of over three quarters of a slot they would never have been. A tape's proof is 17 KB, and needs no pause.
We also first counted the proofs of spent stock. Failed runs keep that on the ledger for minutes, so nodes stayed unhealthy after a rotation had replaced all that was lost.

**Tests,** in `sim/tests/venue/health.rs`: `changing_every_nodes_disk_in_turn_as_soon_as_all_are_healthy_loses_no_stock`, `no_result_stands_on_stock_whose_proof_is_lost_and_a_new_epoch_replaces_it` and `a_node_fetches_the_stock_though_runs_leave_no_pause`. They were not run without the fix.

**The script that found it has not passed yet.** Three runs were on cores that other work saturated. In each the stock ran out, so `status --check` did not pass. Two ended with no result, and we stopped the third. In two, the first node was healthy after 84 and 88 s, with its tapes.
We take the load for the cause, but ran no control, so the fix is not ruled out. Run it on a quiet machine, and allow it a quarter of an hour.

**Cost.** A node is unhealthy for as long as it fetches. A slot whose sheet's proof is lost is refused, and its attempts use up tapes, as the scheduler does not know to pass such stock over. That needs a ledger rule.

**Left.** The states that a halt could go back to are not fetched, as the ledger does not keep their hashes. So changing all seven disks within `challenge_slots` loses some. A file counts as held until it is read, though it may be damaged.
