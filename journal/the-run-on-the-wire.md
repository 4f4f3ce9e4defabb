# A run on busy machines: fewer threads, and no queue before it

**The problem.** On separate 8-core machines 20 ms apart, the fast venue's run took 320 to 370 ms, for 180 ms of hops.

## Where it went
Each node logged every event of each run. This is the mean run of 0a8a63e5, on Zen 4s, in slots of 500 ms.

| ms | |
| ---: | --- |
| 93 | from a round's last message until its successor is queued: opening, gates, the hash and the fold |
| 21 | gates that are worked out while a round travels |
| 12 | encoding, and filing messages |
| 240 | idle |

A node sends 29 MB, of which 11 go ahead. A round took 13 ms at the least, and 29 with 2.7 MB.
- **Eight threads were slower than one should be.** The gates that rounds wait for take 20 ms of one Zen 5 thread, in some 750 tasks. A step of 0.5 ms there took 3 ms on the machines.
- **A run's packets stood in a queue.** In a full venue, `ss` gave the urgent lanes median round trips of 31 to 60 ms, on paths of 19. The machine's own queue was empty, so their priority there bought nothing. Each of six bulk lanes had a window of about 4 MB.

## Whole runs could not tell
We first gave each change a venue of its own, of 50 slots. The hosts withheld up to 58% from some node, and the unchanged program's run took 365 ms in the first venue and 484 in the last.

So [one program](switches-by-slot.patch) took four switches from the low bits of the slot's number. Each slot is compared with the nearest that differs in one switch. The time is the median node's, from a run's fourth round to its end, which leaves out the wait for its parent.
This is one venue of 10,000 traders in slots of 500 ms, on shared links, whose hosts withheld 7 to 19%. It passed all three checkers, and its stock was level.

| change | median difference, ms | its quartiles | pairs that were quicker | time at work | |
| --- | ---: | --- | --- | ---: | --- |
| **three threads, not eight** | **-36** | -58, -14 | 82 of 98 | -33 | taken |
| **background bytes paced, at 160 MB/s** | **-29** | -66, 10 | 64 of 94 | -6 | taken, and [taken out again](#why-it-was-taken-out) |
| [early opening](early-opening.patch) | 10 | -12, 24 | 41 of 99 | 32 | taken out again |
| [ring order](ring-order.patch) | 5 | -31, 26 | 42 of 96 | 6 | not taken |

With neither of the first two, the four kinds of slot took 371 to 409 ms, and with both 319 to 329.

**At 40,000 traders no change showed in the run's length,** which was 675 ms. That venue had 65 slots of 1,500 ms, and three hosts withheld 28 to 38%.

| change | median difference, ms | its quartiles | pairs that were quicker | time at work |
| --- | ---: | --- | --- | ---: |
| four threads, not eight | -22 | -86, 52 | 18 of 32 | -41, and less in 25 |
| paced at 200 MB/s | 10 | -77, 112 | 13 of 28 | -13 |
| early opening | 12 | -35, 55 | 14 of 32 | 102 |
| ring order | -21 | -58, 85 | 17 of 29 | -5 |

Ring order deserves a longer trial at that size.

## Threads
A run has one thread for each 1.7 million words, and at least three, which gives the two counts that were timed. Most of its steps are shorter than it takes to wake a thread on a virtual machine, and a step that is shared waits for whichever of its cores the host has taken.
We did not separate those two causes. Two threads also computed for less time than eight, on three nodes of three, but that venue's hosts were too busy to time it. One thread was not tried.

[An earlier trial](yielding.md#on-8-core-machines) had found eight better than three, with a circuit for 40,000 traders, in one run each. On quiet cores more threads may well be quicker, and we did not measure that.

## Pacing
[The patch](pacing.patch) lets background jobs' long frames leave in pieces of 112 KB, at one rate for the whole server. Urgent bytes never wait, and each puts the others off by 0.6 of its own time. Unlike [the hush that starved makings](runs-and-background-work.md#the-hush-starved-makings), it never stops them.

| the rate | |
| --- | --- |
| a setting | an operator would have to know the wire, and one that is too low empties the stock |
| by the round trip, as LEDBAT does | a host that pauses a node looks like a queue, just when makings are short of time. Not built |
| **1.7 times the server's own mean over two seconds, and at least 100 MB/s** | chosen. It comes to the trial's 160 at the trial's load, and doubles about every two seconds under a backlog |

- **The trial had a fixed rate,** so the rule that finds it was not in the table.
- The trial paced eight slots and then not the next eight. What it held back could leave in those, which would flatter it.
- Where a server uses over 60% of its wire, the rate is above the wire's, and little is gained.
- On a very fast wire a slot's background bytes now take about half a slot to leave, so each making is that much longer. Fetches and proofs' copies are not paced.

### Why it was taken out
The rule that finds the rate then ran on separate machines, in the fast venue with own links. Those hosts withheld so much that whole runs said nothing, so each slot is counted with the share that the seven nodes lost while it ran.
The times are the median run's, in ms, and the stock is in seconds. [The same runs' waits](where-the-time-goes.md#the-fourth-machines) are elsewhere.

| run | program | slot | 8 to 14% withheld | 14 to 20% | 20 to 30% | stock: at first, least | refused |
| --- | --- | ---: | ---: | ---: | ---: | --- | ---: |
| b2 | 0a8a63e5 | 400 | 379 | 408 | 424 | 19, 6 | 5 |
| c2 | 0a8a63e5 | 400 | 341 | 393 | | 23, 20 | 0 |
| c4 | 0a8a63e5 | 400 | 346 | 391 | 449 | 15, 2 | 11 |
| d3 | 0a8a63e5 | 500 | 344 | 400 | 391 | 19, 10 | 0 |
| b1 | 5ee0424e, paced | 400 | | 339 | 450 | 19, 0 | 26 |
| c1 | 7e0a9e1b, paced | 400 | 303 | 316 | 432 | 23, 0 | 7 |
| c3 | the same | 400 | 278 | 319 | 378 | 15, 0 | 26 |
| d1 | the same | 500 | | 354 | 422 | 19, 0 | 7 |
| d5 | the same | 500 | 324 | 343 | 386 | 19, 8 | 0 |
| d2 | 7e0a9e1b without it | 500 | 321 | 373 | 467 | 19, 14 | 0 |
| d4 | the same | 500 | 326 | 376 | 511 | 19, 4 | 5 |

Pacing does shorten a run, by 25 ms or so where 14 to 20% is withheld. But the stock ran out in four of its five venues, and in none of the six without it. The stock was read at nine moments of each.
The paced venues also met worse hosts, so this is not proof. Our guess is that a host's pause is lost to the pacer, which makes up only 2 ms of it. A refused slot costs more than 25 ms gains, so it went.

## What gained nothing
- **Early opening.** Unfolding and hashing are about a third of a run's arithmetic, and 39% of the folds come rounds ahead. So long folds went in pieces, and each chunk was opened once four peers had sent it, to be used only if the deciding folds gave that very chunk.
  One whole venue seemed to gain 14 ms, and we took it on that. The pairs showed nothing, with three threads or with eight. A round's pieces mostly arrive together, and each is one more parallel step. The patch has its tests.
- **Ring order.** Everybody needs four folds of six, so each node sent a long round to its four successors first, and to the other two after its own work. By the wire's rate that should have saved 20 ms. We guess that waiting for four named peers, and not the quickest four, costs as much.
- **Time slices of 100 us** for a run's threads and the urgent links', by `sched_setattr`, so that they preempt a background thread on waking. The run took 377 ms against 351, in one venue each with unlike hosts. It had looked good in a toy on crowded cores, and did not the second time.
- Niceness 19 for background work was spoilt by the hosts, and says nothing.

## Left
Setting a run up takes 3 to 5 ms, and its end as long. The seats' round is the dearest: one map of it takes 2 ms, and it sends 2.7 MB that cannot go ahead.
