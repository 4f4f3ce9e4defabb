# fix 7: on a busy desk, one missed turn cancelled a Day order

**Found by** outside testing of the FIX connector, at f41fdff8.

**How it showed.** With 30 orders resting, a pause of 2.5 s cancelled two, 30 slots after their last try. Their text blamed the market.

**Cause.** Other orders' turns counted among the 48 slots after which an order ends, and an order that missed its turn went to the back of the queue.

**Fix.** [Up to 128 such turns do not count](../claims-by-label.md). An order that does lapse says so in `why`.

**Tests.** `a_full_desk_loses_no_order_to_an_outage_of_under_48_slots_and_every_one_to_a_longer`, `a_backup_gives_an_order_a_fill_that_others_turns_put_off_for_over_48_slots`.

**Cost.** An order that a limit bars can now wait 176 slots on a busy desk before it ends.
