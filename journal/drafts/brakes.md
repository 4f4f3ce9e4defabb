# Draft: one path for halts, cancels and pulls

[brakes.patch](brakes.patch) applies to 2a7911b3, with its tests and its lines for the manual. It is not in the product, so its bugs are all open.

## The problem
Outside testing of the daemons showed brakes that waited while trading went on: behind a slow disk, a stream's backlog, a full desk or a stalled terminal. A brake shares the office's queue, thread and disk with everything else.

## The design
- A door presses a brake in shared memory, and queues its call as usual. The client asks at each freeze whether its order or quotes are stopped. The brake is let go once the client has echoed the call's commands, so no earlier call can undo it.
- If the call is not on disk within two slots, the answer is `not_saved`. `halt` and `rule pull` say that at once, and then wait up to 30 s.
- The office writes once for the calls and reports that wait. Streams and FIX sessions are read ahead. A streamed rule's life runs from its arrival.
- Doors that stall for a slot stop all trading. A service's log and signals get threads of their own, and tokens are written off the doors' thread.
- Sockets leave 192 open files to the daemon. A half-closed request is served. A block looks for room before it makes a slice's id.

Two other designs were turned down by reasoning, and not built:
- **A second sender of `Cancel` to the client.** The desk would take its `TooLate` for an order that never left, and could send that again.
- **A queue that goes first.** An earlier `reset` or order would then run after the brake.

## What was seen
One run each, on a heavily loaded machine, with a build from before the hold after restores was merged in:

| case | before, as reported | with the patch |
| --- | --- | --- |
| a pull behind a stream, with 20 ms syncs | over 80 s, and 75 more fills | 0.1 s, and no late fill |
| a halt with 350 ms syncs | no answer in 30 s | 1.4 s, and no late fill |
| a maker in a stalled terminal | the pull and SIGTERM were ignored | both worked |
| 60 halts that close their half | 52 had no answer | all were answered and carried out |

## What is left
1. **Two regressions.** A stream now sends a call's events before its answer. `a_stream_answers_a_bad_order_by_its_id_and_stays_open` and `a_revoked_token_ends_its_stream_and_stays_revoked_though_its_name_is_used_again` fail on that. Have `Subscriber::write` hold events back, for a bounded time, while an answer is due.
   `a_stream_that_is_not_read_ends_with_the_reason` can hang. By reading, the stream reads ahead by up to 2,048 messages of any size, so the sender is never held up, and one stream can hold over 100 MB. Bound that in bytes.
2. The patch has `is_refused`, in `crates/cli/tests/fix/unruly.rs`, wait up to 2 s for its line of the log, which is no longer written before the hang-up. That change needs an independent check.
3. FIX answers a cancel only once the answer's number is on disk. The patch has that as an expected failure.
4. `a_traders_brakes_act_and_answer_at_each_door_on_any_disk` failed because it did not take a `parent` event for an answer. It is corrected, and has not been run since. No new test has been seen to fail without the fix. They hold up the office's thread, and do not slow real syncs.
5. Not run: a build on this base, clippy, the capture test, timings before and after, and the outside cases for a pull on a slow disk, a full desk, too many subscribers, and a pull written as a program exits.
6. The desk's seeded schedules should give it several reports before one tick, as the office now does on a slow disk.
7. Each bug needs its file in `journal/bugs/`.
