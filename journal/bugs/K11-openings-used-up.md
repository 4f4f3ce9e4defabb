# K11: three or four nodes stop after a few failed proofs (left in part)

**How it showed.** Of three nodes, one stalled each proof after its permit for 19 s, and was then sound. They never traded again, though the stock was full.

**Cause.** Each such proof wastes an opening of the tape of the balances, which has two to four to spare. A triple's candidate may not touch the reserve. The ledger gave the same triple one try after another,
for candidates and for the proof of the last result, so a few seconds of trouble used up all that there was.

**Fix.** A triple that has wasted openings twice since the last result gets no proof and no slot for 20 slots, and again after each further one (`is_resting` in `ledger/src/scheduling/crews.rs`).
Other triples go on meanwhile, and find the openings still there. A slot that is refused for this has the reason "fewer than three nodes answered".

**A fix that failed.** At first only candidates rested. The proof of the last result opens the same tape, and used it up in the background.

**Cost.** If the trouble ends just after the second failure, three nodes that are alone wait 20 slots where they might have traded. The rules change, and the scheduler has one more kind of mark.

**Left.** This only spreads the tries. Three nodes still stop until five are back if the trouble lasts through the try after the rest, some 25 s, or if only five nodes committed to the tape, which then has just two to spare.

No schedule can do better than spread them. Once an honest prover has sent its columns a corrupt one has seen them, whether or not the proof is finished. The next proof must draw other columns, or it would not be sound.
And the padding hides only so many. More padding moves the number, and slows every proof. A cure would be a job that moves the balances to a fresh commitment, has no deadline, and is taken up again on the same transcript until it is done.
That is a new kind of proof, and was not tried.

**Tests.** `three_nodes_trade_again_after_some_of_their_proofs_have_failed`. `three_nodes_trade_again_however_many_of_their_proofs_have_failed` is expected to fail.
