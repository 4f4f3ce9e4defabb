# H2d: a saboteur that two members had blamed was named again at once

**How it showed.** Once runs had two more rounds, siege 2695 refused four slots at one takeover. Two operators were being replaced, and two of the other five held up runs, so one triple in ten was sound. It was the fifth to be tried.

**Cause.** In the second triple, two members waited for node 2, which said that it waited for both. That left its two links suspect, but not the node. So the third triple held it again, with two other partners.
The search then ran into a second deadline. Two attempts that were cut short made triples seem slow, and two more slots were refused untried.

**Fix.** A member of a triple that blames both the others, who blame only it, is suspected alone too (`suspect_links` in `ledger/src/scheduling/deadlines.rs`).

**Cost.** Two corrupt members of a triple can have the third suspected in this way. That only orders the search, and no bond rests on it.

**Left.** Several bad triples in a row can still cost more than two slots: see H2 in the README's known issues.
**Under later rules siege 2695 refuses four slots again,** in another way. Node 6 and an honest member both wait for node 3, which waits for node 6. So node 6 [passes its blame on](H2c-a-saboteur-passes-the-blame.md), and is in three triples in a row.
No fix was tried for that run. Its plan and check are unchanged, in `the_one_sound_triple_among_five_is_found_within_two_slots`, which is expected to fail.

**Tests.** `a_full_crew_that_stalls_is_not_tried_again_at_the_cost_of_the_slots_that_it_held_up`, unchanged, and `the_next_triple_leaves_out_a_member_that_blames_the_two_who_blame_it`.
