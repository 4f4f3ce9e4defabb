# Runs and background work starved each other

Both were seen on 8-core machines, in one run each.

## A burst of makings cost a slot
In `two-down` at 40,000 traders, two nodes failed at slot 32, and the makings under way were lost. Four were opened together on the other five. One of those had come back three slots before, with cold memory.
Its part of a run took 305, 517, 601, 1,168 and then 1,711 ms of computing. Among five everybody waits for it, so the others spent the run's two slots of allowance just before it ended, and slot 33 was refused.
That build's runs still [yielded their cores](yielding.md), which is probably much of the cause.

| option | |
| --- | --- |
| a slot begins two tapes at most | built first. A venue that had run out then stayed two tapes short for good, and `slow_machines_that_rotate_their_keys...` lost a slot |
| **the same, only while half the stock is left** | chosen |
| **background jobs get no messages during a run's second slot** | chosen. A run that keeps up never has one, and a run that is held up by a liar costs them one slot of their three |
| stop them whenever a run is under way | not built: at 40 ms round trips that is nearly always |
| open extra makings only once every slot has its verdict | not built: at 40 ms that is never |

## The hush starved makings
At 100,000 traders runs took 500 to 1,200 ms, so long frames were held back for three fifths of every slot. Each making reported a stall, none was usable within 12 s, and 15 of 40 slots were refused, on machines that were half idle.
A making has many long rounds in a row, and each may wait for a hush to end. That fits the logs, but we did not show it.

Nothing is now held back while a making is five slots old, of the nine that it has. A rule on the level of the stock would let makings fail for a minute first, at the usual stock.
The cost is that a node which drags makings out also turns this part of the hush off.

The simulator prices neither long frames nor starved cores. So its tests show only that the rules act, and not what they gain.

## At full size they have shown no gain
One run of `two-down` each, on different machines, whose hosts took up to a fifth from some nodes. So the rows cannot be compared closely.

| build | result |
| --- | --- |
| stripes | none refused, and the slowest 1% waited 3,607 ms |
| folds | median 537, longest 4,378, one slot refused as above |
| with the first form of these rules | at most 2,521 up to slot 50. The stock of 24 then ran out, and two slots were refused |
| with the rules as they are | median 1,558, longest 4,743. The stock ran out, and one slot was refused |

**`two-down` still misses its 1,000 ms, and refuses slots.** After the failures, tapes are made more slowly than one a slot. We have not ruled out that the first two rules add to that, and they should be the first to be turned off in a paired run.
The hush's rule has not been run at 100,000 traders.

**So all three rules were taken out again.** Their code and tests are in the commit "Keep background work and runs from starving each other".

## What the slow slots waited for
The letters are [runs on separate machines](separate-machines.md#every-run). This time each seal logged the stock and the open jobs, and each node's threads were sampled four times a second.

| cause | how we knew | what was done |
| --- | --- | --- |
| **Fresh pages.** A making holds about 0.7 GB and a proof 0.8. A failure reopens five or six at once, which took the blocks that runs had been using | a gigabyte took 1.6 to 2.9 s to touch, against 0.05 s if just freed. In j, clearing pages was a quarter and a third of two nodes' busy time. With a reserve, a run's computing stayed under 440 ms in the slots that we read (a, b), where it had reached 1,500 | background work has its own arena, and [a burst's memory is taken at the start](memory.md#memory-taken-ahead) |
| **The arena grew by one block at a time,** under its lock, and each `mprotect` waited for other threads' page faults | the sampler found workers, links and thread starts asleep there (i, j) | it doubles |
| **The hush on long frames starved makings** whenever runs were slow. Five makers send more on each link, and had two fifths of a slot for it | the stock fell to 2 and 5 with it (f, a), and to 13 without (b, g). The earlier pair that cleared it had page faults to hide this | deleted. Jobs still do not start during a run |
| **Eight joins at once,** a few slots after a node was back | the logs of 3edf5c63: the first slot over a second came as seven joins stalled | a large venue joins through the window |
| **Two threads for a making,** which then lasted over two slots beside idle cores | the quickest tenth took 1.6 s with two (g), and 0.9 and 1.0 with four (b, e) | half the cores |
| **A stock of nothing stayed so.** Slots that wait for tapes count as behind, and a venue that is behind opened one tape a slot | d had waits of 4 s for 36 slots, on half-idle machines | the scheduler makes that up |
| **Void tapes' replays,** about 3 GB each. They are why one node after another was slow, two slots apart | the blocks in use at each node, in b | left. They cannot take a run's pages |
| **One slow host among the five** | in k, the five slots over 900 ms waited most for a node that was losing three cores of eight. In g too the slow slots waited for the node with most stolen | nothing can be: five need everybody |

**Wrong guesses.** We expected a cold node to be named too soon. But it returns to a crew of six or seven, which does not wait for it. In k the slots after a return took at most 624 ms, and in l 429, against medians of 371 and 339.
The slow ones are those among five. The healthy tail of 3edf5c63 was no steady thing either: its first 79 slots were all under 440 ms, with proofs under 1.8 s but for the last. One node then missed three slots, and the same pile-up followed.

### A bound in the node lost, three times
We had meant to have each node do its background work oldest first, with a bound on what is under way.

| option | what happened |
| --- | --- |
| a job waits behind three older ones whose members are all in its own crew, so that no liar can hold up an honest crew | the first failure's memory stayed at 3.3 GB, not 4.5. But a job's nine slots run from its opening, and members with shorter queues start, wait and blame the rest. Makings began at six seconds and died at nine (a, d) |
| every job begins, but takes a step only while under two older ones are computing | each of a hundred short rounds then waits for the busiest member. A sheet took 1.0 s in the median, not 0.3 (h, on very bad hosts) |
| the ledger opens four makings, not sixteen | those that a slow node held up kept a sound crew's out (e) |
| the idle class | b was good, and j very bad, probably as an idle thread holds the arena's lock or the kernel's. It also starves on a shared machine |
| a run's threads pinned to cores | no change in its computing (e) |
| a window of two for what was lost, not four | l and o were the best runs, but their slow hosts were not the same as k's. Not adopted, and worth a paired run |

So the ledger's window is the only bound, as only there do a job's clocks not run while it waits.

### What is still wrong
**Overload can still feed itself.** 1,500 orders now fit (m), mostly as the jobs are cheaper. At 100,000 traders the stock was falling and proofs were piling up (p).
At 20 ms (n), one slow host made makings spend their three slots of waiting before any node had failed. An overdue job is not counted, so others were opened beside it, for crews of five, whose makings are slower. Many died at their nine slots together, and each was then replayed.
The stock ran out at slot 34. Until then no wait was over 1,500 ms, so the usual stock of 120 might have met the target, but we did not run that.
That was before the longer allowance below. The next thing to try is a life that does not end a job whose rounds still advance. Large venues have since been given [a ceiling](a-ceiling-on-jobs.md).

**What deleting the hush may cost.** The urgent lane goes first in a machine's own queue, but not in a router's. No run had a capped link.

## At 40 ms every making was overdue
**How it showed.** In a healthy run at 40 ms round trips, waits were level at 1,250 ms, but the stock of 24 was gone in 66 slots. Ninety makings stalled, from the very first, in which each of the seven named several others.
A making lasted 4.8 s in the median, and its three slots of waiting had no room for its hops. So from slot 9 or sooner the ledger tried one crew of five after another.

| option | |
| --- | --- |
| six slots for everybody | each crew that a liar holds up would cost a venue in one building twice the stock |
| go by how long makings take | any maker can drag those out |
| the ledger allows six times the usual run, from three slots to six, and a life of three such allowances | built first. In one run of 110 slots at 40 ms the stock stayed between 8 and 20, with a median of 1,226 ms, a slowest 1% of 1,609, and 12 GB. But slow machines have long runs too, and two draggers then cost `five_nodes_on_the_slowest_machines_lose_no_more_slots_than_they_must` three slots |
| the same, only while more than five are present; and then with a life of nine slots too | the test still failed, at last by one slot. We had wrongly taken it for one of five nodes alone |
| each node allows six times its least wait in its last three runs | built second. But slow machines wait for each other too |
| **ten times what a run waits beyond its own computing, in the least of the last three, from three slots to six** | chosen. The ledger is as it was |

**What was chosen has not been run at full size.** By the trace at 40 ms it allows about 5 s, where the first form allowed about 6, and a job still ends after nine slots. So it has less room on bad hosts.
**It costs** a venue whose runs wait for over half a slot up to twice as long to find a node that holds makings up, so that search needs up to twice the stock.

While that figure came in an event of its own, `machines_whose_runs_are_slow_too_refuse_no_slot_half_a_minute_after_the_stock_ran_out` refused a late slot, under both of the last two rules. It comes with the run's result instead.
So one more pass in each slot is enough to fail that test, and the venue that it plays has next to no margin.

A simulated venue at 74 and at 96 ms kept its crews of seven without the rule too, so that test showed nothing, and was taken out. [A later one](bugs/S9-tests-that-lost-their-case.md) fails without it.
