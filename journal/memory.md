# Where a node's memory is

**The problem.** A node took 7 to 11 GB at 40,000 traders, and should take 6.

[One build](memory-trial.patch) had a switch for each idea, and logged its large blocks every five seconds. Each line is **one run** on a new seed, in this order, on a 32-core AMD EPYC of family 25 that ran nothing else:
40,000 traders, 250 orders, 40 slots, a stock of 12. "Kept waiting" is how long the host withheld its processors. That build did not yet keep a making's encoding, which holds 120 MB until its permit.

| | largest node, MB | its cores | median, slowest 1%, ms | slowest 1% of proofs | refused | kept waiting |
| --- | ---: | ---: | --- | ---: | ---: | ---: |
| as it was | 7,346 | 3.65 | 499, 587 | 3.8 s | 0 | 4 s |
| the opening stock goes through the window | 6,463 | 3.77 | 570, 742 | 5.4 s | 0 | 38 s |
| that, and idle blocks are resized for other classes | 8,270 | 3.55 | 3,721, for ever | 12.7 s | 5 | 142 s |
| both, and no tape's shares are kept | 4,715 | 3.58 | 460, 539 | 3.5 s | 0 | 0.4 s |
| the window, and jemalloc | 9,552 | 4.46 | 2,400, for ever | 11.9 s | 7 | 2 s |
| the window, and mimalloc | 10,139 | 3.92 | 4,133, for ever | 20.6 s | 19 | 136 s |

`check.py` passes on the three that refused nothing. `audit` was not run.

**Where it was,** at the end of the first run: 3.4 GB of large blocks in use at the busiest moment, 2.3 GB idle in the allocator's lists, and 1.2 GB outside them, most likely glibc's small blocks. That last part grew from 0.4 GB, and was level for the last 15 s.

- **The opening** made eight tapes at once, which mapped 5.3 GB before the first slot. Through the window it mapped 3.5, and took about as long. Small venues keep their eight, as they have the memory.
- **Kept tapes** were about 1 GB of what was in use. Expanding them again cost nothing that one run could show. They had saved 4% [before the streams were made faster](one-full-machine.md), and at the usual stock of 120 only one in eight was kept anyway. The limit is 256 MB, and was 2 GB.
- **Resizing** with `mremap` left about 0.45 GB idle, against 0.5 to 0.9 in the run before. Its only run by itself refused slots, on a host that withheld so much that we cannot tell why. That is too little for more unsafe code, so it is left out.
- **jemalloc and mimalloc** were Debian's, preloaded, with their usual settings, behind a wrapper that wiped every block that it freed, large ones too, which is unfair to them. jemalloc fell behind on a quiet host. mimalloc's run says little.

**What is in use has had no good run.** It is the fourth line without resizing, with two tapes kept, and with the makings' encodings. We expected about 5.5 GB. It was run three times, on another such machine, and fell behind each time:

| orders | largest node, MB | median, ms | refused, of 40 | kept waiting |
| ---: | ---: | ---: | ---: | ---: |
| 250 | 8,799 | 4,468 | 17 | 271 s |
| 500 | 10,134 | 4,655 | 18 | 285 s |
| 500 | 10,135 | 4,705 | 19 | 210 s |

`check.py` fails on each, with as many findings as refusals. Every run here or in [one-full-machine.md](one-full-machine.md) that was kept waiting over 130 s refused slots, so we take the host for the cause.
But the code before was not run beside these, so they do not rule the changes out. **The 6 GB are not shown,** and a node that falls behind takes 9 to 10.

**Not tried.** A finished making keeps its own shares for three slots, to answer slower members: about 250 MB in all, by reckoning.

## A stock of an hour
Makings leave 10 MB a slot in memory, which would have been 36 GB. Only 320 items' are kept. So with 3,600 slots of stock, about 96% of slots work out their pads and masks again, and their provers encode the tape and sheet again.
By the sizes at 5c40f285, the disk takes 152 GB of tapes, and up to 77 GB more of proofs. A new account waits an hour for its first slot, and a rotation takes as long.
Counting the sheets ahead was quadratic in the depth, and is no longer. **No venue has been run with such a stock.** Every block and every pass still reads all of it, and checkpoints, joins and rotation were not timed.

The stock beyond 120 slots has since become [a reserve](an-hours-stock.md).

## Memory taken ahead
**The problem.** A healthy node had come down to about 3.4 GB, and grew by 300 to 800 MB a second when two peers failed. On virtual machines that took two or three of its cores, [just when it had none to spare](runs-and-background-work.md#what-the-slow-slots-waited-for).

| option | |
| --- | --- |
| give nothing back | it helps only the second failure, and not a node that has just started |
| keep twice the recent peak warm | after one burst that is 14 GB |
| **touch 320 bytes for each word of a run and its tape at the start, and keep them** | chosen. That is 4.8 GB at full size: a run, and about seven jobs. Four threads do it while the node agrees its keys |

**It costs** a healthy node about 1.8 GB, for 5.1 in all, and 8.5 GB at 1,500 orders. A burst that outgrows it is as slow as before. Small venues take nothing. A review found that it ignored what the machine has, so it takes half of that at most.

**Its own gain is not well shown.** In one pair of runs of `two-down`, the slowest 1% was 632 ms with it and 798 without, the least stock 19 and 17, and the largest node 7.1 and 8.9 GB. The second had a worse host.
