# P55: after an outage longer than the stock, three or four nodes cannot trade

**Open. Nothing below has been built,** so this is reasoning from the code, and no failed attempt.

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

The first is the better: its changes are all about pads, and can be checked against one property, that no pad serves two slots. It wants a model of that, and a review, before it carries orders.

**Meanwhile** a larger stock covers a longer outage: one of an hour leaves three nodes half an hour's trading after half an hour down.
