# Catching up after a fault, and stock for any three

**The problem.** At full size, 671bc2d0 left up to 23 results unproved after an outage, and that fell by one in five slots. The stock did not rise meanwhile. Three nodes could lose all their stock though nobody was away, and by default it lasted two minutes.

Figures are from the simulator (`crates/sim/tests/venue/catching_up.rs`) or the staged ledger (`crates/ledger/tests/rules/machines.rs`), on virtual time. The simulator's prices there are harsher than the measured ones: a healthy proof takes 3 s, and not 1.7.

## Proofs
**The cause.** Once five results lacked proofs, every mark of the last ten minutes was heeded. One old dispute makes one triple the most promising, and it got every proof. That kept the backlog over four, so the state lasted.

| change (`scheduling/provers.rs`) | why |
| --- | --- |
| with a backlog and any mark, a first try goes to the undisputed triple with the fewest proofs, tapes and joins | the two nodes that a crew of five leaves out then do the proving |
| while proofs are failing, the best triple gets half of the window first | see below |
| a node that both partners waited for is marked, for proofs alone | a triple could mark no laggard, as that took three complaints |
| only the two slowest nodes are left out | on busy hosts all are marked in the end, and then none was left out, not even a very slow one |
| for 15 slots after its start a node gets no proof, or one at a time from a backlog | it is fetching files and taking fresh memory |
| a backlog may take four proofs for each node, and not six in all, while no job has a complaint | a proof mostly waits for hops |

| unproved, and tapes, 60 slots after the return | before | spread | and the wider window |
| --- | --- | --- | --- |
| three nodes were alone, and two come back slow | 11 to 15, and level at 78 | 6 to 9, and 77 to 84 | 4, and 78 to 84 |
| every server restarts, and one host stays slow | 7 to 12 | 3 or 4 | 3 to 5 |

Before, one triple made all of the last 65 proofs in the first plan. Two nodes that are down for five minutes cost no slot, and leave 108 tapes or more.

**Why the bounds stand.** A proof that has failed still waits for the best triple, so it fails at most once more than before: its first try could already go to any undisputed triple. Two corrupt nodes can hold up the stand-ins' proofs. But then proofs are failing, and the best triple, which is honest after four failures, has three places. They can have an honest node marked as slow, which orders first tries and nothing else. No choice reads an order, and with no mark proofs go round by the slot's number, as before. Nothing here touches a bond.

### What did not work
- **Leaving out every node that had just started.** With four of them all proofs went to three, whose makings slowed from 5 to 7 s, and `slow_machines_lose_no_slot_to_one_nodes_pause_half_a_minute_after_their_stock_ran_out` failed. So they are left out only while five others remain.
- **The wider window whatever the complaints.** Hosts with little to spare then failed their makings: the worst three kept 0.36 of the stock, and not 0.78.
- **Keeping the window narrow for nine seconds after any proof had failed.** Once other changes had moved the timing, the first plan's backlog was still 10 after 53 slots.
- **Heeding a slow node's mark only for its rest.** It has no makings, so it looked idle, and drew proofs: the backlog beside it rose from 9 to 20.

## The stock for any three
**The causes,** from a list of every job.
1. The venue counted as short while it lacked two tapes, or five proofs. Between distant nodes that is nearly always. So a node that had lagged once was kept out of makings for ten minutes, and took the patience from every crew that it was in.
2. Lost stock comes back at a quarter of a slot in each. Five nodes made all of it, and a run takes a tape of seven first. So after an outage the worst three lost a slot in every slot, for minutes.
3. Crowded proofs made each five overdue in turn.

| change | why the bound against two corrupt nodes stands |
| --- | --- |
| a chance is given while the stock is under 5 slots short, or 10 once two crews have failed (`scheduling/chances.rs`) | a search costs 118: two patient failures of 8, twenty of 5, and 2. With no crew failed, the chance is the search's own first failure, though up to five slots lower. After one 107 are needed, and after two 102. A chance has no patience then, and costs 5 |
| or once 8 slots have been made up since the stock was least. That doubles with each chance that is lost | the least stock was enough for the rest of the search, and a lost chance leaves no less. Marks are kept, so the search does not start again. At most four chances are lost in one dip |
| a node's first lag takes no patience away | the bound counts only failed crews |
| a lag is forgotten after four times its rest, and not after ten minutes | lags bound nothing |

**One gap.** With no crew failed and five slots short, a whole search needs three slots more than there are. The staged attack leaves far more than that, but it is not the worst that we can think of.

The least stock of the worst three in three minutes, as a share. A host's speed is the slots' work that it can do in a slot.

| hosts | before | spread proofs | and chances | and patience after one lag | and the wider window | and lags that fade |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 1.3, one stalls for 8 s in 60 | 0.12 | 0.04 | 0.03 | 0.78 | 0.03 | 0.51 |
| 1.3, 6 s in 50 | 0.12, and 14 slots refused | 0 | 0.27 | 0.68 | 0.66 | 0.69 |
| 1.35, 8 s in 60 | 0.15 | 0.07 | 0.59 | 0.80 | 0.74 | 0.78 |
| 1.4, 8 s in 40 | 0 | 0 | 0 | 0.68 | 0.12 | 0.67 |

The model is chaotic, and the first row, which is the test's, only just passes. Three neighbouring plans gave 0.67 to 0.77. Beside one host of 0.2, hosts of 1.3 refused one slot, and not 17.
Capping a lag at 32 or 8 slots when its job delivered gained nothing, and a slow host then wasted 0.11 or 0.18 tapes a slot, and not 0.08.

**What is left.** A host that cannot make a tape a slot is left out, and three that include it have no stock. Nodes that were away while the stock was made anew still need time to join it.

**One failed crew still costs the worst three their stock, where hosts are uneven.** The full venue showed it before these changes: a host that took three times as long over a run was left out of makings, and the triple that it was later in refused all 21 slots. With such hosts on the staged ledger the worst three still keep only 0 to 0.39, and nothing after a stall of 25 s.
Once a crew has failed, members wait three seconds and not six. Makings there wait longer than that, so each crew is overdue in turn, though all deliver, and for 50 slots five make everything. Patience for every crew needs a working stock of about 180 for its bound.
[Three switches](patience-after-a-failure.patch) were tried on eight such plans. Patience for a chance that is paid for gained nothing alone, nor with patience for any laggard. No lag for a job that delivers in its life gave 0.43 to 0.49 in three plans. None saved the plans with a stall, so none was kept.

## Jobs that linger
**The problem.** On hosts that withheld a fifth of three nodes' cores, the full venue ran out of stock with no fault. Makings took over nine seconds, and were ended with 20 to 50 of their 56 rounds done. Each such end also ended that crew's younger jobs, and those that took their places were as slow.

Once a crew has failed, a tape's making or a proof now lives twice as long, and is not ended for another's failure (`may_linger`). That needs the usual stock, and room for ten makings.

| on the staged ledger, after a stall of 25 s: slots refused, and the least stock | before | tapes alone, with no ceiling | tapes and proofs, under a ceiling of 11 |
| --- | --- | --- | --- |
| hosts of 0.9 to 1.5 | 8, 0.17 | 30, 0.75 | 0, 0.80 |
| 1.0 to 1.7 | 0, 0.72 | 1, 0.84 | 0, 0.83 |
| the same, with 3 s of hops in each job | 8, 0 | 21, 0.79 | 0, 0.81 |

With tapes alone the proofs starved. To end lingering jobs when the ceiling was reached gave most of the gain back: 9 refused, and 0.03, in the first row.

**Why the bound stands.** Such a job is not counted on, and its crew gets no more work. No crew is patient by then. Ten places for 18 s turn over as fast as five for nine, which the largest venue has. The staged attack under a ceiling of ten leaves 28 tapes of 120. **It costs** memory, as the ceiling is full for longer, and a proof that a corrupt node holds up waits 18 s for its next try, and not nine. It has not run at full size.

## Whole tapes
A making spares two nodes each slice, so two peers could both lack one that a third had lost or never kept.

| option | why, or why not |
| --- | --- |
| spare only one | 8 MB more for each node in every slot |
| fetch the rest while a peer is wiped or short of room | the peers would run the same race as the wiped node |
| **makers fetch the rest of a tape that lies in stock** (`node/src/store/whole.rs`) | the newest tape is used first, so a healthy venue uses its tapes before they have lain for eight slots. The opening stock is made whole before the first slot, and a tape of the reserve at once |

It costs, by counting, a quarter of a tape on the wire, a file read at one or two peers, and one read and written again: at full size 12 MB, for each tape that lies. That is every tape while new accounts or an epoch turn the stock over. A tape on disk is a third larger, which is what `genesis` always reckoned. A tape of the last eight slots can still be lost.

## A reserve by default
**This was built, and taken out again.** [A review](review-of-the-faster-triples.md#finds) showed that a liar among three goes free once the three have been alone for ten minutes, which it would have made the usual case. It also adds makings to machines that could not carry today's. [The patch](a-reserve-by-default.patch) can go back once inquiries outlast an outage.

[The deep reserve](a-deep-reserve.md) is off because a routine rotation waits for it to be used up. The usual one has 3,600 slots, in at most 200 GB, and the rotation discards it (`Pacing::renews_reserve`). On the staged ledger the rotation takes just as many slots as with no reserve.
Three nodes then serve every slot for 15 minutes, and one in 74 for a day. It grows once in eight slots, and only while proofs keep up and disks have room.

**What it costs,** by reckoning, at full size:
- 166 GB of each node's disk. A venue of three traders takes under 1 GB, after eight hours.
- One more making in every eighth slot, for eight hours a day: 4% more makings. **Its effect on the wait was not measured.** `replay`, `up` and `demo` keep no reserve, and nor does a description that names `stock_slots`.
- From a rotation's start until about seven minutes after its end, three nodes cannot last a day. For hours after that they trade less often than one slot in 74.
- An account that is newer than the reserve misses the slots that use it, now until the next rotation. A node whose disk is three quarters full fails `/health` while its peers deepen the reserve.

To make the deep reserve discardable too would have needed no flag, but would have weakened what it promises.

## What `genesis` allows
The bound on work was 250 µs for each core and millisecond, and nothing bounded the wire. So nodes of 32 cores were allowed slots that no usual link carries.
The largest venue that has been seen to keep up with two nodes down is the full one: 227 µs, and 127 MB of runs and makings a second, on eight cores and a wire of 290 MB/s, for 30 slots. The bounds are now 230, and 130 MB/s for 2,500 Mbit/s. At 40,000 traders the highest peak for one-second slots falls from 876 to 692.

It names machines of their own. The full venue fell behind with no fault where three hosts computed at half speed, and `genesis` cannot know that.
