# V6c: after a set-back, one corrupt validator passed old blocks off as the latest to every command but `audit`

**How it showed.** By reading, and then by the tests below: `status` showed a ledger from before the set-back as a moving one, and `prices` signed for a slot that was long past.
By reading, `custodian transfers` or a repeated `deposit` could likewise say "credited" of what a later halt had voided.

**Cause.** A command took a tenth of a second of blocks for the tip, if they came at the pace of new ones and were dated no earlier than its clock. It did not ask who had sent them. The blocks from before a set-back are dated ahead.
[V6b](V6b-an-audit-that-ended-early.md) mended that for the audit alone.

**Fix.** The audit, `prices` and all other commands find the tip in one way (`cli/src/reader/search.rs`). Each validator is read apart, and the furthest counts once three of four have shown a ledger that moves.
The command then follows all of them from there. If fewer show a ledger that moves, the command fails and says so, and `prices` asks again. An audit takes their word, as before.
If one validator has nothing after a block, another no longer makes the ledger seem to move by playing its blocks up to that one. A repeated `deposit` now says when the ledger is not moving, as `transfers` does.

**An honest validator's old blocks could pass too.** One hold-up of a tenth of a second, while they were being read, made them seem to keep pace, and that bore the corrupt one out.
A reading must now have had to wait for two blocks: `nor_because_it_was_held_up_once`, on virtual time, which fails without it.

**So they could on a link that somebody slowed** to their own pace. A reading now asks its validator how far it has got (`LedgerMessage::Latest`), and does not count as moving until it has the answer and that block.
`nor_if_the_links_to_the_others_let_old_blocks_through_at_their_own_pace` fails without it. The answer had to fit 4 KB, so with some 60 signatures there would have been none, and no command would have worked.
That bound is now on the header alone (so a stranger's such message may be 29 kB, and not 12), also for the block that a follower shows a validator. `the_longest_honest_messages_are_taken_at_every_size_of_venue` has such an answer, and failed before.

**At first two validators were enough,** as one of them is honest. But a second reader saw that the corrupt one can feed that one the old blocks, if it was down or is cut off. Among three, an honest one has signed the latest block.
`nor_with_an_honest_one_that_it_keeps_behind` shows it, on virtual time. The other tests of the search were given a third validator. One that is corrupt can now make a command fail while another is down, as it can stop the ledger then. It can do the same to an audit.

**Tests.** `one_validator_cannot_pass_off_blocks_from_before_a_set_back_as_the_latest`, `nor_if_no_other_is_in_reach` and `nor_have_prices_signed_for_a_slot_that_is_long_past`, in `cli/tests/set_back.rs`. Each fails without it.
On virtual time, `validators_that_are_down_cost_no_time` and `one_validator_neither_hurries_a_search_nor_makes_a_stalled_ledger_move`. No test has the custodian's commands under such a replay. They read the ledger as `status` does.

**Cost.** A command needs three validators in reach, where one did. It reads the state from four in place of two, and calls them again afterwards. `prices` shows no height until its search has ended, which on a stalled ledger takes 15 s.

**What is left.** A corrupt validator that is the only one in reach, or whoever cuts every link part of the way through, can show an old ledger as a stalled one, and the command then says that it is not moving. Nobody could tell that from a true stall with three validators down.
A validator answers with its latest certificate, and may have signed up to 256 blocks more. With one down, a corrupt one can keep its own signatures back, and so have the others show a ledger that is up to 13 s old.
`a_validator_says_how_far_it_has_signed_though_it_lacks_the_certificates` is expected to fail. To answer with the height that it has signed was not tried.
An audit that can read no honest validator to the latest block takes the word of any other server. So whoever can also have an honest one give old blocks at their own pace can pass them off to it, as a corrupt server can:
`nor_if_its_link_lets_old_blocks_through_at_their_own_pace` is expected to fail. To a reader whose clock is slow they look just like new ones, and the server may know no better. To refuse would end all audits through the relays, or of a venue with two validators out of reach: not tried.
