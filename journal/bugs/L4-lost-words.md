# L4: two nodes had a quarter of all slots refused, with five honest ones well

**How it showed.** One false report of a spoilt job steered every proof to a triple with a corrupt member. That one said, slowly, that it had lost the run's words. The backlog filled, and 16 of 56 slots were refused.

**Cause.** A first `WordsLost` was always excused, and makes three jobs of one. No job was ever overdue, so the search for a sound crew never moved on.

**Fix.** It is no excuse while a third of the allowed backlog is in use (`ledger/src/scheduling/deadlines.rs`). An honest node that restarts at such a time may then be left out of proofs for a while, which costs no bond. It changes the ledger's rules.

**Test.** `provers_that_keep_losing_the_words_cannot_fill_the_backlog`, in the simulator, which is also the case that first showed it.
