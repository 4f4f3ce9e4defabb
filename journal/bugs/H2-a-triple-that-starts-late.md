# H2: a triple that starts late lost its whole chain

**How it showed.** `simulate --main-job 730039` and `--costs 740046` refused three slots in a row at a takeover, where two are allowed. No answer was wrong.
Siege 719 looked the same, and had [another cause](H2b-replaced-operators-still-heard.md). The search found [a third](H2c-a-saboteur-passes-the-blame.md).

**Cause.** A triple took over a slot with 2.7 s left, which is enough for a run and its proof. But it at once ran the slots behind, and began their proofs, and the ledger went on opening makings and inquiries.
The first proof missed its deadline, and took the whole chain down with it.

**Fix.** While the first candidate is one that a triple took over with less than one and a half times its usual time left, the ledger opens no background job, and no run whose slot has more time than that
(`is_rescuing` in `ledger/src/scheduling/slots.rs`). Neither seed now refuses a slot. It holds only for a slot's second or later attempt. Otherwise a triple that is always late would never catch up, nor see the tape made that ends a stall.

**Cost.** For those few seconds no stock is made and no old result is proved, and the slots behind get their results later. It changes the ledger's rules, which redraws every schedule.

**Fixes that failed.** None is in the tree.

| tried | 730039 | 740046 | elsewhere |
| --- | --- | --- | --- |
| do not run ahead while the first candidate has less time left than a triple takes | one slot | one slot | 750139 is worse |
| the first candidate's proof keeps its priority if it starts after half the deadline | three: the second candidate's proof is now the late one | one slot | |
| any candidate's proof does, after two fifths of the deadline | none | three | `--sieges --costs 750139` refuses eight slots in place of five |
| hold back the runs, as in the fix, and not the background | none | three | |
| hold them back less, and start an attempt with no margin | three | three | |

To raise a proof's priority when its slot becomes the first was not built. A background worker is a pool of nicer threads, and an unprivileged process cannot make a thread less nice again.

**A fixed sample,** before and after this fix, H2b, H2c, K11 and K5's: 24 sieges and 12 mixed schedules at the main job's prices, and 24 takeovers by four nodes with a saboteur, half of them at full size.
Four broke the promise before, and one does now. Three refuse fewer slots, and none refuses more.

**Left.** On machines where a triple needs half the deadline, a saboteur that shows itself only after the permit can still cost three slots. It is found 3.2 s after its triple started, and the next triple needs 2.4 s more. A bolder estimate of that time, with less work beside the triple, lost the same three.
Nor does anything bound the loss at two if several triples in a row hold a saboteur, as each uses up two of a slot's five seconds.

**Tests.** `a_triple_that_starts_late_does_not_lose_its_whole_chain` has both seeds. `a_saboteur_among_three_costs_two_slots_at_most_on_the_slowest_machines_too` is expected to fail.

**Seen again,** once a triple's permit waited for the validators to keep its state, and the circuit had changed. Plan 740046 loses slots 4 to 6 in four draws of five. The triple takes slot 4 with 2.64 s left, and its run takes 1.11 s.
Slot 5 then has too little time to wait, so its run and proof and slot 6's run go beside slot 4's proof, which is not done in the 1.53 s that are left. Which change tipped it was not isolated.

**The second fix.** In a rescue, the slots behind also wait if the first candidate's proof was opened with less than four thirds of the quickest recent proof's time left (`is_proof_tight`). That is judged once, by when the proof was opened. The test is unchanged.

| wait also if | 740046, slots lost in each draw | 730039 | `--sieges --costs 750139`, three draws | other tests of takeovers |
| --- | --- | --- | --- | --- |
| never | 3 in four draws of five | 0 | 6, 6, 6 | pass |
| the first slot has under 7/8 of a triple's usual time left | 1 or 2 | 0 or 1 | 7, 9, 7 | the saboteur's loses a third slot |
| it has under 3/2 of the quickest proof's time left | 1 or 2 | 1 | 6, 6, 6 | the saboteur's loses a third, and a split loses two |
| **its proof was opened with under 4/3 of that** | 0 to 2, in five draws | 0 | 6, 6, 6 | pass |

The first two grow true as time passes, so in the end they hold back every rescue's next slot. The cost of the third is that slot, when the proof would have been in time after all.
