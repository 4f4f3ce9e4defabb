# K13: a hostile validator had never been tried against the real consensus

The simulator's consensus is a model. These now run against commonware's engine, each while honest validators restart, and each ends with the hostile one falling silent, so that all three others are needed.

| the hostile one | test |
| --- | --- |
| withholds its votes, or the blocks that it proposes, and answers no request for an old block | `one_that_withholds_its_votes_is_outlasted`, `one_that_withholds_its_blocks_is_outlasted` |
| runs twice, for different peers, and so proposes and votes for two blocks in a view | `one_that_equivocates_is_outlasted` |
| floods every channel with votes, blocks, questions and noise | `one_that_floods_is_outlasted` |
| proposes only unsound blocks | `one_whose_blocks_are_all_unsound_is_outlasted` |
| fills its blocks with 4 MB and 16 MB of junk, on real sockets and disks | `blocks_that_are_full_of_junk_keep_no_validator_from_coming_back` |

The first five are in `validator/src/consensus/tests/hostility.rs`, on virtual time. They ask for three blocks in every round of four views, and that the timeouts do not grow.
None found a new fault. [V1](V1-a-run-without-finalizations.md) is the one that was found this way before.

**What is left.** A leader that withholds its block still costs 500 ms in each of its turns, and is not skipped. A validator that loses its disk while the hostile one
withholds its votes stays out, and the ledger with it: that is two faults.
`one_that_withholds_its_blocks_is_soon_skipped` shows the first, and is expected to fail: 19 blocks in 4 s, and not 75. `a_disk_that_is_lost_while_one_withholds_its_votes_stalls_the_ledger_only_for_that_long` holds the second.
Skipping it was not tried, as it would leave the bound where it is. The leader would send each block just before the timeout instead, as an honest one on a slow link does,
and voters that gave up on such leaders sooner would bring back [V2](V2-fixed-timeouts.md).
Virtual time does not count what a flood costs the processor, and junk was not measured at full size.
