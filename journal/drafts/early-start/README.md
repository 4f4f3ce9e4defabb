# Draft: start a run on seven equal receipts

Two patches on 93b53dad: the code with its tests, and the manual with the journal entry. Apply them with `git am`. The entry, `starting-before-the-seal.md`, has the argument, the figures and the costs.

The ledger **books** the next slot's attempt, and keeps it only after a seal of five. Nodes start when all seven have one table, and the lottery travels under a lock.

| round trip, ms | 20 | 40 | 80 |
| --- | ---: | ---: | ---: |
| the outcome comes sooner by, on virtual time | 60 | 69 | 102 |

On real processes that shared three busy cores, runs started about 130 ms sooner and **outcomes no sooner**. A deposit or a withdrawal takes one slot longer.

## Tested
The last rebase has not been compiled. These ran on the trees before it.
- The model passes, and fails with six equal receipts or a seal of four.
- The ledger's rules, the new tests of the node and the simulator, the self-test, `replay`, `other_builds` and clippy pass.
- The eleven other sweeps pass with `QUILLMARK_SCHEDULES=24`, and the new one with 40.
- The rest of the simulator's tests ran in parts, on three trees, and a few slow ones did not finish. The validator's tests, the node's older ones and the older model ran only on the first tree.
- One reading by somebody else found no break.

## Left
1. Run every test once. These have not passed in their present form:
   - `two_nodes_and_a_validator_cannot_get_an_honest_node_slashed_or_run_up_its_absences`: with `by_seals` it had 9 demands, and asks for 11. Only its second plan has that now.
   - `a_gap_within_the_tolerance_costs_nothing_though_it_begins_while_a_call_is_open` failed with and without the patches, and its plan has changed since.
2. Run the runbook, trading and capture tests, the clients' and auditors' tests, and `fuzz/`. Some may count on a transfer's slot.
3. Have somebody else attack it on a running venue, and read the restated tests. One has a longer fault: `three_nodes_trade_on_a_sheet_that_was_made_again_after_its_join_had_failed`.
4. See the simulator's test of two equivocating nodes fail with `EQUAL_RECEIPTS` at six. Only the model has been shown to.
5. Time it in turn with the old code on separate machines, and write `refusals.txt` again.
6. With the public pace, book only slots that trade: see `expects_full_run` in `scheduling/booking.rs`.
