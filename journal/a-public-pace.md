# A public pace

**The problem.** A node sends over 100 MB a slot, day and night, nearly all of it to make and use tapes. And three or four nodes can make none, so with the usual stock they traded for two minutes. Both ask for the same thing: serve fewer slots, without showing when anybody wants one.

**What was built.** The venue trades in the slots that are multiples of a stride, outside a calendar's hours and late in an outage. All else goes on in every slot: packets, receipts, seals, last words and references.

## The choices
| question | chosen | not chosen, and why |
| --- | --- | --- |
| how a client hears | two bytes in the slot's references, without which it sends no order and no quote | a bulletin of its own: a relay could withhold it, and an order would go into a slot that is refused |
| how far ahead stock is made | for the served slots among the next 120 | for the next 120 served slots: at a stride of 29 a new account, or new keys after an ejection, would wait half an hour |
| makers' fills, which the next result tells | a second slot after each that trades, whose run reads no packet | single slots: see below |
| the stride of an outage | worked out once, from the stock that it finds | from the stock that is left: a slot below the floor saves a tape, so the pace would follow attendance |
| whether an outage is rationed | only if the genesis file says for how long, as [the default](a-deep-reserve.md) now does | always: `stock_slots = 3600` has meant an hour of every slot |
| time zones | the zone's POSIX rule in the genesis file, read by `jiff` | its name: two validators with different databases would fork. A change of the law, or a new holiday, takes a succession, and until then costs only tapes or waiting |
| a desk's limits | multiplied by strides that are fixed when the order is taken | counting served slots as they come: a claim must end alike in every copy of the records, also one that lacks slots |
| a streamed rule's life | still in slots of any kind. A `quotes` event comes in paused slots too, so a program that answers those keeps its rule | in served slots: a dead program's prices would stand for ten minutes, and not twenty seconds |

### Pairs
These are counted, for slots of a second.

| | single slots | pairs |
| --- | ---: | ---: |
| 42.5 open hours a week, and a stride of 29: tapes saved | 72% | 70% |
| a stock of 14,400, with an eighth kept for failures: the stride for a day | 11 | 19 |
| a trader's mean wait then | 5.5 s | 9.5 s |
| orders a second, at a peak of 500 | 45 | 26 |
| a maker hears of its fill after | 11 s, or 29 when closed | 1 s |

For a calendar pairs cost next to nothing. In an outage they cost two fifths of the orders. We took that, as a trader knows of its wait and can decline it, while a maker cannot hedge a fill that it has not heard of.

## What went wrong
- **Stock that cannot wait was rationed,** twice. An epoch's stock is lost when an announced one takes over, and a slot's own sheet lapses with the slot. Both were found by killing four nodes in a rotation that the custodian had asked for: the stock ran out 304 slots into a day of 2,880, and after the first fix shortly before its end. Such stock is now spent first, at full pace.
- **A routine rotation would have thrown the reserve away.** It is planned for the slot in which the old reserve runs out at full pace. It is now put off while under five nodes answer, and by an outage of the ledger.
- **A node could have quit every run for nothing.** It must rest after 300 undone runs in 600 slots, which a slow pace never reaches. Those slots are now served ones.
- **The search for a sound crew** began only when a second item was lacking, which at a slow pace can be a stride later. It now begins when one is two slots overdue.
- **`SlotsRefused`** went by the last verdict, so each pause would have raised it, or else hidden it.
- **The simulator gave held orders to clients that it then wiped,** and its check rightly said that they were forgotten. It now holds them itself, as a desk does.

## Seen
On the staged ledger, with slots of 30 s and a stock of 480, which is four hours' worth: three nodes served 120 slots in a row, and then one in 19 for a day, with none lost. They lasted a day from seven points in a routine rotation, and from three in one that the custodian asked for. From just after that one's second announcement they do not: see the known issues.
A closed venue began 16 to 24 tapes and sheets in 145 slots, where an open one begins 290.

On real processes, with two traders and one run each of `scripts/durability/pace.py`:

| | |
| --- | --- |
| `closed 60`, at a stride of 10 | 7 orders of 7 filled, and the slowest took 11 s with its proof |
| `outage 180`, with a stock of 60 and four nodes killed | 39 of 39 filled in 190 s, the last few at a stride of 26. The stock was then used up. With two nodes back, 6 of 6 filled, in 2.2 s at most |

**Not measured:** bytes and processor time at either pace, and anything at full size or with a deep stock on real nodes.

## The stride, and the kinds of slot
Outside its hours, and late in an outage, it trades only in the slots whose numbers are multiples of a **stride**. That is rounded up until it shares no factor with 7, or with the number of assets plus two, so that provers and statements still come round.

| a slot is | and then |
| --- | --- |
| trading | it is served as usual |
| clearing, after the last that trades | its run reads no packet. It tells makers of their fills, and applies transfers |
| paused | it is sealed and refused in one block, and no stock is made for it |
