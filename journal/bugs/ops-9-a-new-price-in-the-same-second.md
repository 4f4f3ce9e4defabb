# ops 9: a new price in the same second was refused as old

**Found by** outside testing of the operators' tools, at 33911c61. Maker 4's fix caused it.

**How it showed.** With times in whole seconds, `105.00` just after `100.00` was not signed.

**Cause and fix.** A file of the same time and length counted as a copy. The source now compares a hash of the contents.

**Cost.** It reads the file at each look, fifty times a second.

**Test.** `a_new_price_with_the_time_and_length_of_the_last_is_written`.
