# F6: after a restore and a halt, the report that undid a FIX fill had the fill's own ExecID

**How it showed.** Outside testing of the fixes to the clients' doors found it, on real processes. A session was told of a fill. The venue halted, and a backup from before the fill was put back. The session got Canceled under the fill's ExecID,
and no Trade Cancel. A receiver that drops an ExecID which it has seen keeps a fill that did not happen.

**Cause.** A Trade Cancel was sent only if the journal showed the fill as told. Otherwise the order ended as any unfilled one does, under the name that a fill has too.

**Fix.** A void order always gets its Trade Cancel. If the journal does not show the fill as told, Canceled follows, under an ExecID of its own. Sending the fill first was passed over, as it is known not to stand.

**Test.** The last case of `a_session_that_was_told_of_a_fill_is_told_once_that_a_halt_has_undone_it`, which used to demand the faulty report.

**What it cost.** A client that was away for both the fill and the halt gets a Trade Cancel that names a fill which it never had.

## The fix held only if the fill was read before the halt was heard of
**How it showed.** Outside testing of this fix found it, on real processes, in two of four restores of one backup. The session again got Canceled under the fill's ExecID, and no Trade Cancel.

**Cause.** After a halt every live certificate carries it, so a restored daemon can hear of it before it reads the fill. A halt ends every order at once, as its void slots may never come. So the order was `unfilled`, and never `void`.

**Fix.** FIX reports an order as it does a void one if an earlier life may have sent it, no try of it is known to have been served, and its last slot is void.

**Test.** `an_earlier_lifes_order_that_a_halt_has_ended_unread_gets_a_trade_cancel`.

**What it cost.** Such an order gets a Trade Cancel even if it never filled. That report has no LastPx, as the fill has not been read.

**What is left.** The desk still calls the order `unfilled`, and lists the fill as a `found:` order that is `void` if it reads it later. Both say that nothing traded. Waiting for the void slots was passed over, as they may never come,
and so was changing the ending afterwards, as the desk takes no ending back. Neither was tried. `a_backup_that_hears_of_a_halt_before_its_orders_fill_calls_that_order_void` shows it, and is expected to fail.

**Nor does it hold if `data/fix` is newer than `data/records`.** Outside testing of the second fix put such a backup together by hand. Whenever the halt was heard of first, 5 times of 10, no Trade Cancel came, and the client kept its void fills.
Whole backups had every one, 11 times of 11. A fill in the journal is undone only if its order is `void`. No fix was tried. `a_fill_that_only_the_fix_journal_knows_of_gets_a_trade_cancel` is expected to fail.

## One store
FIX's tables are now in the records' own file, so no backup has two ages. See [FIX as a core](../fix-as-a-core.md). A fill's report is kept by its slot, and a halt undoes it without asking the desk.
That also mends a folder of format 1 whose journal is the newer: `a_journal_of_format_1_keeps_its_numbers_its_reports_its_rejections_and_its_exec_ids` has such a fill, and replaces the test that was expected to fail.

A fill is now named by its slot. So an order that a halt ends unread gets a Trade Cancel for each void slot from its planned one to its last, which is usually two. The desk still calls it `unfilled`.

## The desk's own word
**Cause.** A halt made every void slot count as heard. That is right for an order of this life, which knows what it has told. An earlier life may have told of a fill there.

**Fix.** An earlier life's order reads its void slots as any others, and is `unknown` meanwhile, with a `why` that says that it has not traded. It then ends `void` or `unfilled`, as it did before the restore, and nothing is listed as found.
If the slots have not come after 60, as when a result was never released, it ends `void` with no price. That claims only that any fill is undone. FIX still sends its Trade Cancels at once, as they are the same either way.

**Passed over.** Turning `unfilled` into `void` when the fill is read passes the old test, but says the wrong word first. Saying `void` at once gives an order that found no quote another ending than it had.

**Tests.** `a_backup_that_hears_of_a_halt_before_its_orders_fill_calls_that_order_void` and `an_earlier_lifes_order_whose_void_slots_never_come_ends_void_with_no_price`. Both failed without the fix.

**What it cost.** Up to 60 slots of `unknown` on a venue that has halted for good.
