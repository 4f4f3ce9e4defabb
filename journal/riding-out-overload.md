# Riding out overload

**The problem.** With [a bound on memory](a-bound-on-memory.md), a venue of full size on one machine refused 20 of 240 slots with no fault, and never had its stock back.

## What the trace showed
`scripts/overload.py` now prints the cores' use and one node's jobs. In the first two runs below, only the bound differs.

- **The machine has no time to spare.** It is 88 to 93% busy. A tape takes 2.0 s with three jobs at a node, and 4.6 s with eight.
- **The bound turned that into a collapse.** At nine jobs a node kept one waiting, and its peers reported a stall. Crews shrank to five, jobs were ended and replayed, and the nodes that were left out had to fetch and join tapes. With 15 GB no job stalled.
- **One failure brings the next.** In the third run a member that had little to compute ran out of patience. Fifteen seconds later jobs stalled on nodes 0, 1 and 2, which are the first to replay a void tape. We did not see the replays themselves.

## The options
| option | |
| --- | --- |
| windows that halve when a job is slow, as in TCP ([a patch](overload-windows.patch) to 1f07b34b) | 1 slot refused in the simulator's trial, against 9. Not chosen: the ledger cannot tell busy cores from distance or from a member that drags, so two nodes could narrow the window and fill it |
| **nodes say what only they know: their room, and their own time** | chosen. Three must say it. 9 slots refused in that trial, 8 of them on purpose. No job failed, against 31, and the stock was back at slot 28, against 43 |
| only a longer allowance for a member that has computed long | the third run. Members' shares of the cores differ too much. It is kept, beside the ledger's patience |
| leave the slowest node out | not built. On one machine no node is the slowest for long, and crews of five cost more than they save |
| refuse a slot whenever the stock is low | not built. It would refuse slots in dips that the stock is there for |
| **refuse slots in a run, once one is lost** | chosen. An empty stock makes every slot wait, and a late proof must expand its tape again |

**Wrong guess.** We first took any laboured job of over nine slots for overload. On slow machines, three proofs that two nodes held up then kept the sound crew to two makings for 25 slots, and the stock ran out. `five_nodes_on_the_slowest_machines_lose_no_more_slots_than_they_must` found that. Only jobs with no complaint count now. That alone did not pass it, so a job with an early complaint is no longer laboured at all. Nor did that: with the stock kept up, slot 58 missed its deadline, as we take it because other work slowed the runs. So busy nodes are now given nothing that can wait while runs near their deadlines. No run at full size has these three changes.

## Every run at full size
40,000 traders, 500 orders, a stock of 24, on 32 virtual cores of an AMD EPYC of family 25 with 128 GB that ran nothing else. Each has a new seed. "Kept waiting" is how long the host withheld its processors.

| program, bound | half of the cores are gone | slots | refused | stalls and failures at node 0 | stock and unproved at the end | largest node, GiB | kept waiting |
| --- | --- | ---: | --- | --- | --- | ---: | ---: |
| 33911c61, 9 | never | 100 | none seen. Stopped before it had drained | 102, 31 | 0, 27 | 8.5 | 70 s |
| 33911c61, 15 | never | 100 | 0 | 0, 0 | 20, 4 | 5.8 | 15 s |
| the first draft, 10 | slots 20 to 80 | 220 | 45 | 21, 9 | 0 for any three, 14 | 9.2 | 226 s |
| the second draft, 10 | slots 20 to 80 | 220 | 28: slot 32, 89 to 114, and 212 | 0, 0 | 18, 13 | 8.1 | 5 s |
| f41fdff8, none | never | 240 | 6, from slot 207 | 78, 23 | 0, 29 | 11.8 | 11 s |
| 48010a1a, 10, next on that machine | never | 240 | 12: slots 204 to 215 | 0, 0 | 21, 3 | 7.8 | 230 s |
| 8a9104b8, at 250 orders | slots 20 to 80, and then the host took up to a third | 210 | 50: slots 72 to 100, and 166 to 186 | not printed | 19, 3 at slot 200 | 7.0 | 1,531 s |

The second draft added the ledger's patience, the putting off of replays, and the forgiving of disputes. Its stock and proofs were whole at slot 120, 40 slots after the cores.
We did not find why it refused slots 32 and 212, which had stock.

In the last run the stock came back twice, and all seven nodes were healthy at each reading. Our time limit ended the script before its verdict.

The two runs of 240 slots cannot be compared, as the host withheld twenty times as much from the second. f41fdff8 kept up with ease for 160 slots, and never came back from two failed jobs. 48010a1a fell behind with proofs from slot 40, and was whole again twelve slots after its first refusal. Its `audit` passes, and `check.py` objects only to the refusals. So **no three runs in a row have refused nothing,** and it is not ruled out that a slot costs more than at f41fdff8.

## Eight runs with the script's defaults
Each had 260 slots at full size, a bound of 10 GiB, a new seed, and half of the cores gone in slots 20 to 80. No process died in any.

| program | refused | largest node, GiB | kept waiting | a making met a zero | verdict |
| --- | --- | ---: | ---: | --- | --- |
| b896958b | 44: 61, 63 to 90, 157, 163 to 175, 247 | 8.6 | 181 s | yes | failed: stock 0 or 1 and five healthy nodes to the end |
| b896958b | 26: 68, 70 to 94 | 7.9 | 147 s | yes | failed in the same way, after it had recovered |
| b896958b | 20: 102 to 121 | 7.8 | 17 s | no | failed: stock and health came back, and the unproved results crept from 3 to 8 |
| b896958b | 22: 30, 60, 111 to 130 | 7.9 | 41 s | no | passed |
| b896958b | 20: 129 to 148 | 8.0 | 73 s | no | passed |
| b896958b | 20: 141 to 159, 240 | 8.8 | 24 s | yes | failed after it had recovered: five nodes made the last 92 tapes |
| f7ca5b23 | 22: 30, 86 to 106 | 7.9 | 27 s | no | passed |
| f7ca5b23 | 19: 120 to 138 | 8.0 | 8 s | no | passed |

That is how we found [KN14b](bugs/KN14b-a-zero-by-chance.md), which f7ca5b23 fixes.

## What needs a cheaper slot
From slot 120 that run wasted nothing, and its unproved results still grew by one in ten slots, with 7 to 9% of the cores idle. Proofs are about a third of the work, so by reckoning that machine is about 3% too slow for 500 orders a second. No run with more jobs at once left less of it idle.

## What it costs
- A node needs 2 GB more at least, to hold five tapes and three proofs.
- A venue that catches up refuses up to 25 slots that it could have served late.
- While three nodes are busy, a member that holds jobs up only late in their work is found after 18 slots, and not 3. A proof that it holds up stays open for 36. The stock of 112 has not been reckoned again for such machines.
- A making that only stalled is not replayed while nodes are busy, which widens K9d. In the runs above a node with under 19 GB did not replay it at once either. A review found that this would let a liar off, so that part was taken out.

## What the ledger does, and when
Each node tells the ledger how many jobs its [memory](../docs/node.md#memory) holds, and says that it is **busy** when its own part in a job has taken three slots. The ledger acts on what three nodes say, so two corrupt ones change nothing.

| when | what the ledger does |
| --- | --- |
| always | it opens no more jobs than the nodes have room for |
| three nodes are busy | a background job with no complaint in its first 4.5 slots has 36, and not 9. Later complaints count only after 18, and a link must be down at two seals to end it. Makings that only stalled are not replayed |
| four slots are undecided | proofs wait, until over ten results lack theirs |
| nodes are busy, four slots are undecided, and tapes are left | it opens nothing that can wait |
| jobs take over 9 slots, with no complaint | it opens two makings and three proofs at a time |
| a slot has been lost, and busy nodes have no tape left or over ten results to prove | the venue **catches up**: it refuses slots until the stock and the proofs are back, for 25 at most |
