# KN5: a validator with an empty or old disk could vote twice

**Who found it.** A reading of the known issues. No run has shown two final blocks.

**Cause.** It took the last view in which it can have voted from two peers. One may lie, and the other be behind.

**Fix, for an empty journal.** It needs answers from a whole quorum of its peers, so all three of four. A validator that is founding, or vouched for, needs no more than before. The old journal is now removed only once it has caught up, so that a restart meanwhile does not leave it empty.
The first version had no exception for a founder, and `a_validator_that_equivocates_is_outlasted` failed: one that has never voted could not join beside two peers.

**Test.** `a_validator_with_no_journal_does_not_vote_until_every_peer_has_answered`.

**Cost.** A validator that has lost its disk stays out while another is down, or keeps silent.

**What is left.** An old journal still goes by two peers. It looks like a sound one, which must go on while a colleague is down.
