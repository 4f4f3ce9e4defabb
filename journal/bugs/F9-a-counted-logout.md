# F9: after a half-open line, an engine never heard of a fill

**How it showed.** Outside testing let a line go half-open while an order filled. The engine called twice before the daemon had noticed, and each Logon was refused with a Logout.
QuickFIX moves its expected number up by one for any Logout, whatever number that has. So it later asked for two messages too few, and one was the fill.

**A wrong guess.** We knew that QuickFIX counts such a Logout ([fix.md](../fix.md)), and held back new reports for it. We had not thought of reports that were already sent.

**Options.**
- Close in silence, as the standard says. That is done, for every refused Logon, and the advice goes to the daemon's log.
- But a Logon whose number is too low must get a Logout, which is counted in the same way. And an engine that resets its numbers at each Logon loses whatever was in flight.
- Send every ending again at each Logon unless it is known to be read. That covers all, but gives a plain cut a second copy of a fill, which an application may book twice.

**Fix.** Silence, and the third option only where numbers cannot be trusted. A TestRequest follows each ending, and its answer shows that it was read. After a reset, or a Logout on a connection that has answered none,
the unread endings get new numbers and PossResend.

**Tests.** `the_acceptor_sends_nothing_to_a_logon_that_it_refuses_nor_once_the_records_have_failed`, `a_lost_fill_reaches_an_engine_that_has_counted_a_logout_in_its_place`,
`a_fill_that_is_lost_in_flight_reaches_an_engine_of_any_habit_once`.

**What it cost.** A wrong password is explained only in the log. Each ending costs a TestRequest, a Heartbeat and one more write. An engine that resets may get a fill twice, the second time with PossResend and the same ExecID.
