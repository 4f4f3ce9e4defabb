# S8: a join that nobody verified could change the balances

**The problem.** A review found it by reading. A join's proof is verified only if a result stands on it. But an estate, and the last resort, took a tape's *latest* roots.
So if all nodes colluded, one could join the last tape after its slot was proved, with a false proof and a commitment to any masks. A tag does not stop that, as the newcomer knows its weights and can choose the blinder.
Two first makers and that newcomer could then open any balances. The successor's first proof would verify, both audits would pass, and no bond would be at risk. It is older than [tags](../one-proof-a-slot.md), and format 1 has it too.

| option | why not |
| --- | --- |
| the audit of an ending venue verifies every join of that tape | the proof may have expired, a false one has no statement to be brought with, and format 1's auditor is pinned |
| keep the roots that a recorded slot proof used | one more copy of the roots in the ledger, for two more provers at most |
| **keep to the first makers' roots** | chosen |

**The fix.** The estate and the last resort use `StockItem::first_roots`. An estate of format 1 cannot change, as its hash is pinned. But its origin is the hash of the first makers' roots, so the successor tries the 29 crews of five or more, and keeps the one that fits.
If none fits then the tape's own proof was false, which format 1's audit reports.

**What it costs.** A seat that only joined the last tape cannot prove a successor's first slot. There are five first makers or more, so three are left with any two down. In the last resort a joiner's wrong share is named only beside three right ones.
`quillmark-1` kept the fault at first. Its patch now finds the first makers' roots in the same way. Having it refuse instead would have stranded a venue for which no successor can be founded. Release 5c40f285 itself still has the fault.

**Tests.** `a_successor_takes_no_commitment_from_a_join_that_no_result_stands_on` covers both formats, and the specimen's origin is found from its real roots. `a_node_that_joins_the_last_tape_with_a_false_commitment_cannot_change_the_final_balances` mounts it on the last resort, as far as the masks, with a tape that has no tag. With the latest roots, the cheat's masks are taken as true.

The patched `quillmark-1` builds, and a venue of it was carried over. `a_lived_in_venue_of_format_1_comes_through_whole` runs its last resort, and holds that to the daemons' balances. The test of the attack was ported once to a scratch copy of that patched source, with a hook for staged roots. It passed, and failed with the fix switched off. That copy is not kept, and the attack has not been mounted on processes.
