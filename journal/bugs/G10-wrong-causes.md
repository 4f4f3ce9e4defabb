# G10: wrong causes, and things that a daemon did not tell

All were found by reading or by first use. None changed what traded. Each test but the skew's failed without its fix.

## An account between two keys
**How it showed.** Once a notice had run out, the old key's daemon still took orders. They were placed, and ended with "too few of its receipts reached the ledger in time".

**Cause.** The ledger bars the account until the new key's epoch. The venue's standing only dropped the notice, as it does after a veto, so the daemon alone could not tell.

**Fix.** The standing lists such accounts, and the daemon treats that as it does a freeze: it refuses orders, and those that it had taken say why. A standing comes every eighth slot, so until then the cause follows from the notice's end.
An order that is left out for another cause, within eight slots of a veto at the last moment, is so put down to the key.

The `reason` stays `expired`. We had first made it `missed`, which would have broken the promise that a placed order is never missed.

**Test.** `a_placed_order_that_a_new_key_bars_says_so_and_does_not_blame_its_receipts`. **Cost.** Four bytes in a standing, and a few for each such account.

## FIX gave the reason's words, and not the order's
So a barred order blamed its receipts there too, and a cancelled Day order said only that no quote was left. Text (58) has the order's `why`. `the_report_of_an_order_that_is_cancelled_after_a_try_says_that_it_was_cancelled`.

## A stopped asset vanished
A restart keeps a streamed stop and loses its rule. With no rule in the file, neither `/v1/rules` nor `rule activity` showed the asset. It is shown with a rule of no fills. That rule is only in the view, as a real one would start the guard on jumps.
`a_stopped_asset_that_the_file_has_no_rule_for_is_shown_as_stopped_after_a_restart`.

## A void fill was not told at a successor
Python's stream read all its history again only while `halted` was set, which it is not at a successor. A subscriber that never saw the halt missed the undoing of a fill over 1,000 rows back. The status has `earlier_halts`, and the stream
reads everything when that changes. Doing so at every connection would cost a call for each 1,000 orders. `test_an_old_fill_is_undone_at_a_successor_though_the_halt_was_never_seen`.

## `bid` was called the most that a maker pays
`skew_bps` and `inventory` raise it, as the manual says. Holding them at `bid` would have made an inventory lean only one way, and `ceiling` is that bound already. So the API's description was put right, and no price changed.
`a_skew_moves_a_makers_own_prices_as_far_as_its_ceiling`.

## Mended after f41fdff8
- On a WebSocket the answer to `cancel_parent` could overtake an older event of that parent, which then read `stopped`, `working`, `stopped`. A stream now leaves out a state that is older than one it has told. Sending the waiting events first could have left an older answer last. `an_event_that_an_answer_has_overtaken_is_not_told`.
- `--daemon` read `http://HOST:PORT` as a folder's name. It takes that as the address.
- A desk that had never had a fill read all its orders at each start. It does so once. `a_desk_with_no_fill_reads_its_old_orders_at_no_later_start`.
