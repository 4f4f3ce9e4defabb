# F7: a fill that a backup lacks gets no Trade Cancel at a later halt

**How it shows.** Outside testing of the fixes to the clients' doors saw it once, on real processes. A FIX order fills after a backup is taken. The backup is put back, and a halt undoes the fill. The session gets no Trade Cancel,
and the ClOrdID's status stays 9, "may have filled". The `found:` order that its Text names is `void`, as it should be.

**Cause.** The backup has neither the ClOrdID, nor the session that sent it, nor the fill's ExecID. A found order has only a short label, which one id in 4,096 shares.

**What was tried.** No fix. A Trade Cancel needs what the backup lacks. The status could say that the found order is void, but only once every found order with that label is, and the records keep just the last under that name.

**Test.** `the_id_of_a_fill_that_a_backup_lacks_is_told_that_a_halt_has_undone_it`, which is expected to fail. It shows the desk's answer, from which FIX makes its status.

## The fix
A Trade Cancel needs only the fill's ExecID, and that was made of what a backup lacks: the order's number and time. An account has one order in each slot, so a fill is now named by its venue, account and slot.
A found order then has the ExecID that the lost one had. See [FIX as a core](../fix-as-a-core.md).

- Every session gets the Trade Cancel of every void fill from before the daemon's start. The first design sent only found orders to everybody. But a standby session that resent an order after the backup is
  not in that backup either, though the order is.
- A News names the first void slot, for a fill whose slot is never read.
- Each found order has a name of its own in the records, so the desk sees all that share a label, and says "did not trade" if none stands. Format 1 kept only the last, so its labels stay "may have filled".

**Passed over.** Naming a fill by its ClOrdID needs the engine to send that again, which one that resets its numbers never does.

**Tests.** `a_fill_that_a_backup_lacks_gets_a_trade_cancel_whenever_the_halt_is_heard_of`, and the one above, which now passes.

**What it cost.** A session may get Trade Cancels for fills that it never had. A fill that format 1 reported, and that a backup lacks, keeps an ExecID which nothing can work out again: its Trade Cancel names the slot's.
