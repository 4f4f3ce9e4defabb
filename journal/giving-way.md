# Makings that leave the wire to a run, and five other trials

**The problem.** At full size and 20 ms a healthy run took 490 to 690 ms, by the hosts, of which hops are 180. It had to lose 100.
It sends 72 MB, and the same rounds over bare TCP took 604 ms beside a making's bytes and 520 without. So the wire is the limit, and a run can only send less or have it to itself.

**The aim was missed.** The one change that gained 100 ms starved the stock, and was taken out. Only [a better schedule of gates](#the-schedule-of-gates) stays.

## One trial of six changes
[One program](giving-way-trial.patch) drew each run's switches from its job's number, and logged the times within every round. It ran once on 44 machines, for 228 healthy runs. The seven nodes computed for 104 to 242 ms of each, so their hosts were uneven, as they have been in every run.
A run is timed from the fifth node's start to the fifth's end, and took about 550 ms with no switch. Effects are from one robust regression, with a level for each 25 slots.

| change | ms | standard error | |
| --- | ---: | ---: | --- |
| **makings held to 2.6 MB/s a link, until 100 ms after the run** | **-101** | 7 | their 32 MB in a run fell to 4 |
| folds to four peers, which saves 24 MB | 171 | 8 | every long round waits for the slowest host |
| folds to five peers, which saves 12 MB | 40 | 9 | |
| ring order, with the last two folds put off by a timer | 18 | 9 | |
| the table sent from round 0, if the state is known | 21 | 6 | |
| seven threads, not four | 15 | 6 | |
| a bit that switched nothing | -4 | 6 | |

The first is flattered, as what it held back left during the next run, which was mostly one of those that it is compared with.

**Wrong guesses.** We expected most from four peers, and had designed a way to ask the other two on demand. But the sixth fold of a long round came 10 to 45 ms after the fourth, so the two spare folds are worth more than their bytes.
On seven even hosts that might differ, and we have never been lent such. We had also put makings' bytes in a run at 15 MB, and nearly left them out of the trial. Why an early table loses we do not know.

## What was built
[The patch](giving-way.patch) has it, with its tests. From a run's start until its verdict, and for two thirds of a slot at most, a member of a tape's making keeps its messages of 128 KB and more, and those behind them (`node/src/jobs/way.rs`). It goes on computing.
[A hush](runs-and-background-work.md#the-hush-starved-makings) and [a pacer](the-run-on-the-wire.md#why-it-was-taken-out) have both starved the stock before. They slowed makings most when makings were already slow. This one was meant to stop first:

| a making gives way only if | because |
| --- | --- |
| it is under four slots old, of its nine | that bounds the delay at 2.7 slots. One is opened in each slot however long they take, so the rate is the same |
| the stock is full, counting makings, and no job is overdue or has just failed | what is lost is made up through a window, which longer makings would keep shut |
| the stock is ample and the nodes have room for eight makings, so that its allowance is doubled | the wait comes out of that allowance |
| the member would keep two fifths of the allowance | the ledger may have been less sure when the job started |
| all seven make it, and no node has a mark for being slow | see the model below |
| no slot waits behind another | there is then no time between runs |
| a run has 4 million words or more | the fast venue's runs fill most of their slots, and we did not measure it |

| option | why not |
| --- | --- |
| a trickle in the links, as in the trial | links do not know a making's age or allowance. They also carry fetches that traders may wait for |
| from the close, by the clock | in overtime a run starts 260 ms later, and would end after the hold |
| until the run's end | the votes and nonces would queue behind all that was held |
| not counting the wait against the allowance | the search for a sound crew would be longer, and the stock is sized for it |

**The model.** `ledger/tests/rules/machines.rs` plays the real ledger on hosts that stall, and there a making that gives way stands quite still. With the first form of the rules, slow hosts that stalled for 8 s in each minute lost the whole stock for any three, where they had kept 51%.
A making that has given way has less room for a stall. Giving way for three slots and not four did not cure that in two like cases. Giving none while a node is marked as slow did: 78%, and within 0.04 of the old share in each of eight other cases.

### Why it leaked nothing, and blamed nobody
- **Privacy.** Every message, receiver and size is the same. Their times follow from the run's start, its verdict and the ledger, which are the same with orders and without.
- **No rule of the ledger changes,** nor any allowance or life, so the search for a sound crew is no longer.
- **Nobody is blamed for it.** The wait is charged to no peer. Otherwise a member that dragged a making into a stall could have had honest ones named with it. A peer is named at a third of the rest, so two who drag by turns still are.
  Members may disagree about one hold, at the bound on age or allowance, and then charge each other two thirds of a slot, which is under that third.
- **A corrupt node** can turn the gain off, by lagging. It can make a making stall with 2.7 slots less of its own delay. Nothing then gives way until that is over.

## Why it was taken out
It ran once on 44 machines, switched off in every other 16 slots. Three nodes' hosts withheld 20 to 25%. That build lacked the rule on marks, and still charged the wait to peers.

| slots | a run, ms | a tape's members waited, s | |
| --- | --- | --- | --- |
| 0 and 1 | 424, 467 | 4.4 to 5.2 | they delivered |
| 2 to 10 | 446 to 757 | 6, their whole allowance, in the first two | tapes stalled from here on. The hosts worsened too |
| 11 on | 530 to 1,010, by the median of 16 slots | mostly 3, their whole allowance | nothing gave way again. The stock was gone at slot 214 |

So the guards turned it off, but too late. A marked failure halves the allowance, and a making on those hosts waits about 3 s with nothing held back, so most later ones stalled too. Each node logged about 300 stalls of tapes, against 20 in the trial.
The hosts might have caused a first stall by themselves. No gain in time can be read off eleven slots.

**The wrong guess** was that a making had 2.7 s to spare. It waits 1.7 s in a venue that has not opened, which is about what the model assumes, and 3 s or more beside runs and proofs. We built it without having measured that.
The trial held makings back in a quarter of the runs, or for about 0.6 s each by our count, and its stock was level. So two things are worth trying, once a halved allowance no longer feeds itself: giving way only to a run's rounds 3 to 8, which have half of its bytes, and a making in fewer than its 56 rounds.

## The schedule of gates
A gate that is put off by a round travels while the wire is idle. Each used to get a share of its chain's slack, fixed from the largest gate behind it, and several of 65,000 to 92,000 words got none. Now each round of slack goes to the gate with most words to send in it.
Only gates' rounds change. These are counts of the words that are waited for, from `costs`. The gain in time, about 12 ms by the wire's rate, was not measured, as one venue cannot run two circuits.

| traders, peak | before | after |
| --- | ---: | ---: |
| 40,000, 500 | 3,745,889 | 3,465,025 |
| 10,000, 200 | 1,213,990 | 1,109,454 |
| 100,000, 500 | 5,051,512 | 4,528,348 |
| 40,000, 1,500 | 3,445,572 | 3,360,928 |

A linear program gives 3.38 million as the least at full size. It would be 2.82 if the state were read in round 0, which would end overlapping runs. With 19 rounds it is 2.01, but half of that gain is the seats, for which one hop's idle time has no room.

## What stands in the way
With makings out of the way the trial's median node took 479 ms: 346 waiting, 48 in gates, 33 opening, 24 working ahead and 11 sending. The seats' round alone took 64, for 10 MB.
- **Fewer bytes need even hosts,** by the table above.
- **Two rounds in flight** would let the makers' chain travel during the orders' hops. But 72 MB take 250 ms of this wire in any order, and it needs two transcripts. Not built.
- **Sending a round's cheap gates while its dear ones are worked out** would give about 10 ms, by the times of each gate. Not built.
- One thread computes a run in 320 ms, and no symbol but matrix products has over a seventh of that.
