# A streamed rule lifted `max_reference_age_slots`, if the file had its own prices

**Found by** outside testing of the brakes after their first fixes.

**How it showed.** 77 lots filled on a reference that was 11 slots old, where the file allowed five.

**Cause.** A rule with its own prices has no bound on that age, and the stream was held to that.

**Fix.** A streamed rule that follows the reference is held to the number in the file.

**Test.** `a_file_with_its_own_prices_still_bounds_the_age_of_a_streamed_spreads_reference`.

**Cost.** None.
