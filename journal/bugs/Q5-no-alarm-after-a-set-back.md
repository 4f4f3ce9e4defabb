# Q5: after fast clocks were put right, `Unarchived` was silent for as long as they had been ahead

**How it showed.** Outside testing of the operator's tools ran a venue with all clocks an hour fast, put them right, and killed the archive. No server's `/health` failed, even after a restart.

**Cause.** A server's note of the archives' best progress only ever rose, and is kept on disk. It stayed an hour in the future.

**Fix.** It is never later than the server's clock.

**Test.** `a_clock_that_was_fast_and_is_put_right_does_not_put_off_the_alarm`.

**Cost.** After a clock was slow for a moment, the alarm can be raised until an archive next answers.

## An archive that is stuck
**How it showed.** By reading. An archive that still answers, and has stored no block since before the set-back, names a time in the future. A server took that for the present, as it could not tell it from its own clock being slow.

**Fix.** It can: a working archive's answers change. An answer counts only if it differs from that archive's last, or is its first and not ahead of the clock.

**Not chosen.** Ignoring every answer that is ahead. A server whose clock is a few seconds slow would then be in alarm for good.

**Test.** `an_archive_that_has_been_stuck_since_a_set_back_does_not_put_off_the_alarm`. Its first case was expected to fail before.

**Cost.** A server with a slow clock believes an archive five seconds later. One that restarts just after the clock has passed the stuck time believes that time once, so its alarm pauses for up to a quarter of `keep_minutes`.
