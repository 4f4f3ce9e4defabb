# clients 2: a maker's subscribers were not told that a fill was void

**Found by** outside testing of the clients and connectors, at f41fdff8.

**How it showed.** 40 s after a halt of the venue, a maker's `events()` still had 40 lots as traded.

**Cause.** The daemon published no fill at a halt. Python's own test passed because its model daemon did.

**Fix.** Once the halt is on disk, each fill that it undoes is published as void. Doing that as the halt is heard would miss a fill of the same write.

**Test.** `a_halt_of_the_venue_tells_the_subscribers_once_of_each_fill_that_it_undoes`.

**Cost.** One read of the history at a halt.
