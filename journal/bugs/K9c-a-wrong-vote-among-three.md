# K9c: a wrong vote in a triple kept the bond

**How it showed.** One of three nodes did a run honestly, and voted for other balances. The run was lost, and the node paid nothing.

**Cause.** A wrong result takes four witnesses, and a triple has two. The run was played again, as one that had stalled, but the inquiry kept its result to itself.

**Fix.** A node whose inquiry takes a run to its end signs the claim, and sends it to the validators. They compare it with the triple's votes, by [the rule that there was](L6a-a-wrong-result.md).

**Why no honest node pays.** Two liars can lead the third to sign a wrong result in good faith. But an inquiry ends with a claim only if all three seats confirmed its own last transcript, which covers the inputs and every word.
One of those seats has had no corrupt operator, and confirmed one transcript. An honest member votes only on a transcript that this seat confirmed. So either it signed the inquiry's claim, or the inquiry signs nothing.
A full crew and its inquiry both use only vouched words. The ledger takes no result for a job that is over, so the new votes settle nothing, and the nonces stay in. They hold only masked words, as the triple's own did.

**Tests.** `a_wrong_result_among_three_costs_the_bond`, which was expected to fail, and `an_inquiry_signs_no_result_against_those_whom_a_liar_misled`. `--cornered` draws it.

**Cost.** One vote from each node to each validator, for each run that is played again to its end.

**Two wrong votes among five** left three witnesses, and no alarm. A run of just five now waits for an inquiry as a triple's does, if it fails and at most two of its members gave up. The other two nodes are then the witnesses. The rule that convicts is the same.
`a_run_of_five_whose_votes_fall_short_is_played_again` was expected to fail, and `two_wrong_results_among_five_cost_both_bonds` is new. At first that passed without the fix, as the liars lied again in the triples that took the slot over. They now go away after one vote, and it fails without it. The cost is a rule: an honest run of five that ran out of time, or lost a member, can be played again too, once the stock is full and a sixth node answers. Until then, or for ten minutes, it keeps its tape and its epoch's keys.

**What is left.** A validator must still have the wrong vote: it keeps each seat's last 1,024, until it restarts.
Only operators of the run's own epoch count as its witnesses.
