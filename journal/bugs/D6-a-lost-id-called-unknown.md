# D6: after a restore, an order that had filled was "rejected", or "not found"

**How it showed.** By reading, and then in the tests below. A daemon that was given a backup answered 404 for an order that it had taken since, and FIX said OrdStatus 8, "unknown order". That went on even once it had found the fill.
A FIX engine sends such orders again by itself, as the backup's sequence numbers ask for them, and each was rejected: as not ready, as stale, or for its id. A caller who believes that replaces the order, and trades twice.

**Cause.** [D4](D4-an-id-that-a-backup-lacks.md)'s fix kept the id from trading again. Every other answer still took the records for complete.

**Fix.** One function, `Blotter::look_for`, says that there is no such order, and only if none can have reached the market.
- While a slot from before the start is unread, it says `not_ready`. FIX says that the order is pending, and sends the rejection once it is true.
- A found order is kept under its label as well. An id with that label gets `id_in_use`, and OrdStatus 9 from FIX.

**A second fault.** A fill that may be an older order's is not listed until that is known, and its id could be taken again meanwhile. That took a dated id, with the terms and label of an open order. It is now refused too.

**A third.** A FIX order that was mistyped, and had the ClOrdID of a lost order, still had that ClOrdID called rejected. It now goes the same way as the others. Without that, the FIX test below fails at its last case.

**Tests.** `an_id_that_a_backup_lacks_is_never_said_to_name_no_order_if_it_may_have_filled`, the two after it, and `no_order_is_called_rejected_or_unknown_until_the_desk_knows_that_it_has_not_traded`.
The desk's drawn schedules also look up every id that they send again.

**What it cost.** A new FIX order that comes in a daemon's first slots is rejected only when those are over, and while [slots are missing](X2-waiting-for-a-dead-archive.md) only when they have come, or after `resume`.
For each found order, one unused id in 4,096 gets 409 and not 404. The format of `data/fix` changes.
