# A bound on a node's memory

**The problem.** [The ledger's ceiling](a-ceiling-on-jobs.md) follows the venue's size, and not the machine. At full size it allows a node 11 tapes and 6 proofs, and the replay of a void tape beside them. Nodes were [killed at 15 GB](bugs/KN14-overload-feeds-itself.md).

## The options
Only the chosen ones were built.

| question | option | |
| --- | --- | --- |
| what to go by | the resident size | it stays high for up to ten minutes after a burst, as the arenas keep their pages |
| | the allocator's count | it misses what jobs that have just begun will take, and the simulator has none |
| | **a reckoning from what the node holds** | chosen. It is only as good as its weights, which come from [earlier measurements](memory.md) |
| a job that does not fit | decline it | that voids a making and has its makers replay it, which is more work than doing it |
| | **let it wait, with all later ones** | chosen. Every member begins jobs in the same order |
| a replay | always first | every making that stalls would stop the others |
| | **first only if a member says that the making was spoilt** | chosen |

**Wrong guess.** We first admitted work up to the bound itself. In the simulator the reckoning then passed it by a tenth, as runs go on adding results and tapes meanwhile. So 80 bytes a word are kept for that.

## At full size
`scripts/overload.py`, on a 32-core AMD EPYC with 128 GB that ran nothing else: 40,000 traders, 500 orders, a stock of 24, and folders in memory. These are all the runs, in order, each on a new seed. "Kept waiting" is how long the host withheld its processors. `check.py` and `audit` were not run.

| program | half of the cores are gone | nodes' peaks, GiB | refused | unproved at the end | stock at the end | kept waiting |
| --- | --- | --- | --- | ---: | ---: | ---: |
| f41fdff8 | slots 20 to 80 | 10.4 to 12.5 | 100 of 260, until slot 258 | 29 | 0 | 318 s |
| 1f07b34b, bound of 9.0 | slots 20 to 80 | 6.4 to 8.5 | 39 of 260, until slot 206 | 13 | 0 | 34 s |
| 1f07b34b, bound of 9.0 | never | 8.1 to 8.6 | 20 of 240, from slot 124 on | 24 | 0 | 81 s |

No process died, and the bound held. **All three runs fail,** as neither the stock nor the proofs came back.

- **The refusals cannot be compared.** The first run had a far worse host.
- **This machine had no time to spare.** In the first two runs the stock had fallen to 13 and 11 before any core was taken. In the third, unproved results rose from 2 to 5 while every node was healthy.
- **The bound may have made the third run worse.** From about slot 60 it held jobs back, while nodes took only 5.6 GiB. f41fdff8 was not run beside it. Earlier it refused 6, 14 and 0 slots in such runs. [It did](riding-out-overload.md).
- **The reckoning is too high at first, and too low later.** A node reckoned 8.1 GiB when it took 5.6. At the end it reckoned 7.8 and took 8.5, and was still growing by about 0.1 GiB a minute. We suspect gaps in the arenas, and did not look. So a longer overload may pass the bound.

## What it costs
- Where memory is short, a making that only stalled is not replayed until there is room. A lie that an accomplice hides behind a stall goes free if that takes over a minute, as in K9d.
- Jobs that two nodes hold up take room from a sound crew's, whose wait may then count as a dispute. That was not tried at the least bound.
- A triple's runs and proofs always start, and room is kept for only two runs. The links' queues have [their own limits](../docs/network.md), and are not reckoned.

## The hush, the ceiling, and the memory taken at a start
Each job has a worker of its own. Those that no trader waits for run at nice 10, on up to half the cores each.
None starts between a close and its verdict, unless that takes over three fifths of a slot. This pause is the **hush**.
A large venue has a **ceiling** on those, overdue or not: five tapes and three proofs for a node at a peak of 1,500. Machines that are too slow thus spend the stock, and then refuse slots.

When a peer fails, the lost jobs are begun again beside the new ones, which doubles the memory in use. Fresh memory is slow on a virtual machine, so in a large venue a node takes that much when it starts, and keeps it:
about 5 GB at 40,000 traders, and at most half of what is free. It also keeps about 10 MB for each slot of working stock, and each run's words until they are proved. It can work all of this out again, or fetch it.
