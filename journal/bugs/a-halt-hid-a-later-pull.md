# A restore's halt hid a later pull

**Found by** an outside reading. A whole pull of a maker that was halted already changed nothing that `rule show` says. Its owner could run `rule reset` for the restore, and end a pull that it had never seen.

**Cause.** A maker has one halt, which kept its first reason.

**Fix.** A pull puts its own reason before the other. One reset still ends both, as the manual says.

**Test.** `a_pull_shows_though_the_maker_is_halted_for_a_restore_already` failed before.

**Cost.** None.

The same reading found that a revoked token's streamed rule stands until it lapses. So do its orders, and the manual now says both. `rule pull` ends it at once.
