# L5: a node that did no work, and signed made-up shares, paid nothing

**How it showed.** It answered each demand 2 s late with a made-up header. The ledger took 45 of those in 30 slots, with no fine and no absence. Answered at once, the same cost the bond.

**Cause.** Only the accused kept its session for a call. Those who could judge the answer dropped theirs after 3 slots, and the accused has 12.

**Fix.** A node keeps the session while any member may still answer (`node/src/jobs/post.rs`). When there is a call, a run's session is held for up to 16 slots in place of 3. That memory has not been measured.

**Test.** `a_made_up_header_that_answers_a_demand_costs_the_bond_however_late_it_comes`, in the simulator, which is also the case that first showed it.
