# K66: slots that slow machines refused needlessly

**Who found it.** The review of loose checks found the first part, and outside testing at 400 ms the second. No answer was wrong.

## A run that would end just before its deadline
**How it showed.** A run that would have ended 4.8 s after its close was given up at 4.76, and its slot was refused.

**Cause.** A run that has taken twice the usual time was given up once the next slot had only one and a half times that left. Less had failed before: to note the hung run raised the guess, and the next slot was then refused as too late.

**Fix.** A full crew's run now goes on until the next slot has nine eighths of the usual time. While one of the last three took four times the usual, a slot needs only the quickest of them, which is never more than the usual time was. So the slot behind a hung run is always tried.
A run of under 8/9 of a slot is thus never cut short. Slower machines still give up a hung run a little early, or the next slot would go with it.

**Cost.** The slot behind a run that hangs has an eighth to spare, and not a half. If that is not enough, it is lost too.

**Tests.** `a_run_that_would_end_just_before_its_deadline_keeps_its_slot` was expected to fail, and now passes. In the ledger's `one_slow_run_costs_at_most_its_own_slot` a run of 4.8 s had to lose its slot, and must now keep it.

**A wrong guess.** Never to cut a run short kept all three slow runs, but a hung one then cost two slots.

## Slots of 400 ms (not mended)
The simulator now has short slots. `short_slots.rs` strikes two nodes and a relay, then wipes a node beside one that drags, and cuts a validator off. There are 70 slots and a stock of 75, one draw each.

| a run's work, ms | a tape's or a proof's | refused | longest wait, s | stock at the end |
| ---: | ---: | ---: | ---: | ---: |
| 200 | 400 | 0 | 0.5 | 71 |
| 280 | 400 | 0 | 1.2 | 56 |
| 200 | 700 | 0 | 1.5, and rising | 24 |
| 280 | 700 | 1 | 2.2, and rising | 35 |

Where the machines can do a slot's work in a slot, the faults cost nothing. In the last two rows they cannot: waits go on rising after the faults have ended. The scheduler then spends half the stock to spare the runs, and after that makes a tape a slot again, so the queue grows.
That fits the real runs, which refused slots beside CI with tapes in stock, and none with idle cores. We found no rule that is wrong for short slots. To spend the other half too would put the refusals off, and leave three nodes nothing.

**Not looked into:** whether the program became worse between the two releases, and why relays twice forwarded nothing. Both need real processes on a quiet machine.
