# F12: a FIX quote showed the reference as bid and offer when nothing was known

**How it showed.** Outside testing asked for 60,000 lots, with no fill in that band, and got bid = offer = the reference, with that size on both sides. Only Text explained. A router would rank it best.

**Cause.** FIX wants a bid or an offer in a Quote, so the reference stood in.

**Fix.** A side with no recent fill is left out, and a request with no side left is rejected as "no market", with the reference in Text. A size of zero was passed over, as the price would still be shown.

**Test.** `a_quote_has_only_the_sides_that_the_traders_own_fills_have_shown`.

**What it cost.** A new trader gets no Quote until its first fill. A program that waited for one to learn that the daemon is ready must take reason 8 for that too.
