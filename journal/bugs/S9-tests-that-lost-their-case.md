# S9: tests that passed without reaching their case

**The problem.** Simulated clients came to find their own leads, and runs got shorter. That moved nearly every fault test's timing, and few tests said what had to happen in them.
We read all of `crates/sim/tests/venue`, and gave `assert_arose` to those whose case hangs on timing. `situations.rs` has what they share. No test then showed a fault of the system, but four had lost their case, or never had it.

| test | what did not happen | what was added beside the old plan |
| --- | --- | --- |
| `a_trader_with_secrets_that_crashes_...` | it died before it sent, so no order was in flight | fixed leads |
| `a_liar_keeps_to_the_truth_...` | the stock ran out before the liar's slots, so no run of those was played again | a larger stock, and a wrong vote that has a whole run played again |
| `no_result_is_lost_when_everything_loses_power` | a run takes 38 ms and the cuts were 60 apart, so none fell in a run | cuts in mid-run, and just before and after the verdict |
| `two_disjoint_triples_never_yield_two_results` | only one triple was ever given a slot | the first loses the ledger in mid-run, and the other takes that slot. We did not see all six sign |

Tests whose faults are certain, such as wrong clocks and long outages, were left as they were. Those of floods and garbled messages still show no trace of their adversary.

**Forged gates.** `a_buyer_cannot_overdraw` and `an_order_cannot_be_filled_past_its_limit` had come to forge a whole stage, where they had forged its last gate. So any of the stage's rules could catch the cheat.
They also try each gate alone now, and each that is enough for the cheat must be refused. Naming one gate would break again with the next change to the circuit.

**A restart on saturated cores** (P35, P43) is a limit and no bug: a daemon cannot be cleared while it does not run. `a_life_that_is_starved_as_it_starts_...` pauses one at twelve moments and lengths, and it is served in the fifth slot after it runs again.
A pause stands in for the saturation. What the process does before its client starts is not in it.

**The longer allowance of distant nodes** had no test, as a toy making takes only 1.9 s at 74 ms. One member on a slow link draws it out without slowing the runs. `a_making_of_over_three_slots_is_called_stalled_...` fails without the rule.

**The largest venues of format 1** may have no successor, which must keep their room for traders. This is the most room at which files fit in a message and each round of a making in a header. It was found by bisection on each circuit's counts, which are not monotonic, and no such venue was run.

| assets, makers, peak | 5c40f285 | today |
| --- | ---: | ---: |
| 32, 120, 500 | 254,000 | 330,000 |
| 1, 120, 500 | 834,000 | 914,000 |
| 32, 120, 1 | 398,000 | 290,000 |
| 1, 2, 1 | 714,000 | 638,000 |

So the gap is at tiny peaks. A higher peak closes part of it, and beyond that only the last resort gives the balances. It has no test.
