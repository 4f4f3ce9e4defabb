# F10: NextExpectedMsgSeqNum was ignored

**How it showed.** Outside testing lost a fill in flight, and logged on with tag 789. Such an engine sends no ResendRequest, so it waited for good, and got no reports while its orders filled.

**Fix.** The Logon is followed by a resend from that number. Refusing such a Logon would have been safe too, but of no use to a desk.

A number above ours gets a Logout in the standard. Here it means that the records are a backup, so the daemon goes on from it. It does the same with the number in an engine's "MsgSeqNum too low" Logout.
Before that, each try gained two numbers, so a backup that was a day old would have kept an engine out for hours.

**Tests.** `a_logon_that_says_which_number_it_expects_is_sent_the_rest_unasked`, `an_engine_gets_in_at_its_second_try_however_old_the_records_are`.

**What it cost.** The daemon's own Logon has no 789, so it asks for what it lacks by ResendRequest.
