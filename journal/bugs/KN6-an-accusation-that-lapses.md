# KN6: an open accusation lapsed at a succession

**Found by** reading the code.

**How it showed.** `estate` warned, exited with 0, and a last liar kept its bond.

**Cause.** No successor can judge an accusation about the old circuit and keys.

**Fix.** `estate` refuses until the validators have judged it, or `--drop-accusations` is given. A validator's `succeed` warns of it before endorsing.

**Test.** `no_estate_is_written_while_an_accusation_is_open_unless_it_is_dropped_by_name`.

**Cost.** One more step after such a stop.

**Earlier formats.** Their programs only warn. `quillmark estate` handed its process over to them, and a validator's `succeed` did not even pass the warning on. Both now run that program and look for its words, which a pinned program cannot change. The file is written only afterwards. `nor_is_one_of_an_earlier_format_whose_program_only_warns` failed without the refusal. No real venue was stopped with an accusation open.

**A rival cannot be ruled out.** The proposed cure was that `--lost-validators` should need five nodes' endorsements too. But only one successor can exist if any two sets of parties that may found one share an honest member.
- Two validators, and the three of an ordinary succession, may share only the corrupt one, as nobody can tell a lost validator from one that is cut off.
- An ordinary succession needs three nodes, two of which may be corrupt. To share an honest node with every such three takes all seven, and not five.

So either `--lost-validators` needs all seven nodes, just when two sites are lost, or every succession needs five, which strands a venue that has three or four. Either sends the venue to the last resort, which shows every balance. We kept the flag, and [its limit](../../docs/security.md).

`accept_unfinished` still trusts those who signed. Proving a stopped venue's slots would be a feature.
