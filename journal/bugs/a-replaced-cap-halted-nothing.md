# A streamed cap halted nothing, if its rule was replaced before the report

**Found by** outside testing of the brakes after their first fixes.

**How it showed.** 200 lots traded under a cap of 100 that had no pause, with no reset.

**Cause.** Only a lapse kept the cap for the reports still to come.

**Fix.** Each former cap is kept with the slots that it was for, and judges those.

**Test.** `a_streamed_cap_halts_its_asset_though_its_rule_is_replaced_before_the_report`.

**Cost.** Raising a cap after the packet that reaches it has gone no longer avoids the halt.
