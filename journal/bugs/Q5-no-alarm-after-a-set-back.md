# Q5: after fast clocks were put right, `Unarchived` was silent for as long as they had been ahead

**How it showed.** A tester of the operator's tools ran a venue with all clocks an hour fast, put them right, and killed the archive. No server's `/health` failed, even after a restart.

**Cause.** A server's note of the archives' best progress only ever rose, and is kept on disk. It stayed an hour in the future.

**Fix.** It is never later than the server's clock.

**Test.** `a_clock_that_was_fast_and_is_put_right_does_not_put_off_the_alarm`.

**Cost.** After a clock was slow for a moment, the alarm can be raised until an archive next answers.

**What is left.** An archive that still answers, and has stored no block since before the set-back, names a time in the future. A server takes that for the present, as it cannot tell it from its own clock being slow.
That was found by reading, and no fix was tried. `nor_does_an_archive_that_has_been_stuck_since_then` is expected to fail.
