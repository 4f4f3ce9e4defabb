# V3: one validator took a settled slot out of every honest history

**How it showed.** With one honest validator away for a second, a hostile one kept its signatures to itself, and so was alone in having
certificates. It then sent the other two the next checkpoint. They jumped to it, dropped the blocks that they had executed, and the third
copied them. The slot's verdict was on no honest disk, so an order stayed `unknown` and the archives had a hole.

**Cause.** `jump` took a snapshot on one colleague's word.

**Fix.** A validator jumps only when more colleagues have offered a snapshot than can be corrupt, and then to the oldest offer.

**Test.** `a_hostile_validator_cannot_take_a_result_out_of_every_honest_history`, in `validator/src/tests/slots.rs`.

**What that broke.** With three validators put back from backups, the fourth offered them its snapshot for ever, in place of the blocks, and they never took it. The ledger stayed down.
A colleague that asks for the same block again is now sent the blocks: `a_validator_that_is_far_behind_catches_up_from_the_only_colleague_that_is_not`, in `validator/src/tests/chain.rs`.

**If that colleague had pruned them,** the others still never caught up. To take one word after a mere wait would have opened the hole again, to a hostile validator that outwaits a partition.
But nobody signs a block that is more than 256 beyond those that it has stored. So a certificate that far beyond a snapshot proves that honest validators have stored all that led to it, and one offer is then taken
if nothing else has helped for 3 s. A validator never prunes so far that it has no such snapshot.
`a_validator_catches_up_from_one_colleague_that_has_pruned_the_blocks` was expected to fail. `one_colleagues_latest_snapshot_is_never_taken_however_often_it_is_offered` keeps the hole shut, and `scripts/durability/lone_colleague.py` does it with real processes.

**If it had only just jumped itself,** to the newest snapshot, it had no certificate that far beyond, and its `ledger/` had to be copied to the others by hand. Now a colleague is offered only a snapshot that has 256 blocks after it,
and is sent the last of those with it. So whoever has jumped and caught up can have its own offer taken. What a validator takes is as before.
`a_validator_catches_up_from_one_colleague_that_has_only_just_jumped_itself` was expected to fail, and `a_validator_catches_up_from_one_colleague_that_jumped_after_the_others_had_pruned_their_blocks` is new.

**Cost.** Those 3 s. At least 256 blocks are kept before the newest snapshot, whatever `keep_gb` says. A validator that jumps has 256 more blocks to execute.
