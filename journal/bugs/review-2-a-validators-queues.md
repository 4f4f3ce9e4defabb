# Review 2: one faulty validator could fill the others' memory

**Who found it, and how it showed.** An outside review of the core, by reading. It reckoned 32 GB in each victim. Three tests on the real links of consensus then showed it at a smaller size:
300 requests for a block of 1 MB drew 300 MB in a second; a channel that nobody read kept all 64 MB of one peer's junk; and all 112 MB of blocks were queued for a link that had carried none.

**Cause.** commonware bounds its queues by count, takes 32 MB on every channel, and lets one peer fill a channel's mailbox. It answers each request for a block with a new copy.

**Fix.** All is in `consensus/src/links/`. Each mailbox is emptied at once into a queue with a bound in bytes for each peer: 64 MB for blocks, and 4 MB for the rest. So it no longer matters when a channel is first read, or whether it ever is.
Blocks that wait for a peer's link have the same bound. commonware does not say when a message has left, so its first byte holds its place, and gives it up when it is dropped.
A peer has four requests for blocks open at once, and 25 MB/s of answers.

**Options.** Dropping answers alone would bound the memory, but the task that stores blocks would still copy 32 MB for each request. So it is the requests that are held back. That reads one byte of the resolver's wire format, whose version is pinned, and the first test fails if it moves.
A longest length for each kind of message was not needed beside the bound in bytes.

**Tests.** `a_validator_that_keeps_asking_for_a_long_block_is_answered_at_a_bounded_rate`, `a_channel_that_is_not_read_holds_few_bytes_of_one_validator_and_has_room_for_the_others` and `blocks_that_a_link_has_yet_to_carry_are_bounded_in_bytes_for_each_validator`.
They count the bytes in the queues, and not the process's memory.

**Cost.** Each message of consensus passes through one more task. A validator that is behind gets 25 MB/s from each colleague's consensus.

**What is left.** commonware also caches each peer's last eight proposals, unvetted. That is 256 MB as sent, and more once decoded.
