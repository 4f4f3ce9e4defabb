# Nodes wiped in turn on busy cores (not fixed)

**What had been seen,** once, with 59b94395 on four busy cores and nodes 20 ms apart. Ten minutes after the second wipe `status` showed a last block 71 s old, and only 3 tapes for the worst three nodes.

**Two more runs** of that release, each with the whole venue on three cores, slots of a second and a stock of 120, on a heavily loaded host.

| run | what was seen |
| --- | --- |
| the same script, beside a build | not healthy ten minutes after the first wipe. Five nodes had 98 slots of stock, and the worst three none. The ledger had made 25 blocks a second on average. `status` took over 10 s, and called the last block 2.5 s old |
| with the validators' heights read each second, and three wipes | the height rose at every reading. `status` took 5 to 26 s, and once called the last block 5.4 s old. The stock fell from 115 to nothing in 140 s, every tape shown after the first wipe was made by five nodes, and slots were refused |

**The ledger did not stand** in the second run. `status` gives the age of the last block that it has read, when it prints, and it reads every block from the last snapshot or the first, from each validator apart. On starved cores that age is its own delay.
We guess that the 71 s were the same, as a search may take 120 s. That was not shown, and a true stall is not ruled out.

**The tapes** follow from the scheduler's rules, by reading. Makings that stall on busy cores leave disputes, so crews of five make the stock. The other two must join it, and `next_join` gives joins no room while runs or proofs are behind.
Machines with no time to spare thus never make up what the worst three can use, and `StockLow` rightly stays on. Room for joins would have to come out of trading, which five nodes can still do. The cure is a cheaper slot, or more cores.

**Not tried.** Having `status` read on to the tip, or take the age when it reads the block.
