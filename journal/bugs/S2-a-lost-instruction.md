# S2: the simulator's custodian never repeated an instruction that was lost

**How it showed.** After a change to the rules, `simulate --costs 193` said that the venue did not recover: the operator that was to be replaced never was.

**Cause.** The simulated network lost one transfer on its way to both relays. Instructions are numbered, so the new epoch waited behind it. An instruction is its sender's to repeat, and the simulator sent each only once.

**Fix.** Five slots into the time for recovery, the simulated custodian sends again what its new epoch is still waiting for. The check and its time limit are as they were, and a schedule whose epoch has begun by then is the same run.

**Test.** That seed, in `schedules_of_mixed_faults_keep_every_promise_when_slots_overlap`. It still refuses one slot, as other dear schedules on that network do.
