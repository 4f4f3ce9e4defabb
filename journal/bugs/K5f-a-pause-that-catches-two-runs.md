# K5f: a pause that catches two runs, beside a liar, costs five slots (open)

**Found by** `a_triple_that_fails_behind_its_own_candidate_leaves_that_slot_to_another`, with format 3's changes. **That schedule refused no slot at 33911c61.** It now refuses 7, 9, 10, 13 and 14, and the first three break the bound of two. No answer is wrong.

**Cause.** At 33911c61 slot 3 had its result at 4.078 s, a millisecond before two nodes pause. It is now sealed 15 ms later, so the pause catches its run and slot 4's. The liar's triple then fails slot 3, and the sound triple begins it 2.1 s after its seal, against 1.4 s for the slot that was failed before. Slot 7's proof misses the deadline, and takes the chain behind it along.
We did not find which change moved the seal, nor whether the old code loses as much with an earlier pause. The scheduler's last change, 23c19a5e, is not the cause.

**No fix was tried.** The test has its plan and its checks as they were, and is marked as expected to fail with just those slots.

**Turned down.** A pause just after slot 3's result refuses nothing. A second reader judged that retiming to dodge the failure, and it no longer had a triple fail slot 5. So [K5e](K5e-two-seeds-that-got-worse.md)'s rule for seed 411 lacks this test until the bug is fixed.

The sweep with costs draws the same schedule as seed 411, and now expects just that finding of it.

**Three more of its 500 schedules have got worse.** Seeds 194, 249 and 364, all on the slowest machines, have one finding each of needless refusals. `refusals.txt` was empty, and now lists them as expected. Their cause was not looked into, and no second reader has seen either change to the sweep.
