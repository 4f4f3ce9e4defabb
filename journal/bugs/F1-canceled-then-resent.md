# F1: after a restore, a FIX order that was told Canceled was resent by the engine, and filled

**How it showed.** Outside testing of the clients' doors found it, on real processes. After a backup, an order's slot was refused, and it was told Canceled. The trader replaced it. The backup was then put back, and its
sequence numbers had the daemon ask for both orders again. The first was taken anew and filled, so the trader had bought twice.

**Cause.** A resent order that the records lacked was stopped only by an age of two minutes, or by being [found](D4-an-id-that-a-backup-lacks.md) in a slot. One that never reached the market is never found.

**Fix.** Such an order is also stale if it may have been first sent before the daemon started. Its rejection goes [the same way as any other](D6-a-lost-id-called-unknown.md), so it is given only if the order cannot have traded.
An order that the records have gets its status, as before.

The plain way is to compare the first sending with the time of the start. But a client's clock may be two minutes off: a fast one would get the order through, and a slow one would have fresh orders rejected.
So two spans are compared: from the first sending to the resend, by the client's clock, and from the start to the Logon, by the daemon's steady one. A fresh order has waited for no time, and is never stale by this rule.

**A fix that went too far.** At first that was all. But an engine that logs on in the daemon's first second then had every resend rejected, for as long as it stayed connected, and the test against hotfix failed so.
An order that was first sent since the connection's Logon is now known to be of this life.

**Test.** `an_order_that_an_earlier_life_may_have_called_canceled_is_not_taken_when_it_is_resent`.

**What it cost.** An order that an engine queued while the daemon was down is always rejected, where it was taken if the daemon was ready by the Logon. So is the odd resend of an order from this life,
if it is from before the Logon, and has waited for longer than the daemon had run at the Logon. Either may be sent afresh.

**What it rests on.** The client's clock is not set back between an order's first sending and its resend.
