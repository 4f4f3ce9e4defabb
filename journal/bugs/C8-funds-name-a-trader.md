# C8: a fill names a trader that alone could afford it

**How it showed.** A maker is told the lots and the price of its fills. Opening balances and deposits are public, and only a funded order fills. In a test, one maker's account named the only trader with enough cash, in one slot,
among 100, 4,000 and 40,000. Where all had enough, it could rule nobody out.

**Cause.** Balances are hidden, but they start from public sums. So a trader hides only among those who could have had the funds. For a sale that is whoever was given the lots, or could have bought them since.
It is worst for the largest accounts' largest orders, and in a venue's first days. The argument in [C1](C1-ties-name-a-trader.md) is about traders who both have enough funds, and does not reach this.

**Not mended, and not tried.** It would take deposits whose amounts only the custodian and the account know. The ledger checks the venue's totals on those amounts, and the proof takes them as public inputs, so that is a new design.
Until then a trader can keep its orders within what many accounts could afford.

**Test.** `a_fill_does_not_name_the_only_trader_that_could_afford_it` is expected to fail. It runs on the plain matcher.
