# G7: a streamed rule lifted the file's bounds, and a stopped asset quoted again

**How it showed.** With `floor = "90.00"` in the file and a reference of 100.48, a program streamed `fair = "10.05"`, and 1,878 lots were sold 67 bps low. An asset that was stopped with no fills quoted again after 20 slots.

**A wrong guess.** That keeping the floor would have stopped the sale. It went at 99.79, the ladder's tightest rung, which is well above 90. The floor had to hold, and was not enough.

**Fix.**
- A streamed rule takes the tighter of its own and the file's floor, ceiling, `max_jump_bps` and `max_reference_age_slots`, as it already did for the cap.
- A `fair` that is further from the reference than `max_jump_bps` is not quoted on, and `rule check` refuses it. A setting of its own would have been off until a maker had been hurt. It is not latched as a jump is, since the program's next price mends it.
- A streamed rule with no fills never lapses. It is kept in `streamed_until`, which outlasts a restart and is covered by the editions, so the records have no new field. It is taken while the daemon is not ready.

The file's `fills` and `sides` are not bounds: a file with no fills is how a maker quotes only while its program runs. `rule reset` does not end a stop, lest accepting a jump start an asset that was stopped for another reason.

A band that is larger than the cap was said to wait for reports. It now has its true reason.

**Cost.** A program that loosened a guard by streaming must loosen the file's. One that paused an asset by `life_slots` must stream a rule to end the pause. A `fair` that is wrong by under 5% still trades at the ladder's end, unless a floor or ceiling is nearer.

**Tests.** In `gateway/src/maker/tests.rs`: `the_files_floor_and_ceiling_hold_whatever_is_streamed`, `the_files_guards_on_the_reference_hold_whatever_is_streamed`, `a_fair_price_that_is_far_from_the_reference_is_not_quoted_on`,
`an_asset_is_stopped_even_with_no_relay_and_stays_so_until_another_rule_is_streamed`, `a_band_that_is_larger_than_the_cap_is_said_to_be`.

## A second look, from outside
**The stop of one asset was turned away.** While two callers used up the rate, 17 of 20 stops got `too_many`, and `rule send` asked for the status first. A body or a stream's message that holds only rules with no fills now passes both bounds, as a pull does:
20 of 20 were taken. A body is looked at only once a bound has refused it. The cost is that brakes now count towards the rate while there is room. One that mixes stops with other rules can still be refused, whole.
Tests: `an_asset_is_stopped_though_the_rate_is_used_up`, `an_asset_is_stopped_though_every_connection_is_taken`, and `a_rule_that_stops_an_asset_needs_no_other_call` in `cli/tests/doors.rs`. The stream's path has no test of its own.

**What held, on real processes.** With a floor of 50.03 in the file and a reference of 50.00, streamed rules with no floor, a floor of 1.00, and a `fair` of 49.00 each sold at 50.04. A `fair` of 5.00 with `max_jump_bps = 0`, and a skew of -50, sold nothing.
A stop with `life_slots = 1` outlasted its life and a reset.
