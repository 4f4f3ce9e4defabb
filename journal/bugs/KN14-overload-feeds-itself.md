# KN14: overload feeds itself, and a node's memory had no bound

**Who found it, and how it showed.** Outside runs at full size on one 32-core machine. With no fault, slots were refused, and nodes took 8.6 to 15.7 GB. The kernel killed a node in two runs.

**Cause.** On saturated cores the ledger opens jobs faster than they finish, and a node began them all. A making that stalls is replayed by each maker, at 3 GB a time.

**Fix, in part.** A node has [a bound on its memory](../a-bound-on-memory.md), and background work waits for room. **The venue still does not recover** on such a machine. That needs the scheduler, for which there is [a draft](../drafts/overload-windows.md).

**Tests.** `slow_nodes_put_work_off_to_keep_within_their_memory_and_trade_again_once_they_are_quick` fails if the nodes are not given the bound. It reads their own reckoning, and `scripts/overload.py` reads the kernel's.
`slow_machines_lose_no_slot_to_one_nodes_pause_half_a_minute_after_their_stock_ran_out` is still expected to fail.
