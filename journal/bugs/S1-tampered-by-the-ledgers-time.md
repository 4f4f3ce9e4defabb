# S1: the simulator asked for a conviction for a run from before the tampering

**How it showed.** After a change to the rules, `simulate --tampered 444` said that an offender had kept its bond.

**Cause.** The check was wrong. The node was tampered with from 5.123 s, and slot 5's run was over before that. But a validator dated its block 490 ms ahead, and `has_run_tampered` took the ledger's 5.491 s for the time of the run.

**Fix.** The record keeps only the shares that a node sent while its program was tampered with, and the check uses no time at all. So it now also counts a tampered run that a block dates too early.

**Test.** That seed, which CI runs in `schedules_of_mixed_faults_keep_every_promise_when_a_nodes_program_is_tampered_with`. `a_tampered_program_that_goes_unpunished` shows that the check still fires.
