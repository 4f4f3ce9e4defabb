# Ops 2: an auditor could not start while its archive's store was down

**Who found it, and how it showed.** Outside testing of the operator's tools. An auditor with `--archive` exited at each start while that store answered 503, so a minted deposit raised no alarm.

**Cause.** The archive's manifest was read before anything else.

**Fix.** The auditor warns, and opens the archive once it can (`audit/src/deferred.rs`). It still skips no block for want of it.

**Test.** `an_archive_that_is_down_holds_a_live_auditor_up_only_while_it_is_needed`.

**Rerun.** Its script has not been run against the fix.

**Cost.** A mistyped `--archive` is only a warning until the archive is needed.
