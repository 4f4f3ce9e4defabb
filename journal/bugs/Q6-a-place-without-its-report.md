# Q6: once `report.json` had been moved aside, `--archive` could not mend the auditor's gap

**How it showed.** Outside testing of the operator's tools damaged the report, and moved it aside as the program says. The auditor then found a gap, as the validators had pruned the first blocks.
A restart with `--archive`, which had them all, left the gap, so no withdrawal could be paid unless unverified slots were accepted.

**Cause.** The old `place` was ignored only while the report was empty. The next start paired it with the new report, and went on from beyond the gap.

**Fix.** An auditor uses a place only if its report has settled every slot before it, which is the rule by which it writes one. That also covers a backup whose `place` is newer than its report.

**Test.** `a_place_that_is_beyond_a_gap_in_the_report_is_not_resumed_from`.

**Cost.** The checkpoint is read twice at a start.
