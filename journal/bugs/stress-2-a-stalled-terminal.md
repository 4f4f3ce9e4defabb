# stress 2: a maker in a stalled terminal could not be pulled or stopped

**Found by** outside testing of the daemons under stress, at f41fdff8.

**How it showed.** After Ctrl-S and one fill, `rule pull` and SIGTERM were ignored, and the maker was filled 40 times.

**Cause.** The thread that serves the doors and takes signals also printed. Every server wrote its log in the same way.

**Fix.** Each service writes through a bounded queue on another thread. A third thread ends the process 3 s after a signal. A daemon whose doors stall for any other reason sends only cover.

**Test.** `a_service_does_not_wait_for_a_log_that_nobody_reads` and `nothing_trades_while_the_doors_are_stalled`.

**Cost.** Lines beyond 16,384 unread ones are dropped, and counted. SIGKILL can lose the last few.

The outside script ran twice, and the pull took 0.1 s or less in both. One run passed. The other, on saturated cores, counted one fill as late. The script counts from the last result that a trader had, and results may have been late, but that run did not record it.
