# V7: a clock that was ahead for a moment froze its process for the whole size of the step

**How it showed.** `scripts/durability/clock_glitch.py` set two validators' clocks an hour ahead for a second each. The ledger then stood still with every clock right. A node stopped none of its workers, and failed its `/health`.

**Cause.** The driver gave each core the furthest wall-clock time that it had ever read, so that time would never go back. After the step no timer fired for an hour. Taking that line out is not enough, as every timer that was set during the step is then an hour away. The simulator had no such line, and its steps were of three seconds at most.

**Fix.** A core's time is the monotonic clock, counted from a reading of the wall clock (`net/src/clock.rs`). A step of the wall clock is an event, `ClockSet`, on which a main core shifts the moments that it remembers. Workers are never told, and the simulator does the same. Beside the timers:

- a relay goes back to forwarding the present slot;
- a node drops the tables of slots that are still far off, which would have pushed out the present one's;
- an archive does not take a step forward to mean that a proof is too old to keep;
- a maker's daemon writes its quotes for the slot that its client is at, if the clock shows one far beyond, or it could miss a pull;
- commonware keeps its timeouts and rate limits by the wall clock, and is given a steady one.

No core is started again and none forgets anything, so nothing is signed twice. Halting the process was the simpler cure, but it needs a supervisor, and ends a daemon's sessions.

**Tests.** `a_cores_time_comes_back_with_a_clock_that_was_ahead` (the driver's clock), `validators_whose_clocks_were_an_hour_off_in_turn_are_all_back_at_work` and `nodes_and_relays_whose_clocks_were_an_hour_fast_together_are_all_back_at_work` (the simulator), `relays_whose_clocks_were_an_hour_off_serve_the_slot_after_next` and `a_pull_empties_the_next_packet_though_the_clock_is_an_hour_fast`.

**What a review found.** A following auditor that lacked over 64 proofs asked for the oldest by a timer that a step back left in the future, so it vouched for nothing for the length of the step: `a_follower_whose_clock_was_an_hour_fast_keeps_asking_for_missing_proofs`.

**Cost.** Three more readings of a clock for each event. Whoever gives a main core a new timer must shift it.
