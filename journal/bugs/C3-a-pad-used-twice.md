# C3: after a fast clock and an empty folder a pad was used twice, and a relay read the order (mended in part)

**How it showed.** In a test, a client whose clock was 30 s fast sent cover for slots that were still to come. It was started again with a right clock and an empty folder, and put an order in one of them. Two of cover's three words were zero, so the difference of the two packets was the order.

**Cause.** Nothing bounded how far ahead of the ledger a client sent, and only its journal knew how far that had been.

**Fix.**
1. Cover's words are random, under a key that is never stored. An order less another life's cover is then uniform.
2. No packet goes for a slot that is more than the deadline ahead of certified time: see [O2](O2-a-daemon-with-a-wrong-clock.md).

**Tests.** `an_earlier_lifes_cover_under_the_same_pad_does_not_show_an_order` for the first, and `a_life_whose_clock_is_an_hour_fast_leaves_nothing_that_holds_up_the_next` for the second.

**Still open.** A clock that is fast by more than a slot and less than the deadline is not noticed. If the client then loses its journal and is running again within those few seconds, both lives can send for one slot. If both packets hold orders, a relay learns their difference. A maker's packet without quotes is not random, so it shows the other's quotes. The same follows from a lost journal, a clock that is set back, and relays that all show an old ledger. `two_lives_never_put_orders_under_one_pad` is expected to fail.

The cure that is left: a new life sends only random cover until it finds its own packet in a certified slot, which no replay can fake, and orders from a deadline after that. A start would take about eight slots, and not three.
