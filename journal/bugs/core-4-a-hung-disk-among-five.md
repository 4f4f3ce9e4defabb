# Core 4: one hung disk among five nodes had every slot refused

**Who found it, and how it showed.** Outside testing of the core servers. With two nodes down and a third's file system frozen, 20 of 20 orders were refused, and that node's `/health` said `ok`.

**Cause.** The node signed timely receipts and played every round, but never voted, as its state was not on disk. Nobody waited for it in a round, so the ledger named the same five again.

**Fix.** Every read and write has a time at which it is overdue (`disk_work.rs`): three slots if traders wait for it, and otherwise ten. While one is, the node signs late receipts, which keeps it out of crews, and `/health` names the disk.
One slot would let a triple take over sooner. But nodes that share storage would then all leave for one slow write that the deadline allows.

**Test.** `a_node_whose_disk_hangs_says_so_and_leaves_the_slots_to_the_four_that_are_sound`, which was not run without the fix. In the script that found it, 19 of 20 orders now fill.

**Cost.** Five nodes whose every write takes over three slots serve nothing, though some writes would have met the deadline.

**Left.** A corrupt node among five can still withhold only its votes. The scheduler must mark a stall when a full crew's run has had ample time and no result, which changes a ledger rule.
