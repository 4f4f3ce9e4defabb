# V4: the last resort left out a fill that the trader had been told of

This is the validators' side of M4.

**How it showed.** Every process was killed just after a daemon said `filled`. With all four validators' disks, the final balances lacked the fill.

**Cause.** The last resort read only `ledger/`, which a validator writes up to half a second after it has sent a block out.

**A fix that was not taken.** Holding a certified block back until it is written costs two syncs on the way of every verdict, and is not enough. A corrupt
validator can put a certificate together from two honest signatures, and show it before any honest one has it.

**Fix.** The block was on disk all along. Consensus gives a block to the core, which then signs it, only once the block and the votes that finalise it are synced.
So every honest signer has it, which is two of four at least. `read_ledger` now reads on from `ledger/` into `consensus/`, and checks those votes against the genesis file
(`consensus/kept.rs`). One such disk is enough. A block with a result is also written to `ledger/` at once, so that a validator which is started alone can more often serve it.

With all four disks, 32 kills that came just after a fill lost none. Asking one validator that had been started alone still missed the fill in one of two tries, as that serves
only certified blocks. It is the commands that must refuse such a ledger (M4), and the remedy is to give them the folders.

**What a review found.** A validator that was catching up was given blocks out of turn (V1) from the library's write buffer, and signed them while their sync was still under way.
They now wait for it (`consensus/synced.rs`): `a_validator_that_catches_up_is_given_no_block_that_is_not_on_its_disk`, which fails without the wait. That costs one sync for each batch of such blocks.

A validator that restarted beside a moving ledger threw all of `consensus/` away, and had the blocks that it had signed last only once it had fetched them again.
Only its votes had to go. It now keeps the rest, unless that is damaged, and prunes a block only once `ledger/` is beyond it. `a_validator_that_restarts_beside_a_moving_ledger_keeps_the_blocks_that_it_signed` was expected to fail.

**Test.** `a_block_that_anybody_has_been_shown_is_on_the_disk_of_each_of_its_signers`, in `validator/tests/loopback.rs`. It fails if only `ledger/` is read.

**Cost.** Nothing on a verdict's way, and up to one more file a slot. The last resort copies consensus's final blocks, about the last 1,024, to a temporary folder,
as the library writes to what it opens.
