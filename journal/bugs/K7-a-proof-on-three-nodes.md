# K7: two corrupt provers and one lost disk lost a slot's proof

**How it showed.** In the simulator, with the three provers' disks wiped, no node had the proofs that they had made. No withdrawal is paid past such a gap.

**Cause.** Only its provers kept a slot's proof until an archive came for it.

**Fix.** Every node keeps every proof (`node/src/copies.rs`). Fetching it once it is recorded would have left a gap, so each prover sends it to its share of the other four before it reports. A node
checks it against the ledger's hash, and fetches it if it was sent none, or a wrong one.

**Tests.** `a_slots_proof_outlasts_all_three_of_its_provers_from_the_moment_that_it_is_recorded`, and `a_node_fetches_a_slots_proof_that_no_prover_has_sent_it`.

**Cost.** Four more copies of each slot's proof on the wire: two from one prover, and one from each of the others. Each is about 5 MB at 40,000 traders, which has not been measured there. Every node's disk holds as much as a prover's did.
With [the marks](V5-nodes-on-another-history.md), the writes make the simulator's dearest runs half a per cent slower, so [a few more of its seeds refuse a slot](../../docs/testing.md).

**What is left.** Withholding a proof still costs no bond, but two nodes achieve nothing by it. The sending is not acknowledged, as three nodes must be able to finish alone.
