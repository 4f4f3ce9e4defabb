# A run begins while its parent is under way

**The problem.** At 20 ms round trips a run took about a slot, so every delay stayed in the queue, and the median wait was 1,985 ms. A full crew's next attempt was already opened at its seal. But a node did nothing for it until its own run of the parent had ended.

**What it does.** The seating follows from the parent's lottery, which is known at the parent's seal, and the state's masks follow from the parent's tape. So only the state's masked words are missing. The run starts without them, and the builder
puts their first use in the last round that makes the run no longer. They join the transcript in that round, whenever they came, so a run signs the same headers whether it overlapped or not, and reruns, inquiries and proofs are unchanged.
A node takes them from its own vouched run of the parent, or else by the ledger's hash. Until it has them its waits do not count against the job's allowance, so an overlapping run cannot fail for stalling before its parent has ended.

The ledger's rules did not change, so each attempt still takes a tape for good, and a vote still waits for the parent's result. If the parent fails, the words that were opened are under the masks of a tape that is never used again.

## It is three rounds, and not eleven
We expected flags, admission and seats, eleven rounds, to hide behind the parent. They read no state, but the makers' side runs beside them and is nearly as long: cash, transfers, live quotes, the books' order, tickets.
From one state to the next is 31 of the 34 rounds.

| change | first round that reads the state | cost |
| --- | ---: | --- |
| the builder puts the state off | 2 | none in rounds |
| **the makers' balances read the transfers' effects with no wire between** | 3 | none |
| the fills are multiplied by each power of the low digit in one round | 3, as the stretches' ends then bind | 131,000 words. Dropped |

So runs can follow each other at 31 hops, less the work before the first round: about 70 ms sooner at 40 ms round trips. A queue drains at the rate that this leaves, and not at once.
More would need the stretches' ends counted before the books are shuffled (about two rounds, for some 300,000 words), or a maker's deposit to count only from the next slot (about four).

**Measured** in the simulator, at the main job's prices, in ms from the close. The builds differ by this change, with two rounds, and by [folds](folds.md). Those give about 10 ms in a healthy slot, so the first row is this change's, and the others are theirs.
The three tests in `tests/venue/far_apart.rs` fail on the earlier build.

| | before | after |
| --- | --- | --- |
| 40 ms round trips, and 300 ms of work a run: slots 0, 5 and 11 | 1,285, 1,636, 1,983 | 1,278, 1,361, 1,344 |
| 2 ms, healthy | 305 | 294 |
| 2 ms, one node becomes 40 ms late: the worst slot | 677 | 340 |
| the slot in whose run two nodes die, at 2 ms; at 20 | 542; 993 | 290; 718 |

On separate machines at 20 ms, the median fell from 1,985 to 868 and stayed level. That build also had folds, and new sockets and consensus.

## Options not taken
- **A longer chain.** The third run is opened when the first's result is recorded, while the second has most of its rounds to go. Opening it sooner would gain nothing, and a failure would burn one more tape.
- **Triples too.** Their words may be wrong, and a run whose parent is not on the ledger cannot be played again, so a liar in it would go free. They then followed only a recorded candidate, and [now hold at the state](three-nodes-keep-pace.md#a-run-behind-an-open-run). No rule of the scheduler became needless.

## A slip that a test caught
A member that has four headers may go on if three others have, which it sees from their next transcript. With the state in that transcript, it no longer matched in one round, so two liars could hold a member there while another was down.
`while_one_is_dead_two_cannot_keep_a_member_from_reaching_the_last_round` failed. A session now knows the state's hash, and takes either form.

## What quicker runs broke
`a_triple_that_starts_late_does_not_lose_its_whole_chain` lost three slots in each of its plans, because the venue had got faster.
- A shirker no longer cost each run 250 ms, so the guess at a triple's time fell, and one with 2,723 ms left no longer counted as late. Its first proof ran beside three runs and three proofs, and missed the deadline.
  Three fifths of the deadline is now the least that counts as ample.
- A proof took 1,167 ms and not 1,225, so the next, with 1,598 left, was thought able to share its machines. That assumed it would be a third slower, and it was at least a half. The margin is now a half.

We did not try the other cure, which is for that proof not to give way to the runs behind it.
