# Upgrade 3: a void fill was called unfilled at the successor

**Found by** outside testing of upgrades, at f41fdff8.

**How it showed.** An order filled, a halt undid it, and the daemon came to the successor from an earlier backup. The order was `unfilled`, and the FIX engine that had booked it got no Trade Cancel. An audit through the halted venue named no halt, and its CSV lost the row.

**Cause.** Every slot after the last result that stands was counted as read, and as refused. The audit stopped before the void. FIX looked for void fills only after a halt of the present venue.

**Fix.** Void slots stay gaps in the records. An order that meets one ends `void`, as at the halted venue, and `succeed --ledger` reads its price. A session is told of the void fills of any venue. The audit reads the void slots in a second run, whose failure is expected, and shows it under `HALTED`.

**Test.** `an_order_that_may_have_filled_in_a_void_slot_is_void_at_every_successor_whether_or_not_that_is_read` and `a_void_fill_that_a_backup_lacks_gets_one_trade_cancel_at_the_successor`.

**Cost.** After any halt, each FIX connection goes through the history once, as it did at the halted venue.

**Options and wrong guesses.** The first draft took all slots after the last result for idle unless that venue was halted. A successor that never started would then have erased its predecessor's void slots. Each venue now speaks only for its own.

**Rerun.** On a saturated machine, the order was `void`, the engine got its Trade Cancel, and the audit named the halt. The script still exited with 1. It wants one `void` row, and a refused try had added a row, both before the succession and after. An earlier run had no result.
A run on c977bba9 gave the same. Its cores had lost half their time to other machines, and 37 of the old venue's 59 slots were refused. The CSV had a `refused` row and a `void` one, before the succession and after.

The script is wrong there: an order that was tried in a refused slot has a row for that too. A copy wants the same rows before and after the succession, the last `void` and all others `refused`. It had no result once, as its venue never opened, and then exited with 0. No second reader has yet seen that change.
