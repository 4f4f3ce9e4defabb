# L5: a node that did no work, and signed made-up shares, paid nothing

**How it showed.** It answered each demand 2 s late with a made-up header. The ledger took 45 of those in 30 slots, with no fine and no absence. Answered at once, the same cost the bond.

**Cause.** Only the accused kept its session for a call. Those who could judge the answer dropped theirs after 3 slots, and the accused has 12.

**Fix.** A node keeps the session while any member owes a header in that job, and its epoch is in use (`node/src/jobs/post.rs`). A node that stays silent owes about a dozen at most. That memory has not been measured.

The first fix kept it for 16 slots, and had two holes. A debt is counted in beats, and can be paid late, so an answer could still come after that. And the ledger took a header with more hashes than any session reads, which nobody then judged. It now refuses those.

**Test.** `a_made_up_header_that_answers_a_demand_costs_the_bond_however_late_it_comes`, in the simulator, which is also the case that first showed it. For the holes, `and_though_it_comes_long_after_the_tolerance` and `a_header_that_no_program_could_sign_answers_no_demand`.
