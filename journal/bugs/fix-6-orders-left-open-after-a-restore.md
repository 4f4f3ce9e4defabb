# fix 6: after a restore, ended orders were left open in the client's books

**Found by** outside testing of the FIX connector, at f41fdff8.

| how it showed | cause | fix |
| --- | --- | --- |
| An order stayed Pending Cancel | That report came again with no PossResend, and its ending came with one | [One function sets the flag](fix-1-fills-booked-twice-or-never.md) |
| "The answer is late" reopened an ended order | The ending that followed was dropped as a repeat | A status follows such an ending |
| The cancel of a lost order got OrdStatus 9, with "did not trade" | The answer went by an error's code | It asks whether a found order may have filled |
| A drop copy heard nothing of a lost order | The News went only after a reset | Every session gets it |

All four checks of the original run now pass.

**A wrong guess.** Sending the News at once was not enough, as a gap fill took its place. It is now owed in the records until the client has answered a TestRequest.
Nor was adding only drop copies. Outside testing of the fix showed that an engine resends nothing to a backup from before its reset, and was left with a dead order open.

**Tests.** `an_order_that_ended_after_the_backup_is_not_left_open_in_the_books` and `the_cancel_of_an_order_that_a_backup_lacks_and_that_did_not_trade_leaves_it_canceled`.

**Cost.** One more status for an order that was unknown after a restart. A lost order that no slot held still brings no News, as nothing shows it.
