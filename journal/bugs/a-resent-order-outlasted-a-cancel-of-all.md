# A resent FIX order, or a block, outlasted a cancel of all

**Found by** reading, and then shown by the tests below.

## An order that was resent or held
**How it showed.** One order was lost on the line, and the next waited behind its number. Another connection's cancel of all was confirmed. The gap was then filled, and both orders were taken.

**Cause.** Each was dated by the bytes that filled the gap.

**Fix.** A held message keeps the `Bound` of its own bytes. A resend's is moved back by its age, which is its SendingTime less its OrigSendingTime, or with PossResend its TransactTime. Both are by the client's clock, so that need not be right. A SendingTime in whole seconds adds one.

**Not chosen:** dating every resend by the session's last message in sequence. After an outage that would reject orders which were made long after the cancel.

**Cost.** An order that followed its own session's mass cancel within one look, and is resent on a new connection, is rejected with reason 4. An engine that queues an order and sends it with no flag cannot be told from one that has just made it.

## A mass cancel's answer
**How it showed.** With the ledger down, FIX and a stream both confirmed a cancel of all that a snapshot would have undone for a block.

**Cause.** Only HTTP asked `check_parents_stopped`.

**Fix.** All three do. A stream answers `not_saved` at the brake's deadline. It waits though an order is pending, as that order's event would otherwise pass for the end of it. FIX has no such answer, and a refusal would be untrue, so it sends a News at once and keeps the report in a row until the check passes, across restarts too. Each waits only for the parents that had been cancelled by then, so later cancels cannot hold it up.

**Cost.** With a block working the answer comes once that has ended, a slot or two later. A daemon that has just started, or is out of touch, gives only the News or `not_saved`. A stream's cancel of all makes one more call to the office. Nothing was timed.

**Tests,** each of which failed before: `a_fix_order_that_is_resent_or_held_behind_a_gap_outlasts_no_cancel_of_all_from_after_it_was_first_sent`, `a_fix_order_that_its_application_sends_again_outlasts_no_cancel_of_all_in_between`, `a_cancel_of_all_on_a_stream_is_not_confirmed_while_the_ledger_lacks_a_blocks_cancel` and `a_mass_cancel_has_its_report_only_once_no_snapshot_would_go_on_with_a_block`.

**Tests that changed.** Two in `fix/src/tests/blocks.rs` wanted the report as the first answer. `a_cancel_over_fix_acts_on_any_disk` wanted it of a daemon with no ledger, whose last slot was in 1970. That daemon now has a ledger, and the old one has a test of its own, which wants the News.
