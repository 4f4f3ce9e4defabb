# G8: retries used up by other orders, a cancel called `missed`, and an old reference shown as current

## Retries
**How it showed.** An order with `retry_slots: 5`, and at once eight others: `no_quote` with `tries: 1`. Its slots were fixed when it was taken, and the later orders took them all.
An order that waited behind one with its terms could be left with one try in the same way.

**Why it is not a counter.** Every copy of the records must give an order the same ending, so the slots that it may be in must follow from what is on disk when it is taken, and from certified facts ([O1](O1-filled-called-unfilled.md)).

| option | what is wrong with it |
| --- | --- |
| Keep an order's retry slots for it | An order that rests for 3,600 slots holds up every other. With a bound of 32, an urgent order waits 32 s |
| Lengthen the claim when another order is taken | A backup from before has the short claim, and calls a filled order unfilled |
| Claim more slots, and count served tries | An order that is stopped, or whose verdicts are late, keeps its whole claim. The next with its terms waits 48 slots, where it waited 4 |
| **Claim 128 more slots, and try only in a window that grows by each slot shown to have served other terms** | See the cost |

Only the last was built. Sealed slots show the other orders to a backup too, so it finds the same window. The claim shrinks to the window once all of that has been heard of. 128 covers a full desk
of 32 orders with four retries each. The same terms do not lengthen a window, as a label is known to some copies and not to others. Claims of format 1 have no window, and keep their slots.

**Cost.** On a busy desk an order can trade up to 128 slots later than it could. `last_slot` says so from the start. A try that follows a turn of another's needs that turn's verdict first, as one that follows its own does.
After a stop, the next order with the same terms waits for the verdict of the window's last slot, and has four more spare slots for that. Two orders that rest for 3,600 slots still share most of them.

## A cancel
A stop left no mark, so an order that was called back had the ending that every order starts with: `missed`. It is now `cancelled`. One that had a served try keeps that try's reason, with `stopped` and words that say so:
a backup from before the stop must give the same reason, and the proof is about that try. A stop is answered after the client's echo, as a pull is, so the answer shows whether it was in time.
`why` has the daemon's own words, which the page used to repeat from a table: a stale reference where it said "no live quote", the cause of a refusal, and a wait behind the same terms.

## An old reference
The feed had stopped 20 slots before, and `quotes` showed its last price as that slot's. The daemon knew the age of the result, and the ledger lets a price stand for 30 slots. Ages were only in the announcements, which only makers got.

| option | what is wrong with it |
| --- | --- |
| Call a price old once it has not moved | A price may well not move |
| Put the ages in each verdict | It changes what archives hold, and adds bytes to every slot |
| Send every announcement to every trader | One more certificate for each trader in every slot |
| **Send it to traders only while a reference is over ten slots old** | That cost, while a feed is slow, for 20 slots of one that has stopped. If every relay withholds it, the old price is shown |

A daemon that had fallen silent counted no slots, and so showed its last references for good. It now goes by its uptime too. The page never took indications away, and now does.

**Tests.** In `gateway/src/desk/tests.rs`: `other_orders_do_not_use_up_an_orders_retries`, `each_order_of_a_full_desk_has_all_its_tries`, `a_backup_gives_an_order_the_slots_that_it_got_back_and_no_more`,
`an_open_order_in_records_of_format_1_keeps_the_slots_that_it_had`, `an_order_that_is_called_back_is_recorded_as_cancelled`, `an_unfilled_order_names_a_stale_reference_or_the_cause_of_a_refusal`,
`a_reference_that_was_signed_over_ten_slots_before_is_not_shown`, `references_grow_old_while_the_daemon_sends_nothing`. The client's: `a_trader_is_told_once_of_each_slot_whose_references_are_old`.

**On real processes,** 5c40f285 against the fix: 1 try against 6; `queued` and then `missed` against `cancelled` in the stop's own answer; and, 15 s after the feed was paused, four references against none.
A daemon of 5c40f285 was killed with an order resting, and the new one opened its records and ended that order. 28 venues of the desk's drawn schedules pass.

## A second look, from outside
Two faults came in with the window.

**A backup called a filled order unfilled.** The first served try starts the window anew, and lets go of the turns before it. A daemon that had missed such a turn, and got it from an archive after that try, counted it.
So it had one slot more than a backup that heard all in order, and a fill in that slot was `unfilled` there. We found it by reading, and showed it on virtual time only. The window now has a start, before which no turn counts.
Test: `a_turn_that_is_heard_of_late_gives_an_order_no_slot_that_its_backup_lacks`.

**A stall gave an order more slots.** Its retries were counted from its first try that had a verdict, however late. With two validators paused and no other order, one with 20 retries and a first slot of 28 was tried in slot 59, where 49 was promised.
That rule was meant for an order that waits behind its own terms. That wait is known when the order is taken, so it is allowed for then, and only others' turns put the end off. The same run now ends in slot 49.
Test: `a_stall_before_an_orders_first_try_gives_it_no_more_slots`.

**The drawn schedules had hidden the second,** as their bounds went by `last_slot`, which had grown by 128. They now work out each order's last slot from its terms and from the turns that the nodes really served.
That failed for 4 traders in the 8 usual venues without the fix, and for none with it. The other changed tests are as strict as they were: each keeps its assertions, over the same slots.

**We kept the 128 slots.** Each is a slot that the account's own other order had, `last_slot` says so at once, the limit still holds, and an order with no retries gets none unless it waits behind its own terms.

**On real processes,** four traders sent 285 orders in two runs, one before these fixes and one after, most with the terms of another, with 0, 2 or 5 retries and random stops. There were 19 restores from backups, 11 kills, 10 pauses, and a ledger that stalled for 15 s in each run.
No id had two endings, none was left working, and the traders' fills were the maker's, slot by slot. No slot went missing in those runs.
The client's test fails once it is made to report no old references.
