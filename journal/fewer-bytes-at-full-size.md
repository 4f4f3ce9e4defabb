# The full venue, before and after fewer bytes

40,000 traders on their own links, 120 makers, 32 assets and 500 orders a slot, on 44 virtual machines 20 ms apart. [The questions and the machines](separate-machines.md#fewer-bytes-and-faults-at-full-size) are elsewhere, and so is [how to read a table](where-the-time-goes.md). All builds were for AVX2.

    scripts/machines.py play --index I --hosts ... --set-clock --relays 16 --replay "--stock 120 --own-connections" \
        --workload "--traders 40000 --rate 500 --reprice 1 --slots 200 --seed 9108"

| | 671bc2d0 | baa3b95a | must | aim |
| --- | ---: | ---: | ---: | ---: |
| the slowest 1%, from call to fill, ms | 2,558 | **2,141** | 2,000 | 1,700 |
| the mean node's MB in a slot, slots 100 to 189 | 161.0 | **148.3** | 148 | 120 |
| a triple's run and its trip through the ledger, ms | 1,290, in an earlier run | **797** in l, and 917 on busy hosts | 950 | 700 |

The first two are one pair of runs, j and k, in turn on the same machines and seed. **The wait is 1.4 times the limit of 1,520,** which is a slot, 27 hops and 250 ms for a run's bytes. It was 1.7 times.

## Every run
"Withheld" is what the hosts kept from each node, and at most from a relay or a machine of traders, in percent. Runs a to i were on family 25, and the rest on family 26. Each group of rows had its own machines. `audit` passed on all.

| | program | plan, slots | withheld: nodes; others | refused | median, from the close | call to fill | checkers |
| --- | --- | --- | --- | ---: | ---: | ---: | --- |
| a | fd90d264: format 5, before this work | none, 150 | 9, 18, 2, 1, 1, 1, 3; 24 | 0 | 958 | 3,163 | pass. The stock fell to 63 |
| b | 671bc2d0, on a's seed | none, 150 | 7, 13, 41, 4, 3, 0, 1; 22 | 2 | 1,592 | for ever | fail |
| c | ae4ab4db, with [six switches](giving-way.md) | none, 240 | 6, 0, 2, 2, 6, 1, 6; 25 | 0 | 1,118 | for ever | fail: a new message lacked its tag, so links kept ending |
| d | 59e14678, paced by turns | `peak` | 4, 1, 7, 1, 2, 3, 4; 25 | 21 | 1,008 | for ever | fail: the triple had no stock |
| e | 2e03b037, with makings that give way. Its patch also left out the change to memory | none, 260 | 20, 25, 2, 11, 21, 4, 2; 34 | 15 | 1,028 | for ever | fail: the stock ran out |
| f | 333bd135, which also gives way, with three of e's machines replaced | `peak` | 33, 20, 6, 14, 13, 5, 1; 28 | 103 | 2,053 | for ever | fail: the stock ran out |
| g | ffad7beb, with a triple's changes by turns | `three-left-long`, 90 | 15, 6, 4, 4, 7, 13, 22; 22 | 5 | 3,667 | for ever | fail: the takeover cost four slots |
| i | baa3b95a | `dark` | 24, 7, 8, 3, 0, 8, 51; 50 | 56, all in outages | 1,532 | for ever | fail: see below |
| j | baa3b95a | none, 200 | 0, 2, 0, 14, 0, 0, 1; 21 | 0 | 595 | **2,141** | pass |
| k | 671bc2d0, on j's seed | none, 200 | 0, 1, 7, 1, 0, 0, 1; 13 | 0 | 663 | **2,558** | pass |
| l | baa3b95a | `peak` | 1, 6, 0, 3, 0, 1, 1; 14 | 16 | 838 | for ever | fail: the triple's proofs stalled |
| m | baa3b95a | `dark` | 1, 8, 1, 5, 4, 0, 2; 16 | 54, all in outages | 640 | for ever | **pass** |

The groups are a to d, e and f, g and i, and the rest. Build h never ran. We gave the second and third sets back for being busy. The last was 57 machines, of which we meant to keep the quietest, but all were quiet in a trial of 12 s.

## Before (k)
| orders | from the close: half | 90% | 99% | from the call: typical | slowest 1% |
| --- | ---: | ---: | ---: | ---: | ---: |
| 100000 | 663 | 1062 | 1338 | 1383 | 2558 |

| phase, ms | half | 90% | last | half, in the worst 1% of slots | user | kernel | disk | stolen | idle | MB/s out | most often last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| traders send | -220 | -170 | -160 | -175 |  |  |  |  |  |  | traders9, 63% |
| relays pass packets on | -85 | -81 | -75 | 41 | 16% | 28% | 0% | 3% | 52% | 21 | relay12, 18% |
| nodes sign receipts | -62 | -45 | -45 | 253 | 32% | 17% | 0% | 2% | 49% | 168 | node1, 74% |
| the seal | 142 | 186 | 186 | 532 | 7% | 13% | 2% | 1% | 77% | 22 | validator3, 54% |
| the lottery | -11 | -3 | -3 | 541 | 36% | 19% | 0% | 2% | 43% | 168 | node1, 43% |
| the run | 484 | 509 | 509 | 1145 | 32% | 20% | 0% | 2% | 46% | 204 | node1, 84% |
| state to disk, and vote | 493 | 525 | 525 | 1157 | 29% | 16% | 0% | 1% | 54% | 151 | node1, 90% |
| the verdict | 580 | 591 | 591 | 1247 | 8% | 13% | 2% | 1% | 77% | 17 | validator3, 74% |
| nodes release nonces | 585 | 597 | 597 | 1245 | 47% | 14% | 0% | 1% | 36% | 97 | node1, 66% |
| relays have the nonces | 601 | 603 | 608 | 1265 | 19% | 20% | 0% | 2% | 59% | 52 | relay12, 48% |
| relays queue answers | 606 | 612 | 617 | 1271 | 22% | 24% | 0% | 3% | 51% | 86 | relay12, 32% |

| the mean run, ms | computing | waiting for peers | a peer's wait that it ended |
| --- | ---: | ---: | ---: |
| node0 | 122 | 361 | 62 |
| node1 | 252 | 236 | 12 |
| node2 | 138 | 346 | 73 |
| node3 | 109 | 374 | 57 |
| node4 | 130 | 353 | 93 |
| node5 | 112 | 370 | 66 |
| node6 | 94 | 391 | 42 |

| machine, over all slots | user | kernel | disk | stolen | idle | MB/s out | packets dropped | segments sent again |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| node0 | 32% | 17% | 0% | 0% | 50% | 163 | 0 | 10210 |
| node1 | 46% | 25% | 0% | 1% | 28% | 164 | 0 | 13809 |
| node2 | 30% | 17% | 0% | 7% | 46% | 162 | 0 | 10136 |
| node3 | 29% | 17% | 0% | 1% | 53% | 163 | 0 | 12704 |
| node4 | 34% | 18% | 0% | 0% | 48% | 162 | 0 | 18350 |
| node5 | 30% | 16% | 0% | 0% | 53% | 162 | 0 | 14986 |
| node6 | 26% | 15% | 0% | 1% | 58% | 162 | 0 | 10538 |

## After (j)
| orders | from the close: half | 90% | 99% | from the call: typical | slowest 1% |
| --- | ---: | ---: | ---: | ---: | ---: |
| 100000 | 595 | 821 | 961 | 1275 | 2141 |

| phase, ms | half | 90% | last | half, in the worst 1% of slots | user | kernel | disk | stolen | idle | MB/s out | most often last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| traders send | -185 | -145 | -135 | -130 |  |  |  |  |  |  | traders3, 39% |
| relays pass packets on | -50 | -49 | -41 | 170 | 17% | 28% | 0% | 3% | 51% | 18 | relay2, 16% |
| nodes sign receipts | -33 | -25 | -25 | 189 | 29% | 16% | 0% | 3% | 52% | 134 | node1, 50% |
| the seal | 108 | 162 | 162 | 361 | 7% | 11% | 2% | 0% | 80% | 17 | validator3, 80% |
| the lottery | -6 | -1 | -1 | 211 | 36% | 16% | 1% | 4% | 44% | 113 | node2, 56% |
| the run | 430 | 472 | 472 | 729 | 33% | 20% | 0% | 3% | 44% | 203 | node1, 62% |
| state to disk, and vote | 440 | 474 | 474 | 736 | 32% | 14% | 0% | 3% | 51% | 127 | node1, 68% |
| the verdict | 515 | 551 | 551 | 814 | 8% | 12% | 2% | 0% | 78% | 14 | validator3, 86% |
| nodes release nonces | 522 | 549 | 549 | 813 | 50% | 13% | 0% | 4% | 33% | 70 | node1, 54% |
| relays have the nonces | 534 | 538 | 544 | 846 | 18% | 18% | 0% | 2% | 62% | 53 | relay12, 34% |
| relays queue answers | 540 | 544 | 552 | 851 | 21% | 23% | 0% | 2% | 54% | 88 | relay6, 20% |

| the mean run, ms | computing | waiting for peers | a peer's wait that it ended |
| --- | ---: | ---: | ---: |
| node0 | 111 | 327 | 37 |
| node1 | 257 | 201 | 10 |
| node2 | 142 | 296 | 77 |
| node3 | 166 | 290 | 45 |
| node4 | 123 | 315 | 83 |
| node5 | 129 | 309 | 70 |
| node6 | 91 | 347 | 25 |

| machine, over all slots | user | kernel | disk | stolen | idle | MB/s out | packets dropped | segments sent again |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| node0 | 30% | 16% | 0% | 0% | 54% | 154 | 0 | 2242 |
| node1 | 45% | 24% | 0% | 2% | 29% | 151 | 0 | 10146 |
| node2 | 37% | 16% | 0% | 0% | 46% | 153 | 0 | 3446 |
| node3 | 27% | 16% | 0% | 14% | 42% | 149 | 0 | 6082 |
| node4 | 33% | 17% | 0% | 0% | 50% | 152 | 0 | 1236 |
| node5 | 33% | 17% | 0% | 0% | 49% | 149 | 0 | 7180 |
| node6 | 26% | 14% | 0% | 1% | 59% | 152 | 0 | 2964 |

The stock stayed between 112 and 118. A node's memory was 13.1 to 13.6 GB, as it now takes that at its start. 671bc2d0 peaked at 8.2 here, and at 15.7 on busy hosts. Making the opening stock took 137 s, and not 107.

**Why the last were last.** Node 1's machine computed twice as long as the others, and the run does not wait for it. The slowest slots are those in which a machine of traders was starved. Their runs began at about 200 ms, where they had begun at 430 to 540.

## What each change gained
| change | its own gain | how it is known |
| --- | --- | --- |
| [a batch of overtime costs no pass](bugs/overtime-swamped-the-nodes.md) | a late slot's run begins at 265 ms, and not at 450 to 730 | a against c, on the same machines |
| [tables by their changes, and single copies](tables-by-their-changes.md) | 12.7 MB together. 11 and 6.3 were counted, for a slot with a late packet | k against j |
| [paced bursts](paced-bursts.md) | 36 ms of a run by seven, and 67 by five | switched every five seconds in d |
| [locks](a-triples-hops.md), for a triple | 284 ms alone, and 137 beside the next | switched by slot in g |
| sending ahead, for a triple | 158 ms alone, and 11 beside locks, which is no gain | the same |
| [a shorter overtime and lead](when-to-stop-waiting.md), [the schedule of gates](giving-way.md), [overlapping triples](three-nodes-keep-pace.md) | about 35, 12 and 120 ms | models only. They were not switched at full size |

In g the median run by three, with its trip through the ledger, took 1,212 ms with neither change, 1,054 with sending ahead, 928 with locks, and 917 with both. Each is of 13 to 15 slots, with a standard error of 32 to 52.

## What stands in the way
1. **The wire.** A run's bytes alone, with no cryptography, [take 520 to 600 ms](paced-bursts.md#bare-sockets) on the machines of a to d. Fewer copies of each fold [cost more than they save](giving-way.md), as the spare ones hide a slow host. Keeping makings off the wire gains 100 ms, and starved the stock.
2. **Stalls among the traders.** In j the median order came 595 ms after the close, and the slowest 1% 961. About 200 of that is overtime. Much of the rest is 625 simulated clients queuing on each thread.
3. **A making's allowance.** It waits about 3 s under load, and after any failure 3 s is all that it has. So on busy hosts the stock falls, and a slow node is left out of it. Slow makings [now finish](catching-up.md), and in i the stock still fell from 118 to 30, over three outages.

## Under faults
**`dark` (i),** on the worst hosts of all. After every server restarted, the first fill came 4 slots later, and not 15. From the eighth slot 98.8% or more of each slot's orders were served, for 53 slots. After the relays' return that took nine, but four slots later 3 to 7% were being missed again. Proofs took 3 to 8 s afterwards.
It failed as 2.4% of orders were not served, where 2% is allowed. Slots 28 and 108 also took over a second, so each was caught by the outage after it.

**`peak` (d).** The new epoch cost no slot, and nor did two nodes, a validator and a relay that were down. But a slow node had been left out of the makings, so the triple that held it refused all 21 slots.

**Three alone (g),** with a change or both switched off in three slots of four. Once they had taken over, they refused one slot in 56. But the takeover lost four: two late results were proved just in time, the third was not, and it took its chain down.

**`peak` (l),** on the quiet machines. Nothing was refused until the three were alone. With two nodes, a validator and a relay down, the stock stayed at 115 to 117 and proofs took 2 to 3 s. The liar lost its bond, and the new epoch cost no slot.
The triple then refused 16 slots of 22, where 671bc2d0 had refused 7 in another run. Its ten results came 699 to 921 ms after their runs began, so **its runs now keep up, and its proofs do not.** They took 3.6 to 4.5 s, with several open at once, and four stalled. Node 1, whose machine computes half as fast, was one of the three.
The takeover lost five slots. From slot 250 to 259 no run was opened, and we did not find out why. Overlapping runs put more proofs side by side, so a regression is not ruled out. Fifteen slots after the others' return, proofs took under 4 s and the stock had begun to rise.

**`dark` (m),** on the quiet machines, passes all three checkers. Over 99% of orders were served from the sixth slot after the relays' return, the third after the validators', and the fifth after every server's. Proofs took about 3 s ten slots after the last, and the stock was back at 116 within 60.
It was a new seed on other machines, so it does not undo i's failure on busy hosts.

## The fast venue
10,000 traders on one 32-core machine of family 25, by [the usual method](timed-against-the-release.md), in turn, each on a new seed. **The host was busy, so this shows neither a gain nor a loss.**

| in order | 671bc2d0: call to fill | withheld | baa3b95a: call to fill | withheld |
| --- | ---: | ---: | ---: | ---: |
| first pair | for ever: one slot refused | 7.7% | 1,136 | 3.8% |
| second | 1,081 | 0.1% | 2,466 | 10.2% |
| third | 2,420 | 9.6% | 1,329 | 3.0% |
| fourth | 2,438 | 3.9% | 1,738 | 7.2% |

## Other checks
- The machines took about 580 core-hours in all.
- The capture test passed on baa3b95a at half its length: none of 2,850 tests fired, and both planted leaks were caught.
- `check.py --same-traffic` passed on it, with 4,000 traders on 20 idle cores. An earlier try on six cores, beside CI, failed. Its proofs were 34 s behind, and that check is known to need spare time.
- A whole run of CI on 91fbc81f took 2,236 s. One test failed, [by its own fault](bugs/the-doors-test-passed-the-rate.md). Mended, it passed four times of four. CI was not run whole again.
- An earlier run of the venues' tests, beside the sweeps and with no idle cores, failed `blackbox.py`, as a wiped node had joined under half of the stock. It passed three times of three on idle cores, and in the whole run.
- `refusals.txt` has 7 findings in five seeds of 500, where it had 11 in seven. Seeds 194, 249, 344 and 498 left, and **89 and 439 are newly excused.** Both have runs of 800 ms, and refuse three slots at their deadlines where two are allowed: one at a fault, and two in a row some 15 slots later. We did not find which change moved them, and nobody else has read that list.
- Not run at this size: a routine rotation, two nodes down for five minutes, a fault during a recovery, a burst, 80 ms, or anything longer than five minutes.
