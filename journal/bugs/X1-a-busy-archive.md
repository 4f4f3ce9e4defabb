# X1: a trader that was long away stood still beside a busy archive

**This is open.** No outcome is lost.

**How it showed.** In the outside scenario `long-absence`, seed 80108, on four cores with no idle time, three traders restarted after 330 s. They caught up to slots 41 to 43, about where
their relays' slots began, and stood still for 15 s and more. One made slots 42 to 64 a gap. They were `not_ready` for about 30 s.

**Cause.** The relays had no part in it. The first answer ended there because the archive had those slots cached, for two other traders. The next was a full one, of 256 slots: the record
shows two traders leap from slot 43 to 299, and the third to 297. An answer is worked out whole, and then checked whole, both at background priority, and the client has nothing of
it until then. On those cores that took about as long as the 20 slots that the client waits, or longer. The record does not show how the time was split between the archive and the client.

**Test.** `a_trader_catches_up_in_order_from_a_busy_archive_that_works_faster_than_slots_pass` is expected to fail.

**A lead, not tried.** Ask for a few slots at first, and for more while answers come quickly. Smaller answers alone would make the usual case slower: a request takes two slots, and a
client that has reached its relays gets only 16 a slot from them. So it should also go on asking the archive for as long as it is far behind.
