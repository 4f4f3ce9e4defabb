# pages 8 and 11: a restart's ending blamed the market, and faults at a phone's width

**Found by** outside testing of the web pages, at f41fdff8.

**How it showed.** A resting order that a restart had ended said only that no quote was left. On a phone, working orders were out of order, a pill had a contrast of 3.8 to 1, and targets were under 44 px.

**Cause.** `why` was always the last try's. The page listed orders as it heard of them.

**Fix.** The desk's `why` names what cut the tries short, for every door: a restart, a hold, a venue's halt, silence, or 48 slots with no try. The page puts each line in its place by its number.

**Tests.** `a_resting_order_that_a_restart_ends_says_so`, and `test_a_phone_lists_working_orders_oldest_first_with_legible_states_and_large_targets` in Chromium. **Cost.** None.
