# H5: refusals that piled up behind an unreleased result were dropped

**How it showed.** After a long outage that began between a result and its release, a client reported only 18 slots, and had to fetch the rest again at 16 a slot.

**Cause.** It kept only the 16 slots after the first that it lacked.

**Fix.** A refusal takes next to no room, so it keeps up to 1,024 (`client/src/hearing.rs`, `settling.rs`). That costs only their memory.

**Test.** `refusals_that_pile_up_behind_a_result_are_all_reported_as_soon_as_that_is`, which is also the case that first showed it.
