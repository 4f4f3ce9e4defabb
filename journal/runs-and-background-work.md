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
