# L2: one accusation panicked every validator, on a final block

**How it showed.** An accusation of a wrong tape, from the oldest epoch that the ledger remembers, was upheld in the block that forgot that epoch. `Ledger::apply` panicked.

**Cause.** The ledger kept an epoch for the open calls that named it, and not for the open accusations.

**Fix.** `epochs_named` includes those (`ledger/src/accountability/bonds.rs`). It changes the ledger's rules, so it needs a new genesis file.

**Test.** `an_accusation_that_is_upheld_just_as_its_epoch_is_forgotten_stops_no_validator`, which is also the case that first showed it.
