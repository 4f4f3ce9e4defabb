# H2c: a triple's saboteur could pass its blame to an honest member

**How it showed.** With four nodes left, of which one stalled each proof after its permit, a takeover lost three slots at the main job's prices, and five at full size. No answer was wrong, and no bond was touched.

**Cause.** A triple's job ended as soon as two members had said whom they waited for. If one was the saboteur, and it named both others, its wait excused it, and the member that had yet to speak was suspected alone.
So the next triple held the saboteur again.

**Fix.** Two are enough only if both blame the third alone. Otherwise the third has a quarter of a slot from the latest complaint (`is_explained` in `ledger/src/scheduling/deadlines.rs`).
The ledger keeps one more time for each job, so its state has another format.

**A fix that failed.** At first the quarter ran from the first complaint, and one complaint was enough. So a saboteur that spoke early ended the job before any honest member had waited long enough to speak.
And one honest member that was faster than the other two ended a job that would have delivered. A lone complaint counts only after four slots again:
`a_saboteur_that_complains_first_does_not_use_up_the_others_time_to_speak` and `a_triple_of_which_only_one_member_has_been_kept_waiting_may_still_deliver` fail without that.

**Left.** A member that gives up ends its triple's job at once, and whom it names is suspected. `a_saboteur_among_four_cannot_pass_its_blame_by_giving_up` is expected to fail. No bond rests on a suspicion.
No rule on those reports can always leave the saboteur out. It can instead send a malformed message to one member alone, which then gives up and names it. The ledger sees the same in both cases, and any three of the four nodes hold one of the two.

**Cost.** A saboteur that blames the others holds a slot up to 250 ms longer. A member that takes longer than that to answer can still be framed.

**Test.** `a_saboteur_among_four_cannot_pass_its_blame_to_the_member_that_has_yet_to_speak`. The two cases now lose no slot, and two.
