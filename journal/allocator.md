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

## Giving memory back
In two runs of ten minutes at full size, a node grew by 2.4 and 2.9 GB. Each list stayed as long as it had ever been, so the process was the sum of every class's worst moment,
and each burst (a backlog of proofs, a stock being refilled) could only add to it. Now, every 30 s, the blocks that no class has needed in that time are unmapped. They are mapped
directly too, as glibc starts to keep large blocks once it has been given some back.

1,000 traders, 20 makers and 8 assets, for 600 slots, on a machine whose load made the bursts. One run each, not at the same time. Half the traders were stopped after about 400 slots.

| five nodes' memory, least to most, MB | at 2 minutes | 5 | 8 | 10 |
| --- | --- | --- | --- | --- |
| lists only grow | 355-427 | 355-437 | 386-445 | 452-478 |
| idle blocks go back | 329-349 | 326-370 | 279-384 | 250-360 |

In a third run, each node's lists held 101 to 109 MB after the opening stock, and 28 to 53 MB from then on, with up to 13 MB going back each time. That is what used to stay.
**We did not run this at full size**, nor measure what mapping those blocks again costs. `QUILLMARK_LOG=info,qm_alloc=debug` shows both figures.

## Arenas
The size classes have since given way to two arenas, in which a freed page serves a block of any size. [What a node spends outside its provers](outside-the-provers.md) has the reasons and figures.

## Which secrets are wiped
- Keys, shares, pads and the orders that the client holds or has queued are wiped when dropped. Copies on the stack, in registers, in the circuit's
  kernels, and in what passes between the client and its caller are not. Nor are the daemon's own records, which it keeps on disk in the clear.
  The allocator wipes small blocks when they are freed. It keeps large ones, and does not clear them. The program locks nothing
  out of swap, though the node's systemd unit turns swap off.
- `Debug` shows nothing of keys, shares, orders, outcomes, balances or makers' reports. A client's commands and
  reports do show *that* a trader has an order. Do not log them.
- Encoding an order and reading an outcome have no branch on what they say. We checked the machine code once, with Rust 1.95 on
  x86-64. A few memory addresses in them do depend on it.
- Taking an order in is work that cover lacks. So are the daemon's records of it. Nothing that is sent waits for either, and the capture test includes both.
