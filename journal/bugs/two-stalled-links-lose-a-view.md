# Two stalled links cost a seal a whole view

**Found by** the trace of full-size runs on separate machines. It is older than format 5.

**How it showed.** In about one slot of 100, the leader proposed the seal, just one other validator saw it, and the next proposal came 480 to 500 ms later.

**The cause.** The leader's vote follows its block of 1.5 MB on one connection, and the others stop their wait of 200 ms only on that vote.
In 7 to 10% of slots one validator got the seal only after it was final, as a rule 60 to 280 ms after the proposal. If two links are that slow, two validators give up and two vote for the block.
Neither side is a quorum, and those that voted give up only at the view's timeout. With one slow link the block is final, and with three the view ends at once, so it was always two.
Why links stall was not measured. Consensus's sockets have neither the pacing nor the fresh BBR that the shell's have, so a lost burst or BBR's probe is the guess.

**The test.** `links_to_two_validators_that_stall_for_a_retransmission_cost_no_whole_view` stalls two links for 230 ms, and no block is then final for 554.

**The fix** is [a patch](../a-longer-wait-for-leaders.patch), which is not applied. It waits 300 ms for a leader, and that test then passes. So do all the others of consensus but one:
`timeouts_grow_until_blocks_are_final_over_slow_links_and_shrink_again` demands that timeouts grow at 200 ms each way, where they no longer need to. The patch keeps that case's count of blocks, and demands growth at 300.
That is a change to a fault test, which [a second reader](../review-of-the-tests-changed-for-speed.md) has found as strict. It has not run on real processes, and its gain at full size is unmeasured.

**What it would cost.** 100 ms more in a dead leader's turns until it is skipped, and in each turn of one that votes and never proposes. A validator that stands aside is back 100 ms later.
A leader that has held its block for the full 140 ms still leaves links only 160.

**Other ways.** Sending the vote before the block would put the leader's write ahead of every block. Proposals without their tables would end the bursts. The engine has no call to give up once two others have.
