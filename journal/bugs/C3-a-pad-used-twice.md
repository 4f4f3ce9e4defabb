# C3: after a fast clock and an empty folder a pad was used twice, and a relay read the order

**How it showed.** In a test, a client whose clock was 30 s fast sent cover for slots that were still to come. It was started again with a right clock and an empty folder, and put an order in one of them. Two of cover's three words were zero, so the difference of the two packets was the order.

**Cause.** Nothing bounded how far ahead of the ledger a client sent, and only its journal knew how far that had been.

**Fix.**
1. Cover's words are random, under a key that is never stored. An order less another life's cover is then uniform.
2. No packet goes for a slot that is more than the deadline ahead of certified time: see [O2](O2-a-daemon-with-a-wrong-clock.md).
3. A life sends only random words until it finds its own in three receipts or a certified result, which no replay can fake. An order goes only in a slot that closes within three slots of certified time, carried forward on the monotonic clock,
   and quotes only in an announced one. So the life then knows how far any earlier one can have gone, and starts after that (`client/src/clearance.rs`).
4. A maker's packet for a slot that it cannot quote in is random. It was zeros, which showed another life's quotes.

With only the first two, a clock that was fast by less than the deadline, and a lost journal, still put two orders under one pad. So did a clock that was set back, with relays that replayed an old ledger.

**Fixes that were dropped.** The third step first used the second's bound, the deadline. A trader's start then took eight slots, and the check from outside allows five.
And at first only a result would do, so a daemon that started in a venue below its floor was never ready.

**Tests.** `an_earlier_lifes_cover_under_the_same_pad_does_not_show_an_order` for the first, and `a_life_whose_clock_is_an_hour_fast_leaves_nothing_that_holds_up_the_next` for the second. For the rest,
`two_lives_never_put_orders_under_one_pad` and those of `client/tests/client/pads.rs`, which have makers and a replay too.

**What it cost.**
- A start takes about five slots, and not three, and lasts until three nodes have signed for a trader's packet, or a result holds a maker's. No daemon trades in a venue's first slot.
- A trader whose clock is over 2.5 s fast, or whose certificates all come that late, is not ready.

**A leap that is waited out.** The third step takes a certified time to have passed. If the servers' clocks were 12 s ahead, the ledger stands still for 12 s when they are put right, and is not set back. A client whose clock stayed ahead
carried that time forward, and sent orders for slots that its next life was cleared for. Now a life that sees the ledger's time leap does not carry the leap forward for orders, and one that finds the ledger ahead at its start is cleared
only three slots beyond that: `no_pad_is_used_twice_after_a_leap_that_is_waited_out`, which failed without it. It costs a life that has seen a leap, as after a suspension, its orders in any stall of over 2.5 s.

A life that began in the wrong time, or whose ledger was slewed, saw no leap. To it the wait was an outage, and its next life saw a venue on time.

## No clock at all
**Cause.** The third step still rested on times: one that was carried forward, and the next life's guess at when it had begun. Both fail if the ledger is ahead, and relays can hide that it is.

**Fix.** Orders now obey the rule of quotes, and go only in a slot that the ledger is known to have announced. A trader gets no certificate between verdicts, but a node signs a receipt only once the slot before is sealed,
so three receipts show as much, and a late result holds nothing back. A life's first result then bounds what any earlier one can have seen announced, by its slot and by its date. The care for leaps is gone.

By reading, makers had a hole of the same kind. A block that is dated ahead announces slots that no seal has, and their clearance went by the slot alone.

**What was dropped.** A nonce in each packet would give every life pads of its own. But nodes commit to a slot's pads, and prove that, as they make its stock, long before any packet comes.
Three slots of room, and not two, would make every start a slot longer.

**Tests.** `no_pad_is_used_twice_by_a_life_that_began_while_all_the_clocks_were_ahead`, which was expected to fail, the three after it, and `an_order_that_a_stall_holds_back_takes_its_spare_slot_and_then_has_that_slots_verdict`.
`no_life_raises_the_alarm_for_what_an_earlier_one_sent_for_the_same_slot` has one more case, as its fast clocks now have their orders held back.

**What it cost.** When the ledger stalls for a slot and a half, an order takes its spare slot, and is then `missed` or `refused`. Makers have no quotes in most such slots either. A daemon that starts while slots are refused
is not ready for two slots after the first result. One whose first result is dated over half a slot after its close waits one slot more.

**A hole that this left.** A life's cover told of the clearance that its receipts gave, though its first result could put that off. A desk ends an earlier life's claims where that cover says, so it could call an order unfilled that a later slot
then filled. It takes a ledger and a trader's clock that are both ahead, and relays that hide that. Cover now tells of a life only from its first result. That costs a slot or two after catching up from an archive.
`a_lifes_cover_never_says_that_it_was_cleared_for_a_slot_that_an_earlier_one_has_an_order_in` failed without it.

**The same hole, while slots are refused.** The desk still took the receipts' clearance for the end of an earlier life's orders. In a test, with the ledger and the first life's clock four seconds ahead, a daemon with an empty folder said
`not_found` of an id, and took it for a new order. The earlier life's order with that id then filled, and raised a false alarm. Where a restart had cut an order short, the end of its tries rested on receipts too.

Now only the ledger's word *bounds* earlier lives: a result that holds this life's cover, or the seal of a slot that holds it and is refused in the same block, as one below the floor is. The client has that certificate and those paths already,
so nothing more is sent. Until then the desk denies no id, takes no order and cuts no claim short. A life's cover dates it from that slot too.
`an_earlier_lifes_order_that_is_still_to_be_served_is_neither_denied_nor_taken_again` and the test after it failed without the fix. `receipts_alone_do_not_show_where_an_earlier_lifes_tries_end` is for the claims.

It costs a daemon that starts while slots are refused only later, as at their deadlines. That says `not_ready` until one is served, or is refused at once, and FIX leaves its rejections pending. Before, it took orders and told them `refused`.
`a_daemon_that_starts_below_the_floor_is_soon_ready_and_its_orders_are_refused` is as it was.

**A slow return.** From outside, a daemon whose clock had been 2 to 4 s fast took orders only 5.6 to 8 s after it was put right. It sits out the slots that it had reserved, and after a restart is cleared only then.
Random words need no reservation, so the two waits could overlap. That was not tried: `a_life_that_follows_one_with_a_fast_clock_and_has_its_disk_is_served_as_soon_as_any` is expected to fail.

**A cost in privacy.** Relays that keep receipts and certificates from a trader for two slots stop its orders, and its cover still counts towards the floor. So no floor slows their [search for who asks](../../docs/security.md) (C7).
Before, that took twelve slots, and the daemon then said that it was not ready. `a_trader_whose_orders_the_relays_have_stopped_does_not_count_towards_the_floor` is expected to fail.
Silence in place of that cover would mend it, but then every stall of two slots would have slots refused. That was not tried.

## The second mode
**Who does not wait.** The simulator's clients, a rehearsal's crowd and most of those in the client's own tests set `Config::has_no_secrets`. No daemon can: no file or flag reaches it. The desk's schedules wait, and so does every trader and maker that the capture test measures.

It is a second mode, and it stays because it cannot go without changing the fault tests' workloads. They order and quote in slots 0 to 3, the trace tests' only order is in slot 1, and their faults are timed from the opening. A life that waits holds all that back, and two slots more after each restart.
Nor can a first life be spared the wait. To a client, a venue that has not opened looks just like an old ledger under a clock that was set back, which is the attack. Only an answer to something fresh of its own tells them apart, and its first packet is the first such thing that anybody signs for.
