# V3: one validator took a settled slot out of every honest history

**How it showed.** With one honest validator away for a second, a hostile one kept its signatures to itself, and so was alone in having
certificates. It then sent the other two the next checkpoint. They jumped to it, dropped the blocks that they had executed, and the third
copied them. The slot's verdict was on no honest disk, so an order stayed `unknown` and the archives had a hole.

**Cause.** `jump` took a snapshot on one colleague's word.

**Fix.** A validator jumps only when more colleagues have offered a snapshot than can be corrupt, and then to the oldest offer.

**Test.** `a_hostile_validator_cannot_take_a_result_out_of_every_honest_history`, in `validator/src/tests/slots.rs`.

**What that broke.** With three validators put back from backups, the fourth offered them its snapshot for ever, in place of the blocks, and they never took it. The ledger stayed down.
A colleague that asks for the same block again is now sent the blocks: `a_validator_that_is_far_behind_catches_up_from_the_only_colleague_that_is_not`, in `validator/src/tests/chain.rs`.

**Cost.** A validator that lacks blocks which have been pruned needs two colleagues to answer, and not one. It needs as many to vote.
So if only one is ahead, and has pruned them, the others never catch up: `so_it_does_if_that_colleague_has_pruned_the_blocks` is expected to fail.
