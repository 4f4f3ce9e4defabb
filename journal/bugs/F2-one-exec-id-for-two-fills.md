# F2: after a restore, two FIX fills had the same ExecID and OrderID

**How it showed.** Outside testing of the clients' doors found it, in the same run as [F1](F1-canceled-then-resent.md). One session was told of two orders' fills, each with `37=4` and `17=4-end`. A receiver that drops an ExecID which it has seen loses the second.

**Cause.** Both were made of the order's number alone. Records that are put back, or lost, count on from an earlier number.

**Fix.** OrderID, ExecID and ExecRefID also hold the millisecond in which the order was taken. That is in the records with the order, so a report that a backup makes again has the ExecID that it had before.

**Test.** `two_orders_that_a_restore_gave_one_number_share_no_order_id_and_no_exec_id`.

**What it cost.** The ids' form changes, and they are 14 bytes longer. OrderID is no longer just the `number` that HTTP gives. An order that was reported before the upgrade has the new form in its later reports, a halt's ExecRefID included.
