# A deep reserve

**The problem.** With four nodes gone the other three traded for two minutes. [The pace](a-public-pace.md) could spread a stock over a day, but only one that the founder had asked for, and a stock of 14,400 would not have worked. The venue would have opened after hours. Every change of the reserve copied a map of 28,800 items, and had each node and archive read them all. Every checkpoint encoded and hashed them. Each pass of a node went through its 14,400 tapes.

## The choices
| question | chosen | not chosen, and why |
| --- | --- | --- |
| what health goes by | the **assured** stock: `opening_stock_slots`, or the working stock if that is more | a new term: these two already say it, and every description that names `stock_slots` means just what it did |
| how deep | 14,400, or what fits in 600 GB, or a sixth of `rotation_slots` | 600 GB of small tapes: a routine rotation uses the reserve up, so keys that were meant to last an hour would have lasted for days |
| how it is held | lots of pages, of 128 to 256 items, which clones and checkpoints share | only each lot's hash on the ledger: a draw would then wait for a node to supply the item, and three nodes' disks would be all that had it |
| what makes a lot | not the number of traders. An item covers all the accounts of an older one, so the rules read a lot's two ends | as before: an admission every few slots made thousands of lots, and every block read each |
| small disks | a node says when under a quarter is free. Three stop the filling, and one or two keep no more tapes | any one stops it: a corrupt node could keep the reserve at two minutes. None does: a trial would fill a laptop |
| a restart | the deep part is read at a file a slot, and does not count against `/health` | all at once, as before: 570 GB is twenty minutes of a fast disk, beside the writes that slots wait for, and seven nodes restart in turn |
| how much is unrationed | never less than the assured stock | half of a shallow one, as for a named stock: a young venue would have paused sooner than one with no reserve |
| `replay` and `up` | no deep reserve, unless `--deep-reserve` | by default: their nodes share a disk. So their figures are those of a venue whose reserve is full |

A page's bytes and hash are worked out once. What is left that grows with the reserve is a pointer for each page, and a validator's writing of each checkpoint, in the background.

## What it costs in privacy
A seat that is corrupt while the keys change counts on both days. That was six minutes a day, and is now eight hours in 28, as each of a routine rotation's two epochs has its reserve made while the keys before it serve. Any reserve that outlasts a rotation needs old and new keys side by side for as long as it takes to make. The other way is to discard it, which leaves three nodes with minutes once a day, and makes 14,400 tapes for nothing. Making the last epoch's reserve first, with a short epoch in between, would halve the time. It is not built. `stock_slots = 120` keeps the six minutes.

## A new maker (P108)
Only the next result tells a maker of its fills, and after an outage that result is on a spare sheet. If none covered the maker, three nodes refused every slot. Now a maker's quotes are read only once eight spares cover it, or half of them if there are few. Those are made at once, outside the window, and it takes eight slots of the 120 that the maker waits anyway. They could still all lapse in refused slots.

**P55 is not mended.** An announced epoch takes over at its slot, outage or not, and its stock is then all there is. After a routine rotation that now loses at most the working stock, of 14,400. Any other still discards the reserve: a trader's new key costs hours of filling. The cure is for the old keys to serve again, which every client, relay and auditor would have to learn.

## What went wrong
- **A ration threw away tapes that lacked the newest trader.** Such a tape is of use only while some slot has a spare sheet. Between two turns none has, so those that had been drawn to be at hand were pruned. On the staged ledger, with a trader admitted 200 slots earlier, the stock ran out just short of the day. They now go back into the reserve.
- **A rotation could have doubled the disk.** The old epoch's tapes are used up as the new one's are made, but not outside the hours, nor if they lack an account. The old ones now go as the total passes `stock_slots`.
- **Nodes that are far apart keep the window full** with makings that only wait, so by reading they would never have filled the reserve. It then grows once in eight slots, unless they say that they are short of cores.

## Seen
On the staged ledger, with the usual terms for slots of 30 s, three nodes lasted a day from seven points before, in and after both halves of a routine rotation, with accounts admitted before each. The simulator shows the same trace with orders and without while the reserve fills.

**Real processes** (`scripts/durability/outage.py`, two traders with two orders waiting each). The first run **failed before any node was killed,** and was stopped. The stock grew by about 50 a minute, to some 350. Makings then stalled, `StockLow` fired, and 26 orders were refused. Its five cores were shared with builds, at a load of 350, and each node got 0.28 of one. The filling had all but stopped by then, but we have not shown that it played no part.

**Not measured:** what filling costs the wait at full size (`replay --deep-reserve`), a checkpoint's time, and any real venue with more than a few hundred tapes.

## It is not the default after all
We first kept it as the default, as the stated bound on stolen seats is unchanged. The review then reckoned what the longer rotation does to "two seats today and two tomorrow": with thefts at random times that fails about three times in four, where it failed once in 60. Privacy decides, so it is now `deep_reserve = true`, and a description that names no stock means what it did.

Any reserve that survives a rotation is made under the new keys while the old ones serve, so the overlap is at least the time that it takes to make. The other way to keep both is a quick rotation that throws the reserve away each day, and leaves it shallow for the next four to eight hours. That is not built.

## Half an hour without four nodes
`scripts/durability/outage.py` was run three times, with two traders.

1. On five cores that builds shared, it failed before any node was killed, with 26 orders refused. We did not show that the filling played no part.
2. On eight such cores the stock fell below its opening level, and we stopped it.
3. On six cores, ahead of the builds and with 5599bf9a built for speed, **it passed.** All 424 orders of the outage filled, in every slot for the first 105 s and then in one of 16. Every slot traded within 4 s of the nodes' return.

## When the reserve is made, and made anew
Only 120 slots of stock turn over, and further tapes are set aside too. With `deep_reserve = true` in a description's `[pace]`, the stock is 14,400, or as many as fit in 600 GB, and at most a sixth of `rotation_slots`.
The venue opens, and is healthy, with `opening_stock_slots`. The **deep** rest is made at up to a slot's worth a slot, and only while proofs keep up, no three nodes are short of cores, and no three have under a quarter of their disks, or 16 GiB, free. One or two such nodes keep no more of it, and are unhealthy: three that include one [may be unable to use it](../docs/known-issues.md).

The reserve is made anew for new traders, one slot's worth in four, and an account that it still lacks misses the slots that use it. A result must cover the makers whose quotes the one before it read, so a new maker's are read only once eight spare sheets cover it. Those are made first.
A routine rotation uses the reserve up, and so takes `stock_slots`. It is announced only 120 slots ahead, and until then any other takes its place. Any other discards the reserve, and it is refilled at up to a slot's worth a slot. An outage that reaches into an announced epoch leaves only that epoch's stock.
