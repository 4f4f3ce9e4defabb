# Turning the scheduler's rules off

**The problem.** The scheduler had 34 predicates, many for machines with no slack, and nobody knew which still mattered.
The first of two passes deleted one rule, and merged three into one. In the second, 49 of 70 rules changed some outcome when off, and none could be shown safe to delete.

## The first pass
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

## The second pass: 70 rules, each by itself
[These switches](scheduler-all-switches.patch) apply to commit 0f7c497d, and name the rules below. `OFF=a,b` turns rules off.

**The method.** Every rule on every test would take days. But a run is deterministic, so a rule that changes no decision in it cannot change it. With `FIRED=file`, the ledger makes each decision again without each rule that it asked about.
One survey thus says which tests each rule touches. It covered the staged ledger's 336 tests, the simulator's 51 of takeovers, liveness, keeping up and the reserve, 49 schedules with runs of 700 or 800 ms, and 8 priced sieges.
Each rule was then turned off in those that it touches, cheap ones first, until one failed or time ran out. That was 786 runs, and 85 minutes of a core in all. Each has one draw, so a failure may be only a change of timing.

**23 are needed in the simulator.** The figures are slots refused over all the runs of that rule, with it and without.

| without it | rules |
| --- | --- |
| a fault test fails | `overloaded` 20, 60; `time_needed` 11, 51; `excuse_limit` 0, 16; `alone` 7, 19; `fair_time` and `retry_time` 25, 35; `heed_overdue` 0, 8; `one_try` 1, 7; `backlog_waits` 10, 15; `late_triple` 2, 5; `ample_floor` 0, 3; `suspicion` 8, 10 |
| one fails, with at most one more slot refused | `no_spin`, `may_spend`, `strain_tapes`, `again`, `in_the_way`, `hears_others`, `noticed` |
| 18 draws of two saboteurs among five refuse 52 slots. The first nine refuse none with it | `take_over` |
| seed 89 refuses three slots, and not one | `final` |
| five draws of seed 249 refuse 4, 4, 0, 0 and 0, and not 1, 3, 1, 1 and 1. The test that they were written for passes in six draws | `rescuing`, `proof_tight` |

**23 more fail a test on the staged ledger,** mostly the one that was written for them: `ends_stall`, `only_crew`, `want_of_tapes`, `too_near`, `strain_joins`, `time_to_spare`, `haste`, `out_of_stock`, `last_opening`, `turns`, `hopeless`, `trial`, `starve`,
`trial_time`, `resting`, `sixth`, `only_larger`, `quit_of_three`, `late_blame`, `failed_since`, `outvoted`, `idle_spares` and `cut_short`. Some of those tests only restate their rule. `haste`, `time_to_spare` and `only_crew` are such, and saved no slot in the 6, 4 and 1 simulated tests that were run.

**24 failed nothing by themselves.** We tried to delete four, below. The other twenty stay for these reasons, which are arguments and not measurements.

| rule | simulated tests and seeds run, of those touched | why it stays |
| --- | ---: | --- |
| `doubtful`; `horizon` | 16 of 30; 8 of 14 | a stalled crew would hold a sheet or six proofs for a job's whole life. Most tests of attacks on the stock were not run. **The next to try,** as `only_crew` would go with them |
| `slow_crews` | 8 of 62 | the bound of 112 slots rests on it |
| `scarcer` | 24 of 64 | with a stock of 120, sheets would wait until all the tapes were made up. These plans have small stocks |
| `join_outside` | 13 of 19 | where makings always fill the window, nothing would be joined |
| `most` | 1 of 2 | [P56](bugs/P56-no-stock-after-a-storm.md)'s longer test was not run |
| `half_proofs`; `newest_tape` | 5 of 20; 9 of 108 | they save memory and an expansion |
| `strain_reserve`; `spare_search` | 7 of 64; 7 of 22 | they keep work that can wait off machines that are behind |
| `join_blocked`; `proof_retry` | 2 of 6; 6 of 18 | they get a result proved though two nodes obstruct |
| `holder` | 2 of 3 | in a split, the other side lacks the balances |
| `quit`; `excuse` | 1 of 4; 1 of 6 | too few runs to judge |
| `max_attempts`; `salvage_first`; `draw_last` | only staged tests touch them | a bound on the tapes that a slot burns; salvages before searches; no tape wasted in a rotation |
| `holds_turn`; `draw_low` | **nothing in the survey touches them** | a background proof cannot keep a triple from its permit; five nodes whose makings fail use the reserve. Each wants a test |

### The deletions that failed
[Four rules](scheduler-deletions.patch) seemed to be covered by others: `late_suspect`, `fresh`, `agreed` and `named_again`. Without all four, the 336 staged tests and 99 simulated ones passed. The two tests of two saboteurs among five did not. Each has 25 draws.

| without | draws that break the promise, of 50 |
| --- | --- |
| all four | four, with six slots refused in each |
| `late_suspect` and `fresh` | three of those |
| `named_again` | none |
| `fresh` | none |

**Our mistake** was to stop those two tests after 130 s in the survey, after nine or ten draws. So `late_suspect` and `agreed` seemed to touch no simulated run at all, and `fresh` one. The draws that fail are the 19th, 21st and 22nd.

- **`fresh` was deleted, and put back.** Triples whose members have all noticed a split are tried first, and it leaves out those that have stalled twice. We thought that their one try in a slot covered that.
  A review saw that they would be first in every slot. That try can take the whole deadline, and a sound triple then gets no time. `a_triple_that_keeps_stalling_gives_way_to_one_with_a_member_that_still_hears_five` fails without the rule.
- `late_suspect` stays, as those two tests then need it.
- `named_again` stays, though no test needs it. Without it, two of the ten pairs of saboteurs on the staged ledger hold up four triples, and not three.
- `agreed` stays. It was not tried alone, and may be why the fourth draw failed.

## Prices
| ms | run | proof | tape | sheet | expansion | disk | hop |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `Costs::MAIN_JOB` | 200 | 820 | 850 | 80 | 150 | 6 | 10 |
| `Costs::MEASURED`, at first | 170 | 930 | 600 | 50 | 150 | 6 | 9 |
| three runs of `proof_costs` | | 873, 880, 1,020 | 517, 544, 595 | 60, 57, 70 | 110 to 160 | | |
| `Costs::MEASURED` | 235 | 880 | 545 | 60 | 140 | 6 | 6 |

At first the run was from before it had 28 rounds, and the tape and proof were old figures, scaled. `proof_costs` had one thread of a busy Zen 5, and a native build.
The run, disk and hop are from the trace of 307b216e on 8-core machines, 2 ms apart. Its median run took 284 ms, of which the simulator adds about 30 for hops and 19 for the work beside it.
At these prices a calm plan waits 315 ms, where that venue waited 366. So the simulator is about 50 ms too quick, mostly outside the run.
`--main-job` has these prices, and no sweep has been run at them. Tests of faults keep `MAIN_JOB`, whose background work is dearer. A full crew's slot expands no tape, so `least_run_ms` leaves that out.

The simulator's expected failures on refusals were run at the measured prices (`PRICES` in the switches):

| issue | at its test's prices | at the measured ones |
| --- | --- | --- |
| K5, five nodes on a lossy network | about half the draws refuse a slot needlessly | none is refused in 16 draws |
| H2, a saboteur among three | some plans lose over two slots | none is refused in the first 82 of its 156 plans |
| O4, four fail soon after two are back | three do not finish | the same: eight slots are refused |
| K28, a run that would end just before its deadline | it loses its slot | none is refused in three plans. Such a run then ends sooner, so this shows no cure |

K11, K11c, P55 and the rest of H2 show on the staged ledger, where work is free. No slack mends those.
