# V6e: a validator whose own blocks all come too late never says how far it has signed

It was a cost of [V6c's fix](V6c-old-blocks-as-the-latest.md), which stays, as the old bug was a wrong answer and this one is a refusal.

**How it showed.** A reader of that fix found it, and the test below shows it. Outside testing of the fix then saw it on real processes, in 2 runs of 2, with a validator that was restarted with its clock 1 s fast.
Its `/health` was ok, and `status` had no alarm. Once another validator was stopped, `status` and `consent` failed after 20 to 24 s. They passed with a right clock, and with the program from before the fix.

**Cause.** After a start a validator answers `HowFar` only once a block that it has proposed since is final. On a slow link or disk, or with a fast clock, it may vote in time and yet never lead in time.
If another validator is down as well, the ledger moves, but a command gets two answers where it needs three. It then fails, and an audit says `UNSURE`.

**Fix.** After each 32 of its colleagues' proposals, until then, it gives them a random nonce of this life. A block with that is as new as one of its own. It is a new kind of transaction, which the ledger skips, and which validators take only from each other.

**Not chosen.** It could ask its colleagues how far they have signed. But a block that it signed in its last life may be one that they have yet to execute, and a corrupt one can hand it a low answer.

**Test.** `a_validator_whose_own_blocks_all_come_too_late_says_how_far_it_has_signed` was expected to fail. It now also shows that an earlier life's nonce does not count.

**Cost.** The format of a block. A validator that leads in time sends no nonce.
