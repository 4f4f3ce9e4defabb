# files 4: Python's async `events()` gave nothing if it was read with a short time-out

**Found by** outside testing of files and callers. Polling with 2 ms made thousands of connections, and got no fill.

**Cause.** A cancelled read closed the connection, and the next was cancelled while it connected.

**Fix.** The read is a task of its own, which outlasts its caller. **Test.** `test_reads_that_keep_timing_out_get_every_fill_on_one_connection` failed before the fix. **Cost.** A task for each event, not timed.
