# The allocator

**Guess.** A node allocates and frees hundreds of megabytes a slot, so mimalloc would save page faults. The program started with it
(it is last in f1dd051). With its default settings it did not pay, and the program went back to glibc's.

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

**Then, at full size on separate machines**, a prover's profile had the kernel clearing fresh pages as its largest item. A node
frees gigabytes a slot, mostly on another thread than the one that made them, and those threads come and go with their jobs. So we
wrote `crates/alloc`: blocks of 64 KB and more are rounded to one of four sizes for each doubling, and kept on one shared list for
each size. Everything smaller is glibc's. One run of 20 or 25 slots each, at 40,000 traders:

| | `clear_page`, of all samples on a prover's machine | the largest node's peak |
| --- | ---: | ---: |
| mimalloc, never giving memory back, one background pool | 11.7% | not recorded |
| the same, with a pool for each worker | not recorded | 9,334 MB |
| `crates/alloc`, with a pool for each worker | 0.9% | 5,582 MB |

**It did not fix what we hoped that it would.** The last two runs refused 4 and 2 slots, and a prover used 88 and 89 CPU seconds. The
limit was elsewhere (`holding-full-size.md`). We kept it for the memory, and for the profile. Asking glibc for huge pages as well
(`glibc.malloc.hugetlb=1`) made no difference that we could see. The price is the project's only unsafe code, about 50 lines.
