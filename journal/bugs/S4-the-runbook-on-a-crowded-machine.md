# S4: two of the runbook's tests failed on a crowded machine

**How it showed.** In CI, which ran their seven venues at once on 32 cores. `upgrade` filled no order: see [K30](K30-every-sheet-too-late.md). In `collusion` the venue halted as it should, and then the last resort said that the state was no longer kept.

**Cause.** A venue was allowed four cores. Measured on a busy machine, one uses 95% of four, so its background work starves at the first extra load.

The second test was wrong as well. It stops the auditor, mints, and brings the false proof with three commands, and then asks for the earlier balances. Those are promised for `challenge_slots`, which it had as ten,
from the tests of erasure. Nothing held the commands to ten slots. It used to be ten proved results, and since [L10a](L10a-old-keys-kept.md) refused slots count too.

**Fix.** A venue is allowed ten cores, so three run at once. No venue's slots, load or faults have changed, nor how long a test waits. The colluders' venue has the default `challenge_slots`, and its tests ask all that they did.

**Test.** Those two. The edge of the term is tested on virtual time, in `a_state_and_the_keys_to_it_are_kept_for_as_long_as_the_terms_say_and_a_later_accusation_still_counts`.

**Cost.** Three rounds of venues in CI, for one.

**A second reader,** who wrote none of this, confirms that the test was wrong: it asked for balances after their term, and no assertion has changed. Slots are as long as they were on every size of machine.
One thing is no longer shown on real processes, that the balances outlast their term once the venue has halted. `a_state_ages_in_a_venue_that_has_no_results_but_not_in_an_outage_or_after_a_halt` shows it on virtual time.
