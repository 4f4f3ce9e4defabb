# Standing aside

## The problem
On separate machines one validator's host withheld 54% of its time. From the fifth vote until the nodes had the verdict then took 112 ms in the median slot and 246 in one of ten, where four sound validators take about 65.
In the next run that validator was killed, and the same step fell from 114 ms to 65, over the eleven slots until it was back. **A slow validator cost more than a dead one.** Nobody needs its votes, but all wait for it in its turns, and Simplex skips only a leader that has been silent for 510 ms.

## The options
| option | |
| --- | --- |
| elect leaders by their record | every validator must elect the same, from nothing but the view's number |
| the others give up on it sooner | they must agree, or a view that two have left waits for the third's timeout. The engine also has no call for that |
| it declines each turn | it learns of its turn late, which is most of the delay |
| the next leader proposes before the last block is notarised | not built. It would hide about 20 ms, by reckoning |
| **it withholds its own votes** | chosen. One validator decides, and all the others then skip it. To them it is a link that loses messages, so no argument for safety changes |

It is **outrun** in a view that is final before it has cast both votes. Of four validators only one can be, in any view. It stands aside after 96 views if it was outrun in a third, and its turns took 40 ms longer than the others'. It still votes on its own disk, so it sees when it keeps up again.

## What went wrong on the way
A validator that stands aside has used up the one fault, so what matters is how soon it is back. This is the longest time between two blocks after another is lost, on virtual time with hops of 10 ms, at nine moments:

| it comes back | the other is killed, ms | the other falls silent, ms |
| --- | --- | --- |
| with its next message, once no view has ended for 350 ms | 1,050, in the first case tried | |
| also as soon as it loses a link | 374 to 574 | 739 to 2,206 |
| **on a timer, and sends its last 16 messages then** | 374 to 574 | 484 to 685 in seven, 1,308 and 1,818 |

Without those messages the view that was under way had to time out, which also doubled the timeouts. We did not find why two cases still take over a second, nor measure them without standing aside.

**One hostile validator could then stall the ledger.** Any view that ended counted as progress. A validator that withheld only its votes to finalise kept views ending, so the slow one stayed aside, and no block was final for the other two.
What is final for the slow one shows nothing, as that may take its own withheld vote. So it now also comes back once two colleagues have sent it no later finalization for 500 ms. One of any two is honest, and has told everybody.

## What it gains
On virtual time, with one core that answers 90 ms late, the longest time between two blocks goes from 164 ms to 85. It is 74 with none slow.

With real processes, we stopped one validator for 20 to 120 ms at a time, about two thirds of the time, in the replay of [the roll](the-roll.md). It stood aside once in each new run, and never came back. The runs are in their order, and each has 35 slots.

| from the fifth vote to the nodes' verdict, ms | median | 90% | slowest |
| --- | ---: | ---: | ---: |
| before, on a busier machine | 101 | 150 | 205 |
| with rolls alone | 66 | 126 | 196 |
| standing aside | 60 | **84** | 106 |
| before, with none slow | 63 | 70 | 94 |
| after, with none slow | 63 | 76 | 93 |
| before | 68 | 154 | 175 |
| standing aside | 63 | **83** | 113 |

On separate machines none has yet stood aside. One whose host withheld 39% kept its turns, and the step took 87 ms in the median and 128 in one slot of ten.

## What is left between the vote and the trader
With sound validators we found nothing more than [hops](hops.md) did. No nonce may leave before the verdict is final, which takes four hops from the vote, and two more bring it to the trader.
A relay's profile with 1,000 links is flat: over 40% kernel, and no function outside it over 1.6%. So [a link's cost](cheap-links.md) did not fall either.

## What it costs
- Once, as it begins, the others wait 200 ms for its turn. Skipping it then takes a hop and a write in every fourth view.
- Meanwhile a stall of any other validator holds every block up, for as long as 300 ms, and then brings it back for at least 96 views.
- Meanwhile a hostile validator is in every quorum, so it can hold each view for just under 300 ms, and finality for just under 500.
- A validator that is only far away is never outrun, and keeps its turns.
- It shows only in that validator's log.
