# K10: a replaced liar's lock ran out while the ledger was down

**How it showed.** By reading, and then on the staged ledger: after an outage of 601 s, true evidence against a replaced operator was refused, as its bond had been released.

**Cause.** The lock was sixty tolerances of the ledger's time, which passes while nothing can be brought.

**Fix.** It is counted in beats (`accountability/bonds.rs`).

**What it cost.** An outage of the ledger or of five nodes lengthens an honest operator's lock by as much.

**Test.** `a_replaced_liars_bond_stays_locked_while_the_ledger_is_down`.

**What that broke.** A halted venue had no beats, and so released no replaced operator's bond. Its nodes may be off, so any seal there is now a beat: evidence can be brought as long as blocks are made.
It also keeps its epochs in use for good, so a lock that had not begun does so `challenge_slots` after the halt. `a_replaced_operators_bond_is_released_though_the_venue_halts` was expected to fail, and
`so_it_is_with_every_node_off_but_only_by_a_ledger_that_runs` is new.
