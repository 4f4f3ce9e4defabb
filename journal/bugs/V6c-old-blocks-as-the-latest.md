# V6c: after a set-back, one corrupt validator passed old blocks off as the latest to every command but `audit`

**How it showed.** By reading, and then by the tests below: `status` showed a ledger from before the set-back as a moving one, and `prices` signed for a slot that was long past.
By reading, `custodian transfers` or a repeated `deposit` could likewise say "credited" of what a later halt had voided.

**Cause.** A command took a tenth of a second of blocks for the tip, if they came at the pace of new ones and were dated no earlier than its clock. It did not ask who had sent them. The blocks from before a set-back are dated ahead.
[V6b](V6b-an-audit-that-ended-early.md) mended that for the audit alone.

**Fix.** The audit, `prices` and all other commands find the tip in one way (`cli/src/reader/search.rs`). Each validator is read apart, and the furthest counts once three of four have shown a ledger that moves.
The command then follows all of them from there. If fewer show a ledger that moves, the command fails and says so, and `prices` asks again. An audit still took their word.
If one validator has nothing after a block, another no longer makes the ledger seem to move by playing its blocks up to that one. A repeated `deposit` now says when the ledger is not moving, as `transfers` does.

**An honest validator's old blocks could pass too.** One hold-up of a tenth of a second, while they were being read, made them seem to keep pace, and that bore the corrupt one out.
A reading must now have had to wait for two blocks: `a_reader_does_not_stop_because_it_was_held_up_once`, on virtual time, which fails without it.

**So they could on a link that somebody slowed** to their own pace. A reading now asks its validator how far it has got (`LedgerMessage::Latest`), and does not count as moving until it has the answer and that block.
`a_validator_cannot_pass_off_old_blocks_though_the_links_to_the_others_are_slowed_to_their_pace` fails without it. The answer had to fit 4 KB, so with some 60 signatures there would have been none, and no command would have worked.
That bound is now on the header alone (so a stranger's such message may be 29 kB, and not 12), also for the block that a follower shows a validator. `the_longest_honest_messages_are_taken_at_every_size_of_venue` has such an answer, and failed before.

**At first two validators were enough,** as one of them is honest. But a second reader saw that the corrupt one can feed that one the old blocks, if it was down or is cut off. Among three, an honest one has signed the latest block.
`a_validator_cannot_hurry_a_search_with_an_honest_one_that_it_keeps_behind` shows it, on virtual time. The other tests of the search were given a third validator. One that is corrupt can now make a command fail while another is down, as it can stop the ledger then. It can do the same to an audit.

**Tests.** `one_validator_cannot_pass_off_blocks_from_before_a_set_back_as_the_latest`, `a_validator_cannot_pass_off_old_blocks_though_no_other_is_in_reach` and `a_validator_cannot_have_prices_signed_for_a_slot_that_is_long_past`, in `cli/tests/set_back.rs`. Each fails without it.
On virtual time, `validators_that_are_down_cost_no_time` and `one_validator_neither_hurries_a_search_nor_makes_a_stalled_ledger_move`. No test has the custodian's commands under such a replay. They read the ledger as `status` does.

**Cost.** A command needs three validators in reach, where one did. It reads the state from four in place of two, and calls them again afterwards. `prices` shows no height until its search has ended, which on a stalled ledger takes 15 s.

**Signatures that were kept back.** A validator answered with its latest certificate, and might have signed 256 blocks more. With one down, a corrupt one could hand its own signatures out late, and so have the others show a ledger that was 13 s old.
A command now asks `HowFar`, and the answer is the height that the validator has signed. One that lies upward only fails to count. On a healthy ledger that block has come before the reading has kept pace for long enough.
After a start a validator does not know what it has signed, so it is silent until a block that it has proposed since is final. At first it also answered once it was 256 blocks beyond its disk. A second reader saw that an old or empty disk defeats that.
Tests, on virtual time: `a_validator_says_how_far_it_has_signed_though_it_lacks_the_certificates`, which was expected to fail, `after_a_restart_it_says_nothing_until_it_has_all_that_it_may_have_signed`, `no_number_of_old_blocks_makes_a_validator_with_an_empty_disk_say_how_far_it_has_signed` and `a_validator_is_read_as_far_as_it_has_signed`.

**An audit took a lone server's word,** so that it could work through the relays. Old blocks at their own pace could then hide a halt from it. The answer to `HowFar` is therefore signed, with the asker's nonce, and a relay asks the validators for its followers.
An audit of a running venue passes only once it has read a block that three validators vouch for so. That trusts no relay, link or clock. Otherwise it still reports what it has read, says `UNSURE`, and fails.
That also closes two ways to pass an audit with `--to` by keeping later blocks back: to show the ledger as stalled, and to starve the audit after it had found the tip.
Tests: `an_audit_does_not_pass_on_the_word_of_fewer_than_three_validators`, with the real program. On virtual time, `old_blocks_that_a_link_lets_through_at_their_own_pace_do_not_pass_for_new`, which was expected to fail, and is now of a whole reading and not of its pace alone,
`no_answer_counts_that_is_old_or_forged_or_given_twice`, `an_audit_is_in_doubt_until_it_has_read_the_block_that_was_vouched_for` and `a_guest_that_follows_the_ledger_is_told_how_far_each_validator_has_signed`. The stand-in servers of the earlier tests now bring three answers.

**What those cost.** Two more messages, and a signature for each answer. A server of an earlier release hangs up at them, and [the two cannot be mixed](K25b-a-rule-that-no-answer-reached.md). A validator that never gets a block through as leader [never counts](V6e-a-validator-that-never-leads.md).
An audit needs three validators or one honest relay in reach, where any honest server did. One with `--to` no longer passes on a stalled ledger, where an archive can be audited instead.
By reading, with slots of 8 s or more an audit's repeated questions can use up the 16 requests that a relay allows a guest in a slot.

**What is left.** A corrupt validator that is the only one in reach, or whoever cuts every link part of the way through, can show an old ledger as a stalled one, and the command then says that it is not moving. Nobody could tell that from a true stall with three validators down.
A [daemon that asks the time](D5-a-false-alarm.md) needs a certificate, and still asks for the latest. By reading, signatures that are kept back can leave it as one that reaches no validator, which is open there.
