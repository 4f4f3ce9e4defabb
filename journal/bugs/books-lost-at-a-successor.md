# After a succession, old or lost books could never be brought up to date

**Found by** outside testing of the operator's tools.

**How it showed.** A venue had over 1,024 transfers, and was succeeded. With old or no books, `transfers --archive` and the last resort then failed for good, and a debited withdrawal could not be paid.

**Cause.** Verdicts were read only from the present venue's record.

**Fix.** `succeed/verdicts.rs` walks back through the predecessors. It gives each one's program a copy of its record up to some block, and takes the verdicts from the estate that this ends in. It halves the blocks until none is left out. Verdicts of void slots are dropped, as the successor gave those again.

**Not chosen.** Running the old program's `transfers --archive` on scratch books. That needs the old custodian's key, which may have been lost with the books.

**Test.** `every_verdict_is_on_the_ledger_or_in_the_books_and_lost_books_get_theirs_from_an_archive`, which used to end by expecting the failure. Its predecessor is of the present format.

**Cost.** Only books that lack such verdicts pay it: up to a checkpoint's blocks are copied and executed for each step.

**What is left.** A copy ends with a whole segment. So by reading, a verdict that is given and forgotten within one segment is not found, and the command then fails as before.
