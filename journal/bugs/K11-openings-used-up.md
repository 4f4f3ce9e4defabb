# K11: three or four nodes stop after a few failed proofs (left in part)

**How it showed.** Of three nodes, one stalled each proof after its permit for 19 s, and was then sound. They never traded again, though the stock was full.

**Cause.** Each such proof wastes an opening of the tape of the balances, which has two to four to spare. A triple's candidate may not touch the reserve. The ledger gave the same triple one try after another,
for candidates and for the proof of the last result, so a few seconds of trouble used up all that there was.

**Fix.** A triple that has wasted openings twice since the last result gets no proof and no slot for 20 slots, and again after each further one (`is_resting` in `ledger/src/scheduling/crews.rs`).
Other triples go on meanwhile, and find the openings still there.

After its rest a triple is **on trial** (`on_trial` in `ledger/src/scheduling/slots.rs`). Only the proof of a chain's first slot opens the tape of the balances. So that proof's permit waits until the triple has proved a later slot of the chain,
which opens only tapes that are thrown away if it fails. Nor is such a triple given the proof of the last result, if that would take the last opening to spare. A triple in trouble can then try for as long as the stock lasts. There is no trial while five nodes reach each other.

A slot that a resting triple leaves, or at which the only triples have failed, was said to have had too few nodes. It now has a reason of its own: "three nodes answered, but their work has lately failed".

**A fix that failed.** At first only candidates rested. The proof of the last result opens the same tape, and used it up in the background.

**Cost.** If the trouble ends just after the second failure, three nodes that are alone wait 20 slots where they might have traded. The first result after a rest comes a slot later, so [a slow triple has no trial](K11b-a-trial-that-never-ends.md). The rules change, the scheduler has one more kind of mark, and a refusal has one more reason, which is a change of format.

**Left.** If only five nodes committed to the tape, it has just two to spare, and both are gone before the triple rests. Four nodes have four triples, and each may waste one before any rests. A corrupt member can also pass the trial, and then stall the first proof. Three nodes then stop until five are back.

No schedule can stop that member. Once an honest prover has sent its columns a corrupt one has seen them, whether or not the proof is finished. The next proof must draw other columns, or it would not be sound.
And the padding hides only so many. More padding moves the number, and slows every proof. A cure would be a job that moves the balances to a fresh commitment, has no deadline, and is taken up again on the same transcript until it is done.
That is a new kind of proof, and was not tried.

**Tests.** `three_nodes_trade_again_after_some_of_their_proofs_have_failed`, `three_nodes_trade_again_however_many_of_their_proofs_have_failed`, `a_triple_that_has_rested_wastes_no_more_openings_of_the_balances_until_it_has_proved_something`,
`a_full_crew_does_not_wait_for_a_triple_to_prove_a_later_slot` and `a_slot_that_a_resting_triple_leaves_is_not_said_to_have_had_too_few_nodes`. `three_nodes_trade_again_after_failed_proofs_on_a_tape_that_only_five_made`,
`four_nodes_trade_again_after_the_proofs_of_all_their_triples_have_failed` and `three_nodes_trade_again_after_one_of_them_has_spoilt_only_first_proofs` are expected to fail.
