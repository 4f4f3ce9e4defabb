# stress 4: exports made packets late, which showed that a desk has had orders

**Found by** outside testing of the daemons under stress, at f41fdff8.

**How it showed.** 100 exports a second over 44,000 orders took 524 threads, and packets were up to 97 ms late.

**Cause.** Each call had a thread of normal priority.

**Fix.** One export runs at a time, at low priority, and keeps still around the moment of sending.

**Test.** `exports_run_one_at_a_time_within_a_bound_and_end_when_their_callers_leave`.

**Cost.** The 33rd at once gets `too_many`. An export stands still for 8% of each slot.

**What is left.** Each still reads the whole history. By reckoning `quillmark fills` passes its 30 s at about 17 million rows.

The outside script was not run again.
