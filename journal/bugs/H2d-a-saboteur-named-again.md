# H2d: a saboteur that two members had blamed was named again at once

**How it showed.** Once runs had two more rounds, siege 2695 refused four slots at one takeover. Two operators were being replaced, and two of the other five held up runs, so one triple in ten was sound. It was the fifth to be tried.

**Cause.** In the second triple, two members waited for node 2, which said that it waited for both. That left its two links suspect, but not the node. So the third triple held it again, with two other partners.
The search then ran into a second deadline. Two attempts that were cut short made triples seem slow, and two more slots were refused untried.

**Fix.** A member of a triple that blames both the others, who blame only it, is suspected alone too (`suspect_links` in `ledger/src/scheduling/deadlines.rs`).

**Cost.** Two corrupt members of a triple can have the third suspected in this way. That only orders the search, and no bond rests on it.

**Left.** Several bad triples in a row can still cost more than two slots: see H2 in the README's known issues.
**Under later rules siege 2695 refused four slots again,** in another way. Node 6 and an honest member both wait for node 3, which waits for node 6. So node 6 [passes its blame on](H2c-a-saboteur-passes-the-blame.md), and was in three triples in a row.
Each time only its link to another partner was suspect, and the stalled full crew had left more suspicion on others.

Now, if two members wait for each other and the third waits for one of them, the other is suspected alone if it has just been at the end of another such link (`named_again` in `ledger/src/scheduling/deadlines.rs`). The siege refuses one slot.
Its plan and check are unchanged, in `the_one_sound_triple_among_five_is_found_within_two_slots`. The rules change, but only from the second triple that stalls within a deadline.

At first either end was suspected. Two saboteurs that are late towards the same member then had that one suspected, and on the staged ledger five triples failed in place of four. Two that lie about whom they waited for can still do that.
Of the ten pairs of such saboteurs, two now cost a triple less, and none costs more. So this orders the search better, and bounds nothing: `the_one_sound_triple_among_five_is_found_in_time_whichever_two_hold_up_the_others` is expected to fail.

**The siege passed only by its draw.** When the simulator's random streams were split, the same plan lost 4 to 6 slots in three draws of ten, and on a later commit one draw lost nine.
The honest member that waits for the saboteur may not have spoken when the other two have, and is then the one suspected. Attempts that a deadline cuts short leave no suspicion at all. And a triple that is dragged out to 1.8 s a run has not failed, so it keeps the venue and loses every other slot.
No further rule was tried, as two had each mended one draw and bounded nothing. `the_one_sound_triple_among_five_is_found_within_two_slots` now tries up to 25 draws, and is expected to fail. It fails in earnest if any other promise breaks, or a slot is refused after the attack.

**With 28 rounds, three of the 25 draws of `a_takeover_among_five_costs_two_slots_at_most_though_seats_2_and_6_hold_up_the_others` lost 4, 8 and 9 slots.** In each, a triple was ended as soon as two members blamed the third, about 4 ms before that one would have named the saboteur.
It now has a 24th of its allowance, 42 ms, in which to speak. That is what a takeover from a member that is really silent costs more, or the wait for the next block. With twice that time the three draws lost 0, 0 and 1.
All 25 draws of `the_one_sound_triple_among_five_is_found_within_two_slots` then passed too, so it is an ordinary test. Its clients' leads changed at the same time, and we did not try the two apart.
A full crew's run still ends at the first complaint that leaves it under five. Our one try at waiting there used `have_all_reported`, which a stall does not set, so the run never ended and every draw failed.

**Tests.** `a_full_crew_that_stalls_is_not_tried_again_at_the_cost_of_the_slots_that_it_held_up`, unchanged, and `the_next_triple_leaves_out_a_member_that_blames_the_two_who_blame_it`.

**The first 25 draws** are kept as `a_takeover_among_five_costs_two_slots_at_most_though_seats_2_and_6_hold_up_the_others`. Draw 2701 fails without `named_again`. With clients' default leads, in place of the half slot that those plans have, draws 2706, 2712 and 2718 fail too.
The full crew's run then holds the slot for two seconds before the search begins. In all three the fourth triple holds the member that the first had outvoted, as a suspicion weighs only a third as much after two seconds. One that lasts for a deadline is the next thing to try.

**Later** both tests passed without `named_again`, draw 2701 too, though it still saves those two pairs a triple. They failed [without two rules that had seemed idle](../turning-rules-off.md#the-deletions-that-failed).
