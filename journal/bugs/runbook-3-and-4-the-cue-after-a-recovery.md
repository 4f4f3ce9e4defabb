# Runbook 3 and 4: "the ledger is recovered" was logged too soon, or never

**How it showed.** In outside testing of the runbooks. A restart just after that line undid the recovery. In 4 of 71 recoveries one validator never logged it, so `recover` stayed set, and its next restart stopped the ledger while another was down.

**Cause.** The leap logged it, before any journal had a vote. A validator that a peer's answer brought in first never finished the leap. With `recover` set, no journal was ever trusted.

**Fix.** However it entered, a validator logs it once it has a vote on disk and a later block is final. With `recover` left in, it goes on from its journal if that makes a quorum with peers that have been running.

**Not chosen.** A note in `data/` that the setting has been used. A second recovery would then be ignored by just the validators that still have their disks.

**Tests.** `every_validator_logs_a_recovery_and_a_restart_does_not_then_undo_it` and `a_validator_on_which_the_setting_was_left_goes_on_from_its_journal_when_it_is_needed`.
On real processes all four logged it in 40 recoveries of 40, and the restart after it lost nothing (one run).

**What is left.** If both empty validators restart before that line, the procedure must be repeated. With the setting left in, a power cut with one validator down still stalls, and the log now says to take it out.
