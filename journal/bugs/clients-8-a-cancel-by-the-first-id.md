# A FIX cancel by an order's first ClOrdID stopped nothing while a replace was pending

**Found by** outside testing of the clients.

**How it showed.** It was rejected with 102=3, and the replacement went on to trade. Every other door stops both orders.

**Cause.** The old order was being stopped already, so the request passed for a second cancel.

**Fix.** It is taken as a cancel of the replacement, and gets the same reports.

**Test.** `a_cancel_by_the_first_id_stops_an_order_and_its_pending_replacement`, which failed without the fix. An older test asserted the reject, and no longer sends that request. With stock QuickFIX on a real venue, three of three chains ended, two of them while the replace was pending.

**Cost.** The answers' OrigClOrdID is the replacement's.
