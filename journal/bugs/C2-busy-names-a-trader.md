# C2, K16: `busy` named a trader for certain

**How it showed.** 300 accounts named a trader among 4,000 who asked in every slot, in about 150 slots.

**Cause.** A block's seats went in the order of the public deal, and were so few that they often ran out. A spy that was served in the last seat knew that no honest trader before it had asked. A cap on accounts only slowed that.

**Fix.** Each place has a secret coin from the tape, which keeps its order in at ever thinner levels. A slot admits the orders of the first level that has no more than the peak, so `busy` depends on how many asked, and not on who.
Seats and lanes are sized so that the admitted orders overflow in about one slot in 2^30: 16 seats in a block of 128 at full size, in place of 5.

The admitted bits must not go through the flags' gadget, in which a liar in a triple could aim an error at zero. They go through a lookup, whose opening is uniform for any word.

**Tests.** `busy_does_not_name_one_trader_among_4000_to_an_owner_within_the_cap`, `the_deal_does_not_decide_who_is_busy_however_many_ask` and `no_order_is_busy_at_the_peak`. In the simulator, the tests in `coins.rs` have the coins on, under
drawn faults too. The other schedules admit everybody and run out of lanes, as before, which saves eight rounds in each run.

**Cost.** See [C1](C1-ties-name-a-trader.md). No order is `busy` up to the peak, where one in 200 was. Just above it an eighth are, and some lanes stay empty.

**What is left.** An owner with about as many accounts as the peak can test how many others asked: `as_many_accounts_as_the_peak_cannot_tell_whether_anybody_else_asked` is expected to fail. Three nodes that choose the coins can turn away any orders of a slot that is over its peak.

**Why the count cannot be hidden.** Suppose that an order's chance of being served did not depend on who else asks. If all 40,000 ask, at most 500 are served, so the chance is one in 80. It is then one in 80 for an order that is alone, too.
So a venue must have a lane for every trader, or turn away nearly every order while it is idle, or let the chance depend on the others. The first can be had in a small venue: with `peak` as high as `traders` nobody is ever `busy`. At full size
it is forty times the lanes that `genesis` allows. A peak that varied in secret would only make the owner ask for more slots, and would turn away orders that are now promised a lane.

What it tells is a number, which is the same whoever asked and for whatever. It names a trader only to somebody who already knows what all the others did. An owner of fewer accounts learns nothing from `busy` until the others make up the difference, which is why the runbook caps accounts well below the peak.
