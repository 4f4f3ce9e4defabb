# An early `rule reset` kept a rolled-back maker from being held

**Found by** outside testing of the daemons.

**How it showed.** A maker was rolled back to before a pull and a revocation, and reset while it caught up. It was never held. The pulled asset filled, and the revoked token streamed rules.

**Cause.** `brakes` knew only where each run of editions began. A later edition of a known run was found out only by the records' check, which a reset turns off.

**Fix.** Each start notes in `brakes` the edition with which the last life ended, by the anchor. A packet from beyond that holds the maker.

**Test.** `a_snapshot_that_lacks_a_pull_is_held_though_it_is_reset_and_restarted_before_it_has_read_that`, which failed before.

**Cost.** Two more syncs at a start.
