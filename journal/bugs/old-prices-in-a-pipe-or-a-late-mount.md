# `prices` signed a dead feed's price from a named pipe, or from a share that was mounted late

**Found by** outside testing of the price source. Orders filled on prices that were 40 to 60 s old.

**Cause.** Bytes that waited in a pipe were dated by the command's start. A file counted as written if it was newer than any seen, however old.

**Fix.** What a named pipe holds at the start is dropped, with an error. A newer file counts if it is under two seconds old, or seems just as old as the last did, as from a feed whose clock is slow.

**Tests.** `what_a_named_pipe_held_at_the_start_is_not_signed` and `an_old_file_that_takes_the_place_of_an_older_one_is_not_signed_and_a_feed_with_a_slow_clock_is`, which failed before.

**Cost.** A feed whose clock is over two seconds slow loses its first write, and one after each step of either clock. A single price must come through `|` or `<`, and not a named pipe.
