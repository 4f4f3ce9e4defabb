# L7, N6: old away notices could be replayed without end

**How it showed.** Of a node that had ever started 1,025 times, anybody could send the old notices again in a ring. It stayed out of every crew, and lost half its bond.

**Cause.** The ledger remembered the last 1,024 nonces, and each replay pushed out the next.

**Fix.** A notice has a date. The ledger keeps the 16 with the latest dates, and refuses any that is no later than all of them, so what it forgets can never come back. It does not hold dates against its own time,
so no wrong clock can keep a node from starting: one whose date is refused reads from the ledger what the earliest may be.

**What it cost.** `Says::Away` is 8 bytes longer.
A notice that was signed and never applied can still be applied late, once, until 16 later ones have been. That takes the node out of crews for a slot or two, and costs no bond.

**Tests.** `old_away_notices_cannot_be_replayed_to_fine_a_node_that_misses_no_receipt`, `nobody_can_keep_a_node_away_with_its_own_old_notices_however_often_it_has_restarted`,
`no_away_notice_is_taken_twice_whatever_its_date_and_the_next_can_always_be_dated`, and `a_node_starts_though_its_clock_is_behind_those_of_all_its_earlier_lives`.

**The fix brought a fault of its own.** If 16 notices were dated by a clock that was ahead, or if the clock was behind now, the node was unheard at each start until it had read them. With a catch-up of 30 s it was fined.

A validator now shows a node that calls one of its own notices (`LedgerMessage::PastNotice`), and the node dates the next one later. It is the middle one of those that are kept, so a few notices of earlier lives may land first.
The node checks its own signature, so one validator is enough, and none can make it leap to the last date that there is. A node that calls as a guest, as one [taking its test](O6b-a-slow-start.md) then did, is shown the notice when one of its own is refused as too old.
The ledger's rule is unchanged, and so is all that it does against replays. It costs one short message for each link, a round trip more for a guest, and about 1.5 kB of the ledger's state for each operator, as the notices are kept whole.

At first validators only named a date, and the node went by the second latest. That left a node unheard that reached only one of them, and one that was taking its test.

A successor sends notices until it has caught up, and by a clock that was behind it seemed to have done so at once. It now goes on while the ledger's time is ahead of its own.

Not chosen: a date kept on the node's disk is lost with it, and cannot be written while it is full, which is when a node restarts most. Refusing dates that are ahead would leave signed notices for anybody to apply later.

The tests are `a_node_whose_clock_was_once_ahead_is_not_silent_while_it_catches_up`, in which the stand-ins for validators now say what real ones do, `a_successor_whose_clock_is_behind_is_not_silent_while_it_catches_up_whatever_one_validator_says`,
`a_node_whose_clock_was_once_ahead_is_not_silent_though_it_reaches_only_one_validator`, `a_node_whose_clock_was_once_ahead_is_not_silent_while_it_takes_its_test`, `one_validator_cannot_have_a_node_use_up_its_dates`,
`a_node_that_calls_is_told_a_date_for_its_away_notice_that_outlasts_a_few_others` and `a_node_that_calls_as_a_guest_is_told_a_date_if_its_away_notice_is_too_old`.

**A successor's notices could be its last life's.** Until it has read of its seat they all had one nonce. If its clock was put back while it caught up, their dates were consecutive, and its next life was told one of them.
That life then signed the same notices again, the ledger refused eight as replays, and it was fined. Their nonce now says how far the date is from the clock: `a_node_whose_clock_was_put_back_while_it_last_caught_up_is_not_silent_the_next_time`.

**A second reader** found the changed tests as strict. The two that were expected to fail ask the same of the ledger, and the herald now hears one validator and not four. The corrupt validator names the same last date, under the only kind of signature that
it can get. But none had it show the node's *own* latest notice, and that was [a hole](L7b-a-store-of-notices.md).
