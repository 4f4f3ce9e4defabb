# The outside check of the early start

Since 0571569f a run can start before its seal, a slot waits for late packets, tapes are stored in slices, assets have lots and can be listed, and nodes can have standbys.
A model that had written none of this checked it from outside, as [before](outside-check-of-the-18-rounds.md). It set each venue up by the manual, and read code only to explain a failure.

**The programs** were release builds of c4237640, 5599bf9a and e72531a9. **Later commits were not checked,** among them the opt-in deep reserve (c42ec938), the choice of provers (ff253059) and the streamed export (8af315cb).
The venues were tiny, and had four cores and one-second slots unless a row says otherwise. Builds, tests or benchmarks shared the cores of runs 1, 11 and 12. No time here is a benchmark.

**No run had a wrong fill, balance or fine, or lost a placed order.** Five of the 13 failed their checks all the same. Every failure was on saturated cores, and [one of them may be new](#the-failures): the stock that any three nodes can use falls to nothing.

## What is promised

| promise | where | what was seen |
| --- | --- | --- |
| A run starts before its seal, and a fault only makes it wait | protocol.md, P3, P54 | held (2): the median run began 23 ms before the close, and its seal came 27 ms after |
| A stall that many traders share loses no order | client.md | held (7) |
| A wiped node only needs starting, and any three can then finish | P14, P55, P58 | held (2, 10). **Failed** in 5, with a true `StockLow`: A |
| A slow host costs no slot | protocol.md, P54 | held (8) |
| Short slots keep these promises | CHANGELOG.md | **not shown.** The answers were right, and four cores could not hold the slots (3): B |
| Traffic is the same with orders and without | P6 | held, for counts and sizes (4) |
| An asset is listed and delisted while the venue trades, and no customer has to act | emergencies.md | held (11) |
| Published spreads are shown to a trader that has never traded | making.md | held (11) |
| Cheap and dear tokens trade in coins, and no spread is rounded away | market.md | held (11). The manual's example of a lot was out of date: D |
| A parent never fills more than its size, across restarts and restores | desk.md, P101 | held (11) |
| Balances, exports and the last resort agree | P32, P53, P104 | held (6, 9, 11) |
| A standby takes an unserved seat before any fine, and only its acknowledger ends the alarm | standbys.md | held (6) |
| Three nodes ration the stock, and an order is held for a slot that trades | P250, P253 | held (9), with a named stock |
| A deep reserve outlasts an outage | P254 | **not reached:** it never filled (5) |
| Only silence beyond the limit is fined | P8, P70 | held: a tenth each for four nodes that were away for 86 s (9), and nothing in any other run |
| A pull outlasts a restart and a restore | P106 | held (12, 13). The scenario failed on other rules: A, B, C |

## Replays
`check.py` and `audit` judged each, and `check_faults.py` those with a plan of faults. The recorder keeps only the last proofs, so `audit` verified ten results of each.

The **mixed plan** has 100 traders on their own links, 90 slots and a stock of 36. It pauses, kills or cuts off four nodes, two at most at once, and both relays in turn. It kills one validator and wipes another. It wipes node0 in slot 38, and in slot 62 takes nodes 3 to 6 away for nine slots.

| run | commit | what | result |
| --- | --- | --- | --- |
| 1 | c4237640 | the mixed plan, on under two cores | **fail:** B. The stock ran out in slot 57, and 33 slots were refused |
| 2 | 5599bf9a | the same, once the builds had left those cores | pass: no slot refused, no packet missed, the slowest answer in 850 ms |
| 3 | 5599bf9a | 400 ms slots, 40 traders, twelve faults that begin at 95% of a slot | **fail:** B. 40 of 110 slots refused, no packet missed |
| 4 | 5599bf9a | eight orders a slot, and none, 20 slots each | both pass, and so does `--same-traffic` |
| 7 | e72531a9 | all 100 traders frozen for 220 ms, 15 times in 50 slots | pass: no packet missed. Two slots' receipts were put off to 84 ms past the close, and the median lead was 165 ms |
| 8 | e72531a9 | `drag:200` on node1 for 47 slots. 34 slots later it must serve with two others | pass: no slot refused |
| 10 | e72531a9 | the mixed plan | pass: no slot refused, no packet missed, the slowest answer in 448 ms |

## Runs with real daemons
The scripts of all but `pulls` were written for this check, and are not kept. In 5, 6 and 9 three traders ordered in every slot that they could. In 6 and 9, what each was told was held against its export, its balances, the maker's reports and the last resort.

| run | commit | what | result |
| --- | --- | --- | --- |
| 5 | 5599bf9a | A deep reserve, with an opening stock of 24. node1 was wiped and restarted in slot 31. Four others were killed or paused in slot 184 | **fail:** A. Every order from then on was refused. It was stopped after some 50 slots, so its books were not checked |
| 6 | e72531a9 | Four nodes in one network namespace were cut off for 73 s, and their standbys took over. After the cut healed the standbys were killed, and the first machines took the seats back | pass: 635 fills, no slot refused, no bond lost. Each takeover took 31 slots. Another seat's acknowledger was refused |
| 9 | e72531a9 | A stock of 64, and `outage = "2m"`. Two nodes killed and two paused, for 86 s | pass: 223 fills, no order refused. After some 40 slots one in 13 traded, and each held order ended within 0.3 s of its `due_ms`. Every slot traded again once the nodes were back |
| 11 | 5599bf9a | A token at 720,000 was listed beside one at 0.00001234, deposited and traded. Four daemons worked blocks of 20 slices, while a node and a relay were killed. Each was killed twice. The cheap token was then delisted | pass. The two with a backup from mid-block finished at exactly their size. One with an earlier backup and one with no disk stopped, and refused the same id. An audit verified all 154 results, and its viewing keys list as many fills as the traders' exports |
| 12 | c4237640 | `blackbox.py --scenario pulls --seconds 120`, on five shared cores, and then three. They were 3% idle | **fail:** B. 88 slots refused |
| 13 | e72531a9 | the same, 7% idle, without planted breaches | **fail:** A and C. 538 fills, no wrong price or balance, and no slot refused while anybody traded |

A first start of 11, on three shared cores, was stopped when its proofs had fallen so far behind that slots were refused. A control for 8 on 0571569f was stopped as it began, since 8 had passed.

## The failures
**A. On busy cores some nodes are left out of makings, and the stock for any three falls to nothing.** `status` and `StockLow` said so each time.

| run | struck before | for all | for any three | the latest tape was made by |
| --- | --- | ---: | ---: | --- |
| 5 | one node wiped, 150 slots earlier | 122 | 3 | six nodes |
| 6 | four takeovers, 47 slots earlier | 40 | 0 | six |
| 11 | one node down for 8 slots, 50 slots earlier | 14 | 0 | five |
| 13 | **no node** | 26 | 0 | five |

In 5 it cost the outage. The wiped node was in every run after its restart, and in none of the sampled makings for 80 slots or more, while the stock filled. That much is known (K12). The deep reserve then saturated the cores, and no sample of the count passed 11.
Run 13 cannot be K12. The likely cause is the new rule for slow hosts: a node can be left out for 128 slots, which is longer than the 120 slots of stock that turn over.
**That is not shown.** Run 8 was made to show it on calm cores, and passed. There was no control with 0571569f on busy ones, where the stock was already known to run low (P67).

**B. Starved venues refuse slots.** That is known (P54, P67). In 3 the nodes alone took 3.3 of the four cores, and runs queued behind each other.
Run 12 also reported null balances at new daemons, an unproved slot, two late returns of a maker, and five fills that missed the best price. Each of the five lacked the ask of the maker that holds too little, whose daemon was then four or five slots behind, and so would have cut it. That is inferred, and 13 had none of these.

**C. The scenario `pulls` was out of date,** as [last time](outside-check-of-the-18-rounds.md#the-failures): seven fills by a restored maker, none against its pull. Its successor, 20977cff, came too late to run.

**D. The manual gave a price of 720,000 a lot of 0.0001.** `genesis` and `custodian list` give it 0.00001, so its largest order is 0.65535. The manual now says so. `genesis` also advises giving each asset a `typical_price` when all have one.

## Not reached
- **The vault,** and the custodian's batches and service.
- Short slots on enough cores, any delay between operators, and any venue of real size.
- A full deep reserve, trading hours, and a rotation.
- Panels, a hostile relay or late crowd in overtime, and liars during an early start.
- A maker's withdrawal beyond those in `pulls`, blocks over FIX, lists, and the Python client.
- A standby with a stolen key, or one that flaps.
