# Full size on separate machines

## The questions, written before the machines were borrowed
One 32-core machine is full at 250 orders a slot, so its waits say more about crowded cores than about the venue.

1. With eight cores for each node, 40,000 traders and 500 orders, where does a slot's time go at 2 and at 20 ms round trips, before any of the work on hops, overlap and cost?
2. What do the same runs give after it, and with two nodes down, one late, 40 ms, 1% loss, 100,000 traders and 1,500 orders?
3. The jobs add up to 1.6 core-seconds a slot, and a node takes 3.5. Where is the rest, and what do the slow slots of `two-down` wait for?
4. With one proof a slot, 28 rounds, arenas and no hush on frames, all merged, which of the targets hold over long runs?

The smallest set that answers them is seven machines of 8 cores, and nine smaller ones for the validators, the relays and the clients.

## The runs before 3edf5c63
[Another entry](earlier-figures.md#at-3edf5c63) has those of 3edf5c63, which were on slower processors than these, and on quieter hosts. Each group below had its own machines, so groups cannot be compared closely. The first two were Zen 5, and we did not look at the others.
Hosts took up to a fifth of some nodes' time. All builds were for AVX2, with a stock of 24 unless it says otherwise.

| build | conditions | slots | median | slowest 1% | refused | cores, MB/s, GB | a run's computing and waiting |
| --- | --- | ---: | ---: | ---: | ---: | --- | --- |
| aab5b609, before the work | 2 ms | 60 | 494 | 873 | 0 | 3.7, 154, 9.3 | 148, 227 |
| | `two-down` | 80 | 951 | 3,607 | 0 | 3.5, 141, 12.2 | 212, 465 |
| | 20 ms | 60 | 1,985 | 2,567 | 0 | 2.8, 118, 11.0 | 194, 790 |
| abc7ab6c: folds, overlap, a cheaper circuit | 2 ms | 50 | 517 | 737 | 0 | 3.9, 150, 12.0 | 188, 190 |
| | 2 ms, under `perf` | 45 | 526 | 651 | 0 | 3.4, 138, 9.8 | |
| | `two-down` | 80 | 537 | for ever | 1 | 3.9, 160, 12.2 | 205, 203 |
| 69c1999f: sockets, pledges, no yielding | 20 ms | 50 | 868 | 1,334 | 0 | 3.3, 140, 9.7 | 182, 471 |
| | 100,000 traders, a stock of 12 | 40 | 4,441 | for ever | 15 | 4.2, 136, 12.5 | 316, 397 |
| cheaper proofs, and the first [limits on makings](runs-and-background-work.md) | `two-down` | 80 | 1,032 | for ever | 2 | 3.2, 132, 11.5 | 218, 320 |
| the same machines | 2 ms, a stock of 12 | 40 | 460 | 728 | 0 | 3.6, 153, 9.2 | 198, 167 |
| the same, with three threads for a run | 2 ms, a stock of 12 | 40 | 543 | 830 | 0 | 3.5, 161, 8.9 | 171, 245 |
| the same, with the second limits | `two-down` | 80 | 1,558 | for ever | 1 | our time limit cut its checkers off | 199, 315 |
| provers in turn, without those limits, and no hush | `two-down` | 80 | 617 | 3,576 | 0 | 4.0, 151, 13.6 | 242, 227 |
| the same machines, with the hush | `two-down` | 80 | 506 | 2,886 | 0 | 3.8, 145, 11.8 | 219, 180 |

One more run of the last row never began, probably as we started its machines at different times.

## What they showed
- **At 20 ms the gain was in the waiting,** from 790 ms to 470, where the hops alone are 340. A run then fits in its slot, and no queue builds. We have no run that tells the sockets' part from the folds'.
- **The busiest node's cores hardly moved,** though the jobs alone are about a quarter cheaper. Folds send half as much again in a run. On a prover about a fifth of the samples were in the kernel, waking threads and clearing fresh pages, some of it for the tunnel.
- **We guessed that the hush starves makings.** With it and without, `two-down` took the stock from 24 to 11, and the waits were worse without. So it does not explain that plan. We did not try it at 100,000 traders.
- **The slow slots of `two-down` come as the failed nodes return,** and the queue then drains by about 450 ms a slot. While runs are behind the scheduler spends half the stock, which at 24 leaves little more than a making's life.
- **Larger venues fail slowly.** At 1,500 orders the first 13 slots took under a second. Proofs then piled up, to 14 results, and the runs' computing went to 470 ms and more. Memory follows that backlog, so the next work is to bound what is under way.
- That run's `audit` failed, as its record lacked one proof of slot 25, the oldest that it should have had. The recorder fetches proofs only at the end, for the last twelve results. [It never asked for this one](bugs/a-record-that-lacked-a-proof.md).
- A record does not say how much stock there was. 300 slots at 20 ms on a stock of 24 show that it shrank by under 8% of a tape a slot, and the shorter runs show less.

## Why runs slow down when work piles up
**The questions, written before the machines were borrowed again.** In the traces of 3edf5c63, a node's part of a run takes 200 ms of computing, and then 700 to 1,500 for two or three slots, on one node after another, just as jobs pile up.
Touching fresh memory takes 1.6 to 2.9 s a gigabyte on such virtual machines. One 32-core machine cannot show this, as its cores are full first.

1. Does such a run wait for fresh pages, for a core, or for the wire?
2. Which of these keeps `two-down` under a second, and 1,500 orders from refusing slots: warm pages kept for runs, a bound on the jobs that a node has begun, more threads for each job, or no joins in haste?

The same sixteen machines are the smallest set that answers them.

### Every run
Each is one run on a new seed, in this order, at 40,000 traders, with a stock of 24. Unless a row says otherwise it has 500 orders, 80 slots of `two-down` and 2 ms. "Stolen" is the largest share of a node's machine that its host withheld, over the whole run with its start.
**It moved more than most switches did,** so no one pair of rows proves much. The runs that refused nothing pass all three checkers. The others fail for their refusals, and pass `audit`. All had debug logs, and a sampler of threads beside each node.

Rows a to g are 17472509 with [switches](background-switches.patch), for AVX2. "Reserve" is three of them: background threads leave a run's warm blocks alone, all blocks are in one mapping, and none is given back. "No hush" lets long frames pass during a run.
From h on, builds are for AVX-512, and also have the two arenas, the newest tape first, cheaper makings, 28 rounds, no hush and four threads. They open more than one tape a slot while runs are behind. Only f joins in haste.

| | what was on | median | slowest 1% | refused | least stock | slowest 1% of proofs | GB | stolen |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| | **Zen 5** | | | | | | | |
| a | reserve, four threads, a node begins three jobs at most | 507 | 995 | 0 | 5, falling | 5.5 s | 11.4 | 12% |
| b | reserve, four threads, no hush, the idle class | 391 | 799 | 0 | 13 | 5.7 s | 13.3 | 4% |
| c | as b, at 1,500 orders, 40 healthy slots | 851 | for ever | 9 | 0 | 31.5 s | 24.9 | 12% |
| d | as a, with no hush | 938 | for ever | 12 | 0 | 12.1 s | 12.4 | 14% |
| e | reserve, four threads, no hush, a run's threads pinned, the ledger opens four makings | 458 | 1,926 | 0 | 0 | 8.5 s | 11.3 | 23% |
| f | **nothing: the control** | 527 | 3,852 | 0 | 2 | 7.8 s | 11.3 | 16% |
| g | reserve, no hush | 530 | 2,171 | 0 | 13 | 7.4 s | 12.9 | 16% |
| h | [turns, oldest first](background-turns.patch) | 2,456 | for ever | 12 | 0 | 28.5 s | 10.5 | 33% |
| | **other Zen 5 machines** | | | | | | | |
| i | nothing more | 398 | 1,443 | 0 | 15 | 8.5 s | 9.2 | 5% |
| j | the idle class, a window of two, and `perf` on two nodes for five slots | 2,993 | for ever | 9 | 0 | 37.5 s | 13.6 | 8% |
| | **Zen 4,** with arenas that grow in long steps | | | | | | | |
| k | **memory taken at the start: what was chosen** | 371 | 1,141 | 0 | 15 | 9.0 s | 9.2 | 5% |
| l | as k, with a window of two | 339 | 632 | 0 | 19 | 5.1 s | 7.1 | 2% |
| m | as k, at 1,500 orders, 40 healthy slots | 530 | 584 | 0 | 21 | 2.9 s | 8.5 | 2% |
| n | as k, at 20 ms | 789 | 3,139 | 0 | 0 | 22.6 s | 14.7 | 10% |
| o | as l, with no memory taken at the start | 363 | 798 | 0 | 17 | 6.2 s | 8.9 | 9% |
| p | as k, at 100,000 traders, 40 healthy slots | 647 | 824 | 0 | 15, falling | 8.6 s | 13.9 | 6% |

In a and f the traders missed 2,952 packets of 3.2 million, and in j one slot's. We did not look into that.
[What they showed](runs-and-background-work.md#what-the-slow-slots-waited-for) is with the design.

## With everything merged
[The manual](../docs/performance.md) has the later runs of this set of machines. These are the others. All builds were for AVX2, on Zen 5, with a stock of 24 unless it says otherwise. The first three were on other machines.

| build | conditions | slots | median | slowest 1% | refused | proofs | cores, MB/s, GB | stock |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- | --- |
| 3edf5c63 | `two-down`, and a host that withheld 334 s from one node | 80 | 3,478 | for ever | 24 | 28 s | 2.9, 100, 12.5 | |
| | 2 ms, under `perf` for 14 s | 90 | 400 | 489 | 0 | 2.1 s | 3.1, 129, 5.5 | |
| | 1,500 orders | 35 | 3,181 | for ever | 11 | 28 s | 4.1, 132, 17.4 | |
| ef4c14a5 | 40 ms | 80 | 1,254 | 3,717 | 0 | 11.8 s | 2.8, 133, 9.4 | none from slot 65 |
| | 40 ms, a stock of 16 | 30 | 1,209 | 1,560 | 0 | 6.2 s | 2.9, 135, 9.1 | 15 to 9 |
| c2f1eec9 | 40 ms | 110 | 1,226 | 1,609 | 0 | 6.6 s | 3.3, 145, 12.1 | 8 to 20, and level |

- **So on the same kind of processor, a healthy slot at 2 ms gained little:** 400 to about 370 in the median, and 3.1 cores to 2.7. The run's computing fell from 170 ms to 116, and its waiting rose from 133 to 160, as the wire now binds. The gains are under faults, at a distance, and at larger sizes.
- **At 40 ms every making spent its three slots of waiting,** with no fault. All were then overdue, more were opened beside them, and crews of five followed. c2f1eec9 stretched the allowance on the ledger, which let two draggers exhaust slow machines in the simulator. 307b216e has each node stretch its own.
- At 40 ms only the first three slots of 110 took over 1,500 ms. We guess that new connections' windows are still growing, and did not look.
- **A peak of 4,096 at the 1,900 ms that `genesis` names ran two nodes out of their 32 GB,** from about slot 17, as proofs and makings piled up. `WORK_PER_MS` is 3,400. It held at about 2,480 (2,600 ms), and only just at 2,770 (1,500 orders, whose stock was falling at the end).
  100,000 traders, at 2,390, failed while a host withheld 249 s from one node. So the figure should be about 2,300, and that change is not made.

## Large venues
**The questions, written before the machines were borrowed again.** A venue of 100,000 traders does not fit on one 32-core machine, and the traces of the runs that failed do not time makings or proofs.

1. At 100,000 traders, with half the cores idle, what does a making wait for?
2. Which rules keep a node's memory bounded, and let the venue recover, when it is given more work than it can do?
3. How much work for each millisecond of a slot do such machines then keep up with?

The same sixteen machines are the smallest set that answers them.

Each row is one run on a new seed, in this order, for AVX2 on Zen 5, at 3 ms, with debug logs and a sampler. Row q is 307b216e, and r to u are 0f7c497d with [switches](overload-switches.patch).
The stock was 24 at 100,000 traders, and 12 for the crash. **It ran out in every run.** "Withheld" is the most that a host kept from one node, in seconds. After q, the machine that had lost most was replaced.

| | venue, and what was on | slots | median | slowest 1% | refused | proofs | GB | withheld |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| q | 100,000 traders: the control | 50 | 2,445 | for ever | 17 | 37.3 s | 21.1 | 247 |
| r | five tapes, two proofs, and `perf` on one node for six slots | 50 | about 1,050 | for ever | 2 | 26.4 s | 11.7 | 231 |
| s | a crash of 4,096 at 1,900 ms: three tapes, two proofs | 30 | 1,541 | for ever | 2 | 20.5 s | 22.0 | 321 |
| t | 100,000 traders: five tapes, three proofs, longer clocks, two threads | 45 | 814 | 1,656 | 0 | 9.5 s | 9.7 | 153 |
| u | the crash: five tapes, two proofs | 30 | 1,186 | for ever | 2 | 22.8 s | 24.0 | 144 |

Row t passes all three checkers. The others fail `check.py` and `check_faults.py`, as any run with a refusal does, and pass `audit`. [What they showed](a-ceiling-on-jobs.md) is with the design.

## The final code
**The question.** With the ceiling on jobs, the shorter transit and warmed links, what are the full-size waits at 2, 20 and 40 ms, and do the promises hold while nodes fail or lie? One machine cannot show distance or a node with eight cores of its own.

## Own links, 20 ms apart
**The questions, written before the machines were borrowed.** One 32-core machine is full with the nodes alone, so it cannot also hold 80,000 links and a delay.

1. With a link for each trader, and a relay for each 2,500, where does a slot's time go at the full and the fast venue?
2. Is format 4 slower than format 3 where each server has its own machine, and if so at which server?
3. What do the circuit of 18 rounds and the cheaper relays each gain there?

The smallest set that answers them has seven nodes of eight cores, four validators, sixteen relays, and sixteen machines for the traders, as fewer dropped their packets.
[The tables](where-the-time-goes.md) have the answers.

## Fewer bytes, and faults at full size
**The questions, written before the machines were borrowed.** One 32-core machine cannot hold the full venue with own links, and its loopback has no narrow wire.

1. With a trace that is right, where does a healthy slot's time go at format 5, and what makes its slowest 1%? Did the fixes since 671bc2d0 cost anything at this size?
2. What does each change to tables, copies, overtime and runs gain by itself, switched by slot within one run?
3. Do the plans `peak` and `dark` pass the checkers? Are the stock, proofs, memory and disks level?

The smallest set that answers them is that of the last runs: seven nodes of 8 cores, four validators of 4, 16 relays of 5, 16 machines of 4 for the traders, and one of 8 for the makers and the record. They are given back between rounds of building.
