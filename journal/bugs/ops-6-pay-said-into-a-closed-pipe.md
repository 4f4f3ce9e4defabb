# ops 6: "Pay" was said to nobody, and booked as said

**Found by** outside testing of the operators' tools, at 33911c61.

**How it showed.** The reader of `withdraw`'s output went away, as when `ssh HOST quillmark …` loses its link. The command exited with 0, and `transfers` said "You were told to pay it".

**Cause.** A closed pipe counts as no failure, for the sake of `head`.

**Fix.** Before it keeps its payment, the command polls stdout. If the reader has gone it retracts the payment and fails, so the withdrawal stays owed. Printing on stderr would not do, as that goes with the same link.

**Left.** A reader that goes after that look, or a dead link that the kernel has not noticed, is M14.

**Test.** The first part of `a_payment_that_the_ledger_has_taken_is_made_though_the_books_cannot_be_written`, on real processes.
