# The last outside check

A model that had written none of the product recorded what real clients sent and got back while servers failed, and held that against [the promises](../docs/promises.md). It fixed nothing, and read code only to explain a failure.
It first tried what [the last check](outside-check-of-the-early-start.md#not-reached) had not reached, on 0a8a63e5.

**It found one loss:** a maker lacked its last fills after a succession ([A](#the-failures)). No run had a wrong price, balance or fine.

Every program was a release build, and every venue was tiny. Each had three to seven cores to itself, and one-second slots unless a row says otherwise. All but `pulls` and the reported faults ran behind `scripts/wan 20`. No time here is a benchmark.

## The tools
This time they are kept, so every run but the reported faults can be repeated. All used seed 1.

| script | what it checks |
| --- | --- |
| `scripts/fault_plans.py PROGRAM PLAN FOLDER` | A replay with own links, and eight orders a slot, by `check.py`, `check_faults.py` and `audit`. The recorder keeps only the last proofs, so `audit` verifies about ten results |
| `scripts/crossings/crossings.py PROGRAM STORY FOLDER` | Six traders' and three makers' daemons, at a venue with panels. Four traders order in every slot by Python, one works blocks by Python, and one by FIX. What each was told is held against its history, its stream, its export, the makers' exports, the balances, the last resort and an audit of the whole archive |
| `scripts/blackbox.py` | [as before](outside-checks.md) |

Every order of a crossing has a limit of its own, so a fill shows whose it was though a restore has lost its id. No breach is planted in a crossing's record. Its checks were seen to fail only in runs 3, 4, 6 and 12.

## The first part, on 0a8a63e5
| run | what | cores, and how idle | result |
| --- | --- | --- | --- |
| 1 | `short`: 400 ms slots, and twelve faults that begin at 95% of a slot | 7, 13% | pass: no slot refused, no packet missed, the slowest answer in 1,413 ms |
| 2 | `short-liars`: a lie in a making and one in a run, at 400 ms, and 42 stalls of traders | 7, 33% | pass: both bonds taken, no slot refused, 1 packet of 15,000 missed |
| 3 | `lifetime`: a listing, slow disks, restores in mid-block, a trader's copy, a node's standby, a succession | 4, 12 to 30% | **fail:** A. The script stopped there, so its books were not checked |
| 4 | `hours`: while closed, a rotation, a listing, a wipe, restores and a succession | 3, 1 to 30% | **fail:** D, twice. Its books were right, for 454 fills |
| 5 | `reserve`, on four cores | 4, 5% | **fail:** B. It was stopped before its outage |
| 6 | `unread`: a succession and little else, at 1,500 ms | 3 | **fail:** A, and D |
| 7 | `reserve`: a wipe and a slow disk while a deep reserve fills. Those two nodes and one more then trade alone for 173 s | 7, 45% | pass: 1,869 fills, none refused. 190 of 200 tapes were made. It served every slot for 120, and then one in 8. Restored daemons traded again in 32 s |
| 9 | `late-crowd`: panels, a rotation every 25 slots, 46 stalls of traders, and faults of three nodes | 4, 32% | pass: no slot refused, no packet missed |
| 10 | `liars`: a wrong share and two receipts, from just before a close | 4, 37% | pass: both bonds taken, no slot refused |
| 11 | `three-alone`: a wipe beside a slow node, and 50 slots later those two and one more alone | 4, 32% | pass: no slot refused |
| 12 | `collapse`: a panel drops a maker, an asset is delisted, all is killed, and a successor follows | 4 | **fail:** C, and D. Both sides agreed on all 544 fills, with two results unproved and one unreleased |
| 14 | `blackbox.py --scenario pulls --seconds 100` | 7, 53% | **pass, for the first time:** 488 fills, and every planted breach noticed |

### On the way to the final code
555dad3a was a trial merge with the smaller circuit and a run's fewer threads. 5ee0424e also has rolls, a validator that stands aside, and the fix of A. The replays had 200 traders, as rolls need over 128 accounts.

| run | commit | what | result |
| --- | --- | --- | --- |
| 15 to 17 | 555dad3a | `slow-validator`, `short`, and `short-three`: three nodes alone at 400 ms | pass, with no slot refused. `short` missed 4 packets of 36,000, none with an order. A takeover at 400 ms made the slowest answer 2,797 ms, of the 3,600 allowed |
| 18, 19 | 555dad3a | `collapse`, `morning` | stopped as they began, for the later program |
| 20 | 5ee0424e | `morning`: a closed venue opens just after a wipe, and two more nodes fail | pass: 349 fills, none refused |
| 21 | 5ee0424e | `slow-validator`: one is frozen for half of the time, and each other fails in turn | pass: no slot refused, the slowest answer in 569 ms. It stood aside three times |
| 22, 23 | 5ee0424e | `idle`, and `busy` with `--same-traffic` | pass. The median receipt left 73 ms before the close |
| 24 | 5ee0424e | `collapse` | **fail:** E. The books were right, and the dropped maker stayed out |
| 25 | 5ee0424e | `unread` | pass |

A compiler shared the cores of runs 21 to 23.

### The eight faults that were reported in 59b94395
Their scripts are not in this repository. Each ran once, on three cores, as runs 8 and 13.

| script | changed for format 4 | exit |
| --- | --- | ---: |
| `drop_copy_after_an_absence.py`, `python_numbers.py` | nothing | 0 each |
| `reload_starves.py`, `no_room_blames_the_floor.py`, `spliced_quotes.py` | each line of the feed has its time | 0 each |
| `false_hold.py` | that too. Its 40 halts go side by side, and may answer `not_saved` | 0 |
| `standby_knocked_out.py` | that too, and the copy gets `resume`, as the manual says | 2 without `resume`, and then 0 |
| `appended_price_file.py` | the old line is dated 120 s back. A refusal of the whole file no longer passes | 0 |

## The failures
**A. A maker never got its fills of the last slot before a succession.** Its balances moved, but its history and export lacked them, and that day's export was refused for good.
Stopping the relays, which is the manual's first step, leaves a last result with no packets. That result tells makers of the slot before, and `succeed --ledger` took it for a refused slot. It showed in both runs that left such a result.
`lived_in.py` had missed it, as nothing trades in its last slots. Our first guess, that the fills' slot was dropped on the way between programs, was wrong. c0a8cd75 is the fix.

**B. On saturated cores the stock for any three stays near nothing.** For five minutes it was 0 to 21 tapes, while the stock for all grew from 79 to 147. `StockLow` said so throughout. This is [known](outside-check-of-the-early-start.md#the-failures), and run 7 is the same story on enough cores.

**C. A successor gave a dropped maker its place back.** The manual had the old description used again, and said that panels carry on. But the description's `panels` override the custodian's later changes. `genesis` and `succeed` do name the change, by numbers. The manual now says to take them out, and the script does.

**D. Faults of the scripts.** None of these corrections has had a second reader.

| run | the script wanted | why that was wrong | now |
| --- | --- | --- | --- |
| 4 | fills at a trader whose syncs took 1,500 ms | by reading, such a daemon takes no order and says why. It traded as soon as its disk was well | its syncs take 150 ms |
| 4 | fills in a new asset | its makers had not been restarted with their new rule | they are |
| 6 | every fill `proved` | a proof that comes after the relays have stopped leaves it `unchecked`, as the manual says | that is allowed in a predecessor's last slots |
| 12 | fills from a FIX block in a delisted asset | it rests until it is cancelled | it is cancelled after 20 s |
| 12 | a payment, and a clean audit, after the crash | the manual has the custodian accept unverified slots, and the archive take the last blocks | the script does both |
| 24 | a clean audit | two results were never proved, so it must fail | it must fail for just those, and find the estate right |

**E. After a crash, an audit of the archive alone gives a misleading reason.** With results that were never proved, it rightly fails. But it says that the estate differs from the history "in the balances", though `succeed` had been given a validator's data and had stopped warning. With `--ledger` it names the unproved slots, and finds the estate right. This is not mended.
