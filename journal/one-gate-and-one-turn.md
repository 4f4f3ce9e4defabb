# One gate and one turn

**The problem.** Three rounds of testing found ids and blocks that traded after their endings, each at a place that worked out for itself whether the daemon may trade. The seeded tests also ran a copy of the office's turn, and never had two daemons with blocks.

**The gate.** `line/gate.rs` names each obstacle once, with its test and its wording. A purpose, such as an order, a quote or the status, is a list of them.

One state for the whole daemon, as a review proposed, does not fit. Obstacles overlap, and purposes differ on purpose: a held daemon still shows prices, and one whose slots are all refused is ready, as the fault is the venue's. Doubts about ids are not in the gate either, as they depend on the id. A maker's own stops stay with its rules.

**The turn.** `office/turn.rs` gives its steps one at a time, so the office can await its client between two, and a seeded test can let virtual time pass for a write. Callbacks would have been shorter, and could not do the second.

**The test.** `schedules/hand_backs.rs` gives each desk two machines, and draws copies, pauses, failovers, hand-backs and snapshots at any step, half of them at a venue that closes meanwhile. It drives the desk directly. FIX's books across a hand-back have only the tests in `fix/src/tests/restores.rs`.
