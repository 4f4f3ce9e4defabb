# clients 1: a maker that reached its cap was not halted

**Found by** outside testing of the clients and connectors, at f41fdff8.

**How it showed.** The file had only bounds, and a program streamed rules that lived for one slot. The maker traded 800 lots under a cap of 200, a window at a time. A restart before the report did the same.

**Cause.** A cap is reached when the smallest band no longer fits. That band came from the rules that stood when the report was read, and none had fills by then.

**Fix.** The report's own quotes count too, as they outlast a restart. A lapsed streamed rule's cap is kept for the slots that it was for.

**Test.** `a_cap_halts_its_asset_though_the_streamed_rule_has_gone_before_the_report`.

**A second half.** A cap that only a streamed rule had was still lost in a restart before the report. Those caps are now in the records, in the write that the rule already made. The test's fourth case failed before.

**Cost.** No further write.
