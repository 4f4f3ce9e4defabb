# H4: a slot was refused for "no stock" with a full stock

**How it showed.** In `simulate --main-job 27` a slot was refused at once, half a second before a full crew was there.

**Cause.** If no triple could prove a slot, the scheduler refused it, whoever else was about to be present.

**Fix.** The slot waits for nodes that are heard (`ledger/src/scheduling/slots.rs`). A refusal that is due can so come later than it did, though never after the deadline. It changes the ledger's rules, which redraws every schedule.

**Tests.** `a_slot_that_no_crew_can_take_waits_for_nodes_that_are_heard` on the ledger, and the first case as `a_slot_is_not_refused_half_a_second_before_a_full_crew_is_there`.
