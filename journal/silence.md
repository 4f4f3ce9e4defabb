# Silence is one gap, counted in beats

**The problem.** A node that is paused for 3 seconds looks like one that withholds. The tolerance is 10 slots, and no
honest node may be slashed for less, whatever the ledger and the clocks do.

These were weighed on paper. Only the last in each pair was built.

**What is owed.** The first design has a node owe a receipt for every slot. Then one receipt that is lost on the way is
silence, ten slots later, from a node that has answered ever since. Now any later receipt ends the gap, and the slots
that it skipped count as absences. A node that wakes needs one message, however long it slept.

**What is counted.** "At most one seal for each slot's length" could mean a full second since the last one counted. But
seals jitter, and one that comes 990 ms after the last would not count, so a real gap could run to twice the tolerance.
A seal now counts if it is the first in its slot of the schedule.

That has a price. The first and last beats of a gap can be anywhere in their slots, so 11 beats may span only just over
9 seconds. The rule waits for the twelfth. The model in `crates/ledger/src/models/silence.rs` lets the ledger seal at
any moment, in bursts or not at all, for 7 slots with a tolerance of 2. In its 3,347,670 states nobody is slashed within
the tolerance, and with the rule one beat stricter it finds a node that is.

**What is an absence.** A receipt that misses its seal by 20 ms is not one. If it were, a node that is always a little
slower than the rest would lose a tenth of its bond every five minutes. It is one only if it has still not come at the
next beat.

**Demands.** An accused node may answer that it no longer has the message, at the cost of an absence, and at first no demand
stood against a job that succeeded. Otherwise two corrupt nodes could demand the last round of every run from whoever
was slowest, and drive it past 300 absences. That let a node give receipts and never compute, so a full crew's run can now
be demanded for three slots after it has succeeded. `simulator.md` says why that is safe.
