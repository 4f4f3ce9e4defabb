# An outage is refused in one bulletin

**The problem.** After everything had been down for 900 s, the first fill took 54 s. Each missed slot was sealed and refused in turn, and each seal waits for the nodes to see the one before: 60 ms a slot, so
an hour and a half after a day's outage.

| option | work after an outage of *n* slots | against it |
| --- | --- | --- |
| move the schedule, so that slot numbers go on where they stopped | none | Clients go on sending by the old one, and a pad would be used twice |
| many verdicts in each block | *n* / 256 blocks, and *n* bulletins to every client | Still grows with *n* |
| a transaction that refuses a range | one block | Voters need a rule for when a leader may propose it |
| **the ledger refuses the range by itself** | one block | |

The block's time already says that the slots are past their deadline, and voters already check that time. So there is no new transaction. The ledger skips *all* slots that have closed, though the last four could still
be served. Skipping only those past their deadline would move the next slot under the leader's feet once a second, and a ledger that took over a slot to seal would never seal again.

**Everything else that counted slots** had to learn that skipped ones take no time.
- A client reported each slot, and its daemon wrote to disk for each. Now the last 1,024 are reported singly with no write, and the older ones as one range.
- A client gave up on a slot's fingerprints after so many later slots. The first simulated outage showed that: the last result before it was never checked. Excusing skipped slots mended only half of it, as an outage of the nodes did the same. The wait is now counted in results.
- A checkpoint fell due in the very block that skips. A relay that restarted from it would never have seen the refusals.
- Sheets belong to a slot, so after a long outage none is of use. Those for the next five slots are made outside the ration.

**Measured** on real processes, with all of them on three cores. After everything had been killed for 900 s, the first fill came 7.6 s after they were started again, against 54 s before. With all four validators
killed for 30 slots, 33 were refused. In the simulator the first result is within five slots.
