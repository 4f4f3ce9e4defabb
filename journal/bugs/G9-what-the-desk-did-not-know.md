# G9: four wrong answers of the desk

A first use from the manual found them. Each test below was seen to fail before its fix.

## The day's value counted unread slots as nothing
An account bought for 1,000.20, got a new key, and reached 3,200.64 under `day_value = 2500`. The limit went by the records' *doubts*, which `resume` clears. But `resume` is a word about ids, and says nothing of value.
So it was no fault of new keys: a lost disk with no archive, and a predecessor's unread results, did the same. Format 1's fills were in the records, and were not counted either.

The limit and the export now ask one question, `Line::unread`, which no waiver changes. Records with no sums have their fills counted at the start.

A desk whose slots never come must still be able to trade that day. The options, of which only the last was built:
- *Refuse until midnight.* People would remove the limit instead.
- *`resume --traded VALUE`,* kept in the records. A restore loses it, and it needs a path at each door.
- *A value for a date,* in `limits.toml`. A second loss on that day would be covered by the first one's figure, in silence.
- *Have the new key read the old one's slots.* It cannot, by design, and the old key may be lost.
- **A value for a range of slots,** in `limits.toml`. That stays true whatever is restored. While an archive has supplied only part of the range, that part counts twice.

It costs a desk with `day_value` and no archive one more step after a long absence, and a new account on its first day.
The tests are `slots_that_the_daemon_lacks_count_towards_the_days_value_only_as_its_owner_states` and `the_days_value_has_the_fills_of_records_that_kept_no_such_sum`.

## A short export looked whole
A running daemon was allowed ten unheard slots, since the last one or two always are. A stopped one made a remark, and exited with 0.
There is no allowance now. A running daemon waits for the slots that had closed at the call, which costs up to one verdict's delay. A stopped one exits with 3 unless its records go past the day.
We thought of a mark for a clean stop, so that such a folder could be called whole. A backup of that folder has the mark too.

Reading for the same kind found one more. A fill is in no entry while an order from before a gap may yet claim it, so a gap on Monday hid a fill on Tuesday.
The tests are in `desk/tests/trades.rs`.

## A block spun
With five orders queued, a block of three slots made 33 slices in 122 ms. Each was taken for a slot after its end, timed out at once, and kept its terms from the next, which pushed that further out.
An order with an end, FIX's too, is now refused if its first slot would be after that. So it claims nothing. The test is `a_block_that_can_get_no_slot_before_its_end_makes_no_slice_and_holds_up_no_order`.

That changed the drawn schedules, and one then failed: "placed, and not in the slot". The trace showed the slice placed and served in slot 61. An earlier life had queued the same terms for slot 61 and died before it,
and the check took the first id that had been given for a slot and terms. The rig now forgets what a killed client had yet to send, which also makes it a failure if such an order is served.

## `cancel` of a replaced order said `cancelled`
That was true of the old order, and the replacement went on. Over FIX it was "too late", with OrdStatus 4. Refusing with the new id would have been safe to read, and would leave an order working that its owner wants stopped.
So every door now cancels the order that is in its place, and answers about that. The tests begin `a_cancel_of_a_replaced_order`, `a_cancel_of_an_order_that_is_being_replaced` and `a_cancel_that_names_a_replaced_order`.

## Smaller faults from the same use
Each has a test in `qm-gateway` that failed first.
- **A read token could hold all 64 streams.** Each named token has 8 of its own now, and the owner 64. One pool for each role was passed over, as one reader could still keep another out.
- **It could take an unused SenderCompID for good.** A drop copy's session is now kept under its token's name too, 8 for each. Requiring the token's name as its SenderCompID would have been simpler, but an engine's name is seldom free to choose.
- A frozen account's daemon is not ready, and refuses orders. That costs up to eight slots after a thaw, until it hears of that.
- A slice that is found after a restore gets its parent and user in the export. Its own entry stays as it was, since FIX tells a found order by its having no user.
- `slots` has its default over HTTP. A `min_position` above `max_position`, and a `count` over 1,000, are refused. A block that a halt stops says so.
