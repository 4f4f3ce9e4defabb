# clients 4: a pull that a program wrote as it exited was dropped

**Found by** outside testing of the clients.

**How it showed.** 16 of 20 were never carried out, and the maker went on to fill an order.

**Cause.** A stream ended at the first answer that could not be sent, with messages unread.

**Fix.** Reading goes on to the end, and carries out the brakes.

**Test.** Only the outside script: none of 10 was lost.

**Cost.** None.
