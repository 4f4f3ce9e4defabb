# One path for halts, cancels and pulls

## The problem
Outside testing of the daemons showed brakes that waited while trading went on: behind a slow disk, a stream's backlog, a full desk or a stalled terminal. A brake shared the office's queue, thread and disk with everything else.

## The design
- A door presses a brake in shared memory, and queues its call as usual. The client asks at each freeze whether its order or quotes are stopped. The brake is let go once the client has echoed the call's commands, so no earlier call can undo it.
- If the call is not on disk within two slots, the answer is `not_saved`, or a News over FIX. `halt` and `rule pull` say that at once, and then wait up to 30 s.
- The office writes once for the calls and reports that wait. Streams and FIX sessions are read ahead.
- Doors that stall for a slot stop all trading. A service's log and signals have threads of their own.

Two other designs were turned down by reasoning, and not built:
- **A second sender of `Cancel` to the client.** The desk would take its `TooLate` for an order that never left, and could send that again.
- **A queue that goes first.** An earlier `reset` or order would then run after the brake.

## Wrong guesses
The first version was taken back out for two faults of its own.
- A stream sent a call's events before its answer. Events now wait, for up to two slots, for the answer to a message that came alone. Holding them for every answer would have starved them under a backlog.
- Reading ahead was bounded in messages, so one stream could hold over 100 MB. Each of its two queues now holds 4 MiB.

Outside testing of the second version found three more, each now with a test in `gateway/src/brakes/tests.rs`.
- A FIX cancel that had been read was lost if its session ended first, and nine orders filled. A long write was enough, as the engine was then taken for silent. Messages now count from their arrival, and such a cancel is made at the desk.
- A cancel of a replacement that was still unread did not stop the old order.
- Serving half-closed callers kept the places of all who had left a long wait. Only a POST now outlasts its caller.

## FIX
A message needs a number, and numbers went to disk first. A News is never resent, so it can take the next number unsaved: after a crash the records are one behind, as a backup's are.
It cannot go while that session's own messages have numbers and wait for the disk. If it took a report's number, and the daemon then crashed, the engine would never ask for that report. So in that case the cancel acts, and its answer waits.

## Not done
The tests hold up the office's thread, and only the outside scripts slow real syncs. The desk's drawn schedules still give it one report for each tick.
Calls and starts were not timed before and after, and the capture test has not been run since.
