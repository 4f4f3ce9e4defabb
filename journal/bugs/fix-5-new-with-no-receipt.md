# fix 5: a Day order was reported as placed with no receipt

**Found by** outside testing of the FIX connector, at f41fdff8.

**How it showed.** With all nodes paused, a Day order got ExecType 0, "placed". A replacement was New, and then Pending New in a status.

**Cause.** Three places took a second try as proof that the first had been placed.

**Fix.** The desk records it, in the order's `placed_before`, which a replacement takes over. One function answers for all reports. A replacement of an order that was never placed is Replaced with OrdStatus A, and gets its New later.

**Test.** `an_order_is_not_new_until_a_try_of_it_or_of_one_that_it_replaces_was_placed`.

**Cost.** One field in each order. Giving every replacement OrdStatus A was turned down, as FIX's orders never go back from New.
