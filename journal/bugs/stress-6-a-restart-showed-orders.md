# stress 6: the length of a restart showed that a desk has had orders

**Found by** outside testing of the daemons under stress, at f41fdff8.

**How it showed.** The gap between the hang-up and the next call was 9 to 19 ms with no orders, and 18 to 55 ms with 10,000.

**Cause.** The client called as soon as the records were open.

**Fix.** It calls 250 ms after their opening began. If they took longer, it calls after 1 s, 4 s, and so on.

**Test.** `a_restart_shows_neither_where_the_records_end_nor_how_long_they_took_to_open`.

**Cost.** Up to 250 ms at a usual start, and up to three times the opening at a slow one.

**What is left.** A history that takes over 250 ms to open still shows, to within a factor of four. No fixed wait hides every history. Starting the client before the records would, but it must know their gaps, and that was not tried.

On saturated cores, with a less optimized build, 10,000 orders took that long in 10 of 15 starts, and an empty folder in none. The outside script passed, at 82% against its bound of 85%, but a relay could have told. It was not run on a quiet machine.
