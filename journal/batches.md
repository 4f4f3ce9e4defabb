# Admitting and funding 40,000 accounts

## The problem
Each of the custodian's commands read the ledger from a checkpoint, and held the folder until its one instruction was in a block. At 40,000 traders that gave two deposits a second, so admitting and funding them would have taken 11 hours.

## Options
| option | |
| --- | --- |
| one reader, and many numbered instructions in flight | The first plan. By reading, it gains little: validators pool only the instruction with the next number, so each takes a block |
| validators pool instructions ahead of their turn | Copies come through several queues, and would reach blocks out of order |
| **64 instructions in one transaction, taken whole or not at all** | Chosen. The sender rehearses them on a copy of the ledger, so a bad request is refused alone |

64 is two slots' transfers. More would lengthen the block that every follower must check before its next verdict.

Nothing is stored of a batch. Each request has a name already, so a repeat after a kill looks them all up, and sends the rest. The service is the same code behind HTTP.

Two things grew with the books, and would have made a batch quadratic. Finding a reference went through every transfer, and now a round makes one index. The custodian's auditor read the books again whenever they changed, and now gives that a tenth of its time at most, unless it is about to countersign.

## Figures
One run each, on four cores that builds shared, in the `edit` profile. The old commands were not timed again.

| | |
| --- | --- |
| admitting 40,000, with four validators and no node running | 68 s, from about 1,000 a second down to 400 |
| the same batch again, which sends nothing | 19 s, nearly all of it reading blocks since the last checkpoint |
| 512 and then 1,536 deposits, at a running venue of 512 accounts with slots of 1 s | 27 s and 48 s. From the first slot of each to its last, every one had its 32 |

So the circuit's 32 transfers a slot are now the limit. **Counted, and not run:** 40,000 deposits take 1,250 slots, and a new account waits about two minutes for stock. With slots of a second that is 24 minutes in all, and it passes 30 with slots of 1.3 s. `scripts/money/many_accounts.py` runs the whole, and needs a machine that holds such a venue.

**Run whole with `--accounts 4000`,** once, on four busy cores and in slots of a second: 5.3 s to admit them, and 246 s to fund them. That is 125 slots of 32, after about 120 of waiting for stock, as counted. A repeat of all 8,000 requests took 1.1 s.
