# A seal carries one table, and differences

**The problem.** Every follower must be able to check that a slot's packets are those that three receipts list. A table
is 480 KB at full size. If each distinct table went into the seal, a few late packets would make it 3.4 MB and seven
Merkle trees, in the block that every trader is waiting for. That was not built.

The seal holds the slot's own table, and for each receipt only where it differs. A root is checked by hashing the leaves
that differ. The rule of three need be checked only there too, since everywhere else all the receipts agree.

`cargo run --release -p qm-ledger --example apply` at e686eef, with 40,000 traders and 120 makers, on a machine that was
busy with other work. Each is the median of 21, and includes hashing the block.

| block | bytes | to apply |
| --- | --- | --- |
| empty | 12 | 0.02 ms |
| a seal, all tables the same | 480,820 | 2.2 ms |
| a seal, each node lacking 10 packets | 481,170 | 2.4 ms |
| a seal, each node lacking 1,000 | 515,820 | 6.1 ms |
| a result | 605,920 | 3.6 ms |
| every maker's rules | 198,849 | 5.3 ms |
| a checkpoint (once) | 10,696,308 of state | 20 ms |

A checkpoint costs more than the two blocks that traders wait for, and comes in one slot of 30, which is more than 1%.
So it waits for a block in which no slot is undecided or about to close.
