# Review 4: strangers could have a validator or a node fill its own link

**Who found it, and how it showed.** An outside review of the core, by reading. In tests, a validator sent 256 followers 385 MB in each second, where the manual's link carries 62. A node sent guests 800 MB of one proof in two seconds, which was all that they asked for.

**Cause.** A guest at the tip got each block outside the guests' rate, and that rate was itself more than the link. A node bounded the answers under way, and had no rate.

**Fix.** A validator's guests share 10 MB/s for new blocks, the oldest link first. One that finds that spent has fallen behind, and those share 25 MB/s. A node's guests share 50 MB/s.
The same mistake was in three more places. A relay or a validator could fetch from a node without end. A validator could ask a colleague for old blocks at 100 MB/s. And `Latest` drew a certificate each time, where now a link gets one.
An archive was a guest too, so strangers could then have starved it. One that a server names in `config.toml` is now a listed peer there, with rates of its own.

**Options.** One rate for all that guests are sent would let a checkpoint for one hold up every other's new block. A rate in the shell would have left the core reading and encoding for queues that overflow, which ends honest guests' links too.

**Tests.** `guests_at_the_tip_cannot_fill_the_link_nor_delay_an_archive_or_a_guest_that_was_there_first`, `the_latest_certificate_is_shown_once_on_each_link` and `guests_that_keep_fetching_a_proof_share_one_rate_and_leave_an_archive_its_own`.

**Cost.** Guests, archives and validators catch up from a validator at 25 MB/s, where it was 100. At 40,000 traders, a command that reads the ledger needs a checkpoint and up to 30 slots of blocks.
By reckoning that is 56 MB, so it takes up to 2.2 s where it took 0.6 s. That was not measured. A small block counts for as much time as before.

**What is left.** Strangers can use up the guests' rates, and so starve the custodian's commands and auditors at that server. A node or a relay that keeps calling again can still draw 100 MB/s from a validator. An archive has no rate for its own guests.
