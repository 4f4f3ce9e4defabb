# fix 1: a restore across a sequence reset had fills booked twice

**Found by** outside testing of the FIX connector, at f41fdff8, with stock QuickFIX.

**How it showed.** A backup from before the engine's daily reset was put back. Each refused Logon raised the engine's number, until one was taken. It then asked for its gap, and got the day before's reports. 236 lots had traded, and 389 were booked.

**Cause.** A replay had PossDupFlag alone, which protects only a client whose numbers are the daemon's.

**Fix.** Every replayed report that has an ExecID of its own has PossResend. A status has ExecID 0, so it is flagged only if it is known to have been read. The same run now books 236 lots.

**A wrong guess.** The first plan was to flag only what an earlier life had stored. That misses an engine whose resetting Logon never arrives, which takes no restart at all.

**The same mistake elsewhere,** each found by reading and shown by a test:

| what happened | fix |
| --- | --- |
| An order that was planned for a slot after the restart repeated its ending with no flag | An order is old by its number, and not by its slot. The one function that makes reports sets the flag |
| A drop copy that the backup lacked never got the fill of an order that the backup had, if the daemon read it before the Logon | Such fills are listed, and a new drop copy gets the last week's |
| A session whose replace of another door's order was too late never got the fill | It watches the old order, as after a cancel |

**Tests.** `fix/tests/restores.rs`, and the seeded `engines_and_a_drop_copy_that_reset_now_and_then_book_each_fill_once`. No older schedule had an engine change its habit.
`a_fill_that_is_lost_in_flight_reaches_an_engine_of_any_habit_once` now expects both flags.

**Cost.** Five bytes on a replayed report, and a row for each fill that a later life takes in. A new drop copy may get fills from before its first Logon. Older records open as they are, with no such rows.
