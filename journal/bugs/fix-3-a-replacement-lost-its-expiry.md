# fix 3: a replacement lost its expiry and its Account

**Found by** outside testing of the FIX connector, at f41fdff8.

**How it showed.** `quillmark replace` changed a GTD order's limit, and the new order filled 2.7 s after the ExpireTime. Its fill had no Account or Currency.
The same testing saw a Day order from a clock that was 20 s fast rest for all of the next day.

**Cause.** Only FIX can state those fields, and the desk built a replacement from its request alone. A Day order's day came from its SendingTime.

**Fix.** The desk gives a replacement from any other door the old order's expiry, session and repeated fields. `retry_slots` can only shorten its life. A FIX replace states all its terms, as the standard has it.
A Day order's first sending is put on the daemon's clock, by the lesser delay of the order and the Logon. A repeat means the day that the order has, which also ends the refusal of a Day order that was resent with yesterday's TransactTime.
Those three checks of the original run now pass.

**Options.** The daemon's clock alone would give a whole new day to an order that had waited in the socket over midnight. Looking the fields up along the chain of replacements would take longer with each link, so they are copied.

**Tests.** `a_replacement_keeps_the_expiry_and_may_only_try_for_less`, `an_order_that_is_replaced_at_another_door_keeps_its_account_and_its_route` and `a_day_order_has_the_daemons_day_whatever_the_clients_clock_shows`.

**Cost.** One more row for such a replacement.
