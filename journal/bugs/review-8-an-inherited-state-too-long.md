# Review 8: validators dropped an inherited state that was longer than their own

**Found by** a review of the code, with a unit test.

**How it showed.** With the peak cut from 1,000 to 100, the ledger named a state that was longer than a validator takes.

**Cause.** The limit was the length of the successor's own state.

**Fix.** It is the longer of the two, `Venue::longest_state_len`.

**Test.** `a_successors_validators_take_the_state_that_they_ask_for_though_its_peak_is_lower`. It was not run on real processes.

**Cost.** None.
