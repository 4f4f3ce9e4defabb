# K10: a replaced liar's lock ran out while the ledger was down

**How it showed.** By reading, and then on the staged ledger: after an outage of 601 s, true evidence against a replaced operator was refused, as its bond had been released.

**Cause.** The lock was sixty tolerances of the ledger's time, which passes while nothing can be brought.

**Fix.** It is counted in beats (`accountability/bonds.rs`).

**What it cost.** An outage of the ledger or of five nodes lengthens an honest operator's lock by as much. A halted venue has no beats, and releases no bond.

**Test.** `a_replaced_liars_bond_stays_locked_while_the_ledger_is_down`.

**What is left.** `a_replaced_operators_bond_is_released_though_the_venue_halts` is expected to fail. Evidence against it is then taken for ever, as it is against those who were seated at the halt.
