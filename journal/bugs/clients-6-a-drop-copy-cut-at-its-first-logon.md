# clients 6 and 7a: a drop copy that was cut at its first Logon missed fills

**Found by** outside testing of the clients and connectors, at f41fdff8.

**How it showed.** The first Logon was answered, and the line was cut. The session never heard of 11 lots that filled before its next.

**Cause.** The copies began only once the client had sent a second message.

**Fix.** Their beginning is stored with the answer to the Logon.

**Test.** `a_drop_copy_whose_first_connection_is_cut_at_once_misses_no_fill`.

**Cost.** None.

**A cancel during a replace.** The same testing found that a cancel by the old ClOrdID is rejected while a replace is pending, which the manual did not say. That is usual FIX, and stays.
The reject and the manual now say to cancel by the new ClOrdID: `a_cancel_by_the_new_id_stops_an_order_whose_replace_is_pending`.
