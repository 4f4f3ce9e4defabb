# KN14: overload feeds itself, and a node's memory had no bound

**Who found it, and how it showed.** Outside runs at full size on one 32-core machine. With no fault, slots were refused, and nodes took 8.6 to 15.7 GB. The kernel killed a node in two runs.

**Cause.** On saturated cores the ledger opened jobs faster than they finished, and a node began them all. Members then waited for each other, which was taken for a fault. So work was thrown away, done twice, and replayed by each maker, at 3 GB a time.

**Fix.** A node has [a bound on its memory](../a-bound-on-memory.md). Nodes tell the ledger what room they have and when they are short of cores, and [the scheduler goes by that](../riding-out-overload.md).

**Tests.** `slow_nodes_throw_no_work_away_and_have_their_stock_back_soon_after_their_cores`, in whose plan 31 jobs failed before the fix, and the rest of `sim/tests/venue/overload.rs` and `ledger/tests/rules/ceiling.rs`. `scripts/overload.py` tries it at full size.

**P56.** `slow_machines_lose_no_slot_to_one_nodes_pause_half_a_minute_after_their_stock_ran_out` now passes. Catching up alone did not do it, as we had expected: the pause ended seven makings that were under way. So a laboured job now outlasts a link that is down at one seal.
