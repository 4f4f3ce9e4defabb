# O6a: an honest node was fined for gaps of 5 s that recurred

**How it showed.** A node that was down for 5 s and up for 3, again and again, lost a tenth after 361 s. `verify` said that it "was silent for longer than the tolerance", which it never was.

**Cause.** The slots that an away notice excused were absences, and more than 300 in 600 were fined. Two more paths to the same harm were found on the way:
- A call aged whether or not its node was there. One that was still at work on the answer after 4 s, and was then paused for 9, was fined for not answering.
- A node that is not ready stayed a whole slot behind with its receipts, which used up the slack of its tolerance. And a node that took over a tolerance to catch up after its away notice was silent.

**Fix.** Only a gap is fined without the node's own word that it is there (`accountability/attendance.rs`).
- Absences cost nothing. They are still counted, now with the last of a gap that was fined, and `status` shows them.
- A call is silence only if the node was in every seal until it fell due. Otherwise it lapses, as an absence.
- The fine for quitting runs is now for not resting: see [K24](K24-absences-run-up.md).
- A node that is not ready stays half a slot behind. One that is catching up renews its away notice each half tolerance.
- `verify` names the three kinds of silence apart. It also no longer says of two receipts with the same packets that they list different ones.

**What it cost.** A node that sends only away notices, one in each tolerance, now pays nothing. So does one in a crash loop, and nothing tells them apart. One that gave only late receipts was free before.
A node that misses one seal in twelve may leave its calls unanswered, at the price of saying "I have none". `Bulletin::Absent` has a third field.

**Tests.** `gaps_under_the_tolerance_cost_nothing_however_often_they_come` and `a_call_on_a_node_that_misses_a_seal_before_it_falls_due_ends_as_an_absence` in the ledger's rules;
`a_gap_within_the_tolerance_costs_nothing_though_it_begins_while_a_call_is_open` and the schedules of `Plan::flickering` in the simulator; `a_node_that_takes_three_tolerances_to_catch_up_is_not_silent_meanwhile` and
`a_node_that_cannot_get_the_state_has_its_whole_tolerance_too` in the node's; `what_a_dossier_says_is_true_of_its_offence`. The tests that had a node fined for away notices now have one quit runs.

**What is left.** `a_node_that_sends_only_away_notices_pays_in_the_end` and `a_node_that_sends_only_late_receipts_pays_in_the_end` are expected to fail. An honest node whose every gap is under the tolerance can put the very same
on the ledger, so no rule that reads the ledger can fine the one and spare the other.
