# An id traded after it was told to have ended (K14, K15, K18)

**Found by** reading the known issues. All three had been marked "cannot" or "left".

## How they showed
- K14. An order that no result had served was `unfilled`, Canceled or Rejected at once. Until the next seal a snapshot or a declared standby took its id as new.
- K15. The prescribed `resume` also waived unread slots and short labels, so a filled id could trade again.
- K18. `--latest-records` and `resume` also waived a standby's halt in a predecessor's slots.

## The fixes
- Such an order ends inside the desk at once, so its slot is free and its replacement goes. Its ticket is a row in `endings.rs`, and callers see it working until a seal holds the word. After five slots, or a restart, it is `unknown`, with the reason so far.
- A life that no result has shown can say no word. If the venue refuses its slots, it now refuses an order at once with that cause. It used to take it, send cover, and call it refused.
- A FIX rejection is put off in the same way. While a seal is expected nothing is sent meanwhile, and otherwise a pending status with the cause.
- `resume` lifts one bar, and `--unread-slots` and `--old-fills` one each. It is `not_ready` before the ledger's word has been read, which could raise the bar again.
- Waived slots of a predecessor leave `waived_before` in the mark, and only `confirm-brakes` answers for that.

## Options
Delaying `Open::end` itself was simpler. But the order would have kept its place among the 32, and its replacement would have waited a seal. The replacement may go at once, as its own packet carries the word.
Rejecting an invalid order at once looked safe, as no life can take it. An engine may correct it and keep the ClOrdID, which the old test did. So all wait.

## Cost
Those endings and every FIX rejection come one seal later. A daemon that is held or cut off gives no final rejection. Answers to different ClOrdIDs can change places.

## Tests
`an_order_that_no_slot_has_served_is_told_unfilled_only_once_no_snapshot_would_take_its_id`, `ids_that_were_canceled_or_rejected_are_not_taken_after_a_snapshot`, `each_waiver_lifts_only_its_own_bar`, `a_desk_that_is_carried_over_as_the_latest_takes_no_order_as_unread_slots_may_show_a_halt`.

**Left:** a trader from format 1 or 2 that lacks slots, and gives no `--latest-records`, takes dated ids without a hold.

**Later:** [what this left](three-faults-of-an-upgrade-and-a-point.md) was mended.
