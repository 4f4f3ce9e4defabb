# S6: two tests of collusion took a prompt proof for granted

**How it showed.** Once, in a whole run of the tests on cores that something else had saturated. One of the two venues refused 83 slots of 92, and the false proofs came late.

**Cause.** The venue did what it should both times, and nobody was paid. The tests were wrong.

- `a_false_proof_is_found_before_a_withdrawal_is_paid_and_halts_the_venue` gave the custodian's command at once, and wanted to hear that the proof is false. The command does not wait for ever. It said that there was no proof, and to pay nothing.
- `a_false_proof_halts_the_venue_though_its_nonces_are_kept_back` wanted three files of evidence, and found nine. The halt came more than a tolerance after the ledger had called for the nonces, so the six who kept them back had been fined for that.

**Fix.** The first waits until an audit of the archive finds the false proof, and checks that the venue has not halted for that. Then it asks all that it did. An audit of the running venue was tried first, and would not do: it brings the proof to the validators itself.
The second still wants exactly three files that show a false proof, and three bonds lost. Any other file must show that the nonces of that very slot were kept back. In the first test there may be no other.

**Test.** Those two. The second was also run with the auditor stopped until the fines had come, which gave seven such files beside the three.

**Cost.** A few seconds. The first test's command no longer starts while the proof is on its way. In `nobody_is_paid_after_a_result_that_is_never_proved_until_a_person_accepts_the_gap` it still does.
