# The last outside check

A model that had written none of the product recorded what real clients sent and got back while servers failed, and held that against [the promises](../docs/promises.md). It fixed nothing, and read code only to explain a failure.
It first tried what [the last check](outside-check-of-the-early-start.md#not-reached) had not reached, on 0a8a63e5. It then checked 7e0a9e1b, and the final program, which is that without the pacing of background bytes.
The final program was built at 0de3f556, and differs from 7fe32815 in no line that a release runs.

- **It found one loss, which is fixed:** a maker lacked its last fills after a succession ([A](#the-failures)). No run had a wrong price, balance or fine.
- **Slots of 400 ms under faults were refused** on seven nearly full cores, by the old program and the new. The final one refused the most ([G](#the-failures)).
- **Two wrong words are left,** both on the safe side: an audit's reasons after a crash, and a restored fill's `proof` (E, F).

Every program was a release build, and every venue was tiny. Each had three to seven cores, and one-second slots unless a row says otherwise. Builds or CI used the machine's other cores throughout. All but `pulls` and the reported faults ran behind `scripts/wan 20`. No time here is a benchmark.

## What is promised
"Final" means that a run of the final program reached it. Otherwise the row names the last commit on which one did.

| promise | runs | what was seen |
| --- | --- | --- |
| Placed takes three receipts, and a placed order ends once (P1, P2) | every replay | held, final |
| One result for a slot, in order, and in time or refused (P3 to P5) | every replay | held, final |
| The best quote is taken, whole and funded, and balances follow (P15, P17, P28 to P32, P40) | every replay and crossing | held, final |
| Traffic is the same with orders and without (P6, P18) | 23, 54 | held for counts and sizes, final. Timing was not checked |
| A wrong share, a wrong tape and two receipts each cost the bond, on evidence (P7, P11, P12, P75) | 34, 38, 51 | held, final. The tape on 7e0a9e1b |
| Silence is fined a tenth, and short gaps are not (P8, P9, P13, P70) | 39, and all others | held on 7e0a9e1b. No honest node was fined in any run |
| Two nodes, a validator and a relay cost no slot (P54, P66) | 32, 39, 50, 57, 58 | held in one-second slots, final. **Failed at 400 ms:** G |
| Any three nodes trade on, and a wiped server only needs starting (P14, P55, P56, P58, P59) | 33, 50, 52 | held, final. The stock for any three **failed** on saturated cores: B |
| Every result is proved, and an audit says what it covers (P16, P81, P175) | every crossing | held. After a crash its reasons **mislead:** E |
| A maker's reports are the traders' fills, and an export is whole (P42, P104, P95) | 6, 25, 35, 56 | **failed** on 0a8a63e5: A. Held since |
| Each outcome's proof becomes `proved` (P27) | every crossing | held, but for a predecessor's last slots: F |
| No restore doubles or loses a fill, by Python or FIX (P23, P34, P39, P105, P118, P141, P202) | 7, 26, 35, 36 | held on 7e0a9e1b |
| A block fills its size at most, across restores and a succession (P101, P281) | the same, 55, 56 | held, final. Its restores on 7e0a9e1b |
| A standby takes a seat before any fine | 26, 35 | held on 7e0a9e1b |
| Only a panel quotes, and listings and delistings hold and carry on (P282) | 9, 35, 55 | held, final. See C |
| Orders are held for the slots that trade, through a rotation and an opening (P76, P250, P253) | 20, 36 | held on 7e0a9e1b. The opening on 5ee0424e |
| A deep reserve serves every slot, and then a ration (P254) | 7 | held on 0a8a63e5, for three minutes with 190 tapes |
| A pull outlasts restores, and a rule is cut to what its maker holds (P106, P107) | 14 | held on 0a8a63e5 |
| Transfers apply once, and three operators give every balance (P48, P49, P53) | every crossing | held, final |

## The tools
This time they are kept, so every run but the reported faults can be repeated. All used seed 1.
The plan `stall`, the story `five` and the last correction of D were added last.

| script | what it checks |
| --- | --- |
| `scripts/fault_plans.py PROGRAM PLAN FOLDER` | A replay with own links, and eight orders a slot, by `check.py`, `check_faults.py` and `audit`. The recorder keeps only the last proofs, so `audit` verifies about ten results |
| `scripts/crossings/crossings.py PROGRAM STORY FOLDER` | Six traders' and three makers' daemons, at a venue with panels. Four traders order in every slot by Python, one works blocks by Python, and one by FIX. What each was told is held against its history, its stream, its export, the makers' exports, the balances, the last resort and an audit of the whole archive |
| `scripts/blackbox.py` | [as before](outside-checks.md) |

Every order of a crossing has a limit of its own, so a fill shows whose it was though a restore has lost its id. No breach is planted in a crossing's record. Its checks were seen to fail only in the runs that failed below.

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
| 26 | 5ee0424e | `lifetime`, at 500 ms | **fail:** F. The books were right, for 644 fills |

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

## The second part
The replays had 200 traders.

| run | commit | what | cores, and how idle | result |
| --- | --- | --- | --- | --- |
| 30 | 7e0a9e1b | `mixed`: every kind of server fails, one node is wiped, and three are later alone | 7, 51% | pass: no slot refused, no packet missed |
| 31 | 7e0a9e1b | `short` | 7, 25% | **fail:** G. 8 slots of 180 refused |
| 32 | 7e0a9e1b | `five`: two nodes dead for 42 s, and a third's syncs take 2 s, with a stock of 24 | 7 | pass: none refused, and the stock was 18 or more in each sample |
| 33 | 7e0a9e1b | `stall`: one node and then all stop for 8 s. Three are later alone for 40 | 7, 54% | pass: nine slots refused, which the stop of all excuses |
| 34 | 7e0a9e1b | `short-liars` | 7, 24% | pass: both bonds taken, no slot refused. 17 packets were missed, and 5 orders went as cover |
| 35 | 7e0a9e1b | `lifetime` | 7 | pass: 540 fills |
| 36 | 7e0a9e1b | `hours` | 3 | pass: 197 fills. Just after the rotation the stock for any three was 0, with a true `StockLow` |
| 38 | 7e0a9e1b | `liars` | 4, 31% | pass |
| 39 | 7e0a9e1b | `two-down`: two nodes, a validator and a relay are dead for 62 s | 4, 44% | pass: no slot refused, and each node fined once |
| 40 | 7e0a9e1b | `three-alone` | | stopped as it began, for the final program |
| 44 | 0a8a63e5 | `short`, as a control | 7, 23% | **fail:** G. 6 refused |
| 45 | 7e0a9e1b | `short`, straight after it | 7, 20% | **fail:** G. 1 refused |
| 50 | final | `mixed` | 4, 24% | pass: no slot refused, no packet missed, the slowest answer in 1,618 ms |
| 51 | final | `liars` | 4, 35% | pass: both bonds taken, no slot refused |
| 52 | final | `three-alone` | 4, 28% | pass: no slot refused |
| 53, 54 | final | `idle`, and `busy` with `--same-traffic` | 4, 35% | pass |
| 55 | final | `collapse`, at 1,500 ms | 3 | **fail:** E. The books were right, for 317 fills |
| 56 | final | `unread`, at 1,500 ms | 3 | **fail:** D. The makers had every fill, and the books were right |
| 57 | final | `slow-validator` | 4, 42% | pass: no slot refused. The validator never stood aside, so that was not reached |
| 58 | final | `short` | 7, 18% | **fail:** G. 20 refused, and no packet missed |
| 59 | 0a8a63e5 | `short`, as a control straight after it | 7, 19% | **fail:** G. 5 refused |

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
| 26 | no `unchecked` fill before a predecessor's last eight slots | that allowance did not keep its time in short slots | it is eight seconds. F is a known issue |
| 56 | the same, of a trader that had stopped early | eight seconds are only five slots of 1,500 ms, so that correction had narrowed it | it is eight slots or seconds, whichever is longer. That has not been run |

**E. After a crash, an audit of the archive alone gives a misleading reason.** With results that were never proved, it rightly fails. But it says that the estate differs from the history "in the balances", though `succeed` had been given a validator's data and had stopped warning. With `--ledger` it names the unproved slots, and finds the estate right.
In run 55 it also said that one slot more had "no proof on the ledger". The estate had that slot as proved, so its proof was in the last five blocks, which the archive lacked and `--ledger` had. Neither is mended.

**F. A fill can go from `proved` to `unchecked`.** Its proof was pending in a backup, which was restored after a succession. `succeed --ledger` was given an archive that has the proof. The fill itself is right. This is not mended.

**G. In slots of 400 ms, tolerated faults cost slots on nearly full cores.** The rows' idle shares include the start. While slots ran in 44 and 45, the cores were mostly 6 to 15% idle.

| run | commit | traders | CI beside it | slots refused | median wait from the close, ms |
| --- | --- | ---: | --- | ---: | ---: |
| 1 | 0a8a63e5 | 100 | no, builds | 0 | 583 |
| 16 | 555dad3a | 200 | no, builds | 0 | 590 |
| 31 | 7e0a9e1b | 200 | yes | 8 | 743 |
| 44 | 0a8a63e5 | 200 | yes | 6 | 1,509 |
| 45 | 7e0a9e1b | 200 | yes | 1 | 810 |
| 58 | final | 200 | yes | 20 | 631 |
| 59 | 0a8a63e5 | 200 | yes | 5 | 964 |

In 31 a wiped node was coming back while another dragged. Runs waited 400 to 600 ms and not 270, seals took up to 500 ms, and the queue reached the deadline with 75 tapes in stock. In 58 the same began while a validator was cut off, with 60 tapes, and refusals went on for 23 slots after it was back.
That fits P54's known limit, on machines with no time to spare, but no run had the cores to show that this is all. Beside CI the new programs refused 1, 8 and 20 slots, and the old 5 and 6, with longer waits. So **a worsening is not ruled out.**
**One thing is not explained.** In 44 and 45, once each, the relays that were up forwarded nothing for 300 to 430 ms, and a whole slot's packets were missed. No time was stolen then.

## A second reading
8785f56e changes two tests of `genesis` for the smaller circuit. They are as strict: the advice is still exact and held at both edges, and 400,000 traders are still turned down. `genesis` now accepts a peak of 876 where it took 836, by its model alone.

## Not reached
- **Any venue of real size.** So the pacing, which began at 100 MB/s, and a run's threads were never at work here.
- Short slots under faults on cores with time to spare, and a validator that stands aside in the final program.
- Privacy beyond counts and sizes: timing, and the capture test. False proofs, and hostile relays or validators, among them the one that d3c1417c answers.
- The vault, the custodian's batches and service, and lists.
- A reserve of real depth, or a rotation that uses one up. `reserve` and `pulls` were not repeated on the later programs.
- A standby with a stolen key, one that flaps, and two daemons that run at once beyond the reported faults' scripts.
- Power cuts but for those in `pulls`, full disks, wrong clocks, and a succession from an earlier format.
