# P55: after an outage longer than the stock, three or four nodes cannot trade

**Fixed,** by [spare sheets](#the-fix). One case is left: an outage that reaches into an epoch that has been announced.

**How it showed.** Stop everything with a full stock of 24, and start three nodes a minute later. Orders are refused for want of stock, while `status` shows 23 tapes and no sheet.
`three_nodes_that_come_back_after_a_long_outage_trade_while_their_stock_lasts` shows it on virtual time, and `blackbox.py --scenario three-come-back` stages it on real processes.

**Cause.** A packet's pad is a function of its sender's keys and its slot, and a sheet commits to one slot's pads. So the sheets of the slots that an outage skips are of no use, and making more takes five nodes.

## Cures that are unsound
| idea | why not |
| --- | --- |
| number the sheets by seals, so that the lapsed ones serve the next slots | daemons went on sending through the outage, under just those pads. A relay that kept those packets would hold two under one pad, and could subtract them |
| shift the schedule, so that no slot is skipped | the same |
| have daemons fall silent when seals stop, and use the sheets beyond that point | sound only if no daemon ever sends more than a fixed way past a seal that it has checked. A relay could then silence a trader by withholding news, and the sheets up to that point are still lost |
| let three nodes make a sheet | five makers include three honest ones, whose shares fix the pads. Two corrupt makers among three or four can commit to other pads, and so change an order under a valid proof |
| keep a lapsed sheet, and open the difference between its pads and the new slot's | three nodes cannot check that opening either, and it links the two slots' packets |

## Two that should work
Both keep a **reserve**: as many sheets again as the stock, for pads that no daemon uses until the ledger says so. It is made once for each epoch, and again after it has been drawn on or the roster has grown.
It must be joined by nodes that missed it, like any stock.

1. **Packets name their pad.** When fewer than five nodes answer and the next slot has no sheet, a bulletin assigns reserve sheets to a range of slots, once and for good. A daemon that has not heard it sends under the
   old pad, and its packet must be left out, or it would be read as a random order. So the pad's number goes under the packet's tags. That touches the packet's tags, nodes' receipts, the client's outbox, quotes, fingerprints and recall,
   the auditor's viewer, and the rule that a slot proof's sheet is that slot's. A second outage while the range is running loses the rest of the range, so ranges should be short.
2. **The schedule jumps.** The reserve is for slots years ahead. The ledger skips to the first of them, and moves the schedule so that it closes now. Pads stay a function of the slot, and a daemon that has not heard sends for slots that are over, which is harmless.
   But a slot's time is then no longer a line through slot 0. Fills' times, notices, rotations and orders' expiry all count in slots, and each would have to learn of the jump.

## The prototype
[P55-spare-sheets.patch](P55-spare-sheets.patch) builds the first, more simply than above.
- A spare sheet's pad is numbered by the job that made it, and the sheet is given a slot once. So no pad serves two slots.
- While no five nodes reach each other, the slot three seals ahead is given a spare if it has no sheet. Each verdict repeats that, so clients need no new message, and a result names its pad.
- We first meant to put the pad under the tags. But one honest node that is behind would then let a stale packet into the seal, beside two corrupt ones. So each row marks its kind of pad in the free top bit of its first word, and the ledger bars
  a packet of the wrong kind, as it does a frozen account's. Tags, receipts and sizes do not change.

With a stock of 12, everything was down from slot 17 to slot 40, and four nodes until 56. The three refused three slots, served twelve, and then had used their stock up. The simulator found no promise broken, also with some traders cut off while spares were announced.
Those two runs are all that it has had.

**What it lacks.**
- A test that shows a packet of the wrong kind being sealed and barred, and runs with clients that restart, a second outage, a rotation and new accounts.
- The crates that the simulator does not use have not been compiled with it. Known answers, and the tests that count jobs, will move.
- A slot proof's statement has the pad's number in place of the slot's. The job and the public inputs should still bind the slot, which wants checking.
- One bit is enough only while a slot never gets a second spare. Nothing but the scheduler's order ensures that across a change of committee.
- `status` and the alerts do not count spares. They double the sheets that a node keeps, and the sheets made in the first `stock_slots` of each epoch.
- A barred trader's order may have been reported `placed`. A client that restarts cannot read back an order that went under a spare pad in a slot that was then refused.

## The fix
It is the prototype's design, with five changes. The rules are in `ledger/src/safety/reserve.rs`.

| the prototype | now | why |
| --- | --- | --- |
| a bit in each row marks its pad, and the ledger bars the wrong kind | the tags cover the pad's number, in place of the slot's | a barred order could have been told `placed`. The fear of a node that is behind was unfounded: a node signs for a slot only once it has read the seal before, and the ledger gives a spare only before that seal. So a node need only empty a table that it began under the other pad. Rows, seals and relays are as they were |
| verdicts repeat the news | it goes to every client at once, and each seal repeats it | a triple's verdicts can be slots late. The notice is two slots, and was three. For the first spare it is one, as a check from outside saw three slots refused where two are allowed |
| a spare is a sheet for a slot with a very high number | it is in a reserve of its own, with a task of its own | no query of the stock has to leave spares out, and [a deep stock](../an-hours-stock.md) needed the same |
| a spare that lacks an account is thrown away | it stays until a newer one replaces it | one admission would have left the venue with no spares for two minutes, and daily business with none at all |
| a spare is drawn for every slot | not while the traders are away, or no tape is left for it | it lapses with its slot |

**Why no pad serves twice.** A spare's pad is numbered by its job, and no slot has such a number. The ledger takes it out of the reserve as it gives it a slot, and gives a slot only one. A client uses it only on a certificate, for that slot.
Two lives of a client that send for one slot are kept apart by clearance, as before, and if they use different pads there is nothing to subtract. A client also refuses a second slot for a spare that it has heard of, which only a second history could give.
The slot proof's statement has the pad's number, which names one slot, and its job and public inputs are that slot's.

**Stored data.** The client's journal now notes each slot's spare, so that an order can be read back. A journal of another venue was always passed over, and format 1's is one. The daemons' records have not changed.

**Tests.** `sim/tests/venue/reserve.rs` has the first case: of a stock of 12, three nodes refuse one slot and serve twelve. It also has four nodes, a new account, and clients that are cut off, restart or lose their disks.
`ledger/tests/rules/reserve.rs` and the hostile scheduler have the rules, `a_receipt_for_a_slot_with_a_spare_sheet_lists_only_packets_under_that_pad` the node that is behind, and `results_on_spare_sheets_are_verified_and_a_viewing_key_shows_their_orders` the auditor.
Only the first was seen to fail without the fix. On real processes, with a stock of 24 and an outage of a minute, three nodes filled an order ten seconds after the stop, with the clocks moved on.

**Cost.** A venue makes twice as many sheets before it opens, and in each rotation. A sheet is about a twelfth of a tape's work at full size, and half in a tiny venue. After an admission, one more is made in every fourth slot until all are new.
The recorded run in the genesis file grew from under 1.2 MB to nearly 1.3.

**Left.**
- Tapes and spares belong to an epoch, and an announced epoch takes over at its slot, outage or not. So if everything stops during a rotation, which is four minutes a day, three nodes have only what the new epoch had made.
  To withdraw the announcement would leave clients unsure whose keys a slot is under. Not tried.
- Five nodes that reach each other, and whose makings a saboteur spoils, are given no spares.
- An account that is newer than the reserve misses the slots that use it. With the usual stock that is one admitted within eight minutes.
