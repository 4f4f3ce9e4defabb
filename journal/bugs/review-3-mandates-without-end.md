# Review 3: one account could fill a relay's memory with its own mandate

**Who found it, and how it showed.** An outside review of the core, by reading. In a test with the relay's worker held, 1,000 calls that each repeated one mandate eight times and hung up left all 8,000 in its queue.

**Cause.** Repeats were kept. The only bound was for one link, and the worker's queue outlasted the link.

**Fix.** The worker has one batch at a time, and the rest wait in the core, with no repeats, until their link ends (`relay/src/unchecked.rs`). A link waits under an account whose mandate it has proved. Those accounts take turns, and each has one link.
All links together may have twice as many waiting as the venue has accounts.

**Options.** The review proposed one bound for all links. By itself that would let one account use it up, from many links, and keep every broker out. Turns by link would not do either, as links cost nothing.

**Tests.** `accounts_that_keep_calling_with_their_own_mandates_fill_no_queue_and_hold_nobody_up` and `links_that_show_others_accounts_share_one_bound_and_are_cut_off`.

**Cost.** A link with several accounts that finds the bound reached is told `TooMuch`, and shows them again in its next slot. A link with one account, as every daemon's is, never waits for the worker.
