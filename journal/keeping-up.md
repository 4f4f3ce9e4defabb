# Keeping up under faults

**The problem.** At 40,000 traders, `two-down`, `liars` and `three-left` each refused about 40% of slots (15aa36b). A run took most of
a slot, and the rules added to every cycle: a trip through the ledger, or for a triple its whole proof. Faster runs are one cure. This is
the other: rules that keep up when there is little slack, as there will be again at the next size.

The simulator's market is too small to take any time, so we gave it costs (`sim/src/costs.rs`). A run costs 600 ms alone and about a slot beside
the usual work, which is what we had seen. The model is coarse and its weights are guesses, so read the table for its shape. It is the plans of
`keeping_up.rs`, one seed each, with a stock of 24. The old rules are 2b0bd18, and the new 6f7c0b1. Other work landed between the two.

| plan | slots | old: refused, longest wait | new |
| --- | ---: | --- | --- |
| healthy | 20 | 0, 2,212 ms | 0, 1,151 ms |
| three left for 17 slots | 26 | 8, 4,512 ms | 0, 3,760 ms, falling to 2,003 |
| two down, twice | 45 | 2, 4,719 ms | 0, 1,662 ms |
| two ejected | 50 | 0, 3,239 ms and rising | 0, 1,989 ms |
| one run of 3 s | 16 | 1, the slot after it | 0 |
| one run that hangs | 16 | 3 | 1 |

## A chain of attempts
**A triple runs on its own candidate** while that is proved. Against the traps:
1. *Two transcripts.* Each attempt still has its own tape. The parent's words are the ones that all three signed.
2. *Openings.* A spoilt state is an error on a wire, and opened words are uniform whatever errors came before.
3. *Outcomes.* Nonces wait for the verdict, and a verdict for all those before it. A later candidate can be proved first, and its proof is
   then true of a state that may be false. So that proof is held, and is not announced.
4. *Seeds.* An abandoned tape was assigned, so it is never void.
5. *Columns.* One failure costs each sheet at most one opening, as it did. A held proof that is abandoned no longer counts as served.

An honest share on a spoilt state is still a right share, so it convicts nobody. An abandoned attempt ends as a failed job, so it can still be
reported spoilt. It is always the same triple, so a conflict names the right nodes. An abandoned attempt counts as its slot's try, or a
liar among three could burn four tapes a slot. The sim's `liar` is found out within the run and never spoils a state, so `tampered` was written to.

**A full crew's next run is opened early**, before the state that it starts from has a hash. We had meant to start it on five votes. That is not
needed: a full crew's words are right, so one node's own result is the result. **Triples do not do this.** A liar could spoil the second run and keep back its vote on
the first, and an inquiry would then have no state to start from. They pay one trip through the ledger in each cycle.

## What the costs showed
Each of these was in the real node, and none had shown on a market that takes no time.
- **A prover threw its tape away.** With runs back to back a proof waits for the hush, and a tape that no pass asks for is dropped. Expanding
  it again slowed the runs further, and 15 results were unproved within 20 healthy slots.
- **An inquiry never started**, for the same reason: its tape took longer to expand than the time between two hushes. The liar kept its bond.
- **After `two-down`, every proof went to one triple**, the only one that had never been down, and would have for 512 slots. That is just the load that
  [sharing them out](holding-full-size.md) was to prevent. A first try now heeds only recent conflicts. A second still heeds them all.
- **After a fault each new tape goes first**, as all seven made it, and pushed out one that had been expanded already. The wait rose 80 ms a slot.

Two more came from reading, and no test shows them, as fetches cost nothing in the model. A fetch asked the next peer after 400 ms, however long the
tape, so a busy node could be sent it six times. And a wiped node fetched its whole stock in the midst of runs.

## The pace
The old rule expected each attempt to take as long as the last, so one slow run had the next slots refused. Now it is the middle of the last
three. That was not enough: after a run has hung until its deadline, the next slot has under a second. So a run that has taken twice the usual time is given
up while the next slot still has one and a half times it. One and a quarter failed, because noting the hung run raises the guess. The price is that a run that would have
ended in its last few hundred milliseconds is lost in place of the next. With runs of 1.25 s, at most 6 slots of 40 are refused and no attempt is wasted.

**Our own mistake.** Halving the stock while runs are behind at first applied to a new epoch too, which then never reached its opening level. Two of
40 schedules with costs found that.

**A triple that is too slow.** We replayed `three-left` with 4,000 traders and 300 ms slots on a machine that was twice oversubscribed, so that a run took
longer than a slot. The record verified, but 47 of 60 slots were refused, and in the log one candidate after another missed its deadline while the next run took the cores. So a
triple whose attempts keep being cut off now takes one at a time, and a proof yields only if there is a run behind it.

## What is left
- One paused node still ends every making that is under way. They now come back one a slot, and the stock pays.
- A venue with no slack at all stays at half its stock, and does not join what was missed.
- A full crew waits for a triple's candidates to be proved before it takes over, which is one proof's time.
