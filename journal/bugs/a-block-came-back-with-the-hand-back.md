# A block traded after it was rejected, cancelled or halted

**Found by** outside testing of the trader's daemon (desk 1 and 3).

## How it showed
A standby whose copy lacked a block rejected its ClOrdID, and said that no block goes on. After the hand-back the first daemon bought all of it. And `cancel --all` exited with 0 before the ledger had a block's cancel, so a standby bought the rest.

## Cause
A parent stopped only for its own retired name, which records that lack it cannot give. `cancel --all` waited only for orders.

## Fix
A parent stops in any hold, for a rejection of its id, and when a result shows a later life that is not known to have had it. The file `brakes` lists the parents that each of the folder's last 64 lives began with, so crashes and restores of `data/` still go on. A daemon that is handed back to shows no new life, so it retires a fixed name instead.
`cancel --all` answers `not_saved` while a parent's cancel is pending, no result has shown this life, or a standby may have run since. The first fix lacked that last, and the new seeded test found it in its venue 12: a daemon that had just woken confirmed the cancel. A FIX mass cancel counts a block as one order.

## Options
- Retiring a name for "cancel all" covers that command, but not `not_found` or an empty list, on which callers act too.
- The word's tag of the records cannot tell a later life from a later version of the same one.
- Parents in the answer of `POST /v1/cancel` would break every program that reads its `order`.

## Cost
A hand-back stops a block though the standby had it. So does a failover to a copy that is older than the first daemon's last restart.

## Tests
`crates/desk/src/tests/hand_backs.rs`, and `a_mass_cancel_counts_a_block_as_one_order_though_it_has_no_slice_out`.
