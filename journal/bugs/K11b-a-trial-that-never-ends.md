# K11b: a slow triple could never pass its trial

**How it showed.** On the staged ledger, three nodes are alone and have had to rest. Their trouble is then over. No answer is wrong in any of these.

- A run and a proof take 1.7 s each. They traded at that pace before, and after the rest refuse every slot, while each try burns tapes.
- They take 1.4 s each, and the first run after the rest is held up for three slots. Every later slot is refused too.
- They take 0.7 s each, with the same delay. The trial is passed just before the deadline, and an opening of the balances is wasted, which the trial was there to prevent.

**Cause.** [K11's trial](K11-openings-used-up.md) adds a run to the time that the first slot takes, and the scheduler did not know. It began a trial with time for a slot alone. When that ran out, the next slot was just as late.

**Fix.** A trial is not begun with less time left than it takes, unless the slot has only just closed. A triple that could not pass one within a whole deadline has none (`trial_time` in `ledger/src/scheduling/slots.rs`).

**Cost.** A triple that needs over three of a slot's five seconds, or whose last tries ran out of time, only has its tries spread, as before there were trials. The rules change, but only for a triple that has had to rest.

**Tests.** `a_triple_that_is_too_slow_for_a_trial_trades_again_after_its_rest`, `a_triple_that_is_once_late_for_its_trial_is_not_late_for_every_other` and
`a_sound_triple_that_is_late_for_its_trial_wastes_no_opening_of_the_balances`. Each was seen to fail without the fix.
