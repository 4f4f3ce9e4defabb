# A restored daemon's lists passed for whole

**Found by** reading what the manual admitted.

**How it showed.** `history`, `working` and a maker's fills gave the backup's rows, with 200 and exit 0.

**Cause.** They read the records without asking which slots those lack.

**Fix.** `line/lists.rs` refuses a list that may be short, unless `partial` is given, as for a day's fills. The command line prints what there is, and exits with 3. The pages and Python's `events()` ask for the part, as they go on to show the rest.

**Tests.** The two `every_question_after_every_step_*` tests, which now go through the real HTTP paths and check the stream's events. The maker's is new, and failed before with "the history is false".
`/v1/trades` reads the real clock, so they call the function behind it.

**Cost.** A daemon that lacks slots for good needs `partial` for good.
