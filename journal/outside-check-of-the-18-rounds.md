# The outside check of the 18 rounds

The circuit now clears makers one result later, and relays come and go by decree. A model that had written none of this checked it from outside, as [before](outside-checks.md).

**The program** was a release build of 17ad9113. Later commits, among them ad7dbb85 and 93b53dad, were not checked.
Each run had five cores and one-second slots, and ran once. A whole CI run shared those cores: in the runs with daemons they were 0% to 2% idle at the median. So no time here is a benchmark.

**No run had a wrong fill, balance, verdict or fine, or lost a placed order.** Four of the twelve finished runs failed their checks all the same. [The failures](#the-failures) are a slow start, a stock that ran out twice, late answers in an outage, and two checks that are out of date.

## What is promised

| promise | where | what was seen |
| --- | --- | --- |
| A maker's reports are the traders' fills, each once | P2, P42 | held: 2,687 fills and 2,214 reports, on real daemons |
| The next result tells of a fill, and a refused slot only puts that off | market.md | held: each `told_in` was the next result, up to eight slots on |
| Balances, exports, viewing keys and the last resort agree | P32, P34, P53, P82, P104 | held, for all eleven accounts |
| A new daemon learns its balances in two more slots than there are assets | P32 | **failed** once no relay of the genesis file is left (A) |
| A maker's withdrawal takes two results, and its verdict tells of the balance before the first | market.md, P48, P193 | held for nine, two of them not covered. The closest left 407 lots, so the very edge was not tried |
| A cap is never exceeded | P44 | held, but loosely: the fullest window had 924 of 1,200 lots |
| A pull outlasts a restart, a restore and a new rule. A short maker trades its smaller bands | P106, P107 | held. The scenario is out of date (C) |
| After a false proof nobody is paid, and the last resort has the fills that no maker was told | P50, P161 | held |
| A lone triple's result outlasts its disks | P94 | held |
| Two nodes, a validator and a relay may fail at no cost | P54 | held |
| After an outage trading resumes, and in the end there is no alarm | P56, P67 | trading resumed each time. **The stock ran out** in two runs (B) |
| An answer comes within the deadline and two slots | P26 | held, but for five nodes that stop at a verdict, which is known (D) |
| Traders move within 96 slots of a decree, and a placed order is not missed | operating.md, P24 | held |
| Traffic is the same with orders and without | P6 | held, for counts and sizes |
| Only the guilty pay, on evidence | P7, P8, P11, P12 | held |

## Runs with real daemons
These used `scripts/blackbox.py --heavy --no-plants`, seed 1: eight traders who order in every slot, three makers and a custodian. The scenarios but `capped` were written for this check, and are not kept.
Beside the script's own checks, each account's `fills --csv` and its viewing key's rows in `audit` were held against what its daemon had said, and each maker's verdict against its fills.

| run | faults | fills | result |
| --- | --- | --- | --- |
| clearing | Four traders over FIX. Two nodes wiped, paused or killed, then four down, five paused, and all seven killed. Makers killed, restored or wiped five times, four of them with fills still untold. Three rotations, four makers' withdrawals, ten slots refused in the outages | 557 | pass |
| moving | Two relays added, and both of the genesis file retired and stopped. Meanwhile each of the four killed, paused or stuttering in turn. Two validators paused for 7 s, and two stuttering for 10 s. Daemons killed and wiped | 821 | **fail:** A. All eleven daemons had moved 53 s after the last decree |
| withdrawing | Two rounds of `pulls`, with a restore and a power cut. The best maker then withdraws more than it holds, and nearly all, while it quotes. Five nodes paused for 7 s during the last withdrawal | 974 | **fail:** B and C |
| `capped --seconds 35 --stock 24` | The capped maker loses its power, and stutters twice. Two validators are paused twice | 335 | **fail:** B |

## Other runs
The replays had 500 traders, 8 makers and 4 assets. `audit` verified each record, with the proofs that the recorder keeps. `check.py` judged each, and `check_faults.py` those with faults.

| run | result |
| --- | --- |
| `--own-connections --relays 3 --add-relay 3 --retire-relay 2@6`, 115 slots. One relay paused for 6 slots, and another killed for 45 | pass: no slot refused, the slowest answer in 658 ms. **417 of 57,500 packets were missed,** and with them 12 orders, none placed. Those were in slots 67, 76, 82 and 91, where no fault began. The killed relay came back in slot 80, and traders were still moving. There was no control, so load and the moves are not told apart |
| `--faults liars`, 30 slots | pass: the liar and the equivocator lost their bonds, and nobody else anything |
| 30 orders a slot, and none, 20 slots each | both pass, and so does `--same-traffic` |
| `--faults two-down`, 60 slots | pass: nothing refused, missed or fined |
| five nodes paused for 7 slots, stock 30, 60 slots | **fail:** D and E |
| `collusion.py false-proof` | pass: three signers lost their bonds. The last resort named three untold fills, which were the traders' |
| `money/state_of_a_triple.py` | pass |

Three more have no verdict. A calm run that tried the rig, on a build from before the relays' changes, ran out of time in its audit. A first start of `clearing` was stopped after 16 s, to speed up the rig. `money/last_resort_loses_a_fill.py` was stopped after 13 s, for want of time.

## The failures
**A. An empty daemon is slow to find the relays, once the first ones are gone.** It calls those of the genesis file for 5 s, as emergencies.md says, and only then asks the validators. It had a link after 6 to 7 s.
So all eleven wiped daemons still gave null balances 10 s after their start, and one that was wiped earlier took 8 s to send again. P32 and P35 do not allow for that. Daemons that kept `data/` sent again within 3 s. Retiring relays makes this a usual state of a venue.

**B. The stock ran out, and the cause is not known.** In `withdrawing` it was 27 until just before the five nodes' pause, was 0 some 50 s later, and stayed there for the last 50 s. Makings of tapes stalled again and again, and four slots were refused with no fault in force.
In `capped`, where no node was struck, it fell to 0 as well, and no slot was refused for it. Both ended with `StockLow`.
P56 and P67 are known to break on saturated cores, and these were. The same pause left no alarm in `clearing`, and in the replay, on a quieter machine, no later slot was refused. But there was no control with the last release under the same load, so it is not shown that this circuit is no worse.

**C. The scenario `pulls` is out of date.** It expects a maker whose `data/` was restored to stay halted. That was so in 59b94395. Since before 30d380a8, making.md says that pulls outlast a restore, and that only a lost streamed rule halts.
The maker kept its pull of ACME and quoted the other assets, and the check reported six fills "while its daemon was away". Its successor should end the absence at the daemon's start, and keep `pulls_hold`.

**D. Five nodes that stop at a verdict delay its answers.** The 20 orders of the slot before the pause were answered after up to 7.2 s, where 7 s is allowed. P26 is already marked as broken for this.

**E. `check.py` takes every refused order for a refused slot.** The slot after that pause had too few packets. Such a slot is now run all the same while makers have yet to be told (`is_of_no_use`), so it has a result, and its orders are refused, as operating.md says.
The check reported 20 orders that "disagree with the ledger on refusal". It needs the record to say which results were below the floor.

## Not reached
- A control with no fault on 17ad9113 with real daemons, and any run of the last release. The two replays with no fault passed.
- Real daemons beside simulated load in one venue, the Python client, and desks' limits.
- A succession, or a successor that tells again of a void fill. The fault that 93b53dad mends lies there.
- A maker's new key, a daemon whose whole folder is a copy, standbys, and a cap that is reached.
- `Unannounced` as such. While validators were paused, 17 orders of `capped` ended `missed`, none of them placed. The record does not say whether late references held any back.
- The time that kept keys save a restarted node, lossy or narrow links, hostile relays, P102's 200 ms, and the timing of traffic.
- The other two ways of `collusion.py`, and the other money scripts.
- The planted breaches, which show that the checks can fail.
