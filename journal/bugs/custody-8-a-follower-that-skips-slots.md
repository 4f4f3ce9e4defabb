# custody 8: a follower that was restarted with `--from` skipped slots, and `withdraw` hung

**Found by** outside testing of the custodian's tools.

**How it showed.** Eleven slots were unverified with no finding, `/health` gave 200, and `withdraw` waited for them without end.

**Cause.** Nothing compared `--from` with the report, and the guard in `withdraw` looked only at the first range that had been asked for.

**Fix.** Such a start is refused, and names the slot. The guard sees any hole, as an older report may have one.

**Test,** seen to fail first: `an_auditor_does_not_go_on_from_beyond_its_report`.
