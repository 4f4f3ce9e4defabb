# F3: after a cut, FIX gave results out of slot order

**How it showed.** Outside testing of the clients' doors found it, on real processes. A client that logged on again after 7 s was told of fills in slots 17, 18, 15 and 16.

**Cause.** A session that caught up went through its orders by ClOrdID. There was a second way, found by reading: an order that the client sent again had its ending told at once, ahead of those of earlier slots.

**Fix.** In both cases the session takes all of its orders from the desk in one call, so that none ends in between, and tells them in the order of their slots.

**Test.** `a_client_that_comes_back_is_told_of_endings_in_the_order_of_their_slots`, which goes both ways.

**What it cost.** A repeat of an order that has ended takes one more call of the desk. The answer to an OrderStatusRequest is no event, and still says at once how the order stands.
