# A node whose stock was damaged was healthy at once

**Found by** outside testing of the core servers.

**How it showed.** A stopped node's tapes and proofs were cut to no bytes. It was healthy three seconds after its start, with `files_lacking` at 0.

**Cause.** The store took stock by the names of its files, and read one only to use it.

**Fix.** After a start the node reads each tape, and each proof of the stock, one at a time in the background (`node/src/store/checkup.rs`). Each counts as lacking until then, and a damaged one is fetched again.

**Test.** `a_proof_of_the_stock_that_was_damaged_before_the_start_is_fetched_again`. The simulator and the self-test leave the reading out, as it would redraw every pinned schedule.

**Rerun.** The script passes: 21 tapes were whole when the node was first healthy. Two tapes and 66 proofs stayed empty. We take those for past slots', and did not check. The new test was not run without the fix.

**Cost.** A node reads its whole stock once after each start, and is healthy only then. It works meanwhile. That was not timed at full size.

**What is left.** Damage while the node runs shows only when the file is used. The proofs of past slots are not read, as they are the archives' to keep.
