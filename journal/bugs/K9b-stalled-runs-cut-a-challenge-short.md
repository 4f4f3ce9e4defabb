# K9b: runs that had stalled long ago cut the time for a challenge short

**How it showed.** In a review of [K9](K9-lies-that-keep-the-bond.md), on a staged ledger. Eight of a triple's runs stalled, and waited ten minutes for an inquiry. When they were forgotten, nodes could delete balances that
were younger than `challenge_slots`. A halt for a false proof might then have found nothing to go back to.

**Cause.** A failed run holds on to the tape of the balances that it started from. That tape then joined the list of past states as its newest, and pushed out a later one. Spoilt runs always could, but now any stall among three does.

**Fix.** When the list is too long, the state of the earliest slot goes.

**Test.** `runs_that_stalled_long_ago_take_no_time_from_a_challenge`, which failed before.

**Cost.** The ledger's rules.
