# Silence is one gap, counted in beats

**The problem.** A node that is paused for 3 seconds looks like one that withholds. The tolerance is 10 slots, and no
honest node may be slashed for less, whatever the ledger and the clocks do.

These were weighed on paper. Only the last in each pair was built.

**What is owed.** The first design has a node owe a receipt for every slot. Then one receipt that is lost on the way is
silence, ten slots later, from a node that has answered ever since. Now any later receipt ends the gap. A node that wakes needs one message, however long it slept.

**What is counted.** "At most one seal for each slot's length" could mean a full second since the last one counted. But
seals jitter, and one that comes 990 ms after the last would not count, so a real gap could run to twice the tolerance.
A seal now counts if it is the first in its slot of the schedule.

That has a price. The first and last beats of a gap can be anywhere in their slots, so 11 beats may span only just over
9 seconds. The rule waits for the twelfth. The model in `crates/ledger/src/models/silence.rs` lets the ledger seal at
any moment, in bursts or not at all, for 7 slots with a tolerance of 2. In all its states nobody is slashed within
the tolerance, and with the rule one beat stricter it finds a node that is.

## The second design: debts
The first rules did harm that no test looked for. Five nodes that were cut off for 105 s lost a tenth for each tolerance, were all ejected, and every
balance was frozen for good. A receipt that was a slot late counted as an absence, so a slow link cost a tenth every five minutes. The simulator's longest
fault had been 18 s.

**One rule in place of three.** Gaps, unanswered demands and calls to account each had their own clock and their own fine, and a fine forgave the demand. Now
all are *debts*, and a node is silent while any is overdue. So a dead node that also owes an answer pays once. A node that ignores a call stays silent
until it answers, and pays at the same rate as a dead one.

| choice | taken | the other way |
| --- | --- | --- |
| who is "heard" | three receipts in the seal | Counting late receipts too would fine the rest a little sooner, but the evidence would no longer be just the seals |
| an outage in the middle of a gap | pauses the count | Starting it again would let one corrupt node among three shield every silent one, by missing one seal in ten |
| when the second tenth falls | six minutes after the first | At six minutes of gap, a node that was down for 355 s and took six to start would pay twice |
| how many calls a node may owe | any number, and no new ones once it is silent | With one at a time, a node that gives up on every run could answer slowly, and be absent from one slot in eleven |

**What is an absence.** Only an excuse: an away notice, or "I have none". The first draft charged an away notice with the gap and the last sealed slot. A test
that spaced the notices then showed that one in every second slot, with no receipt ever, came to exactly half, and was free. It is now charged with the very slots
that it excuses.

**What was dropped.** Demands in open jobs, which only an adversary made. Demands in a full crew's failed run, to which "I have none" had to be free. The limit of 32
demands a node, and the two rules for whom to call to account: it is now every member that said nothing. `simulator.md` says why a finished run may be demanded.

**What it gives up.** A node that is always a second late, or says that it hears nobody, does no work and pays nothing. It looks just like one on a bad link.
A full crew names such a node all the same, so without the second exemption two nodes that were split off would have been fined after five minutes.

## One outage, fined twice
Three drawn sieges (640, 1262 and 2654) fined a node twice for one partition. A validator had been on its side for a few seconds, and brought back an old receipt. That
left no overdue debt, so the silence ended, and the rest of the same outage was a new one. To be heard a little cost more than not to be heard at all. Now a silence
ends only at a beat at which the node owes no receipt. One fine in any six minutes would have been simpler, but would make a second, separate gap free.

## Five tolerances, always
Fines at twelve beats needed three kinds of break, a grace that each of them gave, a bit in every receipt, and a node that stayed out of the seals so as not to lose that grace. Honest nodes were still fined
in three ways: [a late link](bugs/K2b-a-link-that-is-seven-seconds-late.md), [a slow disk](bugs/O6d-a-start-on-a-slow-disk.md) and [a slow call](bugs/K2-a-slow-link-after-an-outage.md). All have one cause. The ledger
counts the gap that *it* sees, which is the node's own and then a back-off, a start or a handshake, and it allowed two beats for those.

| option | mends | costs |
| --- | --- | --- |
| the node sends notices by its own clock | nothing. On a bare TCP link that turned 7 s late, words written every 100 ms were up to 13.9 s old on arrival | |
| two tolerances and two beats | the late link only. With the threshold doubled, the real program took 9.5 s of delay unfined | all the special cases stay |
| **five tolerances and two beats, always** (taken) | all three: a gap of one tolerance, and four trips of one each | a dead node pays after 52 s, and not 12. A shirker gains nothing that away notices did not give it |

**One case is kept:** skipped slots start the count of a gap again. Without it an honest node whose call is cut short by one outage after another would be fined, which it was not before. An outage does not end a silence that is
overdue already, or a dead operator that is replaced within a minute of one would keep its bond. Seals with under three receipts still only pause the count, for the reason in the table above.

**What else hung on the twelve beats.**

| | now | why |
| --- | --- | --- |
| an unanswered call | falls due at 52 too | One rule. A shirker must now miss one seal in 52, and not in 12, to have its calls lapse, and they are absences all the same. One that shirks a rotation too drops out of the seals before its call is due, which a test of ours had relied on not happening |
| an operator that is replaced | loses the rest only if it is 52 beats silent | A late node would otherwise lose everything |
| an evidence file | needs 51 seals over 50 s | It must show what the rule asks |
| resting, and the lock on a bond | sixty tolerances, as before | Neither measures a delay. A late node is in no seal, so it cannot be fined for not resting |
| away notices every half tolerance, and the alarm at a third | as before | They are the node's own margin |

**Tests that would have become empty.** The node's bench asked only for no fine, and its runs are shorter than 52 beats. It now also asks that no debt is twelve slots old. Drawn schedules with a long silence take a tolerance of
two, so they are fined at the twelfth beat as before and run no longer. The model of silence keeps its four beats, as seven would be too many states: the rules now take the number of beats, and not the terms.

### A second reading of the changed tests
Every test that demanded a fine at 12 beats demands one at 52, or at 12 with a tolerance of two, and is as exact. What had become weaker was elsewhere:

| weaker | mended by |
| --- | --- |
| Simulated runs of under 52 beats could not show a wrong fine. That is nearly all of them, the sweeps too | A promise that no debt is two beats older than the tolerance, unless the node's gap was that long. It holds at the usual tolerance, and the tests of flickering, late and split nodes ask for it at theirs |
| Sieges last some 30 s, so their shirkers and dead nodes were not asked to pay | The converse: such a silence must show as a debt of twelve beats. Each has a planted test |
| The test of a node that is 7 s late ended after 26 slots | 66 slots |
| Three of the ledger's tests of epochs, and one flood, ended before a fine could come | 40 slots more |
| `check.py` allowed a fine for any gap of ten slots | 42, as `scripts/outside` has it |
| The shirker across a rotation had a stock of 14, and not 4 | 4 again, and the usual tolerance |

**Can a shirker escape across a rotation?** Not by shirking it. With a stock of 4 it shirked two rotations, stayed in every seal, and was fined at slot 19 with a tolerance of two and at slot 59 with ten. So the failure that led to the larger stock
is gone. We suppose that [the keys left on the ledger](bugs/R2-no-share-after-a-rotation.md) cured it, and did not bisect. A shirker that leaves one seal in 52 on purpose does have its calls lapse, as it did with one in 12.

**Still weaker.** The short scenarios of `scripts/outside` cannot show a node that is unheard for between 12 and 52 beats. And a slow node is [no longer spared](bugs/K2-a-slow-link-after-an-outage.md) however often the validators restart.
