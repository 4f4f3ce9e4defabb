# Turning the scheduler's rules off

**The problem.** The scheduler had 34 predicates, many for machines with no slack, and nobody knew which still mattered.

[One build](scheduler-switches.patch), on the commit "Keep a reserve of spare sheets and tapes that no outage uses up", has a switch for 17 rules. The simulator's tests take an hour of processor time, so we did not turn each off alone.
Thirteen were turned off together for the 45 tests of takeovers, liveness and keeping up, of which three failed. Eight of those were off for 44 priced schedules with runs of 700 or 800 ms, which refused 69 slots against 70, with [K5e's fixes](bugs/K5e-two-seeds-that-got-worse.md) on. Seven were then turned off singly, on seeds 64 and 89.

| rule | without it | |
| --- | --- | --- |
| no background work in a rescue; none while handing back; no search beside a late triple | | **replaced** by one rule for any late triple |
| a retry that is in the next slot's way is refused | nothing changed | **deleted** |
| eight joins in haste | three could use 5 slots of 24, twelve slots after two came back, and not half. But at full size the eight made runs miss their slots | **its constant is gone.** It has the opening's limit, so there is no haste above 10,000 traders |
| `named_again` | draw 2701 of two saboteurs among five lost four slots, and not one | kept |
| `is_proof_tight` | nothing changed, and we deleted it. With runs of 28 rounds, three of seven draws of seed 249 then lost four slots in a row | put back |
| one join outside the window | seed 89 lost one more slot | kept |
| `with_a_sixth`; no spare tapes for an epoch that is running out | nothing changed | kept. Each answers a fault that real processes showed |
| `SLOW_CREWS_WINDOW` | nothing changed | kept. The bound of 112 slots rests on it, and no test is that long |
| three proofs at once while behind | nothing changed | kept. A proof holds 0.8 GB, and the simulator prices no memory |
| a triple whose proofs miss their deadlines does not run ahead | nothing changed | kept. No plan has machines so slow |
| the smaller window in overload; spending half the stock; a sheet made again; suspecting the outvoted | not run | kept |

**The lesson** is `is_proof_tight`'s: a rule that changes nothing in fifty runs can matter in the next, as each guards a corner that few draws reach.

**One window for everything** was not built. Trials at full size with at most four makings, or with a bound on jobs in the node, both made things worse: a slow crew's jobs then keep a sound crew's out.

## Prices
| ms | run | proof | tape | sheet | disk | hop |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `Costs::MAIN_JOB` | 200 | 820 | 850 | 80 | 6 | 10 |
| `Costs::MEASURED` | 170 | 930 | 600 | 50 | 6 | 9 |

The run, disk and hop are medians from the trace of a healthy venue on 8-core machines, before runs had 28 rounds. The sheet is from [the price of a word](what-a-word-costs.md). The tape and proof are the old ones, scaled by what [one proof a slot](one-proof-a-slot.md) changed, and were not timed afresh.
`--main-job` has the new prices. Tests of faults keep the old, which leave less to spare. A full crew's slot no longer expands a tape, so `least_run_ms` leaves that out, and excuses fewer refusals.
