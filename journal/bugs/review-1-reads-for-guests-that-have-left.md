# Review 1: guests who asked for history and hung up could stop the ledger

**Who found it, and how it showed.** An outside review of the core, by reading. In a test with the worker held, 1,000 guests each sent `Rewind` and left. All 1,000 reads of a checkpoint then stood before the next write of blocks.
Consensus stops voting when too many blocks are unstored. That last step was not run.

**Cause.** Whether a read was open was kept with the link, and forgotten with it. One that had left paid 256 KB for a read of 11 MB. A listed peer could do the same by calling again.

**Fix.** The open read and the rate now belong to a feed, which outlasts links (`validator/src/feeds.rs`). All guests have one feed, and a feed has one read at a time. What is read is paid for in full, whether or not anybody still wants it.

**Options.** The review also proposed a worker for reads alone. It would have had to share the list of files with the one that prunes them. With one read for all guests and one for each listed peer, a write waits for little, so that was left.

**Test.** `callers_that_ask_for_history_and_hang_up_put_one_read_before_a_write_and_pay_for_each`, with guests and with a node.

**Cost.** While one guest's read is open, no other guest that is behind is fed.
