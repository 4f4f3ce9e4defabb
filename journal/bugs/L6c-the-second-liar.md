# L6c: of two liars among three, the second kept its bond

**How it showed.** They lied in different slots. When the first was convicted, the inquiry into the second's lie was closed.

**Cause.** A conviction for a wrong share closed every inquiry whose crew held the convict.

**Fix.** The rule is gone. Closing only the inquiry that the evidence names was not enough: an accomplice can sign a wrong share in an early round of that very job, and bring it itself.

**Tests.** `two_liars_among_three_are_both_named_though_they_lied_in_different_slots`, which first showed it. `an_inquiry_runs_its_course_whoever_is_convicted_meanwhile` replaces the test of the old rule.

**Cost.** Every spoilt job of a convict is still played again, one at a time. One that cannot finish is tried for five minutes, and its epoch's keys are kept for so long.
