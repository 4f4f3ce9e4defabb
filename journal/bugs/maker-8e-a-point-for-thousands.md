# maker 8e: `1.000` was read as one in prices, deposits and opening balances

**Found by** outside testing of the makers' tools, the custodian's and typed files.

**How it showed.** `deposit trader0 25.000 ACME` credited 25 lots, where much of Europe means 25,000. The price source signed `1.250` as 1.25.

**Cause.** `Listing` drops trailing zeros, and only lists and the command line's limits asked whether the point might mark thousands.

**Fix.** `Listing::read_amount` asks, for deposits, withdrawals, opening balances and `limits.toml`. So does the price source. FIX and HTTP do not, as their point is always a decimal one.

**Cost.** A feed that pads its prices to three decimals, in a venue with fewer, is refused until it writes two or four.

**Tests.** `amounts_are_read_exactly_or_not_at_all`, `a_price_whose_point_may_mark_thousands_is_not_signed`.
