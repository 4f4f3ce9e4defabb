# L7, N6: old away notices could be replayed without end

**How it showed.** Of a node that had ever started 1,025 times, anybody could send the old notices again in a ring. It stayed out of every crew, and lost half its bond.

**Cause.** The ledger remembered the last 1,024 nonces, and each replay pushed out the next.

**Fix.** A notice has a date. The ledger keeps the 16 with the latest dates, and refuses any that is no later than all of them, so what it forgets can never come back. It does not hold dates against its own time,
so no wrong clock can keep a node from starting: one whose date is refused reads from the ledger what the earliest may be.

**What it cost.** `Says::Away` is 8 bytes longer. A node whose clock is behind those of its last 16 notices is heard only once it has caught up.
A notice that was signed and never applied can still be applied late, once, until 16 later ones have been. That takes the node out of crews for a slot or two, and costs no bond.

**Tests.** `old_away_notices_cannot_be_replayed_to_fine_a_node_that_misses_no_receipt`, `nobody_can_keep_a_node_away_with_its_own_old_notices_however_often_it_has_restarted`,
`no_away_notice_is_taken_twice_whatever_its_date_and_the_next_can_always_be_dated`, and `a_node_starts_though_its_clock_is_behind_those_of_all_its_earlier_lives`.

**What is left.** The fix brought a small fault of its own. If 16 notices were dated by a clock that was ahead, then until that time comes the node is unheard at each start until it has read them, and that adds to its gap.
Refusing dates that are ahead would do the same to a node whose clock is ahead now. A validator could say which date will do, but a corrupt one could say the last that there is. Neither was tried.
`a_node_whose_clock_was_once_ahead_is_not_silent_while_it_catches_up` is expected to fail.
