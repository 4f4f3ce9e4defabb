# What the fixes to f41fdff8 cost

f41fdff8 and c977bba9 ran in turn on 32 virtual cores of an AMD EPYC of family 25, with 128 GB and nothing else to do. Each run had 40,000 traders, 500 orders, 240 slots, a stock of 24, folders in memory, no fault, and a new seed.

| three runs each | f41fdff8 | c977bba9 |
| --- | --- | --- |
| the host withheld its processors for, s | 11, 181, 7 | 70, 1, 198 |
| slots refused | 20, 78, 8, scattered | 13, 0, 22, each lot in a row |
| answered orders: median, ms | 498, 4,138, 495 | 491, 423, 493 |
| and their slowest 1% | 4,676, 4,983, 598 | 612, 513, 613 |
| proofs: slowest 1%, s | 48, 58, 55 | 31, 4.7, 34 |
| stalls at the worst node | 90, 153, 78 | 0, 0, 35 |
| nodes' processor time, s | 6,201, 5,687, 6,213 | 5,999, 5,868, 5,842 |
| validators' | 371, 401, 376 | 379, 362, 369 |
| the largest node's memory, GB | 13.5, 14.2, 13.2 | 8.4, 6.1, 9.1 |
| the largest validator's, MB | 754, 770, 679 | 570, 339, 532 |
| a node's disk at its peak, MiB | 3,423, 3,065, 3,905 | 3,815, 3,262, 3,642 |
| a validator's | 854, 787, 904 | 648, 496, 758 |

`audit` passed in all six, but the record keeps only about the last twelve results' proofs. `check.py` passed the run that refused nothing, and objected only to the refusals in the others.
In c977bba9's third run one job failed at each node. The logs were not kept, so its cause is not known.

So a slot costs no more than it did, as far as three runs can tell. Neither program keeps up on that machine for certain. c977bba9 did in the one run in which it had its processors.

- **A small venue under faults** took 1.02 times the processor time, within the release's range. [S10](bugs/S10-blackbox-beside-three-venues.md) has those runs.
- **A node's start.** With seven nodes on seven cores, the self-test took 8.5 s, and not 5.8. [A third scene](bugs/K25-the-nodes-own-code.md) has since made it about 1.8 times as long again.
- **Availability.** A venue that catches up refuses up to 25 slots on purpose. Trading stops when no archive has run for long (KN1), or the custodian's auditor stays away ([KN4](bugs/KN4-a-false-proof-found-late.md)).
- **Formats.** Every venue upgrades by succession.

Nothing after c977bba9 has been run at full size. Each bug's file has its own cost.
