# H2: a triple that starts late loses three slots or more (open)

**How it shows.** `simulate --main-job 730039` and `--costs 740046` refuse three slots in a row at a takeover, where two are allowed. No answer is wrong.
At 1e32d61 so did `--sieges --main-job 719`, which a test holds. Later changes to other rules drew another run from that seed, which passes. That is no cure.

**Cause.** The first candidate's proof gives way to the runs behind it, misses its deadline, and takes them down with it. In 730039 the triple also holds a node that squanders openings.

**Fixes that failed.** None is in the tree.

| tried | 730039 | 740046 | elsewhere |
| --- | --- | --- | --- |
| do not run ahead while the first candidate has less time left than a triple takes | one slot | one slot | siege 719 fails, and 750139 is worse |
| the first candidate's proof keeps its priority if it starts after half the deadline | three: the second candidate's proof is now the late one | one slot | 719 passes |
| any candidate's proof does, after two fifths of the deadline | none | three | `--sieges --costs 750139` refuses eight slots in place of five |

A worker's priority is fixed when it starts. The next thing to try is to raise a proof's when its slot becomes the first.

**Test.** `a_triple_that_starts_late_does_not_lose_its_whole_chain` is expected to fail.
