# K29: the check counted on two nodes that nobody could give their keys

**How it showed.** In `simulate 245` two nodes start at 1 s without their keys, and three others pause 65 ms later. Slots 2 to 6 are refused, though four nodes are up. No answer is wrong.
The check used to excuse any slot of a small stock that was never tried, and [no longer does](K28-loose-checks.md).

**Cause.** The latecomers have read the ledger and ask for their keys 70 ms after their start. Only nodes 0 and 2 can answer, and neither holds the key of the pair that they make up.

**Why the system cannot be mended.** That key is all that hides every order from those two. If they and two empty machines could run a slot, they could read it alone. A faster start would only move the moment at which the three must pause.
So the check was wrong to count a node as sound from its start, whoever was there to give it its keys.

**The check now** counts a latecomer from the first moment at which three of the others stay sound for 100 ms (`keys_are_to_be_had` in `sim/src/promises/liveness.rs`). That goes by the plan alone, so a node that is slow to ask gains nothing.
It differs from the old one only if three of the other five are struck within 100 ms of the start. The seed's plan is unchanged, and it is no longer pinned.

**Tests.** `nodes_that_start_late_join_in_as_soon_as_three_others_can_give_them_their_keys` is the seed. In `refusals_for_want_of_nodes_that_started_late_and_could_have_had_their_keys` the three pause at 100 ms, and planted refusals are caught.

**A second reader** agrees that the old check asked for what must be impossible, and finds the new one as strict wherever the keys can be had. A latecomer counts from the very start of the 100 ms, and a fault of the ledger or a relay does not put that off.
It is looser in two corners. Three of the others count as unable to give keys whatever has struck them, though one that is only slow might. And the wait is judged as an outage, which excuses refusals for thirty seconds after it,
so in seed 245 it is the test's own count of receipts that holds the latecomers to their return.
