# Two FIX faults that came with endings which wait for the ledger

**Found by** outside testing of the daemon's fixes, before they were released.

**A cancel missed the last of two replacements.** An order was replaced twice in its first slot, and then cancelled by its first ClOrdID. The answer was "a cancel of it is pending already", and the last replacement filled. A replaced order now shows as working until a seal, and the cancel followed only one link past a working order. It follows all. Test: `a_cancel_by_the_first_id_stops_the_last_of_two_replacements_that_came_before_any_seal`.

**A rejected order got no answer during a one-way cut,** for 41 s. Its rejection waits for the next seal, and nothing was sent meanwhile if one was expected. It now gets the pending status once the daemon no longer expects one. Test: `an_order_whose_rejection_waits_for_a_seal_is_told_once_that_it_is_pending_when_none_is_expected`.

**Left.** The same check saw a cancel of such an id answered with OrdStatus 8, "no order has that id", while its rejection still waited. That was [mended later](a-rejection-stood-though-a-standby-had-filled-it.md).

**Cost.** None is known. Nothing was timed.
