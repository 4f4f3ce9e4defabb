# F5: after a halt, a FIX session was told twice that one fill was undone

**How it showed.** Outside testing of the fixes to the clients' doors found it, on real processes. A client came back after a halt, and its first message repeated an order. It got two Trade Cancels for one fill.

**Cause.** The repeat had the first sent. The session then caught up, and read its standing fills from the journal, where that report had yet to be written. [F3](F3-fix-results-out-of-slot-order.md)'s fix had widened this from the repeated order to every watched one.

**Fix.** The look for undone fills is part of telling all orders, and the journal is written before it is read. That also puts the Trade Cancels in the order of their slots.

**Test.** `a_client_that_comes_back_after_a_halt_is_told_once_of_each_fill_that_is_undone`.

**What it cost.** A repeat of an order that has ended takes another call of the desk.
