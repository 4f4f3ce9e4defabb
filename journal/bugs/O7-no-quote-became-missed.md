# O7, K23: after a restore, a proved no-quote became missed, in a slot that the order never had

In the outside scenario `between-tries`, an order that had ended `no_quote` in slot 53 was `missed` in slot 56 after a restore, and had too few `tries`. K23 is the same bug. A restarted desk moved the ticket through each slot
in which it might have been tried, and wrote each slot's verdict over the last.

Now an order ends as its last try that a sealed slot shows, and slots with cover leave it alone: see [O1](O1-filled-called-unfilled.md). The first life follows the same rule, so that both agree. The test is
`an_order_that_an_earlier_life_tried_ends_as_its_last_true_try_did`.

**What it cost.** An order whose last try was refused or missed ends with the `slot` and `reason` of an earlier one that was served. No sealed slot shows a try that was not, so a restore can still turn one of `missed`, `expired` and `refused`
into another, and cannot count such tries.

**No fix is possible for that.** Take a backup from just after an order was taken. In one history the order is then placed, and the seal lacks it. In another the daemon crashes before it sends. The backup and the ledger are the same
in both, so the restored daemon must say the same, and cannot say `expired` in the first and `missed` in the second. Having one word for both would undo [N7](N7-placed-then-missed.md)'s fix.

**It can say that it does not know,** and since f41fdff8 it does. An earlier life's order that no slot served has a null `reason`, unless the records hold its receipts or its slot is void. `why` says that it never reached the market.
A new reason such as `not_served` was turned down, as the released Python client and command line would have failed to read it. The cost is that a plain crash gives null too, where it gave `missed` or `refused`.
The test is `a_backup_gives_an_order_that_was_not_served_the_same_reason_or_none`. `a_backup_gives_an_order_that_was_not_served_the_reason_that_it_was_told` asks for the reason itself, and is expected to fail.
