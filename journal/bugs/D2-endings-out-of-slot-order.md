# D2: an unfilled order could end with an earlier slot than a result that had already been given

The fix of [O1](O1-filled-called-unfilled.md) caused it, and the check from outside found it: in `between-tries` with seed 70103, 30 orders did so. All had `retry_slots`, and none had filled.

That fix made an order end as its last served try did, so that every backup agrees, and gave that try's slot as the order's `slot`. But the ending is known only later: when a
further try has been refused or missed, or when a restarted daemon has heard of every slot that the order may have been in. An order that was called back had the opposite
fault, and ended at once with a slot that was still to come.

One field had two meanings, and now there are two. `slot` is the slot whose verdict the order waits for, and at the end the last verdict that the ending rests on. `try_slot` is
the try that the reason and the proof are about, on which backups agree. For a fill they are the same.

The tests are `an_order_whose_last_try_was_not_served_ends_in_slot_order`, `an_order_that_a_restart_left_in_doubt_waits_and_ends_in_slot_order` and
`an_order_that_is_called_back_does_not_end_ahead_of_earlier_slots`. The desk's drawn schedules now hold every ending to the rule as well: without the fix, 18 of the first 40 break it.

It cost a field in the API and in the records, and one more event in each slot for an order that a restart has left in doubt. After a restore, an unfilled order's `slot` can differ.

**Still open, and older:** a daemon that lacks slots which only an archive has goes on trading, so an order in those slots is `unknown` until after later results.
`a_fill_that_only_an_archive_has_is_told_before_later_results` is expected to fail.

No fix leaves the daemon better. While nobody supplies that slot, its ending cannot be told. To keep the order, the daemon must then either hide the later results, which it knows and has promised within a bound, or take no more
orders. That is [T2](T2-never-ready.md) again, and lasts for good if no archive has the slot. Nothing false is said as it is: the order was called `unknown` in its turn.
