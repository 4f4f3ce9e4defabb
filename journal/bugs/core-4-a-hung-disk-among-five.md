# Core 4: one hung disk among five nodes had every slot refused

**Who found it, and how it showed.** Outside testing of the core servers. With two nodes down and a third's file system frozen, 20 of 20 orders were refused, and that node's `/health` said `ok`.

**Cause.** The node signed timely receipts and played every round, but never voted, as its state was not on disk. Nobody waited for it in a round, so the ledger named the same five again.

**Fix.** Every read and write has a time at which it is overdue (`disk_work.rs`): three slots if traders wait for it, and otherwise ten. While one is, the node signs late receipts, which keeps it out of crews, and `/health` names the disk.
One slot would let a triple take over sooner. But nodes that share storage would then all leave for one slow write that the deadline allows.

**Test.** `a_node_whose_disk_hangs_says_so_and_leaves_the_slots_to_the_four_that_are_sound`, which was not run without the fix. In the script that found it, 19 of 20 orders now fill.

**Cost.** Five nodes whose every write takes over three slots serve nothing, though some writes would have met the deadline.

## A node that withholds only its votes
That still had every slot refused, and a second round of outside testing found that a disk which takes 1.5 slots for each sync refused 15 of 24.

**Fix.** The ledger sees no single vote, but each voter knows its own. One that has seen twelve blocks and a slot and a half go by since then, with no result, says that it is held up. The ledger's usual search does the rest. In a triple it takes one slot, and three that are alone say nothing.
We had meant to have the ledger mark a stall whenever a run ran out of time. That takes five slots, and would hand slow machines' slots to a triple, which is slower still.

**Tests.** `a_node_that_keeps_only_its_votes_back_among_five_or_four_costs_two_slots_at_most` and `a_hung_disk_among_four_nodes_costs_two_slots_at_most`. The script for a hung disk among four, which had cost eight slots, already passed with the first fix.
The simulator had stood a slow disk in for a hung one, and its writes then slowed each other until 40 slots after the fault. It now has a disk on which each hangs for a fixed time.

With a slow disk among five, and with a hung one among four, the scripts now fill every order. The slow disk cost 27 of 30 tapes in 24 slots, on cores with 17% to spare. So a slow disk that lasts can still use the stock up, and its `/health` does not name it.
