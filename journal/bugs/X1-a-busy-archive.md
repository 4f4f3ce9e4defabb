# X1: a trader that was long away stood still beside a busy archive

No outcome was lost.

**How it showed.** In the outside scenario `long-absence`, seed 80108, on four cores with no idle time, three traders restarted after 330 s. They caught up to slots 41 to 43, about where
their relays' slots began, and stood still for 15 s and more. One made slots 42 to 64 a gap. They were `not_ready` for about 30 s.

**Cause.** The relays had no part in it. The first answer ended there because the archive had those slots cached, for two other traders. The next was a full one, of 256 slots: the record
shows two traders leap from slot 43 to 299, and the third to 297. An answer is worked out whole, and then checked whole, both at background priority, and the client has nothing of
it until then. On those cores that took about as long as the 20 slots that the client waits, or longer. The record does not show how the time was split between the archive and the client.

**Fix.** The client asks for 32 slots at first, and then for as many as it can expect within six slots, at the pace of the last request. Smaller answers alone would make the usual case slower, as a client that has reached
its relays gets only 16 a slot from them. So it also goes on asking the archive until it is within 32 slots of the present. None of this depends on an order.

**Tests.** `a_trader_catches_up_in_order_from_a_busy_archive_that_works_faster_than_slots_pass`, and `a_trader_that_has_reached_its_relays_slots_goes_on_with_a_quick_archive` for the second half.

**What it cost.** A request or two more, of about two slots each. A client still waits only 20 slots in all, and then leaves a gap: see [D2](D2-endings-out-of-slot-order.md).
