# KN6: an open accusation lapsed at a succession

**Found by** reading the code.

**How it showed.** `estate` warned, exited with 0, and a last liar kept its bond.

**Cause.** No successor can judge an accusation about the old circuit and keys.

**Fix.** `estate` refuses until the validators have judged it, or `--drop-accusations` is given. A validator's `succeed` warns of it before endorsing.

**Test.** `no_estate_is_written_while_an_accusation_is_open_unless_it_is_dropped_by_name`.

**Cost.** One more step after such a stop.

**Options and wrong guesses.** The rest of KN6 is open. The programs of formats 1 and 2 only warn. `accept_unfinished` still trusts those who signed. `--lost-validators` still allows a rival: five nodes' endorsements would rule that out, but would strand a venue that has only three or four nodes left.
