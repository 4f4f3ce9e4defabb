# desk 6 and 10c, fix 2: orders with the same terms piled up waits

**Found by** outside testing of the trader's daemon and of the FIX connector, at f41fdff8.

**How it showed.** A resting order that was sent twice and cancelled blocked its terms for an hour. A Day order that went back and forth between two prices was 277 slots from its first try after twelve moves. A replacement that only shortened an order was refused.

**Cause.** An order was planned behind every claim with its terms, and a cancelled one kept its claim until 48 slots after its planned slot.

**Fix.** [Claims are keyed by terms and label](../claims-by-label.md), which has the options and the costs. An order gets a first slot within 48, or is refused. A block's slice no longer waits for a resting order with its terms.

**Tests.** `desk/tests/waits.rs`. The seeded schedules now hold every first slot to that bound.

**A wrong guess.** Seven traders of those schedules then seemed to fill after a cancel. Their checker named a slot's order by the first that had been given for it with those terms. That one had been called back, and the slot had gone to another id with the same terms, which could not happen before.
