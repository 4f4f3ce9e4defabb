# S10: `blackbox.py` ran out of stock beside three other venues

**How it showed.** Twice in CI, which refused the work for it. The stock ran out, and 11 and 3 slots were refused with no excuse. All 32 cores were 8% and 16% idle. A sweep ran beside the first, and only CI's other venues beside the second.

**Cause.** A venue counts as seven of the runner's cores, but nothing held it to those. The four tests that carry older formats over had been added, and start at the same moment as this one. We did not measure how much they take of 32 cores. Held to five, one takes three.

**We first suspected the program,** as it failed twice on five cores of a busy machine where f41fdff8 passed once. So both were run in turn on a quiet one, three times each:

| cores of its own | f41fdff8 passed | c977bba9 passed | idle |
| ---: | ---: | ---: | --- |
| 7 | 3 | 3 | 36 to 51% |
| 5 | 3 | 3 | 13 to 28% |
| 4 | 2 | 1 | 7 to 10% |

Each failure was `healthy at the end`. Processor time was 1.02 times the release's, within its range. User time was about 3% more, in eight pairs of nine. So **four cores are too few for either,** and the newer may be a little worse there.

**Fix.** The test runs with no other venue, and keeps to seven cores. Its faults, seed, stock and limits are as they were. We had first given it the whole machine, and a second reader found that weaker, and asked for this.

**What is left.** The program is unchanged: a venue whose cores are all busy still runs out of stock (C1b).

**Cost.** About three minutes of CI.
