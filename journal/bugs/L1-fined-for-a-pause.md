# L1: an honest node was fined for a pause of 8 s

**How it showed.** A corrupt node demanded a peer's header as soon as a run ended. The peer had been paused or cut off in that run, for 8 of the 10 s that it may be silent. It lost a tenth of its bond.

**Cause.** A node that was still at work waited half the tolerance, from when *it saw* the call, before it said "I have none". The ledger counts from when the call was made.

**Fix.** The node dates the debt from the call's slot (`node/src/blame/demands.rs`). It may so admit an absence sooner than it did. No format changes.

**Test.** `a_gap_within_the_tolerance_costs_nothing_though_a_header_is_demanded_as_it_begins`, in the simulator, for a pause and for a partition. It is also the case that first showed it.
