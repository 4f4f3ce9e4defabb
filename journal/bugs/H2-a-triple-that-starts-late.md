# H2: a triple that starts late loses three slots or more (open)

**How it shows.** `simulate --main-job 730039` and `--costs 740046` refuse three slots in a row at a takeover, where two are allowed. No answer is wrong.
So does `--sieges --main-job 719`, **which a test held, and which passed at f2952bd.** It failed at 1e32d61, passed at aada3da, and fails now. In the run that passes, two operators have left before slot 2 is run, and in the one that fails, just after.

**Cause.** The first candidate's proof gives way to the runs behind it, misses its deadline, and takes them down with it. In 730039 the triple also holds a node that squanders openings.

**Fixes that failed.** None is in the tree.

| tried | 730039 | 740046 | elsewhere |
| --- | --- | --- | --- |
| do not run ahead while the first candidate has less time left than a triple takes | one slot | one slot | 750139 is worse. Siege 719 failed. Tried again on the present rules, it still loses slots 2 to 4 and then two more, though the check no longer objects |
| the first candidate's proof keeps its priority if it starts after half the deadline | three: the second candidate's proof is now the late one | one slot | siege 719 still loses three |
| any candidate's proof does, after two fifths of the deadline | none | three | `--sieges --costs 750139` refuses eight slots in place of five |

**Siege 719 may have another cause.** Its proof dies as the saboteur stalls it, and stays open until the deadline though a member has complained. Since 5a8f6ea, `is_overdue` waits longer when only one member has.
Whether the old wait would save the third slot has not been tried. If so, this is a new bug.

A worker's priority is fixed when it starts. The next thing to try is to raise a proof's when its slot becomes the first.

**Tests.** `a_triple_that_starts_late_does_not_lose_its_whole_chain` is expected to fail. So is `a_saboteur_among_three_costs_no_more_than_it_may`, which has siege 719 with the plan and the check that it had.
