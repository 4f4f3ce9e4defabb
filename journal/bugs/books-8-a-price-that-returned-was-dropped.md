# `prices --file` signed a spike that had passed

**Found by** reading, and shown by outside testing of the clients. A feed with times in whole seconds wrote 100, 103 and 100 within one. The reference became 103.

**Cause.** A line was new only if the file had had no equal one.

**Fix.** Equal lines are counted.

**Test.** `a_price_that_goes_back_to_where_it_was_within_one_stated_time_is_signed_there`.

**Cost.** None.
