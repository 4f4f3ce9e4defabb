# D8: after a halt, waiting orders were listed a second time, as found

**How it showed.** Outside testing of the fixes to the clients' doors found it, on real processes. Orders that waited for later slots ended as refused at a halt. Each then came back under an id that began `found:`, with no restart and no backup.

**Cause.** The halt ended the orders, and the client still sent them. Their slots' verdicts were then no open order's, and so were listed as those of orders that the records lacked.

**Fix.** A verdict of a void slot, from this life's first on, is not listed. Nothing in such a slot stands, and no earlier life can have been told of it.

**Test.** `an_order_that_a_halt_has_ended_is_not_listed_again_when_its_slot_is_refused`.

**What it cost.** Nothing. The packets still go, and are refused.
