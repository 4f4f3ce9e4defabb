# H2f: a member's ejection took its triple's chain with it

**How it showed.** `simulate --costs 164` refused slots 3, 5, 6 and 7, where two are allowed. No answer was wrong. The seed passed at 9c7e94b, when it drew another run.

**Cause.** Slot 3 was lost to a lie among five. The triple that took over held the liar, which now worked properly. The search for it began beside that triple's chain, and slowed it. It was ejected 25 ms after the triple had finished slot 5's proof,
and the three unproved slots fell, too late to be run again.

**Fix.** While a triple's chain has a slot that began with little time to spare, no search begins into a job that failed in the last nine slots (`next_inquiry` in `ledger/src/scheduling/background.rs`). A salvage does not wait.
In the seed the full crew is back before the liar is ejected, and slots 3 and 11 are refused.

**Not built.** To take a proof on the word of the two members that are left. A seat can be lost for silence too, so those two could both be corrupt.

**Cost.** On slow machines a liar keeps its bond for up to nine slots longer. The rules change.

**What it does not change.** A triple's chain needs all three members. One that is ejected on other evidence, or later, takes it down as its death would.

**Tests.** By 5c40f285 the seed drew another run, in which both liars were ejected before a triple took over, so its test showed nothing of this. It is still among the sweep's 500.
`the_ejection_of_a_triples_member_for_an_earlier_lie_costs_no_more_than_it_may` has a plan in which the triple does hold the liar. There the triple had time to spare, so the search began, and the ejection cost one more slot, which is within the two. `the_search_for_a_liar_waits_for_a_late_triples_chain` depends on no draw.
