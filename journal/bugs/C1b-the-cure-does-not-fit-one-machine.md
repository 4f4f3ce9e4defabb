# C1b: with the cure for ties, a full-size venue refuses slots on one machine

**Open in part.** No fix was tried at first, as the leak was the worse bug. With [a smaller circuit](../a-cheaper-circuit.md) no slot is refused, but [the slowest 1% still misses its target](../one-full-machine.md).

**How it showed.** With 40,000 traders and 250 orders a slot, and every process on one 32-core machine, 5 to 11 of 30 slots were refused at 33379b3, 4 to 6 at 60905de, and none at f2952bd. [This entry](../the-cost-of-the-first-fixes.md) has the runs.

**Cause.** The cures for [C1](C1-ties-name-a-trader.md), [C2](C2-busy-names-a-trader.md) and [C4](C4-ties-name-a-maker.md) take a run from 32 rounds to 41, and from 4.1 million words to 6.8. That machine had no time to spare.

**Test.** `the_full_size_run_is_no_larger_than_when_a_whole_venue_kept_up_on_one_machine` is expected to fail. It shows the cause, and not the refusals, which need the whole machine for minutes.

**At 100,000 traders** on separate machines, one slow host holds up the makings. [A ceiling on jobs](../a-ceiling-on-jobs.md) bounds what that costs, and `genesis` names 1,200 ms. One-second slots are still refused.
