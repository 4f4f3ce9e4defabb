# A mass cancel that first arrived as a resend pressed no brake

**Found by** reading.

**How it showed.** In a test, with the disk held up, the order that it named kept its try and the engine heard nothing.

**Cause.** A resend may have been carried out already, and must then end no later order. Only the records can tell, so the lookout left it alone.

**Fix.** A pressed brake ends no order, so it is pressed for a resend too, until the records have been asked. Its News says that, and not that it has acted.

**Test.** `a_mass_cancel_that_first_comes_as_a_resend_acts_while_the_disk_hangs`, which failed before.

**Cost.** A true duplicate can cost later orders the tries whose packets are prepared while it waits for its turn.
