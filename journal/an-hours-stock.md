# A stock of an hour

**The problem.** `stock_slots = 3600` was allowed, and had never been run. All of the stock turned over, oldest first. So a new account waited an hour, and so did new keys after an ejection. Every block and every pass of a node read all 7,200 items, and nearly every slot worked out again what its making had left in memory.

| option | why, or why not |
| --- | --- |
| throw away the stock that lacks a new account | one admission would cost the hour's cover, and an hour of makings |
| let the nodes choose keys for vacant places, and hand them over at admission | the best: the stock would cover every account to come, and nobody would wait. But each new account needs 336 certified bytes an epoch, which relays, archives, viewing keys and a daemon with an empty disk must all find. Not built |
| **turn over only 120 slots, and set the rest aside** | built, with [the spare sheets](bugs/P55-sheets-lapse.md#the-fix) |

So the reserve can lack an account that has already traded, which the ledger had never allowed. It is safe, as an account that a tape lacks has its outcome masked under the nodes' stand-in keys, like one that is not yet admitted.
Only a slot with a spare sheet may do it. The news of that sheet says who is sure to take part, so a client does not say `placed` of anybody else, and does not take such a result to show that its account is younger than the slot.

- The reserve is grouped in lots of items that are alike, and a block reads only those. A node reads the reserve when it has changed, and looks through its tapes and proofs once in 16 blocks.
- It is filled through the window, by at most one more tape and sheet a slot. An item that lacks an account is replaced in every fourth slot, so admissions all day long cost a quarter more makings.
- A routine rotation is announced for when the reserve will be used up, and the new epoch's grows meanwhile. Any other takes 120 slots, and the old reserve is lost: keys that may be stolen matter more.

## Measured
On four cores of a busy machine, one run each. `cargo run --release -p qm-ledger --example apply STOCK` stages 40,000 traders:

| | stock of 120 | of 3,600 |
| --- | ---: | ---: |
| an empty block, a seal, a result, ms | 0.05, 1.38, 2.15 | 0.05, 1.29, 2.07 |
| a checkpoint, once in 30 slots | 11.1 MB, 20 ms | 14.5 MB, 29 ms |

**The real venue had 600 slots, and not 3,600.** Four cores made under three slots' worth a second for all seven nodes, so two starts with 3,600 were given up. `scripts/durability/deep_stock.py PROGRAM FOLDER 600`, with three traders:

| | |
| --- | --- |
| the opening stock | 235 s |
| a node with an empty disk | 30 s later it had 601 of its 602 tapes |
| a new account's first deposit | 122 slots |
| the custodian's new epoch | 122 slots, and a stock of 143 was left |
| a node meanwhile | 344 ms a slot, 637 MB of memory, 136 MB of disk |
| an order just after the handover | filled after 22 s, against 6 s at the start. One order ended as `no_quote`, perhaps as the script's one price grew old. We did not check |

No venue with a stock of 120 was run beside it, so equal memory is by design, and not shown. Joins of the reserve and a routine rotation have run only on the staged ledger.
A profile of the opening had 15% of a node in `Tape::bytes`, called in each pass for every kept tape. That went when nodes came to keep only two.

**By reckoning, at 40,000 traders,** an hour is 3,600 tapes of 39 MB, or 140 GB on each node. It takes at least an hour to refill after an ejection, at up to twice the usual makings. After one admission it is made anew over four hours.

**Not done.** A checkpoint could name the reserve by its hash. Five nodes could use the reserve's sheets as well as its tapes.
