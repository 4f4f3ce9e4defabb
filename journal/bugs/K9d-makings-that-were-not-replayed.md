# K9d: a lie in a making that was cut short kept the bond

**How it showed.** Among five, a wrong product shows only in the tape's proof. If a member went away before that, the making ended with no report, and nobody looked at it. Nor did anybody at a ninth that had stalled.

**Cause.** Only a making with a report was void, as replays would come just when the venue has least time.

**Fix.** Every making of a tape that fails is void. Those that were void before are replayed as before, and first. The others wait for a tolerance, and until runs keep up and the stock is three quarters full. Even their seeds wait, as checking them is work.

**Why no secret is opened, and no honest node pays.** A job that has failed never enters the stock, and its seeds are its own. One corrupt maker could always have any making voided, by calling it spoilt. So two corrupt nodes can do nothing
that they could not do before. The rule that convicts is the same.

**Tests.** `every_making_of_a_tape_that_fails_is_replayed`, which was expected to fail, and `a_liar_in_a_making_is_named_though_another_member_went_away_before_anybody_saw_it_spoilt`.
`only_a_tape_that_never_entered_the_stock_can_be_void_and_it_never_does`, and the simulator's check that a tape is either assigned or void, hold as before. `--cornered` draws it.

**Cost.** The ledger's rules. Ten seconds or more after a node has gone, each other maker replays the makings that fell with it, one at a time, in the background. That has not been measured at full size.

**A first try** remembered every void tape for a minute, which put off the erasing of old keys: `each_epochs_key_is_a_draw_of_its_own_from_the_source_of_entropy` failed. One that nobody suspects now goes when its epoch stops serving, if it has had the usual tolerance.

**What is left.** A void tape is forgotten then, or after six tolerances, replayed or not: `a_liar_in_a_making_that_is_cut_short_is_named_though_the_stock_then_stays_low_for_a_minute` is expected to fail.
A longer wait would only move the number. A replay is a whole crew's work, so two nodes can end makings faster than one can replay them, and nothing else tells the one with the lie from the rest.

**A second reader** of the two tests that changed. `stalled_makings_are_suspect_too_…` is as strict: `is_suspect` is the old `is_void`, word for word, and the numbers are the same.
`only_a_proof_or_a_run_…` is as strict: it asks the same of `is_suspect`, and now also that nothing but a tape is void.
