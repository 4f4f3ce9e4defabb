# A wrong vote that came early and bare went unpunished

**The problem.** A validator takes note of a vote that comes without its outcomes, since a liar may never send those. It skipped
that for a vote on an attempt that its ledger was not ready for, such as a run that follows one with no result. A whole vote was
parked until then, but a bare one was forgotten. So a node could sign a wrong result and keep its bond. No result was affected.
A review found it by reading, and `a_node_that_signs_a_wrong_result_is_slashed_though_it_does_so_early_and_keeps_the_outcomes` failed.

| option | |
| --- | --- |
| note every signed vote at once | a node could push its own lies out of the 1,024 that are kept, with votes on made-up attempts |
| **take a bare vote by the same path as a whole one** | chosen. It is parked and heard, and never tallied |

**What it costs.** Nothing that we could measure. The whole vote replaces the bare one, so a node's eight places go as far as before.
A vote that is still early after eight blocks is dropped, bare or whole.
