# O7: after a restore, a proved no-quote became missed, in a slot that the order never had

In the outside scenario `between-tries`, an order that had ended `no_quote` in slot 53 was `missed` in slot 56 after a restore, and had too few `tries`. K23 is the same bug. A restarted desk moved the ticket through each slot
in which it might have been tried, and wrote each slot's verdict over the last.

Now an order ends as its last try that a sealed slot shows, and slots with cover leave it alone: see [O1](O1-filled-called-unfilled.md). The first life follows the same rule, so that both agree. The test is
`an_order_that_an_earlier_life_tried_ends_as_its_last_true_try_did`.

**What it cost.** An order whose last try was refused or missed ends with the `slot` and `reason` of an earlier one that was served. No sealed slot shows a try that was not, so a restore can still turn one of `missed`, `expired` and `refused`
into another, and cannot count such tries.
