# A FIX cancel has no answer while its own session's write hangs (open)

**Found by** reading, when [brakes got their own path](../a-path-for-brakes.md#fix).

**How it showed.** The cancel acted, and the engine heard nothing until the disk came back.

**Cause.** The waiting messages had the next numbers, and an engine reads nothing beyond a gap.

**The fix that was undone** ([patch](../fix-news-overtakes.patch)). A gap fill takes those numbers, and the News follows it. Once the write is done the messages go at once, under new numbers, so a run of cancels cannot starve them.
The hung write cannot know that it was overtaken. So each write marks its own messages as unsure, and the session's next write clears the mark. A Logon that finds it has them sent again, in order, with PossResend.

Turned down by reasoning:
- The News takes only the first waiting number. After a crash that report would come behind later ones, such as New after its fill.
- A spare number before each batch. Every engine would see a filler before each report.
- The reports go unsaved. Pending New promises that the order is on disk.

**Tests.** `a_cancel_over_fix_is_answered_though_the_write_that_hangs_is_its_own_sessions`, which failed without the fix. `reports_that_a_news_overtakes_are_booked_once_and_in_order_whatever_follows` crashes at each step, with three kinds of engine.

**Cost.** One more write after a batch of reports, unless the next turn has one anyway. A crash or a backup before that repeats the batch, with PossResend.
In three alternating runs, a SecurityListRequest that followed the last answer at once took a median of 2.1, 1.6 and 1.8 ms, against 0.9, 0.7 and 1.3 before. With 50 ms between them it took 3.2, 2.3 and 3.2, against 3.6, 3.9 and 4.0. Large records were not timed.
The answer still waits if the disk hangs in the middle of a Logon, a resend or a Logout.

**Why it was undone.** `another_engine_trades_through_cuts_and_restarts_and_gets_each_report_once` then got one ExecID twice, on a busy machine, where it kills the daemon. We take that for the repeated batch. A report that comes twice after any crash is worse than a late answer on a hung disk.

**A second look found no design, and nothing was built.** After a crash the records must tell whether the batch went under its own numbers or was overtaken. The disk that would hold that fact is the one that hangs, and a Logon need not say what the engine has read.
So a batch that may be overtaken is either repeated or lost after some crash. That leaves a spare number before each batch, with its filler.
