# T5: a false alarm, "three or more nodes are corrupt", after a night off

**How it showed.** A daemon stopped with a fill in flight, and started over 300 slots after a rotation. The honest fill got `proof: mismatch` for good (`scripts/away_over_a_rotation.py`).

**Cause.** It read its own packet with the keys that it had for that epoch, and the relays had dropped that committee. The order read as none, and the fill as beyond its limit.

**Fix.** It uses the keys that came with the result (`client/src/reading.rs`). It costs nothing.

**Test.** `a_trader_that_stops_with_an_order_in_flight_and_starts_after_a_rotation_raises_no_alarm`.
