# K13: a hostile validator had never been tried against the real consensus

The simulator's consensus is a model. These now run against commonware's engine, each while honest validators restart, and each ends with the hostile one falling silent, so that all three others are needed.

| the hostile one | test |
| --- | --- |
| withholds its votes, or the blocks that it proposes, and answers no request for an old block | `a_validator_that_withholds_its_votes_is_outlasted`, `a_validator_that_withholds_its_blocks_is_outlasted` |
| runs twice, for different peers, and so proposes and votes for two blocks in a view | `a_validator_that_equivocates_is_outlasted` |
| floods every channel with votes, blocks, questions and noise | `a_validator_that_floods_is_outlasted` |
| proposes only unsound blocks | `a_validator_whose_blocks_are_all_unsound_is_outlasted` |
| fills its blocks with 4 MB and 16 MB of junk, on real sockets and disks | `blocks_that_are_full_of_junk_keep_no_validator_from_coming_back` |

The first five are in `validator/src/consensus/tests/hostility.rs`, on virtual time. They ask for three blocks in every round of four views, and that the timeouts do not grow.
None found a new fault. [V1](V1-a-run-without-finalizations.md) is the one that was found this way before.

The test of equivocation showed none for a time. One of the two copies had a single peer, and a validator needs two answers before it votes. The test now checks that both vote, and both fall silent at its end.

**A leader that withheld its block** cost 500 ms in each of its turns: 19 blocks in 4 s, where 75 were asked for. It still voted, so Simplex never took it for dead.
Each validator now notes whether a leader's block has come within four of a view's timeouts. If the latest did not, it refuses that leader's next proposals unseen, and goes on listening for their blocks.
The first that comes clears it (`validator/src/consensus/patience.rs`). The wait grows with the timeouts, so slow links do not bring back [V2](V2-fixed-timeouts.md).
Tests: `a_validator_that_withholds_its_blocks_is_soon_skipped` and `a_validator_that_sends_its_blocks_again_has_its_turns_back`. The second failed at first, as the waits for earlier blocks ran out after a later one had come.

**Cost.** An honest leader whose block was lost, as when it crashed just after its vote, loses one more turn.

**What is left.** The bound is where it was. A leader can send each block just before the timeout, or let one through every two seconds, as an honest one on a bad link does: `a_validator_that_sends_a_block_only_now_and_then_is_soon_skipped` is expected to fail.
A validator that loses its disk while the hostile one withholds its votes stays out, and the ledger with it. That is two faults: `a_disk_that_is_lost_while_one_withholds_its_votes_stalls_the_ledger_only_for_that_long`.
Virtual time does not count what a flood costs the processor, and junk was not measured at full size.
