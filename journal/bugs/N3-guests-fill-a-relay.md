# N3: a stranger filled a relay's memory with 1 KB a second

**How it showed.** 32 links that asked for proofs and never read took a relay from 74 to 2,359 MB in two minutes, in a straight line.

**Cause.** Each guest had a queue of 256 MB, and nothing bounded the sum. Nor did anything bound the frames that guests had begun to send.

**Fix.** What a guest holds beyond 32 KB, in its queue or in a frame on its way in, counts against one budget of 512 MB (`net/src/budget.rs`). Over that, the guest that has held some for longest loses its link. Ending the one that
holds most would have let many small links push out an honest broker, or a false proof on its way to a validator. Making guests wait for room would have let one that dawdles stop them all. The kernel holds at most 128 KB
unsent for a guest, so the rest is counted.

**Cost.** While the budget is used up, an honest guest that is far behind, such as an auditor on a slow link, may lose its link and must call again.

**Tests.** `guests_that_never_read_hold_one_budget_between_them`, `guests_that_never_finish_their_frames_hold_one_budget_and_keep_nobody_waiting` and `the_oldest_debt_goes_first_and_a_guest_that_holds_little_never_does`.
In the case that first showed it, `a_stranger_who_asks_for_proofs_and_never_reads_does_not_fill_a_relays_memory`, the relay now went from 63 to 600 MB in the first minute, and to 647 in the second.
