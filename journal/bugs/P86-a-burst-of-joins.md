# P86: disks and memory grew at the end of a run of short gaps

**No leak was found, and nothing was changed,** in the venue or in the check.

## How it showed
In [r65](../outside-checks.md#the-runs), two nodes had short gaps for 450 s. In the second half of the time that `servers_stay_flat` judges, the fullest validator's disk reached 12.0 MB against 10.2 in the first,
and a node's memory 850 MB against 768. A tenth is allowed. With the same seed r64 had passed.

## The cause
That record was not kept. r67 ran the same seed at f591bf1b for twice as long, so that absent nodes came back twice, and every server's files were weighed every ten seconds.

| seconds | | the fullest validator's disk, MB | the largest node's memory, MB |
| --- | --- | ---: | ---: |
| 230 to 500 | two nodes have gaps | 9.4 to 9.9 | 738 to 764 |
| 500 to 740 | one is back, and joins the stock | up to 10.7 | up to 802 |
| 740 to 970 | two nodes have gaps | 9.3 to 9.9 | 740 to 775 |
| 970 to 1,070 | both are back, and join it | up to 11.6 | up to 827 |

A node that has been out of the crews for longer than the stock lasts must join every tape and sheet. Those jobs come on top of each slot's own. They take the nodes' memory while they run, and fill the blocks, which a validator keeps for
`keep_minutes`, and the last 1,024 once more for consensus. So the files that grew were blocks, and checkpoints a little, and they were pruned on time. The burst is bounded by the stock.

r65 ended 40 s after two nodes came back, on cores with time to spare, on which joins go faster. In r64 the cores were saturated, and the nodes had not joined by the end. That r65 saw this burst is inferred, and not shown.
**So `short-gaps` can fail this check again on a fast machine.** r67 passed it as its first half held the first burst, and the blocks from before the first pruning.

## The test
`a_validators_disk_stays_within_a_tenth_while_nodes_that_were_away_join_the_stock` is expected to fail. It gives the blocks of a staged venue to real validators, which keep 30 slots, and weighs a disk just before it is pruned.
Two nodes are away for as long as the stock lasts.

| stock | healthy, MB | 30 slots after they are back | 60 | 90 |
| ---: | ---: | ---: | ---: | ---: |
| 30, as in the test | 1.36 | 1.49 | 1.56 | 1.38 |
| 60 | 1.44 | 1.79 | 1.88 | 1.49 |

No test shows the nodes' memory: on virtual time all share one process, and their tapes are tiny. An earlier try in the simulator, with a stock of 30 and two nodes away for 93 slots, did not show the disk either.

## What does grow
A validator's own memory rose steadily, from 44 to 57 MB in 1,000 s, and was still 57 MB 400 s later. By reading, it keeps the last 1,024 receipts and claims of each seat, to notice conflicts (`validator/src/conflicts.rs`).
[Half an hour at full size](../../docs/performance.md) levels off at the same age.

## Since runs take the newest tape
The old tapes stay in stock while nodes are away, so they have only sheets to join. The test's stock of 30 then stayed within the tenth, and is an ordinary test. The expected failure has the usual stock of 120.
