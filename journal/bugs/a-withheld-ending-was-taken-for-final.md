# An order whose ending was withheld missed a fill, and a cancel

**Found by** outside testing of the daemons' recent fixes. Both came with [the endings that wait for the ledger](endings-told-before-the-ledger.md), and were in no release.

## How they showed
- An order missed its slot, and a standby filled its id. After the hand-back the first daemon listed that fill as found, and told the id as `unfilled` or `cancelled`.
- A slice missed its slot, and was still listed as working. Its cancel was `cancelled`, and the block filled whole.

## Cause
Callers saw such an order as working, while the desk had dropped it from its open orders, and looked only among those.

## Fix
- The row keeps the order's claim. A served try of its id makes it an open order again, which adopts that as any other does.
- A seal releases the ending only once no other life may have filled the id, by the test that open orders use.
- A parent stops for a cancel of any slice that is shown as working. That cancel is `pending` until the ledger has the parent's stop, which is retired later than the slice's id. Its brake also stops the next slice's try.
- A revocation marks its token's withheld orders as cancelled, as a cancel of all did already.

## Cost
After a restart or an absence these endings wait until those slots have been read. A row is longer by its claim. Neither was timed.

## Tests
The last three in `crates/desk/src/tests/hand_backs.rs`.
