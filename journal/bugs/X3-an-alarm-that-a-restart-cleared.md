# X3: a restart cleared the alarm for unarchived history, for five seconds

**How it showed.** From outside, a validator whose history was in no archive said that it was healthy for some four seconds after each of ten restarts. `docs/archive.md` says that a restart does not clear that alarm.

**Cause.** The watch remembered how far the archives had got, but first waited for their answer, and only then raised the alarm.

**Fix.** It raises the alarm from what it remembers before it asks. At first that left out an alarm that only the folder's budget gives.

**Cost.** A server that was down for long is unhealthy until an archive has answered.

**Tests.** `a_restart_does_not_clear_the_alarm_for_a_moment` and `a_restart_does_not_clear_an_alarm_that_only_the_budget_gives`. The second was seen to fail without its part of the fix.
