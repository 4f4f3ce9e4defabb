# K5e: two priced schedules got worse, and were listed with no reason

**How it showed.** When provers began to take turns, `--costs 249` refused four slots where two are allowed, and 364 went from two findings to five. We listed both, and guessed that the turn handed a proof to a node that had just come back.

**That guess was wrong.** Both seeds have runs of 800 ms, so a small change of timing decides whether they meet a flaw that was already there. These are the slots refused in six other draws of each (`REDRAW=1` to 6), with runs of 32 rounds.

| | 249 | 364 |
| --- | --- | --- |
| as it was | 2, 2, 2, **4**, 2, 2 | **5**, 2, 2, 2, 3, 2 |
| the same three prove every slot | 2 in each | **5**, **5**, 2, 4, 3, 2 |
| the first fix | 2 in each | |
| the second | | 3, 2, 2, 2, 3, 2 |
| the third | | 3, 2, 4, 2, 3, 2 |

So the turn helps 364, if anything. It may cost 249 a little, as disputes then put several proofs on one triple. Counting a triple's open proofs against it changed neither seed as drawn.

1. **249: makings beside a late triple.** A triple began slot 7 with under three seconds left. Two nodes had just come back, so three tapes and nine sheets were opened on two of its members, and its proof missed the deadline.
   [H2e's rule](H2e-a-triple-that-is-behind.md) held such work back only if the full crew had not stalled, and here it had. It now holds for any late triple, but for one tape at a time, which ends the stall. H2e had tried that, and it cost seed 164 two slots. It no longer does.
2. **364: a run that could not finish.** Slot 20's run was opened behind 19's, which then took two seconds. That left it 1.1 s, where no run had lately taken under 1.3. It ran until its deadline, and slots 21 and 22 were refused untried.
   A full crew's run is now given up as it gets its state, if it has less time than the quickest of the last three. No draw then lost three slots in a row.
3. **364: sheets made four times over.** One member of the only five was a slot late with a sheet. So all that crew's makings were doubtful, and were opened again on the same crew, until the window was full. A crew that has no alternative is now counted on.
   That saved no slot here. It is kept because it only removes work, just when there is too much.

**Now.** With those, and that day's shorter runs, 89, 194, 249 and 364 pass as drawn. So do 8 to 149. Most of that is likely the shorter runs: we did not separate them. In the end six other draws of 249 passed too, and four of six of 364 had one to three findings. So [K5](K5-machines-with-no-slack.md) stays open, with `five_slow_nodes_on_a_lossy_network_lose_no_more_slots_than_they_must`.

**Cost.** Beside a late triple and a stalled crew, stock and old proofs wait longer. A run that is given up might have been quicker than the last three.

**Tests,** on the staged ledger: `only_the_tape_that_ends_a_stall_is_made_beside_a_late_triple`, `a_run_that_the_one_before_leaves_too_little_time_is_given_up_at_once` and `the_only_crew_is_not_given_its_work_twice_for_being_late_with_it`.

## Seed 411
The next sweep had none of the known class, and this one, with runs of 500 ms. A member of a triple lied in slot 5's proof while slot 4 was still a candidate. Only the same three may follow a candidate, so they were given slot 5 again, and the sound triple began it a second too late.
That lost three slots, and three more for the tapes that it burnt. A triple now gets no second try behind its own candidate if a fourth node could prove. The slot waited 0.4 s for the verdict, and none was refused.
If the first failure was an accident, that wait is the cost. The test is `a_triple_that_fails_behind_its_own_candidate_leaves_that_slot_to_another`.
