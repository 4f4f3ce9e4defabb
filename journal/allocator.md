# The allocator

**Guess.** A node allocates and frees hundreds of megabytes a slot, so mimalloc would save page faults. The program started with it
(it is last in f1dd051). With its default settings it did not pay, and the program now uses glibc's.

Two builds that differed only in this, replaying the same workload on a machine that was also compiling (load average 70 to 170), so only
processor time and memory mean anything. The figures are node5's, which made no slot proofs, and validator0's or validator1's.

| | mimalloc | glibc |
| --- | --- | --- |
| 1,000 traders, 12 slots, both builds at once, twice: node, CPU seconds | 2.39, 2.89 | 2.11, 2.64 |
| the same: node, peak MB | 300, 301 | 144, 143 |
| the same: validator, peak MB | 125, 127 | 45, 43 |
| 40,000 traders, 5 slots of 4 s, one after the other: node, CPU seconds for each 100 MB that it sent | 4.3 | 4.3 |
| the same: node, peak MB | 2,280 | 1,920 |
| the same: validator, peak MB | 231 | 98 |

The two large runs got different shares of the machine and did different amounts of work, hence the odd unit.

**Not settled.** The provers' own benchmark is much faster when mimalloc never gives memory back (`MIMALLOC_PURGE_DELAY=-1`; see
`proof-speed.md`). A replay of all three at 4,000 traders did not finish in the two minutes that it was given, at a load average of 290.
It should be repeated on a quiet machine, with glibc's own `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` as a fourth.
