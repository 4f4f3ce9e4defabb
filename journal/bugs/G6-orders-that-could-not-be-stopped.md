# G6: working orders that could not be seen or stopped

**How it showed.** In Chromium, 7 of 124 presses of 100 ms on "stop trying" sent nothing. A queued or `unknown` order had no button. An order left the page after 50 newer ones. Each could then fill.

**Causes.** The button was a cell of the blotter, which is drawn afresh at each try, so a press could begin on one button and end on another. The page decided from slots whether to draw one. No call listed the working orders.
And a stop shared the bounds on calls and connections, as a pull once did ([M8](M8-pull-turned-away.md)), and the command asked for the status first.

**Fix.** `GET /v1/working` lists them. It, a stop and a pull are held to no bound. The page has a list of its own for them, under the ticket, where a line is made once and only its text changes. The button captures the pointer,
in case the line moves. A stop that gets no answer is sent again. A page that is refused all other calls still lists and stops. Each call has 4 s, so a daemon that hangs is said not to answer.

We did not stop at the press's beginning, which a finger that scrolls would do too.

**Cost.** A press cannot be given up by sliding off the button. A stop's answer waits for the client's thread.

**Tests.** `working_orders_are_listed_and_stopped_though_the_rate_is_used_up`, `a_stop_reaches_the_desk_though_every_connection_is_taken` and `checkStops` in `gateway/src/http`; `a_stop_needs_no_other_call` in `cli/tests/doors.rs`;
and `scripts/browser.mjs`, whose press lasts over two tries, at a phone's width, after 55 newer orders.

**In Chromium at 390 px,** none of 25 presses of 100 ms at random moments was lost. That is too few to show much against 7 in 124: the long press is the better test. An `unknown` order was stopped while two validators were paused, and another while eight callers used up the rate.

## A second look, from outside
**The failed disk was a fault, and not a cost.** A daemon took nine orders, and its records then failed, by a limit on file size. A stop was refused with `stopped`, nothing could be listed, and all nine filled over the next nine slots.
The office now calls back every try as it gives up. In the same run one order filled, in the first slot, and eight were `unfilled` after the restart. Their packets go as cover, so the traffic is the same.
Serving stops with no records would have kept the other orders alive, but nobody could have been told of their fills. Test: `a_desk_whose_records_fail_calls_back_every_try`, and the drawn schedules' failed disks do the same.

A disk that hung held a stop up too, until [stress 1](stress-1-a-slow-disk-held-up-brakes.md) was fixed.
`a_stop_needs_no_other_call` and `working_orders_are_listed_with_no_other_call` fail with the program of 5c40f285.
