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

## The last fixes
f41fdff8 and 788303c9 ran in turn in the same way. The host withheld so much in five of those six runs that they do not compare the two. d60b18b2, which has the final code, then ran three times alone.

| three runs each | f41fdff8 | 788303c9 | d60b18b2 |
| --- | --- | --- | --- |
| the host withheld its processors for, s | 3,660, 1,116, 831 | 2,682, 3,110, 53 | 17, 27, 8 |
| slots refused | 145, 39, 28 | 76, 79, 0 | 0, 0, 0 |
| answered orders: median, ms | 4,303, 1,436, 640 | 702, 1,025, 390 | 430, 443, 448 |
| and their slowest 1% | 4,940, 4,487, 4,890 | 4,513, 2,948, 462 | 483, 504, 520 |
| proofs: slowest 1%, s | 99, 69, 57 | 36, 41, 2.9 | 4.2, 4.8, 4.8 |
| stalls at the worst node | 180, 135, 52 | 68, 36, 0 | 0, 0, 0 |
| makings that met a zero | 0, 1, 1 | 0, 0, 0 | 1, 0, 0 |
| nodes' processor time, s | 4,253, 5,479, 5,347 | 4,349, 4,421, 5,650 | 5,992, 5,984, 6,059 |
| the largest node's memory, GB | 13.1, 12.9, 12.8 | 9.9, 10.3, 6.2 | 6.2, 6.2, 6.2 |
| the largest validator's, MB | 631, 691, 700 | 574, 603, 329 | 332, 331, 336 |
| a node's disk at its peak, MiB | 2,368, 3,694, 3,613 | 3,344, 3,032, 3,266 | 3,292, 3,271, 3,294 |
| a validator's | 745, 1,141, 1,053 | 765, 843, 479 | 492, 486, 509 |

`check.py` passed the four runs that refused nothing. `audit` passed all but f41fdff8's second, whose last results had no proofs.

- **A lone triple's results** wait [about 100 ms longer](bugs/R1a-a-triples-proofs-on-three-disks.md) in the simulator, and slow links to the validators can stop it.
- **A stalled ledger** has daemons [refuse orders after about four slots](bugs/a-dead-link-counted-as-presence.md), and not twelve.
- The last fixes to prices, pages, Python and archives were not timed.

Each bug's file has its own cost.
