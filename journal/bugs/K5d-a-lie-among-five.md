# K5d: a lie among just five held its run for two slots

**How it showed.** With two nodes down and a liar among the rest, machines at full-size prices refused three slots. It was first seen in `simulate --costs 89` at f2952bd, which draws another run now, and breaks no promise with or without the fix.

**Cause.** Five shares of which one is wrong decide nothing. The honest members had everybody's shares, and still sat out their whole allowance before they said so. The triple that followed had too little time.

**Fix.** A member of a full crew that has had every member's shares for a quarter of a slot, and cannot go on, reports a stall (`is_deadlocked` in `mpc/src/engine/blame.rs`, and `node/src/jobs/waits.rs`).
It waits that long because a liar may have told three others the truth, and it could then follow them. It works on after the report, and the lie is looked into as before.

**Cost.** None in a healthy slot. A liar that deceives one member while the rest are slow can end a run of five, as it always could by giving up. One that signs a wrong header and keeps its shares back still holds the run for the whole allowance, like any node that is silent.

**Test.** `a_lie_among_just_five_is_reported_at_once_and_a_triple_serves_its_slot`. Its plan refused three slots without the fix, and none with it.

**Since C4 made runs longer** that plan refused slot 8, so `a_lie_among_just_five_is_reported_at_once_and_costs_no_slot` was for a time expected to fail, as a case of [K5](K5-machines-with-no-slack.md). The triple still takes over in 342 ms.
But it starts a run only every 1.3 s, and its first two attempts take 4.0 and 3.8 s as they share their machines. By that measure slot 8 has too little time, though slot 9 then takes 2.4 s. Three fixes failed, as each still refused slot 8:
to go by the shortest of the last three attempts; to go by a full crew's run and the shortest proof; and to make only one tape at a time while the triple is late.
It passes again under later rules, and is no longer marked. It is not known whether [H2e](H2e-a-triple-that-is-behind.md)'s fix did that, or only another draw.

**Left.** Under later rules `--costs 89` showed it again: a two-faced node deceives one member, which reports that only after the run has been cut. That seed now draws another run, and passes, so no test shows this.
