# O1: with a backup put back, a filled order was called unfilled, proved and done

This is also the full account of [T1](T1-unfilled-then-traded.md), [T3](T3-filled-twice.md), [O7](O7-no-quote-became-missed.md) and the desk's side of
[T4](T4-order-waits-for-a-clock.md), which had the same cause.

**How it showed.** In the outside scenario `late-tries`, 8 of 21 restores gave this answer. The fill turned up under an id that began `found:`.

**The cause.** An order had one slot, which moved, and a last slot, which moved too whenever a try came too late for the client. Each report changed the ticket as it came.
A copy of the records from before a move followed the order only to the old last slot, and so ended it one slot short of its fill.

**Fixes that failed.** Three patches kept that design: follow an order through an earlier life's slots; leave an ended ticket alone; match a fill to a ticket that waits in a gap.
Each closed one order of events, and left another.

**The fix** is a new mechanism, in `gateway/src/desk/claim.rs` and `blotter.rs`.
1. An order claims its slots when it is taken, with one spare. The claim is on disk before the client hears of the order, and never grows.
2. A report only leaves a fact about a slot. An order takes in the facts of its claim in order of slot, however they arrived, and ends only when no slot is in doubt.
3. Only the life of the daemon that took an order sends it. A later one cannot tell a crash from a backup that lacks a stop, so if it sent the order, one that had been called `unfilled` could trade.
4. A packet has no id, so orders with the same terms never share a slot. Otherwise a backup that has only the first would take the second's fill for it. A whole id does not fit
   in the packet's salt: each bit of it is a bit less against forgery.
5. No order is given to the client for a slot that is 12 or more beyond the last verdict heard. That bounds, with no clock, how late it can trade and how far an earlier life can have gone.

**Tests.** `a_try_that_was_put_off_after_a_backup_is_still_the_orders_own`, `an_order_that_was_stopped_is_not_sent_again_from_a_backup_that_lacks_the_stop`,
`an_order_is_not_sent_in_a_slot_that_another_with_its_terms_claims`. And `every_word_that_a_caller_is_given_is_what_the_ledger_settled` drives real desks and clients through drawn faults. With the faults of T1, T3, T7, O1 and O7 put back
into the new desk one at a time, it found each within 80 schedules. It missed O1 until its backups were aimed at the moment after an order is taken. It also found [D1](D1-proof-pending-for-good.md).

**What it cost.**
- A restart ends an order's tries, where it used to go on. It is `unknown` until its slots have been heard of, for up to about 16 slots after the restart.
- An order that is too late for its first slot has one more, and not up to 32.
- An order waits for an earlier one with the same terms, and is refused if that could take over 64 slots more than its own.
- An order gives up once no try has been served for 48 slots. A daemon takes no orders once it has heard of no slot for 12.
- The records have a new format. An old `data/records` must be moved aside, and an archive then supplies the history.

**What was left.** A backup forgot the ids of the orders that were taken after it: see [D4](D4-an-id-that-a-backup-lacks.md).
