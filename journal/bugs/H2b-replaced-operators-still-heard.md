# H2b: a takeover waited for the next seal while replaced operators were still heard

**How it showed.** Siege 719 at the main job's prices lost slots 2 to 4, where two are allowed. Its test passed at f2952bd, and then failed or passed with each change to the rules.

**Cause.** A member of a run says at once when it hears too few of its crew to finish. It counted two operators that had just lost their seats, and still sent heartbeats.
So when a fifth node was cut off nobody spoke, and the triple started at the next seal, nearly a second late. The fault is older than f2952bd. The seed met it only when the operators left just after a run was opened.

**A guess that was wrong.** Since 5a8f6ea a triple's job waited longer when only one member had complained. With the old wait the siege loses the same three slots.

**Fix.** A member counts only those of its crew that the ledger counts on (`node/src/heartbeats.rs`). It costs nothing in a healthy slot.

**Tests.** `a_triple_takes_over_at_once_though_replaced_operators_are_still_heard`, and the first case, `a_saboteur_among_three_costs_no_more_than_it_may`, with the plan and the check that it had.
That siege now loses two slots at the takeover. It refuses eight in all, as before: its stock of 12 runs out, since the failed attempts burn tapes and four nodes make none.
