# maker 2: the guard let a jump of over 900 bps through

**Found by** outside testing of a maker's daemon. It bought 1,000 lots after a jump that came while no rule stood, across a gap, or during a restart. It also took a slow drift with no rule for a jump.

**Cause.** The window had only the references that packets were priced on under a rule, and dropped the one from before a gap after one slot.

**Fix.** `maker/guard.rs`. Every slot's reference goes in, announced or read later, in the order of the slots. Each stands until the next, so the one before a gap counts for 60 slots after it.
That alone would forget a jump after a minute with no rule, which the old code caught. So the widest move since a rule with fills last stood is stored, and the next rule judges it. Older records lack that field, and open as they are.

**Tests.** Three in `maker/tests/bounds.rs`, which failed before the fix. `a_restart_changes_nothing_in_what_the_guard_compares_with` had verdicts whose references contradicted the announced ones. They now agree, and its assertions are the same.

**Cost.** Up to 60 references are stored for assets with no rule too. Slots that only an archive has are judged as one gap.
