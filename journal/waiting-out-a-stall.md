# Waiting out a stall, a slow disk, and a queue that stayed

Three faults of the scheduler in outages. Each had a suspect, and each suspect was wrong or only a part.

## The stock for any three
**The problem.** On busy cores makings left out nodes that were never away, until [some three had no stock](outside-check-of-the-early-start.md#the-failures). The rule that leaves a slow host out for 128 slots was suspected.

**How it was shown.** In the simulator, with the usual stock and measured prices, one node after another was twenty times slower for 4 s in every 14. Ten of 253 makings were by seven, and after 160 slots the worst three had nothing, with 115 tapes in stock. Real processes on two shared cores went from five to five in the same way.
That run takes three minutes, so the search was made on the staged ledger (`crates/ledger/tests/rules/machines.rs`), where one takes two seconds.

**The causes,** from a list of every job:
1. A member waits six seconds, and a job lived nine. So a stall of eight failed the oldest making, and that ended all the others of its crew.
2. The dispute and the lag that this left were remembered for ten minutes, and took the patience from every later crew. Making up the lost stock takes four seconds a job, so the six were overdue, and then each five. All of them delivered, just late. The seven contain every overdue five, and were never chosen.
3. Between distant nodes the window is always full, which left one join at a time. Half of those are of sheets, so a quarter of a slot was won back in each second.

### What was built
All three need the usual stock, of 118 s or more. A smaller one cannot pay for a second search.

| change | why the bound against two corrupt nodes stands |
| --- | --- |
| the jobs that one stall holds up live twice as long (`can_wait_out_stall`) | the next crew has had the work since they were overdue. They end when their places are needed, or a second crew is overdue |
| a tape that is made with no complaint clears its crew's marks (`could_search_again`) | only at a full stock, with no job overdue or lately failed. So any search starts from the top |
| tapes and sheets each have two places for joins (`may_join_apace`) | only for a patient crew of all who answer, on machines that are not busy |

The least stock that the worst three had in three minutes, as a share of the whole. A host's speed is the slots' work that it can do in a slot.

| hosts | before | clearing and joins | and the longer life |
| --- | ---: | ---: | ---: |
| 1.8, one stalls for 4 s in 30 | 0.27 | 0.93 | over 0.75 |
| 1.8, 8 s in 40 | 0 | 0.06 | 0.88 |
| 1.8, 12 s in 60 | 0.01 | not run | 0.86 |
| 1.8, 5 s in 20 | 0 | not run | 0.34 |
| 1.6, 8 s in 60 | 0 | not run | 0.82 |
| 1.3, 8 s in 60 | 0, and 27 slots refused | not run | 0.12, and none refused |
| 1.8, and one of 0.9 throughout | 0 | 0.94 | over 0.85 |

Joins alone mend the last row, and clearing alone did not.

In the simulator, with one node ten times slower for 6 s in every 40, failed makings fell from 16 to none and joins from 182 to 82. The worst three had over 100 slots both before and after.
**The run that first showed the fault is no better:** 15 of 254 makings were by seven, and the worst three had nothing after 176 slots. A step that begins in one of its stalls lasts up to 18 s, so some host is always stalled. The outside check then passed on real processes with stalls of 8 s followed by three nodes alone for 40 slots, and with a disk of 2 s among five.

**Beside one host that is always slow,** with the others at eight speeds from 1.24 to 1.45:

| the slow host | runs that refused slots, before | after | runs whose stock fell under 0.8, before | after |
| --- | ---: | ---: | ---: | ---: |
| 0.5 | 5 | 0 | 5 | 0 |
| 0.2 | 1 | 5 | 3 | 5 |

So the second row **got worse**: beside a host of 0.2 the others now need a speed of 1.34, and not 1.30. The longer life puts off the first failure, and so leaves the six patient for longer while they are overloaded.
Ending their patience once any job is nine seconds old cured that (no refusal from 1.26 to 1.34), and gave the whole gain back: 0.07 for stalls of 8 s in 40. Stalls are the commoner, so we kept the patience.

### What did not work
[The switches](scheduler-trials.patch) apply to 2d4dfc41. Each was tried in several combinations, and the model is chaotic, so only large differences mean anything.

| option | what came of it |
| --- | --- |
| no lag is heeded beyond its rest, or lags grow only after failures | the suspect. It changed little, and a slow host wasted up to 0.18 tapes a slot, not 0.08 |
| patience for a node's first lag, and after one failed crew | 0.65 with stalls of 8 s in 60. But beside a host of 0.2, patient jobs reached their life, and the stock fell to 0.22 and not 0.82 |
| ignore disputes while three nodes are busy | the best for starved hosts that stall in turn, and a collapse beside one slow host |
| joins by all who answer, whatever the marks | halves a slow host's waste, as a join tries it for free. Two at a time cannot replace a tape a slot |
| proofs go round until they are far behind | cut the refusals with stalls at 1.3, and caused them beside one slow host |
| a second chance for the seven while the stock is short | not built. The usual stock has no room for a 23rd failure |

Some ten rounds of such thresholds gained less than one reading of the jobs' list, which we should have done first.

**What is left.** A join is half a making's work, so hosts with under about half to spare never win back what a stall costs. A host that cannot make a tape a slot is left out, and any three that include it have no stock.

## A slow disk among five
**The problem.** With two nodes down, a third whose writes took 2.5 slots had 19 of 40 slots refused, with a stock of 20. Earlier plans had missed it, as they ended before their stock did.

**The cause** was not the runs, which a triple took over at once. Every making needs five reports, each of which follows a write, and a making ended two seconds after its first. So nothing was made, and each failure was made again.

**The fix.** A making that no other crew could do has its whole life. A tape that waited a slot for a report no longer ends the five's stall, or they would be tried every few slots, at two tapes and three seconds a time. The same plan refuses nothing, and keeps 13 tapes or more. After the first three slots the wait is 120 ms.

**What is left.** A disk that cannot write a slot's files in a slot, however many at once, falls behind until its node stands aside. That leaves four nodes, who make no stock: 17 of 40 slots were refused, and 18 before. A disk that is only late still passes `/health`.

## The queue after two nodes fail
**The problem.** With `--faults two-down` the fast venue's slowest 1% waited 2,272 ms. We thought that the first failed run took long to be given up.

**No run had failed.** In a trace from separate machines, on slower hosts than [run N's](where-the-time-goes.md), five nodes finished every run. It showed two other things.

| seen | cause | change |
| --- | --- | --- |
| the wait stayed near 1,650 ms for a hundred slots. Runs took 325 ms while no makings were opened, and else 400 or more | makings yielded only once four slots were undecided, so that is where the queue settled | they yield at two, for a quarter of the stock, and at four for half |
| the runs just after each fault waited 530 to 700 ms, and not 260 | by reading: a second's makings and proofs all ended, and began again in one block | two of each kind begin in a short slot |

Neither changes slots of a second or more. Each has a test on the staged ledger, which shows the rule and not the gain. **The gain was not timed.**

## The seeds that refuse
Two of the five were read. Their machines need about a slot for each run, and a rotation comes while they are behind. No rule was changed for them.
With the other changes of timing of that day, 89 passes, 194 has three findings and not one, and 259, 344 and 364 are new. So the list is looser than it was. All eight give the same verdicts without the changes of this entry. We did not find which other change moved them.
