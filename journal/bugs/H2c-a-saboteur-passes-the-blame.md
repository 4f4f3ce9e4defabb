# H2c: a triple's saboteur could pass its blame to an honest member

**How it showed.** With four nodes left, of which one stalled each proof after its permit, a takeover lost three slots at the main job's prices, and five at full size. No answer was wrong, and no bond was touched.

**Cause.** A triple's job ended as soon as two members had said whom they waited for. If one was the saboteur, and it named both others, its wait excused it, and the member that had yet to speak was suspected alone.
So the next triple held the saboteur again.

**Fix.** Two are enough only if both blame the third alone. Otherwise the rest have a quarter of a slot from the first complaint (`is_explained` in `ledger/src/scheduling/deadlines.rs`).
That also ends a job of which only one member complains, which could stay open until its deadline. The ledger keeps one more time for each job, so its state has another format.

**Cost.** A saboteur that blames the others, or silences one, holds a slot up to 250 ms longer. A member that takes longer than that to answer can still be framed.

**Test.** `a_saboteur_among_four_cannot_pass_its_blame_to_the_member_that_has_yet_to_speak`. The two cases now lose no slot, and two.
