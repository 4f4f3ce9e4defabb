# After a pause, an earlier call undid a brake, and a rule got its life anew

**Found by** outside testing of the clients (finds 2 and 3, and a lead).

The doors took calls in the order in which they read them, and counted a call's wait and its rate from then. After a pause an open stream is read before the accept queue. So a live rule that was posted a second before a stop came after it, and the asset traded. An `unpull`, a `reset`, an `unhalt`, and an order before a cancel could do the same. A rule that was good for 4 slots and had waited 10 sold at its old price. A stream's backlog counted as a flood, so its oldest 200 prices were taken and its newest refused.

**Fix.** `account/src/doors.rs` keeps, for each socket, a time before which its unread bytes cannot have come. A rule's life and the rate count from that. A call is refused if another connection's brake was read after that time, and the call would undo it. A brake is answered only once the bound has moved past it, so a caller who waits for that answer is never refused.

**Options.**

| option | why not |
| --- | --- |
| refuse all but brakes after a long stall | a short one reorders calls too, and under a flood the backlog never ends for anybody |
| apply the brake again once all is read | it would also stop what followed the brake on its own stream |
| the kernel's time of arrival | TCP gives that of the latest segment in a read, which is the wrong bound |
| answer `not_ready` | the first version did. Python repeats such a call, which undoes the brake 0.2 s later. It is `too_late` |

**Cost.** An idle daemon's doors wake 25 times a second, where they woke 4 times. A rule by HTTP took 1.07 ms before and 1.10 after, a stop 1.09 and 1.22, and both in one message 1.29 and 1.13 (medians of 200, one run each, two assets, a busy machine). The bound errs towards safety: a rule that came late in a pause is aged by all of it, and a call that followed a brake without waiting for its answer, on another connection, may be refused.

**A wrong guess.** The first version had no bound until its first look, and a test that paused the doors at once failed now and then. The bound now starts when they are opened.

**FIX** was left out at first, and outside testing of the daemons' fixes showed it: six orders waited out a pause of 1.4 s, and filled after a confirmed cancel of all. That door now reads through the same bound. Its orders can also wait after they are read, for the disk or the rate, so the bytes keep their `Bound`, and an order is checked in its own turn at the desk. A brake that is read later has a later turn, and cancels it. An overtaken order is rejected with OrdRejReason 4, unless the records have its id. A session's own cancels overtake none of its orders, and a FIX cancel too is answered only after the next look. The cost was not timed.

**Not covered.** A FIX order that is resent, or held behind a gap in the numbers, was [mended later](a-resent-order-outlasted-a-cancel-of-all.md). One that waits through more than 4,096 brakes is rejected, though they are its own session's. Past 1,024 unanswered messages, a stream's backlog still gets `too_many`.

**Tests.** `web/tests/brakes/pauses.rs`.
