# R1: what a triple had traded was only on its three disks

**How it showed.** A tester of the nodes and the ledger found it, with real processes. Four nodes were killed, and the other three filled an order.
- Everything then stopped. The last resort refused the shares of the four, though no disk was lost: "none of these operators has the last state on its disk".
- Or the three lost their `data/`, and all seven were started. Four had kept their keys, which the runbook said was enough. Every slot was refused, and the last resort failed with all seven shares.

**Cause.** A full crew's result takes five votes, so that any three nodes include one with the new state. A triple's takes three, and its masked state went nowhere else. The ledger has only the hash.

**State.** Open. The runbook now says which disks must be kept.

**Test.** `the_balances_outlast_the_disks_of_a_triple_that_has_traded_alone` is expected to fail.
