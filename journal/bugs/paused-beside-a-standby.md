# A daemon that was only paused while its standby ran came back without the standby's brakes

**Found by** outside testing of the brakes after their first fixes.

**How it showed.** The standby was halted, and revoked a token. The first daemon resumed with no hold, and that token traded.

**Cause.** Another folder's edition counted only in slots from before this life.

**Fix.** It counts in this life's slots too.

**Test.** `a_desk_that_was_only_paused_while_its_standby_ran_is_held`.

**Cost.** A standby can be held too, when the first daemon returns.

**A standby with another journal** raised only the alarm, as the client read no edition in cover that had another salt. The account's key alone unveils that, so it now does. `the_edition_of_a_standby_with_another_journal_is_read_too` failed before.
