# A stock that holds in short slots

**The problem.** With 18 rounds the fast venue ran out of stock in five runs of five, on hosts that were 40% idle. We had blamed slow hosts and the larger circuit. [The runs](where-the-time-goes.md) are lettered there.

**The question for separate machines.** Is it the scheduler's doing, and how short can slots be once that is mended? One machine cannot say, as its 32 cores are full at that size.

## The causes
One node's log of run j had them.

1. **A healthy making was called overdue.** A member may wait three slots, which was 1.5 s, or ten times what a run waits beyond its computing. With 28 rounds that came to 2.5 s, and with 18 to 1.4. A making waits 2 to 4 s: it has about a hundred rounds, and each queues behind other jobs' long frames. So the shorter run had shortened the allowance.
2. **An overdue crew was left for a smaller one,** though it was delivering a tape in every slot. Its tapes were made again, by crews of five, whose makings are slower, and the two that were left out then had to join them. Each five was overdue in its turn.
3. **A run that overlaps the next seal counted as behind,** so half of the stock was spent on purpose. That is the "median of 13.5 s" of [the runs in turn](timed-in-turn.md).
4. **Six proofs at a time** cannot prove two slots a second if each takes over 3 s. So proofs were 26 to 42 s late, also with 28 rounds.
5. **A slow host was forgiven whenever it delivered,** and its disputes sent every proof to one triple, which then was overdue too.

The patch that we had tried mended 3 and 4, and gave 3 s for 1. That is still less than a making took, so it showed nothing.

## What was built
| change | why |
| --- | --- |
| every window, allowance and default stock that counts slots keeps its time (`Terms::stretched`, `Terms::allowance`). A slot's deadline is at least 2.5 s | 1, 3 and 4 |
| a member may wait six seconds while no whole crew has failed in ten minutes, if the stock is 118 s or more | 1 and 2. The bound against two corrupt nodes goes from 112 to 118, as only the first two crews get it |
| sixteen times a run's wait, and not ten | what distant nodes had with 28 rounds |
| a node that three others waited for **lags**, for 8, 32 and then 128 s. That only breaks ties among crews that disputes allow | 5. An honest node can be made to lag, so it must not come before disputes |
| first proofs go round the nodes that do not lag, and pass over disputes that those explain | 5. A proof that has failed still takes the best triple |

### On the staged ledger
`crates/ledger/tests/rules/machines.rs` has nodes whose cores their jobs share, with 1.8 s of hops in each job. A sound node can do 1.8 times its share. These are the tapes that were begun and not delivered, for each slot, over three minutes. Each row has the ones above it. No run refused a slot.

| slow nodes' speeds | 0.2, in slots of 350 ms | 0.2 | 0.8 and 0.5 | 0.3 and 0.3 |
| --- | ---: | ---: | ---: | ---: |
| times kept | 0.11 | 0.15 | 0.07 | 0.18 |
| lags | 0.04 | 0.04 | 0.08 | 0.17 |
| first proofs go round | 0.05 | 0.06 | 0.03 | 0.17 |
| six seconds | 0.07 | 0.07 | 0.07 | not run |

So lags halve what one very slow host wastes, and do little for two. Patience costs a slow host's first episode, of about seven tapes. With two slow hosts the sound five are still overdue now and then, and are then left for a five with a slow member: the bound against liars needs that.

### Options that were not built
| option | why not |
| --- | --- |
| add the hops' time to every allowance | at 20 ms the stock that outlasts two liars would be 141, and the default is 120 |
| a crew is not overdue while it delivers | a liar delivers one tape, and then holds nine seconds' worth, in each of 22 crews |
| patience by the level of the stock | it turns strict just when machines are slow |
| count a lag as a dispute | a liar could frame one honest node again and again, and the sound five would never come |

A first model had each job share a node evenly, and every member complain at four slots. It refused 69 slots with two slow hosts, but real nodes allow for their own work, so it was too harsh.

## What the hosts withhold is waking up, and not cores
Run A had times kept, and nothing else. Its seven nodes lost 10% to 43% of their cores, while a third were idle, and it refused 13 slots of 120. Run B, with six seconds for every making, ended as its clients had not finished. In it tapes took 5 to 9 s, and 2.3 s once the load was gone.

But the same machines lost nothing while idle, and nothing while every core spun. So what is counted as stolen is the time that a halted virtual core takes to be woken.

To confirm that, run D repeated A with an idle-class loop on every core, so that none halted. Nodes then lost 5%, no slot of 100 was refused, the stock stayed at about 20 s of 24, and the median was 659 ms. 9% of packets were still missed. 77 tapes were called overdue at 3 s, as they took 3.7 s among seven, which is what led to the six seconds.

**D is a diagnosis, and no figure of the product.** These guests are set up not to poll when idle, and the hosts are shared, so we did not run that way again. What follows for the product is that every wake-up is dear on a virtual machine.

## The audit that failed
[One replay's audit](timed-in-turn.md) exited with 1, and `check.py` passed. Its record is lost, so this is by reading.

A replay's clients stay until their last proofs come, and the venue serves slots meanwhile: in run p, 45 more. An audit asks for those slots too, and `check.py` does not. The replay waited 60 s in all. In the failed run proofs were 42 s late, the most of any that refused nothing. So its clients left after 42 s, and the proofs of the slots that they had kept going would have come after the replay gave up. That is an `unproved` finding, with just those two exit codes.
The replay now waits afresh once its clients have left. It fits all that we know, but nothing shows that it was the cause.
