# At the default decimals `1.500` was read as 1.5

**Found by** outside testing with public bug reports (public 1 and 2), of makers (3) and of the desk (6), and by reading (K13).

**How it showed.** A sale with a limit of `1.500` filled at 1,479. A deposit of `25.000` credited 25. A feed's `72.000` became a reference of 72, and a rule's `floor = "1.500"` was no floor. In the other direction, `1.09123` and `7.91e-06` were refused in a feed, and so was `7.9000E-7` from Python. The help said "Whole lots" of amounts that are read as coins, and the ledger gave a bound in raw units.

**Cause.** Every check ended in one that applied only under three decimals, and every test had two. The default has been four since format 4. A feed's check was also given the cash's decimals in place of the asset's. Rule files were searched line by line, for two kinds of key.

**Fix,** all in `api/src/numeral.rs` and `typed.rs`.

| what | is refused as `d.ddd` |
| --- | --- |
| cash | always, unless the venue has just three decimals, and so writes all cash that way |
| a size | if it ends in a zero. `1.125` is an everyday size of a coin |
| a price | if thousands would be in the asset's range, and the reference, if there is one, is nearer to them |

A lot is chosen so that a thousand times its price is nearly always out of range. Only a share from 4.000 to 6.710 with a lot of one is in doubt when there is no reference. Files are now walked as the TOML library parsed them, lists too. Numbers that the program wrote itself, as in a voucher, go through no such check.

The command line took `250.000` for 250 if 250,000 was above the largest order, and compared coins with lots for that. It now asks the daemon for the asset's lot (`thousands_are_held_against_the_largest_order_in_coins`).

A reference is rounded from any decimals and any exponent. Everything else takes a negative exponent, exactly. It still refuses a positive one, as a spreadsheet writes `1.23457E+11` for a size whose last digits it has dropped.

**Tests.** `a_price_whose_point_may_mark_thousands_is_refused_whatever_its_decimals`, `a_price_whose_point_may_mark_thousands_is_refused_wherever_it_stands`, `at_the_usual_decimals_thousands_are_refused_and_more_decimals_are_rounded`, `amounts_are_read_exactly_or_not_at_all`, `a_negative_exponent_is_read_exactly` and `a_reference_is_rounded_from_any_decimals_or_exponent`.

**Cost.** A program that writes cash with just three decimals must write two or four.

**Later:** [what this left](three-faults-of-an-upgrade-and-a-point.md) was mended.
