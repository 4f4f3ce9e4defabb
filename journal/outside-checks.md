# The checks from outside

[The promises](../docs/promises.md) say where each stands. This file has the checks behind them: every run, what it found, and the second readings of tests that were changed. The latest check comes first.

## The last check, at 2609225d
This is the final code, in a test build with 256-bit vectors. Five venues ran at once on a 32-core machine, just after a whole CI run, each with `--heavy` and the seed 12000 and its number.
**None had a wrong fill or balance, a loss or a wrong fine. Four of the five failed on promises of time.** None was run again.

| run | scenario | cores | orders | refused with no excuse | idle | result |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| r211 | `three-half-heard --seconds 5` | 7 | 408 | 2 | 0% | **FAIL.** The three traded, and lost one slot in all. But the stock ran out, and a slot was refused 37 s after the healing (P56, P67) |
| r212 | `full-disks --stock 30 --seconds 50 --fix` | 6 | 378 | 18 | 1% | **FAIL.** The stock ran out (P54, P67). Restarted traders took up to 14 s, and a maker over 8 (P35, P43). No maker needed a reset |
| r213 | `daemon-disks --stock 24 --seconds 50` | 6 | 677 | 0 | 1% | **FAIL.** Two restored makers took about 10 s to quote (P43), and the stock was low at the end (P67) |
| r214 | `tolerated --stock 60 --seconds 50 --python` | 6 | 624 | 4 | 2% | **FAIL.** Two slots missed their deadline, and two were refused for late proofs (P54). Seven proofs were late (P81), and the stock was low (P67) |
| r215 | `storm --seconds 50` | 7 | 431 | 0 | 12% | pass |

The cores were saturated: five venues were too many. At bfdbdee0 six cores were a third idle, but that was the operators' build for AVX-512. **No older program ran beside these, so they do not rule out that the final code is slower.**
CI's own `tolerated`, of the operators' build of this commit, passed. These runs do not show that the promises of time hold on cores with room to spare.

### At full size
r216 then had the machine to itself, **and passed `check.py`, `check_faults.py` and `audit`.** Its plan of faults was r181's.

    scripts/workload.py --out W --seed 12216 --traders 40000 --rate 500 --reprice 1 --slots 70     # and then write W/faults.csv
    quillmark replay W --record R --stock 24

| slot | faults, and their length in slots |
| ---: | --- |
| 6 | `kill` node0 for 4, `pause` node4 for 3 |
| 14 | `wipe` validator0 for 3, `kill` relay0 for 4 |
| 22 | `wipe` node2 for 3, `partition` node6 for 4 |
| 40, 52 | node1 has `lie` for 3, and then node5 `equivocate` for 3 |
| 58 | `pause` validator2 for 3 |

All 35,000 orders were placed and rightly answered, and every balance adds up. None of the 70 slots was refused, and no packet missed. The median wait was 332 ms, and the slowest 1% waited 1,184.
Both liars lost their bonds, on evidence that verifies, and nobody else was fined. But the slowest proof took 21 s, and one node 13.5 GB.
The recorder keeps only the last proofs, so `audit` verified those of ten results, all from after the workload. Six of the 24 slots after it were refused, which no checker judges.

## The check at 0f7c497d
This mended the checker, and went for the promises that the check before had not reached. **No run had a wrong fill or balance, a loss or a wrong fine.** Of 21, twelve passed, six failed, and three were stopped.
The seed is 12000 and the run's number, unless it says otherwise. Both programs were test builds. Other work shared the machine throughout, and four of its cores were then too few for a venue.
The replays had 400 traders, 12 makers, 8 assets and 30 orders a slot, and were judged by `check.py`, `check_faults.py` and `audit`. Numbers that are missing were never begun.

| run | scenario | cores | orders | refused | idle | result |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| | **0f7c497d** | | | | | |
| r172 | `capped --stock 30 --seconds 50 --heavy` | 4 | 698 | 0 | 8% | **FAIL:** the old check's D, below. Its history passes the mended one |
| r173 | `pulls --heavy` | 4 | 711 | 0 | 17% | pass |
| r174 | `wrong-clocks --stock 30 --seconds 50 --stranger --admit` | 4 | 327 | 0 | 1% | **FAIL:** A, B |
| r175 | a replay of `liars`, 60 slots | 4 | 1,800 | 0 | | pass. Both lost their bonds |
| r176 | `upgrade.py --only liar`, from a venue of the released 5c40f285 | 4 | | | | pass |
| r177 | `emergencies --seconds 45` | 4 | 369 | 0 | 5% | **FAIL:** A, C |
| r178 | `between-tries --stock 24 --seconds 40 --python` | 4 | 437 | 0 | 5% | pass. Its streams told 289 fills |
| r179 | `desk-backups --seconds 35 --stock 24` | 4 | 384 | 0 | 7% | **FAIL:** A. 175 exports were whole, and 16 refused |
| r180 | `tolerated`, as in CI, with seed 1 | 4 | 288 | 0 | 2% | pass |
| r181 | a replay of mixed faults and two liars, 70 slots | 4 | 2,100 | 0 | | pass |
| r182 | `emergencies --seconds 55 --stock 16` | 4 | 516 | 0 | 4% | **FAIL:** A, C |
| r183 | `upgrade.py --only dead`, from r176's old venue | 4 | | | | pass. `succeed` was killed at 377 steps |
| r184 | `emergencies --stock 16` | 4 | 643 | 0 | 16% | pass |
| r185, r186 | a replay of 24 slots, and its twin with no orders | 4 | 720 | 0 | | pass. Their traffic is the same |
| r187 | `twins --seconds 70 --stock 16` | 4 | 519 | 0 | 24% | pass, but it ended before any node had a twin |
| | **e5b211f8, by mistake on cores that a whole CI run was using** | | | | | |
| r189 | `full-disks --stock 30 --heavy --fix` | 7 | 643 | 0 | 0% | pass. A maker's disk was full four times, and it needed no reset |
| r190 | `turncoats --seconds 45 --heavy` | 7 | 384 | 33 | 0% | **FAIL:** A, D |
| r188, r191, r207 | `long-absence`, `late-links`, `three-half-heard` | | | | | stopped to free those cores, with no verdict |

- **A. On saturated cores the stock was low at the end** (P67). In r174 the cores were a third idle until two nodes' clocks were put right, and never again: the stock went from 30 to nothing, with 22 jobs open and makings that stalled again and again.
  That looks like [overload that feeds itself](runs-and-background-work.md#what-is-still-wrong), but the other work may have grown just then.
- **B. The check's own fault.** The plant for "one relay is enough" went unnoticed, as the new account counted as a fault for all of so short a run. The plant now clears that, and is noticed in the same history.
- **C. The new scenario's own faults.** It took the old price source's exit at the decree for a crash. Then it started the new one before the decree, against the manual, so that exited and nothing was quoted.
- **D. With no processor time to spare** it refused 33 slots under tolerated faults (P54), two restarted daemons took 12 s to be ready and a wiped one 22 s (P35), and two proofs were late.

### What was changed in the checkers
Somebody who did not write them read these changes, and found them stricter. They did not read `library.py`, or what stages the faults.
- **A band that is cut short.** The waiting patch let a maker that might be short keep any number of its fills, even more than it could cover. It now has a range. The most is what its holding covers.
  The fewest is what is left once its smaller bands, and the slot before, are counted as filled. r168's history passes that.
- **Best prices under a cap** were not judged. The capped maker must now have all its fills, unless the slots that it had not read leave no room, or that asset has been within a fill of its cap. Of the other makers it asks as much as ever.
- **A fill's price** must fit the reference that the fill names. Any of about three had done.
- **New, each with a plant:** no try after `last_slot`, a day's export, the Python client's stream (`--python`), and halts and freezes (`emergencies`).
- **The replay's checkers had no plants,** so 16 breaches were put into r181's record, one at a time: in prices, outcomes, balances, reports, views, proofs, waits and slashings. **Two went unnoticed.**
  `check.py` let 2% of orders be `busy` within the peak, and `check_faults.py` took one node's evidence for another's slashing. Both are noticed now. Those plants were made once, and are in no test.

## The check at bfdbdee0
This followed spare sheets, runs on the newest tape, one proof a slot, 28 rounds, direct writes, a new allocator, and the makers' controls. It took 26 runs of three programs, with eight traders and `--heavy`.
**None had a wrong fill or balance, a loss, a pad used twice or a wrong fine. Eighteen passed, and eight failed.** Two seeds were run again, each after the fix for A, and on more cores.

The seed is 11000 and the run's number, unless it says otherwise, and `reserve` had `--seconds 5`. From r155 the program was the operators' build for AVX-512, but for `collusion.py`. There was no time to begin r159.
Refused counts the slots while anybody traded. Other work shared the machine until r162.

| run | scenario | cores | faults | orders | refused | idle | result |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| | **50b70c3b, a test build** | | | | | | |
| r145 | `reserve`: four nodes, ledger down | 4 | 5 | 651 | 56 | 40% | **FAIL:** A, B |
| r146 | `desk-backups --seconds 45` | 4 | 3 | 591 | 0 | 10% | **FAIL:** B, C |
| r147 | `pulls --seconds 70` | 4 | 2 | 778 | 0 | 9% | **FAIL:** B |
| r148 | `reserve`: three nodes, ledger down | 4 | 5 | 649 | 55 | 52% | **FAIL:** A, B |
| r149 | `full-disks --stock 30 --seconds 40` | 4 | 3 | 489 | 0 | 10% | pass |
| r150 | `reserve`: three nodes, ledger up | 4 | 5 | 949 | 54 | 54% | **FAIL:** A, B |
| r151 | `collusion.py false-proof` | 4 |  |  |  |  | pass |
| r153 | `collusion.py nonces-kept-back` | 4 |  |  |  |  | pass |
| | **ef4c14a5** | | | | | | |
| r152 | `reserve`, with r148's seed | 8 | 5 | 652 | 54 | 62% | pass |
| r154 | `tolerated --seconds 20 --stock 24`, as in CI: seed 1, and not heavy | 8 | 2 | 290 | 0 | 56% | pass |
| r155 | `between-tries --fix --stock 30 --seconds 40` | 8 | 3 | 580 | 0 | 52% | pass |
| r156 | `desk-backups --seconds 45` | 8 | 3 | 584 | 0 | 2% | pass |
| r157 | `conspiracy --seconds 40` | 8 | 3 | 686 | 0 | 0% | pass. Nobody was slashed |
| r158 | `storm --seconds 40` | 8 | 4 | 404 | 6 | 28% | pass. The refusals were in outages |
| r160 | `collusion.py no-proof` | 4 |  |  |  |  | pass |
| r161 | `capped --stock 40 --seconds 50` | 4 | 4 | 653 | 0 | 2% | **FAIL:** D |
| r162 | `guards --seconds 10` | 4 | 5 | 809 | 0 | 7% | pass |
| | **bfdbdee0** | | | | | | |
| r163 | `reserve`, with r145's seed | 6 | 5 | 658 | 54 | 55% | pass |
| r164 | `power-failure --seconds 30` | 6 | 1 | 340 | 12 | 30% | pass |
| r165 | `desk-power --seconds 35` | 6 | 3 | 636 | 0 | 30% | pass |
| r166 | `power-cuts --fix --stock 30 --seconds 35` | 6 | 4 | 512 | 0 | 21% | pass |
| r167 | `full-disks --stock 30 --seconds 35` | 6 | 3 | 469 | 0 | 33% | **FAIL:** E |
| r168 | `pulls --seconds 70` | 6 | 2 | 752 | 0 | 31% | **FAIL:** F |
| r169 | `two-away --stock 30 --seconds 10` | 6 | 1 | 756 | 0 | 44% | pass. Both were fined, with files that verify |
| r170 | `rotation-split --seconds 45` | 6 | 2 | 683 | 0 | 15% | pass |
| r171 | `collusion.py false-proof` | 6 |  |  |  |  | pass |

- **A. Nodes that came back from an outage lost three slots for want of stock,** where a takeover may cost two (P55). They then traded until the rest returned. The first spare sheet was for the open slot plus two.
  0f8f7dac draws it a slot sooner, and r152 and r163 lost two. The check was not changed. The case with the ledger up was not run again.
- **B. On four saturated cores the stock was still low a minute after the last fault** (P67). In r145 the worst three had no tape or sheet, and there was no spare. In r147 it ran out with no server struck. No run on six or eight cores showed it.
- **C. On those cores two restarted daemons took six seconds to be ready** (P35), which is a known issue.
- **D. The check's own fault.** Under a cap it does not judge best prices, so the two plants of those went unnoticed. `capped` fails so whatever the venue does. The cap held. It has since been mended.
- **E. A maker whose disk had been full for five seconds came back halted** (P43), and quoted nothing until it was reset, ten seconds later. It said that its records lacked its packet of slot 15.
  While its disk has failed it goes on sending packets that it cannot record, and more than two such look like a backup (`STRAY_PACKETS` in `maker/quoter.rs`). That rule is older than these changes. It traded in no slot after the first of the fault.
  Five other full disks of makers, in r149 and r167, needed no reset. It errs on the safe side, but takes a person. It has since been mended.
- **F. The check's own fault:** "best price", in three slots. The trimmed maker held 190, 126 and 130 lots, and rightly offered one fill of up to 100 where its rule has two. The check lets a maker have all of a band's fills or none.
  A patch let a short maker keep any number, and the same history passed. A stricter rule has since taken its place.

**What was added.** The scenarios `reserve`, `pulls`, `desk-power` and `desk-backups`, and thirteen breaches, each with a plant. The FIX engine follows a restore. Two of the plants lacked fields at first, so r145 to r147 were judged afterwards from their histories, the last two without plants.
- A pad that is used twice shows in a maker's packets, or in two orders of one trader once their plain words are taken off. One that hid an order and a cover would not show. The orders' encoding was copied from the code, and only the plant exercises it.
- The desks' scenarios allow `over_limit` and `desk_halted` only from a desk that has that control. They do not ask whether each `over_limit` was due. After a restore a cancelled order may give another reason, as the manual says.
- A short maker is sure of a band only if it holds twice what that needs, as its daemon shares a holding with the slot that is not yet reported.

**Not reached:** full size, separate machines, succession, decrees and freezes, a new account, a deep stock or one that runs out, trimming to cash, `bid` and `ask`, the Python client, cancels over FIX, wrong clocks, late links,
one node that computes wrongly or signs twice, strangers, and runs long enough to show that the new allocator stays flat. The colluders forge no tape. Full disks were in memory, and power cuts on ext4. Whether any file of so small a venue is written directly was not checked.

### A second reading of changed tests
Every line that a test or rig lost or changed from 946df58b to bfdbdee0 was read by someone who changed none. Of 126 names that had gone by 48ec48fd, 113 are pure renames. None became ignored, and none that passed is now expected to fail.

| change | verdict |
| --- | --- |
| The maker's model, `has_last_fill`, changed after it failed | The model was wrong, and is as strict as the manual. With room for one fill under a cap, one side must still be quoted |
| The desk's rig, which forgets what a killed client had not sent ([G9](bugs/G9-what-the-desk-did-not-know.md)) | Stricter. Each check fails on a served order that has no entry, and halts have a list of their own |
| The stuck archive (Q5) | Stricter: two archives, three times, and a working one that must count |
| The relay that is down (Q8) | Stricter: a real relay is stopped, and `status` must name it |
| Four other tests that were expected to fail | As strict or stricter. Two of them, of slow machines, began to pass with the day's shorter runs, and not with a fix of their own |
| False tapes, sheets and joins | The same cheats, judged by the slot's proof. The makers' own check must agree. Blame and privacy ask more |
| The simulator's checks of barred accounts and new keys | Unchanged for every plan that there was. The new plans take who is barred from the ledger |
| A cap that halts one asset; `not_live`; exports; drop copies; the allocator; kept tapes; 74 ms for 28 hops | They follow a rule that changed, and are as strict |
| `three_nodes_give_and_prove_…`, lengthened after it drew too few fills | As strict: every answer is checked, and it needs as many fills |
| **Simulated clients find their own leads** | The limits are the same, but **nearly every fault test's timing moved**. Only tests with `assert_arose` show that they still reach their case. Two plans keep the old leads. The four pinned seeds pass on the new timing, and [other draws of two do not](bugs/K5e-two-seeds-that-got-worse.md) |
| `a_buyer_cannot_overdraw` | **A little weaker.** It forges every gate of `funds`, and not just the last, so any one of them may catch it |
| `a_venue_whose_tapes_no_node_could_fetch_…` | **Looser.** It no longer asks that 700,000 traders, or 160,000 with 1,000 makers, are let through |
| `the_full_size_run_has_not_grown`; the known answers' size | **Looser:** a tape by 13%, a run by 1%, and the recorded run by 8%. None is a fault test |
| The Python examples | Outside CI they are skipped unless `QUILLMARK_PYTHON` is set |
| Two tests of joins, given other stocks after they failed (d703c823) | As strict: the same assertions. Each old plan is kept, with what it now shows |
| The search for a sound triple; the tape that a false proof names | As strict. The first is no longer expected to fail |
| `machines_whose_runs_are_slow_too_…` (P56) | Unchanged, but **one more event in each run made it fail again** (307b216e). So it passes by timing, and its cause is not shown to be mended |
| The longer allowance between distant nodes | Its test passed without the rule, and was removed. Only the rule's arithmetic is tested |

## The check at 3edf5c63
Fourteen runs, each with eight traders and `--heavy`, on ten cores of its own, three at a time. **None had a wrong fill or balance, a loss or a wrong fine. Eleven passed, and three failed.** None of the three was run again.
The seed is 11000 and the run's number, but r131 has that of r128, which had failed before a fix. Refused counts the slots while anybody traded. A star marks [the additions](#the-check-at-1241d648).

| run | scenario | options | faults | orders | refused | idle | result |
| --- | --- | --- | ---: | ---: | ---: | ---: | --- |
| r131 | `between-tries`* | `--fix --stock 30` | 4 | 601 | 0 | 29% | pass. Ten reports of New came again, all with PossResend |
| r132 | `power-failure` | `--fix --seconds 50` | 2 | 508 | 10 | 22% | pass. The refusals were in the two outages, or within 3 s of them |
| r133 | `storm` | `--fix` | 7 | 687 | 8 | 21% | pass. All were in outages |
| r134 | `desk-backups`* | `--seconds 50` | 3 | 657 | 0 | 33% | **FAIL:** A, B and D. Cancels, limits and halts held |
| r135 | `three-left` | `--stock 60 --seconds 50` | 3 | 740 | 0 | 34% | pass |
| r136 | `rotation-split` | `--fix` | 3 | 864 | 0 | 26% | pass |
| r137 | `daemon-disks` | `--stock 30` | 4 | 682 | 0 | 40% | **FAIL:** C |
| r138 | `standby` | `--stock 30 --seconds 50` | 4 | 759 | 0 | 44% | **FAIL:** D alone |
| r139 | `late-links` | `--seconds 50` | 2 | 696 | 0 | 41% | pass |
| r140 | `between-tries`* | `--fix --stock 30` | 4 | 654 | 0 | 44% | pass |
| r141 | `conspiracy` | `--seconds 50` | 3 | 708 | 0 | 22% | pass. Nobody was slashed |
| r142 | `two-away` | `--stock 30 --seconds 30` | 1 | 785 | 0 | 49% | pass. Both were fined, with files that verify |
| r143 | `power-cuts` | `--fix --stock 30 --seconds 40` | 4 | 541 | 0 | 41% | pass |
| r144 | `validators-in-haste` | `--stock 30 --seconds 30` | 12 | 592 | 0 | 46% | pass |

- **A. Three orders that were told `cancelled` were `missed` after a restore** (P23): "an ending stands", and so "liveness" too. None traded. The manual allows just that of a backup (O7), and the check does not.
- **B. The additions' own fault:** "orders are taken". After a restore they sent replacements again as plain orders, and rightly got `id_in_use` each time.
- **C. A maker that had lost its disk did not quote for 10 s** (P43): "a maker is back in time", in three slots. It had halted, as its records might lack a stop, and said so. That is the manual's rule, and older than these changes.
  The check resets a restored maker at once, but a wiped one only after the scenario's rest. That it would have been in time with a prompt reset was not shown.
- **D. The plant of "a maker is back in time" can go unnoticed,** as it did in 2 of these 14 runs and none of the 4 before. It turns one slot's fills into `no_quote`, which another possible reference explains if all their limits are tight. CI's run has the same plants.
  With a generous limit in the plant, it was noticed in each of the histories of r131 to r139.

**Not reached:** full size, separate machines, succession and format 1, decrees and freezes, blocks and lists, named tokens, cancels over FIX and drop copies, `three-come-back` (a known failure), a stock that runs out, a ledger that is down for long, gaps of nearly the tolerance,
wrong clocks, full disks, a node that computes wrongly or signs twice, strangers, and the capture of traffic. The adaptive lead, at 95 to 500 ms, cost no well daemon an order outside an outage, but no run delayed both relays.

## The check at 1241d648
This followed overlapping runs, pledges, the adaptive lead, the standby relay, FIX across a restore, and a desk's controls. Four runs on new seeds, each with eight traders and `--heavy`, and a stock of 30.
**Three passed. One failed, with a wrong FIX report after a restore.** None had a wrong fill or balance, a loss or a fine, or refused a slot while anybody traded. Every planted breach was noticed.
Each had ten cores, which compilers shared: the machine's load was 96 to 165.

| run | scenario | options | faults | orders | idle | result |
| --- | --- | --- | ---: | ---: | ---: | --- |
| r127 | `desk-power`* | `--seed 11127 --seconds 50` | 4 | 677 | 7% | pass. 187 of 258 cancels and replacements were answered `cancelled`, and none of those orders filled. Positions reached 1,476, 1,500 and 1,488 of the 1,500 lots allowed, and a day's value 398,259 of 400,000. Four halts each outlasted a power cut |
| r128 | `between-tries`* | `--seed 11128 --fix` | 4 | 634 | 13% | **FAIL:** "each report comes once", for two orders. All 245 fills were booked once |
| r129 | `power-cuts` | `--seed 11129 --fix` | 6 | 650 | 34% | pass |
| r130 | `validators-in-haste` | `--seed 11130 --seconds 40` | 16 | 657 | 31% | pass. Each validator lost its disk or got an old one four times in 41 s |

**What r128 found (P39).** A backup had an order as queued. Its engine had since been told New, and then Filled. The restored daemon sent both again, the fill with PossResend and the New without.
An engine that follows the manual takes that New and drops the fill, so it shows 637 lots as open that have traded. Only endings were flagged. 46f50112 flags every report of an order from before the start.

**\* The additions.** These runs wrapped `blackbox.py` in a script that is not in the repository, so they cannot be repeated from it. It should become part of `scripts/outside`.
- Its FIX engine sends NextExpectedMsgSeqNum, and books a PossResend only if the ExecID is new. The stock one does neither, and so cannot follow a restore. The fills that it books must be just the account's.
- In `desk-power`, half of seven traders' orders are cancelled or replaced within 3 s. Three desks have limits on a position, one on the day's value, and one is halted just before each fault. Three or four daemons, two nodes, a validator and a relay lose their power at a time. In `desk-backups` a daemon may get a backup instead.
- No order that was answered `cancelled` may fill, nor both an order and its replacement. No limit may be passed, and a halted desk may take and fill nothing. Each of the four new names has a planted breach.
- As the manual says, these two scenarios allow `over_limit` and `desk_halted`, a cancelled order with no proof, and no service for the desk that has spent its day's value. They do not ask whether each `over_limit` was due.

### The changes to the checks since cdf23398
Read by someone who made none of them.

| change | verdict |
| --- | --- |
| `the_venue_trades` and `excuse` | Stricter. Every refusal that was judged still is, with the same two slots for a takeover. It still excuses any refusal but for lack of stock for 30 s after an outage |
| A slot's close is worked out from the daemon's `send_lead_ms`, and not from half a slot | As strict while the daemon tells its lead truly, and the old rule would now put each close up to 0.4 s late. But the check's clock rests on the program's word: one that always overstated its lead would gain that much on every wait |
| `plants.py` | Stricter: the 28 plants are kept, and 28 added. Some also erase the run's faults, so another order's complaint of the same name could pass for the plant's |
| `three-come-back`, the report's excuses, `missed_packets` in `check.py` | Additions. `missed_packets` is printed, and not judged |

## The check at da3d0fd8
Nine runs were begun on new seeds, each with eight traders. **Six ran to their end, and all six passed, with no wrong answer, loss or wrong fine. Three were cut short, and have no verdict.** None was run again.
The program was the operators' build, and the scenarios and their limits were those of the check at 7036f8b6.

Each run had ten cores of its own, three runs at a time, and **none was saturated.** r118 to r121 are the four scenarios that failed [at 7036f8b6](#the-check-at-7036f8b6), on four saturated cores each. The cores and the seeds changed as well as the program,
and r121 left out `--fix`. So these passes do not show that anything was mended, and **those failures stand.**

Idle is the median while trading, and refused counts the slots before its end. In the six, every planted breach was noticed, every daemon then recovered its history from an empty disk, and three operators gave every balance.

| run | scenario | options | faults | orders | refused | idle | result |
| --- | --- | --- | ---: | ---: | ---: | ---: | --- |
| r118 | `storm` | `--seed 10901 --fix --heavy` | 7 | 639 | 6 | 40% | pass. Three slots were below the floor, while five nodes and three validators failed among others. In three more, fewer than three nodes answered, as six had been struck |
| r119 | `rotation-split` | `--seed 10902 --heavy --fix --disks memory` | 3 | 836 | 0 | 42% | pass. Two splits and the loss of four nodes cost no slot, and the keys were rotated twice |
| r120 | `power-cuts` | `--seed 10903 --heavy --fix --stock 30` | 6 | 660 | 0 | 46% | pass |
| r121 | `daemon-disks` | `--seed 10904` | 5 | 469 | 0 | 55% | pass. A trader was given a backup from before a lost disk, and raised the known false alarm ([D5](bugs/D5-a-false-alarm.md)), which the check expects |
| r122 | `two-away` | `--seed 10905 --heavy --disks memory` | 1 | 839 | 0 | 45% | pass. Two nodes were away for 64 s, and paid a tenth each after 51.5 s, with files that verify |
| r123 | `nearly-ten` | `--seed 10906 --heavy --disks memory` | 4 | 834 | 0 | 43% | pass. Gaps of 8.5 to 9.4 s cost no fine |
| r124 | `ledger-down` | `--seed 10907` | 2 | 418 | 50 | 57% | **no verdict.** Two validators were away for 18 s and for 29 s. It ran out of time after the audit |
| r125 | `short-gaps` | `--seed 10908` | | | | | **no verdict.** Stopped after 9 s, before any fault, as its 450 s could not fit |
| r126 | `restart-loops` | `--seed 10909` | 5 | 394 | 0 | 45% | **no verdict.** It ran out of time after the audit |

**What r124 and r126 had recorded.** `--recheck` fails on both, as they lack the last resort's balances. So each of the 27 checks was called by itself, with no planted breaches. The last resort and the search for secrets had nothing to judge.
The rest found nothing in r124. In r126 they found only that all 26 processes, the price feed among them, "exited by itself with 0". That is put down to the SIGTERM that ended the run, which went to its whole process group. No state in the list of promises rests on either run.

**Not reached:** saturated cores, short gaps that add up, a stock that runs out, a validator with an empty disk, FIX across a restore, a stranger, a change of seats, the loss of a triple's disks, a stop of an order, the custodian's refusals, hostile servers, wrong clocks, and full size.
Nor was a share from a node that was down over a rotation sought. In the runs that were judged the ledger was stopped for only a few seconds, in r118.

In the list of promises, P64 and the old disks of P58 and P59 went from earlier to held. P38's token, P59's lost disk and P78 went from held to earlier.

## The check at 7036f8b6
Seven runs on new seeds, each with eight traders. **None showed a wrong answer, a loss or a wrong fine. Three passed, and four failed:** three on availability alone, and one also by the check's fault. None was run again.
The program was a test build. The later commits, among them changes to the custodian's payments, the last resort's copies, FIX after a restore, and the kernels of tapes and proofs, were not run.

The machine's 32 cores had a load of 109 to 258. r111 to r116 had four cores each, two runs at a time, and r117 had eight. **All were saturated.** The cores of r112, r114 and r116, and half of r117's, were open to other programs too.
Idle is the median while trading, and refused counts the slots before its end. Every planted breach was noticed. In each run every daemon then recovered its history from an empty disk, and three operators gave every balance.

| run | scenario | options | faults | orders | refused | idle | result |
| --- | --- | --- | ---: | ---: | ---: | ---: | --- |
| r111 | `storm` | `--seed 10801 --fix --heavy` | 5 | 691 | 4 | 5% | **fails: L.** The refused slots were below the floor, while both relays were down |
| r112 | `daemon-disks` | `--seed 10802 --fix` | 5 | 382 | 8 | 3% | **fails: L, AA, AB, AC** |
| r113 | `rotation-split` | `--seed 10803 --heavy --fix --disks memory` | 3 | 824 | 0 | 3% | **fails: L.** Two splits and the loss of four nodes cost no slot |
| r114 | `power-cuts` | `--seed 10804 --heavy --fix --stock 30` | 6 | 642 | 0 | 6% | **fails: J.** Nine times a restarted trader still said `not_ready` 5.1 to 6.0 s after its return, where 5 s are allowed, and a maker did not quote 5.1 s after |
| r115 | `four-dead` | `--seed 10805 --heavy --disks memory --seconds 10` | 1 | 839 | 33 | 5% | pass. Three nodes traded for 30 slots, until the stock was used up. The four paid a tenth each after 51.4 s, with files that verify |
| r116 | `successors` | `--seed 10806 --heavy --disks memory --stranger` | 6 | 993 | 0 | 0% | pass. Two operators were replaced, with three consents each |
| r117 | `between-tries` | `--seed 10807 --heavy --disks memory --stock 24 --seconds 30` | 3 | 440 | 0 | 7% | pass |

J and L are [as before](#what-was-found). So on saturated cores P35, P43 and P67 are still broken. These are from r112:

- **AA. Eight slots missed their deadlines, though no server had failed** (P54). That is put down to its cores, on which 36 to 126 threads were ready to run.
- **AB. The check's FIX engine cannot follow a daemon that is given a backup,** as `--help` warns. The daemon's numbers are then too low, and an engine must say so, in a Logout or with NextExpectedMsgSeqNum. This one does neither, and drops each message whose number it has had.
  So it reported 38 numbers as used again, and that trader sent no order from then on. The run says nothing of FIX across a restore.
- **AC. Makers that lost their disks quoted late, as the check reset them too late.** One with an empty disk is reset only after the scenario's rest, 10 s later.
  One with a backup is reset at once, but both such makers then halted a second time, as they read of packets that the backup lacked, and waited 10 s for another reset. That is the safe side, and 5c40f285 has the same rule. The manual does not say that it can take two resets.
  The second of them had lost its disk before, so its backup also raised the known false alarm (D5).

**Not reached:** the loss of a triple's disks, a share from a node that was down over a rotation, a stop of an order, the custodian's refusals, a change of seats without consent, hostile servers, wrong clocks, and full size.
Only r115 had a gap long enough for a fine, so the other six say little about wrong ones.

### The list of promises
It had been frozen at f2952bd, and now follows the manual again. The old words are [below](#promise-check-and-result).

| promise | change |
| --- | --- |
| P70 | **Weaker.** Silence is fined after five tolerances and two beats, where it was one tolerance and two |
| P43 | **Weaker.** About five slots, where it was four. The check's limit of 5 s is the same |
| P39 | **Weaker** in that an ending may come again, with its ExecID and PossResend. Stronger in that a rejection is for good |
| P77 | **Weaker.** A node that is down keeps a spare key |
| P36, P53 | Stronger: the calling back, and the operator that was down over a rotation |
| P89 to P96 | New |

### A second reading of changed tests
The reader changed none of them. All were read, and only the two schedules of the last were run.

| change | verdict |
| --- | --- |
| 7036f8b6, `a_venue_whose_tapes_no_node_could_fetch_is_turned_down` | **As strict.** The limit of 255 MB and its rule are unchanged, and the circuit is smaller. The sizes that must be taken went from 40,000 and 160,000 traders to 160,000 and 700,000, so they lie much closer to the two that must be refused |
| be929036, "quillmark estate" is local | **As strict.** `Estate::id` has one caller outside tests, which prints it, and `an_estate_of_format_1_is_read_and_has_the_hash_that_its_own_program_gave` pins it |
| be929036, "quillmark spare key" is local | **Right by the list's rule, but it leaves a hole.** Only its own node derives it, so parties' builds may differ. But that node derives it again from `data/spare-*` in a later life, and in the last resort, and no test pins the label. A build that changed it would pass its self-test, and fail to open the keys that were left for it. Not tried. A known answer in `keys/spare.rs` would close that |
| 9b5bb90a, `desk/schedules/checks.rs` | **Stricter than its parent,** as the bound is the lesser of the ticket's `last_slot` and one worked out from the order's terms. Against 5c40f285 it is looser by the new rule: a slot for each turn that another order was served, and retries that follow the wait for a like order. It is looser than that rule in one place: four more slots go to any order that follows one of the same size and limit, however long ago that ended, where the desk gives them only while a verdict is awaited |
| 9b5bb90a, `desk/schedules/daemon.rs` | **As strict for a disk that fails.** The rig copies the office's calling back, no check was relaxed for it, and `a_desk_whose_records_fail_calls_back_every_try` tests the real office. But that harm had also stood for a write that never returns, which calls nothing back. The longest write that is drawn is now 2.8 s |
| 6ad45585, `only_offenders_are_slashed` | **The old check was wrong, and the new one cannot excuse an honest node.** See below |

**The node that recants.** Both schedules were run with their logs, before and after the change. Each has the same one slashing both times, and breaks no other promise.

| `--tampered` | tampered with | its run of five | the inquiry |
| --- | --- | --- | --- |
| 357, node 5 | 5.23 to 7.56 s | Job 176, from 7.01 s. All five reported it spoilt | At 35.1 s five nodes brought two headers. Node 2, which had not been in the run, brought **a wrong share**, which shows that the first header was false |
| 390, node 0 | 0.13 to 2.30 s | Job 80, from 2.26 s. The other four reported it spoilt | At 4.07 s those four brought two headers |

The excuse needs a `Tamper` fault of that very node, the slashing's own evidence, and a round in which that node sent shares while it was tampered with. The evidence must still verify. It is a little wider than its comment: it does not ask that the job was a run.
That admits nothing so long as a tampered node sends no share in a proof or a making. No planted breach shows that the check still refuses another equivocation by such a node.

In 357 the conviction came 26 s after all seven were back. Meanwhile two inquiries, into makings that node 4 had falsely called spoilt, each waited 9 s for the two nodes that had been killed in them, and one ran at a time. Those nodes had presumably lost their headers.

**d4eadc87, the tight proof,** changes no test, and changes the rules' label. It only makes a later slot wait, and only during a rescue, so it cannot change a result. What it compares is fixed when the proof opens: the proof's age and the slot's time left add up to a constant.
The wait ends with that proof or with the first slot's deadline, a slot before the next one's. Two doubts. At a first takeover `proof_times` has only background proofs, which wait for no validator and give way to other work, so the estimate may be off either way. And
four thirds was chosen on the plans that test it. The journal's table shows that plan 750139 loses six slots with it and without.

## The checks up to 5b51562
From here on, this is the page of promises as it stood at 5c40f285. Its "open" and "last" are of that time, and the README's known issues have since moved to [a page of their own](../docs/known-issues.md).

These are the 88 promises that the requirements and the documents made at **f2952bd**, listed by someone who wrote none of the venue. The list is frozen: a promise that a
document has since reworded is still judged by these words. Each was held against a record of what real daemons were sent and gave back while servers and daemons failed.

[`scripts/blackbox.py`](../docs/testing.md#from-outside) makes the record. Every node, validator, relay and daemon is a process of its own. **It is a small venue:** 8 to 16 traders, who
with `--heavy` each order in every slot, 3 makers, and a custodian who moves money. `git show f2952bd:docs/promises.md` has the check before this one.

## Promise, check and result
**At 5b51562, the last check, 53 held, wholly or in the part that was run, 7 broke, and 28 were not checked.** No run showed a wrong balance, a second fill or a wrong fine. One break is new (Z), and the others are known.
It was a short check: six runs that were judged (r104 to r109), and 17 of small venues (v01 to v18). **An open bug whose case it did not reach is still open.** The tables further down have no column for it. Three small fixes came after it: F8, and second ones for F6 and Q10.

| at 5b51562 | promises |
| --- | --- |
| **broken** | P14 and P55 (r109): V. P39 (v01, v17): Z. P53 (v12, and v11 without an archive), P56 and P58 (v11): X. P67 (r109): L |
| held | P1 to P4, P15 to P17, P21 to P30, P32 to P34, P36, P40 to P42, P45 to P49, P52, P57, P59, P72, P76, P79, P81 to P83 |
| held in part | P5, where `unknown` is allowed. P7, P13 and P19, for eight fines for silence (r109). P8, P9, P54, P63 and P68, for the faults of r105 and r108, and not those of K, W or Y. P35 and P43, but no run had N's restarts on a fast clock. P50, in that a false proof halted the venue (v02, v06). P60, in that servers came back. P71, for short outages. P84 (r107, v18), but with [a false alert](bugs/Q4-an-archive-that-starts-fast.md) |
| not checked | P6, P10 to P12, P18, P20, P31, P37, P38, P44, P51, P61, P62, P64 to P66, P69, P70, P73 to P75, P77, P78, P80, P85 to P88 |

**At 12d0687 64 held, wholly or in the part that was run, 12 broke, and 12 were not checked.** No run showed a wrong answer. But the balances could be lost (X), and honest nodes were fined (W, Y).
That count is of one check alone. [Others broke more](#what-other-checks-broke), some with wrong answers.
The next paragraph is about the check before that, whose column names the open bugs.

In that check 79 held, wholly or in the part that was run, 7 broke, and 2 were not checked. No run from r51 on showed a wrong answer, lost data or a wrong fine. **Not checked means just that:** such a promise rests on the tests that are named, which the code's own authors wrote.
**Held means only that these runs did not break it.** Of those that held or were not checked, 10 have a bug that is still **open**, in a case that no run reached. One test that shows it is named, and the README's known issues have them all.
A result names the latest commit that it was seen on, and the [runs](#the-runs). It was at **60905de**. Later commits changed the commands' search for the ledger's tip, and two corners of V5 and D5. Only r82 ran on those, and it was made by their author. The column for f2952bd counts what reviews of the code broke, as well as runs. Those bugs are in the [journal](README.md).

A name in `snake_case` is a function in `scripts/outside/promises.py`, or a test. One in quotes is a breach that it reports, and one with hyphens is a scenario.

### What other checks broke
They used scripts of their own, on real processes. **These promises broke, though the check above may have found that they held.**

| promise | at | bug | state |
| --- | --- | --- | --- |
| P4 | 12d0687 | FIX gave results out of slot order after a cut ([F3](bugs/F3-fix-results-out-of-slot-order.md)) | mended |
| P7, P63, P81, P83 | 12d0687 | A fine across a set-back had no evidence ([Q2](bugs/Q2-a-silence-across-a-set-back.md)) | mended |
| P21 | 12d0687 | The page lost an order's id, and it traded twice ([G2](bugs/G2-the-page-lost-its-id.md)) | mended |
| P23, P39 | 12d0687 | A FIX order that was told Canceled filled after a restore ([F1](bugs/F1-canceled-then-resent.md)) | mended |
| P36, P39 | 12d0687 | A full disk ended FIX, and the daemon seemed healthy ([F4](bugs/F4-a-failed-fix-journal.md)) | mended |
| P39 | 12d0687 | Two fills had one ExecID after a restore ([F2](bugs/F2-one-exec-id-for-two-fills.md)) | mended |
| P40, P45 | 12d0687 | A pull was confirmed for a slot that then filled ([G3](bugs/G3-confirmed-for-a-packet-that-had-gone.md)) | mended |
| P45 | 12d0687 | A restart made a maker's guard forget its window ([G1](bugs/G1-a-guard-that-forgot-its-window.md)) | mended |
| P47, P53 | 12d0687 | A deposit that was cut short left the lists ([Q3](bugs/Q3-a-displaced-deposit.md)) | mended |
| P49, P81 | 12d0687 | `--archive` could not mend an auditor's gap ([Q6](bugs/Q6-a-place-without-its-report.md)) | mended |
| P53 | 12d0687 | The last resort gave old balances ([Q1](bugs/Q1-stale-balances-in-the-last-resort.md)) | mended, but for M4's **open** case |
| P60 | 12d0687 | `status --check` passes while a relay is down ([Q8](bugs/Q8-status-sees-no-relay.md)) | **open** |
| P60 | 12d0687 | A validator seems healthy, and counts for no command ([V6e](bugs/V6e-a-validator-that-never-leads.md)) | **open** |
| P60, P68, P69 | 12d0687 | Builds with different rules could be mixed, and `status` failed in that upgrade ([K25b](bugs/K25b-a-rule-that-no-answer-reached.md)) | mended: the upgrade is refused |
| P63, P81, P83 | 12d0687 | An archive that started with a fast clock dropped proofs ([Q4](bugs/Q4-an-archive-that-starts-fast.md)) | mended |
| P81, P84 | 12d0687 | A refilled archive failed its audit ([X4](bugs/X4-a-refilled-archive.md)) | mended |
| P84 | 12d0687 | A copy of a running archive can lack proofs ([Q7](bugs/Q7-a-copy-of-a-running-archive.md)) | **open** |
| P85 | 12d0687 | `Unarchived` was silent after a set-back ([Q5](bugs/Q5-no-alarm-after-a-set-back.md)) | mended, but for a case in its file |
| P21, P38 | 7adfacf | The browser's own resend made the page drop an id, and it traded twice ([G2](bugs/G2-the-page-lost-its-id.md)) | mended |
| P39 | 7adfacf | After a halt, one fill was undone twice over FIX ([F5](bugs/F5-a-fill-undone-twice.md)) | mended |
| P39 | 7adfacf | After a halt and a restore, the report that undid a fill had that fill's ExecID ([F6](bugs/F6-a-fills-exec-id-on-its-undoing.md)) | mended |
| P47, P53 | 7adfacf | Older books listed a credited deposit as `NEVER TAKEN` ([Q3](bugs/Q3-a-displaced-deposit.md)) | mended |
| P67, P84 | 7adfacf | A refilled archive raised a false alarm for expired proofs ([Q4](bugs/Q4-an-archive-that-starts-fast.md)) | reduced, and **open** |
| P83, P84 | 7adfacf, 5b51562 | An archive that was killed just after a jump did not see its hole ([Q10](bugs/Q10-killed-just-after-a-jump.md)) | mended |
| P2, P21 | 7adfacf | After a halt, waiting orders were listed twice ([D8](bugs/D8-listed-again-after-a-halt.md)) | mended |
| P39 | 7adfacf | A fill that a backup lacks gets no Trade Cancel at a halt ([F7](bugs/F7-a-lost-fill-and-a-halt.md)) | **open** |
| P67 | 2b5a75e | A second start of a node halted the first ([Q11](bugs/Q11-a-node-started-twice.md)) | mended, but for the cases in its file |
| P39 | 5b51562 | A backup that heard of a halt first sent no Trade Cancel ([F6](bugs/F6-a-fills-exec-id-on-its-undoing.md)) | mended for FIX with a whole backup. **Open** with a mixed one, and over HTTP |

### The requirements

| | promise | from | how it is checked | at f2952bd | up to 8fc1f51 | at 12d0687 |
| --- | --- | --- | --- | --- | --- | --- |
| P1 | An order counts as placed only once three or more nodes have signed a receipt for it | requirements | "placed takes three receipts", "placed is not missed"; `full-disks`, `five-cut-off`. The signatures themselves: `qm-client`'s tests | broken | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P2 | A placed order fills exactly once, or expires with a signed no-quote | requirements | `orders_end_exactly_once`, `both_sides_agree`, `balances_add_up`; every scenario, above all `late-tries`, `between-tries` and `full-disks` | broken | held at 60905de (r75 to r80), and from r51. **Open:** `a_placed_order_is_not_missed_unless_a_node_pays_for_it` | held (r83 to r103) |
| P3 | Each slot yields one result | requirements | `both_sides_agree`, `nothing_is_forgotten`, and the audit of the archive; `split`, `rotation-split`, `power-failure` | held | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P4 | Clients see results in slot order | requirements | `slots_come_in_order`; every scenario, `long-absence` | held | held at 60905de (r75 to r80), and from r51. **Open:** `a_fill_that_only_an_archive_has_is_told_before_later_results` | held (r83 to r103). **Broken** [by others](#what-other-checks-broke) |
| P5 | Clients see results within a bounded number of slots, or get an explicit refusal | requirements | `answers_come_in_time`, `orders_end_exactly_once`; `ledger-down`, `clock-blip`. `unknown` is neither a result nor a refusal | broken | held at 60905de (r75 to r80), where `unknown` is allowed while the ledger is down (r75, r76). **Open:** `a_result_or_a_refusal_comes_within_the_bound_while_the_ledger_is_down` | held, where `unknown` is allowed (r83 to r103, but r85) |
| P6 | Per slot, message counts, sizes and timing at every node and relay are identical whether a request was real or cover | requirements | counts and sizes: two replays and `check.py --same-traffic`. Timing: `quillmark capture` | held | held at f591bf1b (c01), for timing, to about 20 µs, and for sizes. For counts: 9c7e94b (p02) | not checked |
| P7 | Every slashing carries checkable evidence | requirements | `silence_is_slashed`: `quillmark verify` on a file for each slashing; `two-away`, `short-gaps`, and the `liars` replay | held | held at 60905de (r75), for silence. For two receipts: r36 | held (r88, r89, r95, s01). **Broken** [by others](#what-other-checks-broke) |
| P8 | No honest node is slashed for gaps under the declared tolerance | requirements | `only_silence_is_slashed`; `nearly-ten`, `short-gaps`, `busy-restart`, `restart-loops` | broken | held at 60905de (r76 to r80). For minutes of short gaps, and gaps of nearly ten seconds: f591bf1b (r67, r69). For restarts on a busy core: e3863c7 (r66) | held for gaps that recur (r99, r102). **Broken** on a slow disk: Y |
| P9 | Slashing rules do not punish honest stalls, such as a pause of 3 seconds | requirements | the same; `stutter`, `short-gaps` | held | held at 60905de (r76, r79), for stutters. For naps: f591bf1b (r67) | held (r92, r99) |
| P10 | No node, relay or network observer learns whether a trader asked, which asset, or how big | requirements | `quillmark capture`. The rest is not checkable from a record: test `all_that_any_two_nodes_hold_fits_other_orders_and_quotes_as_well` | broken | held at f591bf1b (c01), only for what times and sizes show to relays and on the wire. What nodes hold was not checked. **Open:** `relays_that_drop_chosen_traders_cannot_name_one_that_keeps_asking`, `a_fill_does_not_name_the_only_trader_that_could_afford_it`, `a_trader_that_keeps_asking_is_not_named_by_the_slots_that_it_happens_to_miss`, `a_crash_while_the_records_are_behind_does_not_show_that_an_order_held_them_up` | not checked |
| P11 | A node that computes wrongly is caught with evidence that a third party can check, and its bond is seized | requirements | the `liars` replay, `check_faults.py`, `quillmark verify` | broken | held at 143756a (p01), for one liar. **Open:** `a_tape_or_a_join_that_is_spoilt_among_just_five_is_played_again_with_the_other_two` | held, for one liar (p03) |
| P12 | So is a node that signs two conflicting results | requirements | a replay with `equivocate`; for results, not checkable from a record: test `a_second_vote_a_wrong_tape_or_shirking_that_goes_unpunished` | held | held at 943016f (r56), for two twins. Not for results | held, for receipts (r95, p03) |
| P13 | So is a node that goes silent | requirements | `silence_is_slashed`; `two-away`, `four-dead`, `five-cut-off` | held | held at 60905de (r75) | held (r88, r89, s01) |
| P14 | Any three of the seven nodes can finish a job | requirements | `the_venue_trades`; `relieved`, `rotation-split`, `four-dead` | broken | held at da64e97 (r46), for a minute. **Open:** `any_three_nodes_finish_every_slot_however_long_they_are_alone` | **broken** (r89): V |
| P15 | The nodes pick the best eligible quote, and settle | requirements | `fills_are_at_the_best_price`, `balances_add_up`; every scenario | held | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P16 | They prove that the pick follows the committed rules | requirements | each order's `proof`, the custodian's auditor, `quillmark audit`; every scenario. That a false proof fails: test `the_second_best_maker_cannot_be_given_the_fill` | held | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P17 | Each maker registers a bounded, checkable pricing rule | requirements | `makers_trade_on_their_own_quotes`; `quillmark rule check` | held | held at 60905de (r75 to r80), and from r51, for prices and sizes | held (r83 to r103) |
| P18 | Every trader sends one same-size share to every node every slot, whether or not it has an order | requirements | `traffic.csv` of two replays, and `check.py --same-traffic`; `clock-blip` | broken | held at 9c7e94b (p02), in a replay, and for sizes as a relay sees them (r33, r34, r35) | held, for sizes at one relay (r93) |
| P19 | Every node signs a receipt for every slot, so that silence is provable | requirements | `silence_is_slashed`; `two-away` | held | held at 60905de (r75) | held (r88, s01) |
| P20 | It serves 40,000 traders and 120 makers across 32 assets, with one-second slots, and proofs finish behind settlement | requirements | a full-size replay on separate machines, and `check.py` | not checked | not checked: it takes separate machines. On one it [refuses slots](the-cost-of-the-first-fixes.md#what-the-bug-fixes-cost) | not checked |

### Orders and daemons

| | promise | from | how it is checked | at f2952bd | up to 8fc1f51 | at 12d0687 |
| --- | --- | --- | --- | --- | --- | --- |
| P21 | An id names one order for as long as the daemon's folder lasts. Sent again, even after a crash, it trades nothing | trading.md | a fifth of all orders are sent again, and all that were open in a backup; `between-tries`, `restart-loops`, `power-cuts` | held | held at 60905de (r75 to r78) | held (r83 to r103). **Broken** [by others](#what-other-checks-broke) |
| P22 | A `queued` order is on disk, and is not lost by a crash, an upgrade or a power cut | trading.md, operating.md | `orders_end_exactly_once`; `restart-loops`, `power-cuts`, `power-failure`, `full-disks` | held | held at 60905de, for crashes, power cuts and full disks (r75, r76, r78) | held (r83, r92, r102) |
| P23 | `unfilled` means that it did not trade and never will, and `done` that nothing more will change | trading.md | `orders_end_exactly_once`, `nothing_is_forgotten`; `late-tries`, `between-tries` | broken | held at 60905de (r75 to r80), and from r51. **Open:** `a_backup_gives_an_order_that_was_not_served_the_same_reason` | held (r83 to r103). **Broken** [by others](#what-other-checks-broke) |
| P24 | `missed` means that the packet was not in the sealed slot | market.md | "placed is not missed", "an ending stands"; `between-tries` | broken | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P25 | An order with `retry_slots` fills at most once, also after a restart or from a backup | trading.md | `both_sides_agree`, `nothing_is_forgotten`; `between-tries`, `stutter` | broken | held at 60905de (r75 to r78) | held (r83 to r103) |
| P26 | An answer comes within the deadline and two slots. If the ledger is down, `unknown` does, and the answer follows | testing.md, trading.md | `answers_come_in_time`; `ledger-down`, `storm`, `clock-blip` | broken | held at 60905de (r75 to r80), and from r51 | held (r83 to r103, but r85) |
| P27 | Each outcome's `proof` becomes `proved` | trading.md | "proved" in `orders_end_exactly_once`; every scenario | broken | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P28 | An order fills whole, at its limit or better, or not at all | trading.md, market.md | `fills_are_at_the_best_price` | held | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P29 | The most generous limit is served first, and no funded order is turned away while a quote within its limit is left | market.md | `fills_are_at_the_best_price`, with `--heavy` | held | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P30 | An order is `unfunded` just when its balance does not cover it, after that slot's transfers | market.md | `orders_are_funded`, with `--heavy` | held | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P31 | Under 0.5% of orders are `busy` at the planned peak | market.md | a replay at its peak, and `check.py` | not checked | held at 9c7e94b (p02), at a peak of 30: none of 1,200 | not checked |
| P32 | Balances follow fills and transfers to the cent, and a new daemon learns them in two more slots than there are assets | trading.md, market.md | `balances_add_up` | broken | held at 60905de (r75 to r80). At f591bf1b (r67) no balance was wrong, but new daemons learnt none while every slot was refused: Q | held (r83 to r103) |
| P33 | A daemon raises the alarm on a packet that it did not send, and otherwise never | trading.md | `alarms_are_true`; `daemon-disks`, `between-tries`, `power-cuts` | broken | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P34 | A daemon that was away, or lost its disk, learns every outcome and report | archive.md | `nothing_is_forgotten`; `long-absence`, `daemon-disks`, and the end of every run | held | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P35 | A daemon that restarts trades again within a few slots | client.md, operating.md | `every_trader_is_served`; `restart-loops`, `power-cuts`, `clock-blip`, `first-power-cut` | broken | **broken** at 60905de on saturated cores (r78): J. At ab84575 also N (r57) and G (r60), whose scenarios were not run again. It held in r75 and r77. **Open:** `a_desk_that_was_long_away_takes_any_id_by_itself_though_its_archive_is_down` | **broken** (r93, r96): P, N |
| P36 | A daemon whose disk fails says `stopped` and sends cover. After a restart the same id is safe | trading.md, client.md | `full-disks` | held | held at 943016f (r55) | held, as far as `medley` goes (r92). **Broken** [by others](#what-other-checks-broke) |
| P37 | A restarted daemon never uses a pad twice | client.md | "one packet for a slot"; `false-relays`. For the rest, test `a_restarted_trader_never_uses_a_pad_twice` | broken | held at 60905de (r77): no daemon sent two packets for one slot | held, as one relay saw it (r93) |
| P38 | An HTTP error means that nothing was done, and callers without the token, or over the limits, are refused | trading.md | `strangers_are_refused`, with `--stranger`. The rest: `qm-gateway`'s tests of `http` | broken | held at 1e32d61 (r19), for callers without the token | held, for the token (r101) |
| P39 | Over FIX a ClOrdID names one order for good, and each report comes once, across restarts and cuts | fix.md | `fix_tells_the_same`, with `--fix` | broken | held at 60905de (r79), with no daemon struck. Across restarts: f591bf1b (r68) | held (r101, r102). **Broken** [by others](#what-other-checks-broke) |

### Makers

| | promise | from | how it is checked | at f2952bd | up to 8fc1f51 | at 12d0687 |
| --- | --- | --- | --- | --- | --- | --- |
| P40 | A maker trades only at prices that its daemon worked out, and for no more fills than it offered | making.md, security.md | `makers_trade_on_their_own_quotes` | held | held at 60905de (r75 to r80), and from r51 | held (r83 to r103). **Broken** [by others](#what-other-checks-broke) |
| P41 | Quotes last one slot, so a daemon that has stopped does not trade | making.md | the same; `daemons`, `power-cuts` | held | held at 60905de (r75, r76) | held (r92, r97, r102). See U |
| P42 | A maker's reports are the traders' fills, each once | making.md, market.md | `both_sides_agree` | held | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P43 | After a restart a maker quotes again in about four slots, and one more for each sixteen missed | making.md | `fills_are_at_the_best_price`; `restart-loops`, `power-cuts` | held | **broken** at ab84575, after a fast clock (r57): N. That scenario was not run again. It held at 60905de (r75 to r78). A maker that is given a backup waits for a reset, by design (r74) | **broken** (r96): N |
| P44 | A cap is never exceeded, even while reports are late, and halts and windows outlast a restart | making.md | `caps_hold`; `capped` | broken | held at 943016f (r54), for the cap: the fullest window had 1,059 lots of 1,200. The maker never halted | not checked |
| P45 | A reference that jumps stops the asset's quotes until a reset, and `pull` stops all from the next packet | making.md | `guards_hold`, `makers_trade_on_their_own_quotes`; `guards` | broken | held at 943016f (r51), with the seed that showed H. This time no slot was refused between the pull and the restore. **Open:** `a_pull_that_no_result_shows_outlasts_a_snapshot_of_the_file_system` | held (r97). **Broken** [by others](#what-other-checks-broke) |
| P46 | When the feed stops, quoting stops | operating.md, making.md | `guards_hold`; `guards` | broken | held at 943016f (r51) | held (r97) |

### Money

| | promise | from | how it is checked | at f2952bd | up to 8fc1f51 | at 12d0687 |
| --- | --- | --- | --- | --- | --- | --- |
| P47 | Each numbered instruction is applied once, and repeating the command repeats the verdict | operating.md | "a transfer's verdict", `balances_add_up`; `busy-night`. With `--heavy` half are first cut short | broken | held at 60905de (r75 to r80), and from r51 | held (r83 to r103). **Broken** [by others](#what-other-checks-broke) |
| P48 | A withdrawal takes effect just if the hidden balance covers it, before that slot's orders | market.md | "a transfer's verdict", with `--heavy`, in which withdrawals race with fills | held | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P49 | A covered withdrawal can be paid once the custodian's auditor has verified it | operating.md, audit.md | "transfers"; every scenario, `busy-night`, `quiet-night` | broken | held at 60905de (r75 to r80), and from r51 | held (r83 to r103). **Broken** [by others](#what-other-checks-broke) |
| P50 | Nobody is told to pay on a false or missing proof, and a false proof halts the venue and costs its signers their bonds | security.md, audit.md | `scripts/collusion.py`; test `runbook/collusion.rs` | not checked | held at f591bf1b (f01 to f03) | held, for a false proof (f04) |
| P51 | Below the floor no order is served, and money still moves | protocol.md, operating.md | `the_floor_holds`; `wind-down` | held | held at ab84575 (r60): no order was served, and the slowest of over 1,030 transfers took 4 s | held (r91) |
| P52 | A new account takes part once the stock has turned over | operating.md | `balances_add_up`, `every_trader_is_served`, with `--admit` | not checked | held at f591bf1b (r68) | held (r91, r102) |
| P53 | Any three operators can give the custodian every final balance, with nothing running | operating.md | "the last resort"; the end of every run | broken | held at 60905de (r75 to r80), and from r51. **Open:** `the_only_copy_that_is_left_is_refused_if_it_lacks_the_last_result` | **broken** (t01, t02, t05, a01): X. **Broken** [by others](#what-other-checks-broke). **Open:** `the_balances_outlast_the_disks_of_a_triple_that_has_traded_alone`, `any_three_operators_give_the_balances_though_one_was_down_over_a_rotation` |

### Faults

| | promise | from | how it is checked | at f2952bd | up to 8fc1f51 | at 12d0687 |
| --- | --- | --- | --- | --- | --- | --- |
| P54 | Two nodes, a validator and a relay may fail in any way, and no slot is refused | operating.md, protocol.md | `the_venue_trades`; `tolerated`, `stutter`, `restart-loops`, `nearly-ten`, `full-disks`, `power-cuts` | broken | **broken** on saturated cores at f591bf1b (r67): Q. So it was at 943016f (r51, r52): K. It held at 60905de (r78 to r80). **Open:** `five_nodes_on_the_slowest_machines_lose_no_more_slots_than_they_must` | held (r88, r92, r93, r102). **Broken** on shared cores (k01) |
| P55 | With three or four nodes, or one side of a split, trading goes on until the stock is used up. A takeover costs two slots at most | operating.md, replay.md | `the_venue_trades`; `relieved`, `rotation-split`, `three-left`, `nodes-split` | broken | held at da64e97 (r46), for half of the stock, and not for a split. **Open:** `three_nodes_can_use_the_whole_stock_soon_after_two_of_them_were_away` | **broken** (r89): V |
| P56 | After any outage, starting what is down is all that is needed, and trading resumes within 30 s | operating.md, testing.md | `the_venue_trades`, `every_trader_is_served`; `storm`, `power-failure`, `wrong-clocks`, `first-power-cut` | broken | **broken** at 60905de on slow cores (r76): T. It held in r75 | held (r83, r86, r87, r94). **Broken** by X |
| P57 | Nothing final is lost when the ledger stops, or when everything loses power | ledger.md, network.md | `nothing_is_forgotten`, `balances_add_up`; `power-failure`, `ledger-down` | broken | held at 60905de (r75, r76), for the ledger and for some servers' power. For everything at once: 9c5ee12 (r22) | held (r83, r87, r89) |
| P58 | A node that has lost its `data/`, or has an old one, only needs starting | operating.md, node.md | "a server comes back"; `nodes-in-turn`, `tolerated` | held | held at 60905de (r76) | held for four at once (r84). **Broken** by X. **Open:** `the_balances_outlast_the_disks_of_a_triple_that_has_traded_alone` |
| P59 | So does a validator | operating.md, ledger.md | the same; `validators-in-turn` | held | held at 60905de (r75, r76, r80) | held (r83, r92) |
| P60 | A server's `/health` fails while it cannot work, so `/health` and `status --check` say when the next one's turn may come | operating.md | "a server comes back"; `validators-in-haste`, `clock-blip` | broken | held at 60905de (r80), for validators. See also O | held, in that servers came back (r84, r91, r103). **Broken** [by others](#what-other-checks-broke). **Open:** `a_relay_that_is_down_is_an_alarm`, `a_validator_whose_own_blocks_all_come_too_late_says_how_far_it_has_signed` |
| P61 | With two validators' disks lost the ledger goes on, by itself or with `recover = true`, and loses nothing that was confirmed | operating.md, ledger.md | `two-validators-wiped` | held | held at 868af97 (r63): four times by itself, and once with `recover` | held (r103) |
| P62 | A server whose disk is full stops, and says so | operating.md, node.md | `full-disks`, and the logs | held | held at 943016f (r55) | held, in that they came back (r86). The logs were not read |
| P63 | No clock costs a right answer, or a bond | operating.md, node.md | `wrong-clocks` | held | held at 60905de (r77, r78) | held (r85, r92, r96, r100). **Broken** [by others](#what-other-checks-broke) |
| P64 | A healed partition does not wait for TCP's back-off, and a paused peer loses nothing | network.md | `nearly-ten`, `split` | held | held at f591bf1b (r69): no slot was refused and nobody fined, after cuts and pauses of up to 9.5 s. `split` was not run | held, for cuts of 7 s (r99) |
| P65 | A slow link is not silence: a node that is up to ten seconds late loses nothing | protocol.md, security.md | `late-links`, `successors` | not checked | held at 1e32d61 (r19), for up to 2 s | held to 5 s. **Broken** from 6 s (r98, l01): W. **Open:** `a_node_that_is_seven_seconds_late_loses_nothing_though_its_links_back_off` |
| P66 | While five honest nodes reach each other no slot is refused, whatever the other two do | protocol.md | `conspiracy`, `twins`; the `liars` and `draggers` replays; `simulate --sieges` | broken | **broken** at 943016f on saturated cores (r51, r52): K. With time to spare the seeds that first broke it held (r50, r56) | held, for twins (r95) |
| P67 | No process stops by itself, and once all is healed every server is healthy and `status` has no alarm | operating.md | `all_is_well_at_the_end`; every scenario | broken | **broken** at 60905de (r76): T. So it was at f591bf1b on saturated cores (r67): L. It held in r75 and r77 to r80. See also S | **broken** on saturated cores (r86, r87): L. No process stopped by itself |
| P68 | Restarting one node, one validator and one relay at a time costs nothing | operating.md | `tolerated`, `busy-restart`, `upgrade` | broken | held at db712a6 (r27). Earlier: r25 | held (r102). **Broken** on a slow disk (l02, l03): Y. **Broken** [by others](#what-other-checks-broke). **Open:** `a_node_that_restarts_is_heard_while_it_waits_for_its_disk` |
| P69 | A build that computes differently refuses to start | operating.md | the program with one label of a hash changed. For the rest, `qm-selftest`'s tests | not checked | held at 9c7e94b (b01), for a node's `--self-test` | not checked. **Broken** [by others](#what-other-checks-broke) |

### Bonds

| | promise | from | how it is checked | at f2952bd | up to 8fc1f51 | at 12d0687 |
| --- | --- | --- | --- | --- | --- | --- |
| P70 | A gap over the tolerance costs a tenth, and another each six minutes, up to half, and never the seat | protocol.md | `only_silence_is_slashed`, `silence_is_slashed`; `two-away`, `four-dead` | held | held at 60905de (r75), for the first tenth | held, to half and for a second tenth (s01) |
| P71 | Nothing is counted while the ledger is down, or while fewer than three nodes are heard | protocol.md | `only_silence_is_slashed`; `ledger-down`, `five-cut-off`, `power-failure` | held | held at 60905de (r75, r76), with the ledger down for up to 11 s | held (r83, r86, r94) |
| P72 | A node that restarts with any disk never signs twice for one place | node.md, security.md | "no honest node is slashed"; `restart-loops`, `nodes-in-turn`, `power-cuts` | held | held at 60905de (r76, r78) | held (r83 to r103) |
| P73 | Two nodes and a validator cannot frame an honest node | security.md | `only_silence_is_slashed`; `conspiracy`, `twins`. For cunning ones, test `nothing_that_two_corrupt_nodes_can_put_together_frames_an_honest_one` | broken | held at 943016f (r56), against twins, and in r50 against lies that are drawn at random | held, against twins (r95) |
| P74 | No wrong answer is settled, whatever two nodes, one validator, and any relays and clients do | security.md | `turncoats`, `false-relays`, `conspiracy`, `twins`, the `liars` replay; for the rest `simulate` | held | held at 943016f (r52, r56), against lies that are drawn at random | held (r93, r95, p03) |
| P75 | An evidence file is under 1 MB, holds nothing about any order, and fails if it is altered | testing.md, audit.md | `check_faults.py`; for what it holds, test `evidence.rs` | held | held at 143756a (p01), for size and alteration | held, for size and alteration (p03) |

### Keys

| | promise | from | how it is checked | at f2952bd | up to 8fc1f51 | at 12d0687 |
| --- | --- | --- | --- | --- | --- | --- |
| P76 | Keys rotate on schedule, and rotation refuses no slot, also with two nodes failing | operating.md, security.md | "keys are rotated", `the_venue_trades`; `rotation`, `nodes-in-turn` | held | held at 60905de (r78) | held (r88, r92) |
| P77 | A node erases an epoch's keys once nothing needs them | operating.md, security.md | "old keys are erased": the nodes' folders at the end; for memory, test `runbook/erasure.rs` | broken | held at db712a6 (r28, r29), on disk | not checked: the runs were too short |
| P78 | An operator can be replaced while the venue trades | operating.md | `successors` | not checked | held at 1e32d61 (r19) | held (r87) |
| P79 | No server's logs, metrics or files hold a secret, and a daemon's log says nothing of orders | security.md, trading.md | `no_secret_is_shown`; the end of every run. For the rest, test `runbook/secrets.rs` | not checked | held at 60905de (r75 to r80), and from r51, for keys, tokens and orders' ids, in logs, metrics and files under 128 KB | held (r83 to r103) |
| P80 | Nobody learns a maker's quote or that it changed, and a trader is not told the maker | security.md, making.md | `quillmark capture`. The rest is not checkable from a record: test `makers_that_reprice_on_every_fill_leave_the_same_trace_as_makers_that_never_do` | broken | held at f591bf1b (c01), only in that the traffic of makers who reprice after each fill did not show it. What nodes hold was not checked | not checked |

### Audit and archive

| | promise | from | how it is checked | at f2952bd | up to 8fc1f51 | at 12d0687 |
| --- | --- | --- | --- | --- | --- | --- |
| P81 | Every result gets its proof, and an auditor verifies every slot | security.md, audit.md | "the auditor verifies", "the archive verifies"; every scenario | broken | held at 60905de (r75 to r80), and from r51. On saturated cores some proofs came too late for the auditor (r35, r36) | held (r83 to r103). **Broken** [by others](#what-other-checks-broke) |
| P82 | A viewing key exports an account's fills, over all epochs | audit.md | `the_export_is_whole` | held | held at 60905de (r75 to r80), and from r51 | held (r83 to r103) |
| P83 | An archive may be killed at any moment, and fills its gap from the servers | archive.md | "the archive verifies"; `restart-loops`, `power-cuts`, `full-disks`, `archive-away` | held | held at 60905de (r76). For longer gaps: f591bf1b (r70, r74) | held (r83, r94, r102). **Broken** [by others](#what-other-checks-broke) |
| P84 | An archive that was away for longer than servers keep history, or has lost its store, takes it all from another | archive.md, operating.md | the same; `archive-lost` | held | held at f591bf1b (r70) | not checked. **Broken** [by others](#what-other-checks-broke). **Open:** `an_archive_whose_store_was_copied_in_the_wrong_order_fetches_the_proofs_that_it_lacks` |
| P85 | A server's `/health` fails once a quarter of its history is in no archive | archive.md | `a_dead_archive_is_noticed`; `unarchived`, `no-archive`, `busy-night` | broken | held at 943016f (r53), also across restarts | not checked. **Broken** [by others](#what-other-checks-broke) |
| P86 | Servers prune on time, so disk and memory stay flat | archive.md, performance.md | `servers_stay_flat`, in long runs. For the rest, the simulator's test `disks_stay_flat`, and a replay of half an hour | not checked | **broke** at e3863c7 (r65): a node's memory grew by 11% and a validator's disk by 18%, where a tenth is allowed. It held at f591bf1b for 16 minutes (r67), which showed a burst that passes, and no leak: R | not checked |

### Speed

| | promise | from | how it is checked | at f2952bd | up to 8fc1f51 | at 12d0687 |
| --- | --- | --- | --- | --- | --- | --- |
| P87 | At full size the slowest 1% wait under 1,000 ms, and 3,000 ms with two nodes failing | README.md, performance.md | a full-size replay on separate machines, and `check.py` | not checked | not checked: it takes separate machines | not checked |
| P88 | The demo tells the whole story in under two minutes | README.md | `quillmark demo` | not checked | held at 143756a (d01) | held (d02) |

## The runs
    BLACKBOX_TRADERS=N scripts/blackbox.py target/release/quillmark --scenario SCENARIO OPTIONS

Every run whose record was kept is here, in order, the bad ones too. Its options begin with N. The machine's other cores were fully loaded. Up to r10 a run had four cores, **which were nearly saturated**, and from r11 it had six, so
a later pass may owe something to that. Idle is their median while trading. Refused counts the slots before the end of trading, outages included.

From r35 the other programs on the machine made each core much slower, so that **six were often saturated too.** r42 was stopped as it began, to make time for others.
From r51 a run had eight cores, which were saturated as well, but r55 to r60 had twelve. From r67 a run had twelve, but r71 to r73 had six, beside c01. From r74 the machine's other cores were so busy that twelve were nearly saturated. r81 was stopped as it began. Those runs were judged without the planted breaches, which were tried on r53.

The records of some runs between r10 and r11 were lost, and they do not count. It is known that `between-tries` found [D2](bugs/D2-endings-out-of-slot-order.md), and that `first-power-cut` failed once under load and then passed.

| run | commit | scenario | options | faults | orders | refused | idle | result |
| --- | --- | --- | --- | ---: | ---: | ---: | ---: | --- |
| r01 | 5a8f6ea | `tolerated` | 8, `--seconds 20 --stock 24` | 2 | 289 | 1 | 6% | **fails: F** |
| r02 | 5a8f6ea | `storm` | 12, `--seed 80101 --seconds 150 --heavy` | 10 | 1,097 | 70 | 7% | **fails: E**, only `StockLow` at the end |
| r03 | 5a8f6ea | `restart-loops` | 12, `--seed 80102 --seconds 150 --heavy --disks memory --stock 30 --fix --admit` | 11 | 1,249 | 46 | 0% | **fails: A, C, E** |
| r04 | 5a8f6ea | `tolerated` | 8, `--seconds 20 --stock 24` | 2 | 283 | 0 | 8% | pass. r01 with the stricter rules |
| r05 | 5a8f6ea | `medley` | 12, `--seed 80103 --seconds 150 --heavy` | 10 | 1,478 | 2 | 1% | **fails: B, C, E** |
| r06 | 5a8f6ea | `grey` | 12, `--seed 80104 --seconds 150 --heavy --disks memory --stock 40` | 11 | 2,234 | 0 | 2% | pass |
| r07 | 5a8f6ea | `standby` | 12, `--seed 80105 --seconds 150 --heavy --disks memory --stock 40` | 10 | 2,229 | 0 | 6% | pass |
| r08 | 5a8f6ea | `power-failure` | 12, `--seed 80106 --seconds 150 --heavy --fix` | 6 | 1,273 | 79 | 6% | **fails: E.** Also five waits that the checker counted wrongly |
| r09 | 5a8f6ea | `slow-disks` | 12, `--seed 80107 --seconds 150 --heavy --disks memory --stock 40 --fix` | 5 | 2,081 | 0 | 5% | pass |
| r10 | 5a8f6ea | `long-absence` | 12, `--seed 80108 --seconds 150 --heavy --disks memory --stock 40 --fix` | 1 | 2,625 | 0 | 2% | **fails: D** |
| r11 | 1e32d61 | `late-tries` | 8, `--seed 70118 --seconds 60 --heavy --disks memory` | 59 | 306 | 0 | 50% | pass |
| r12 | 1e32d61 | `clock-blip` | 8, `--seed 70128 --seconds 10 --heavy --disks memory` | 2 | 517 | 0 | 38% | pass |
| r13 | 1e32d61 | `between-tries` | 16, `--seed 70103 --seconds 150 --heavy --disks memory` | 10 | 2,187 | 0 | 30% | pass |
| r14 | 1e32d61 | `full-disks` | 16, `--seed 70107 --seconds 150 --heavy` | 10 | 2,165 | 0 | 10% | pass |
| r15 | 1e32d61 | `wrong-clocks` | 12, `--seed 70111 --seconds 150 --heavy --disks memory --stock 60` | 7 | 2,125 | 0 | 27% | pass |
| r16 | 1e32d61 | `validators-in-haste` | 16, `--seed 70108 --seconds 150 --heavy --disks memory` | 40 | 3,096 | 0 | 26% | pass |
| r17 | 1e32d61 | `first-power-cut` | 8, `--seed 70129 --seconds 1` | 1 | 205 | 0 | 39% | pass |
| r18 | 1e32d61 | `tolerated` | 8, `--seconds 20 --stock 24` | 2 | 292 | 0 | 40% | pass |
| r19 | 1e32d61 | `successors` | 12, `--seed 90101 --seconds 150 --heavy --disks memory --stranger` | 10 | 2,332 | 0 | 36% | pass |
| r20 | 1e32d61 | `busy-night` | 12, `--seed 90102 --seconds 150 --heavy --disks memory` | 2 | 949 | 22 | 3% | **fails: G.** The scenario was then named `quiet-night` |
| r21 | 9c5ee12 | `restart-loops` | 12, `--seed 80102 --seconds 150 --heavy --disks memory --stock 30 --fix --admit` | 11 | 1,722 | 0 | 8% | pass |
| r22 | 9c5ee12 | `power-failure` | 12, `--seed 80106 --seconds 150 --heavy --fix` | 6 | 1,552 | 62 | 25% | pass |
| r23 | 9c5ee12 | `long-absence` | 12, `--seed 80108 --seconds 150 --heavy --disks memory --stock 40 --fix` | 1 | 2,714 | 0 | 44% | pass |
| r24 | 143756a | `short-gaps` | 16, `--seed 70105 --seconds 150 --heavy --disks memory` | 1 | 7,675 | 0 | 37% | pass |
| r25 | 143756a | `busy-restart` | 12, `--seed 70121 --seconds 100 --heavy --disks memory --stock 40` | 5 | 1,592 | 0 | 31% | pass |
| r26 | 143756a | `quiet-night` | 12, `--seed 90103 --seconds 150 --heavy --disks memory` | 2 | 1,149 | 149 | 80% | pass. The program was being built on the same cores for its last minute |
| r27 | db712a6 | `tolerated` | 8, `--seconds 20 --stock 24` | 2 | 291 | 0 | 39% | pass |
| r28 | db712a6 | `storm` | 12, `--seed 80101 --seconds 150 --heavy` | 11 | 1,556 | 19 | 34% | pass |
| r29 | db712a6 | `medley` | 12, `--seed 80103 --seconds 150 --heavy` | 10 | 1,649 | 0 | 36% | pass |
| r30 | db712a6 | `two-away` | 12, `--seed 90104 --seconds 10 --heavy --disks memory --stock 24` | 1 | 750 | 0 | 49% | pass |
| r31 | 9c7e94b | `restart-loops` | 12, `--seed 80102 --seconds 150 --heavy --disks memory --stock 30 --fix --admit` | 11 | 1,724 | 0 | 36% | pass |
| r32 | 9c7e94b | `late-tries` | 8, `--seed 70118 --seconds 60 --heavy --disks memory` | 59 | 313 | 0 | 54% | pass |
| r33 | 9c7e94b | `turncoats` | 12, `--seed 100101 --seconds 150 --heavy --disks memory` | 18 | 1,748 | 0 | 44% | **fails,** by the check's fault: the turncoat kept its validator from asking the archives. That showed **I** |
| r34 | 9c7e94b | `false-relays` | 12, `--seed 100102 --seconds 150 --heavy --disks memory` | 14 | 1,529 | 3 | 44% | pass |
| r35 | 9c7e94b | `conspiracy` | 12, `--seed 100103 --seconds 150 --heavy --disks memory` | 11 | 1,799 | 14 | 1% | **fails: K** |
| r36 | 9c7e94b | `twins` | 12, `--seed 100104 --seconds 150 --heavy --disks memory` | 8 | 1,416 | 117 | 0% | **fails: K.** It shared its cores with the end of r35 |
| r37 | 9c7e94b | `lurches` | 12, `--seed 100105 --seconds 150 --heavy --disks memory` | 9 | 1,451 | 6 | 1% | **fails: J, K** |
| r38 | 9c7e94b | `no-archive` | 12, `--seed 100106 --seconds 150 --heavy --disks memory` | 15 | 1,801 | 9 | 2% | **fails: J, K.** And by the scenario's fault the archive never caught up, so slots 10 to 59 were pruned, and the fills of orders whose ids were lost there could not be matched |
| r39 | 9c7e94b | `guards` | 12, `--seed 100107 --seconds 150 --heavy` | 15 | 1,886 | 35 | 11% | **fails: H, K.** And by the scenario's fault the jumped asset was never reset |
| r40 | 9c7e94b | `clock-blip` | 8, `--seed 70128 --seconds 10 --heavy --disks memory` | 2 | 507 | 0 | 6% | pass |
| r41 | 9c7e94b | `first-power-cut` | 8, `--seed 70129 --seconds 1` | 1 | 198 | 0 | 10% | **fails: J** |
| r43 | b34f3d0 | `between-tries` | 16, `--seed 70103 --seconds 150 --heavy --disks memory` | 10 | 2,120 | 0 | 1% | **fails: J, L** |
| r44 | b34f3d0 | `validators-in-haste` | 16, `--seed 70108 --seconds 150 --heavy --disks memory` | 52 | 2,962 | 0 | 42% | pass |
| r45 | b34f3d0 | `wrong-clocks` | 12, `--seed 70111 --seconds 150 --heavy --disks memory --stock 60` | 7 | 2,136 | 0 | 37% | pass |
| r46 | da64e97 | `relieved` | 12, `--seed 70126 --seconds 150 --heavy --disks memory` | 2 | 3,401 | 0 | 37% | pass |
| r47 | da64e97 | `short-gaps` | 16, `--seed 70105 --seconds 150 --heavy --disks memory` | 1 | 7,662 | 0 | 29% | **fails: M** alone |
| r48 | 2d7c6c3 | `busy-night` | 12, `--seed 90102 --seconds 150 --heavy --disks memory` | 2 | 1,856 | 112 | 0% | **fails: K,** and deposits below the floor took over 15 s. They went on for 93 s into the morning, so the archive died too late to show G |
| r49 | 2d7c6c3 | `busy-restart` | 12, `--seed 70121 --seconds 100 --heavy --disks memory --stock 40` | 5 | 1,594 | 3, counting those after trading | 43% | pass |
| r50 | 2d7c6c3 | `conspiracy` | 12, `--seed 100103 --seconds 150 --heavy --disks memory` | 12 | 2,351 | 3, counting those after trading | 26% | pass |
| r51 | 943016f | `guards` | 12, `--seed 100107 --seconds 150 --heavy` | 15 | 2,289 | 17 | 13% | **fails: K, L** |
| r52 | 943016f | `turncoats` | 12, `--seed 100101 --seconds 150 --heavy --disks memory` | 18 | 1,662 | 3 | 1% | **fails: J, K, L, P** |
| r53 | 943016f | `unarchived` | 12, `--seed 110101 --seconds 1 --heavy --disks memory` | 4 | 1,355 | 0 | 4% | pass |
| r54 | 943016f | `capped` | 12, `--seed 110102 --seconds 150 --heavy` | 10 | 2,023 | 0 | 10% | **fails: L** |
| r55 | 943016f | `full-disks` | 16, `--seed 70107 --seconds 150 --heavy` | 10 | 2,116 | 0 | 11% | **fails: J.** It also showed **O** |
| r56 | 943016f | `twins` | 12, `--seed 100104 --seconds 150 --heavy --disks memory` | 9 | 2,377 | 0 | 45% | pass |
| r57 | ab84575 | `lurches` | 12, `--seed 100105 --seconds 150 --heavy --disks memory` | 9 | 1,588 | 0 | 23% | **fails: N** |
| r58 | ab84575 | `between-tries` | 16, `--seed 70103 --seconds 150 --heavy --disks memory` | 10 | 2,236 | 0 | 36% | pass |
| r59 | ab84575 | `no-archive` | 12, `--seed 100106 --seconds 150 --heavy --disks memory` | 10 | 1,754 | 0 | 67% | **fails,** as a restored maker halts, and the check reset it only 9 s later. It was not run again |
| r60 | ab84575 | `busy-night` | 12, `--seed 90102 --seconds 150 --heavy --disks memory` | 2 | 942 | 196, all below the floor | 54% | **fails: G** |
| r61 | ab84575 | `first-power-cut` | 8, `--seed 70129 --seconds 1` | 1 | 191 | 0 | 20% | **fails: J, L** |
| r62 | ab84575 | `busy-restart` | 12, `--seed 70121 --seconds 100 --heavy --disks memory --stock 40` | 5 | 1,610 | 0 | 3% | **fails: L.** Nobody was fined |
| r63 | 868af97 | `two-validators-wiped` | 12, `--seed 110103 --seconds 150 --heavy --disks memory` | 6 | 1,747 | 28 | 3% | **fails: L** |
| r64 | 868af97 | `short-gaps` | 16, `--seed 70105 --seconds 150 --heavy --disks memory` | 1 | 7,514 | 0 | 6% | **fails: L.** Nobody was fined |
| r65 | e3863c7 | `short-gaps` | 16, `--seed 70105 --seconds 150 --heavy --disks memory` | 1 | 7,622 | 2 | 56% | **fails: P86.** Nobody was fined |
| r66 | e3863c7 | `busy-restart` | 12, `--seed 70121 --seconds 100 --heavy --disks memory --stock 40` | 5 | 1,608 | 2 | 48% | passes |
| r67 | f591bf1b | `short-gaps` | 16, `--seed 70105 --seconds 500 --heavy --disks memory` | 2 | 14,757 | 0 | 26% | **fails: L, Q.** Nobody was fined, and it shows the cause of r65: **R** |
| r68 | f591bf1b | `restart-loops` | 12, `--seed 80102 --seconds 150 --heavy --disks memory --stock 30 --fix --admit` | 11 | 1,711 | 0 | 62% | **fails: S** alone |
| r69 | f591bf1b | `nearly-ten` | 12, `--seed 120101 --seconds 150 --heavy --disks memory --stock 40` | 9 | 2,259 | 0 | 70% | pass |
| r70 | f591bf1b | `archive-lost` | 12, `--seed 120102 --seconds 1 --heavy --disks memory` | 2 | 3,189 | 0 | 50% | pass |
| r71 | f591bf1b | `late-tries` | 8, `--seed 70118 --seconds 60 --heavy --disks memory` | 60 | 314 | 0 | 49% | pass |
| r72 | f591bf1b | `clock-blip` | 8, `--seed 70128 --seconds 10 --heavy --disks memory` | 2 | 508 | 0 | 54% | pass |
| r73 | f591bf1b | `first-power-cut` | 8, `--seed 70129 --seconds 1` | 1 | 203 | 0 | 47% | pass |
| r74 | f591bf1b | `no-archive` | 12, `--seed 100106 --seconds 150 --heavy --disks memory` | 10 | 1,805 | 0 | 12% | **fails: J** alone, by 0.3 s |
| r75 | 60905de | `changed-meanwhile` | 12, `--seed 120103 --seconds 1 --heavy --disks memory` | 9 | 1,530 | 24 | 24% | pass. The two nodes that were away for 75 s were fined |
| r76 | 60905de | `storm` | 12, `--seed 80101 --seconds 150 --heavy` | 13 | 899 | 90 | 29% | **fails: T** |
| r77 | 60905de | `false-relays` | 12, `--seed 120104 --seconds 150 --heavy --disks memory` | 16 | 1,461 | 10 | 16% | pass |
| r78 | 60905de | `medley` | 12, `--seed 120105 --seconds 150 --heavy` | 10 | 1,680 | 0 | 8% | **fails: J** alone, by 0.9 s |
| r79 | 60905de | `grey` | 12, `--seed 80104 --seconds 150 --heavy --disks memory --stock 40 --fix` | 11 | 2,265 | 0 | 15% | pass |
| r80 | 60905de | `validators-in-haste` | 16, `--seed 70108 --seconds 150 --heavy --disks memory` | 40 | 3,168 | 0 | 9% | pass |
| r82 | 8fc1f51 | `storm` | 12, `--seed 80101 --seconds 150 --heavy` | 11 | 1,499 | 22 | 25% | pass |
| r83 | 12d0687 | `storm` | 12, `--seed 80101 --seconds 150 --heavy` | 11 | 1,433 | 21 | 7% | **fails,** it seems by the check's fault: U |
| r84 | 12d0687 | `four-wiped` | 8, `--seed 130101 --seconds 100 --heavy --disks memory` | 9 | 1,083 | 0 | 5% | pass |
| r85 | 12d0687 | `set-back` | 8, `--seed 130102 --seconds 10 --heavy --disks memory` | 3 | 595 | 7,922, with those skipped | 22% | **fails,** as the check cannot time slots across a set-back. Its untimed checks passed, and fills resumed 14 and 24 s after the clocks were right |
| r86 | 12d0687 | `all-full` | 8, `--seed 130103 --seconds 70 --heavy` | 4 | 759 | 32 | 10% | **fails: L** |
| r87 | 12d0687 | `rough-successors` | 8, `--seed 130104 --seconds 100 --heavy` | 8 | 1,079 | 5 | 13% | **fails: L** |
| r88 | 12d0687 | `away-rotations` | 8, `--seed 130105 --seconds 100 --heavy --disks memory` | 2 | 1,400 | 0 | 16% | pass |
| r89 | 12d0687 | `power-three` | 8, `--seed 130106 --seconds 70 --heavy` | 4 | 1,290 | 22 | 17% | **fails: V** |
| r90 | 12d0687 | `all-slow` | 8, `--seed 130107 --seconds 130 --heavy --disks memory` | 4 | 1,217 | 45 | 39% | pass |
| r91 | 12d0687 | `quiet-rotation` | 8, `--seed 130108 --seconds 10 --heavy --disks memory --admit` | 11 | 426 | 70 | 14% | pass |
| r92 | 12d0687 | `medley` | 12, `--seed 120105 --seconds 150 --heavy` | 10 | 1,723 | 0 | 7% | pass |
| r93 | 12d0687 | `turncoats` | 12, `--seed 100101 --seconds 150 --heavy --disks memory` | 18 | 1,743 | 0 | 14% | **fails: P** |
| r94 | 12d0687 | `long-dark` | 8, `--seed 130109 --seconds 10 --heavy --disks memory` | 2 | 570 | 138 | 60% | pass |
| r95 | 12d0687 | `twins` | 12, `--seed 100104 --seconds 150 --heavy --disks memory` | 9 | 2,367 | 0 | 33% | pass |
| r96 | 12d0687 | `lurches` | 12, `--seed 100105 --seconds 150 --heavy --disks memory` | 9 | 1,597 | 0 | 17% | **fails: N** |
| r97 | 12d0687 | `guards` | 12, `--seed 100107 --seconds 100 --heavy` | 10 | 2,105 | 0 | 29% | pass |
| r98 | 12d0687 | `very-late` | 8, `--seed 130110 --seconds 10 --heavy --disks memory` | 2 | 1,348 | 0 | 35% | **fails: W** |
| r99 | 12d0687 | `flaps` | 8, `--seed 130111 --seconds 10 --heavy --disks memory` | 20 | 1,023 | 0 | 40% | pass |
| r100 | 12d0687 | `odd-clocks` | 8, `--seed 130112 --seconds 10 --heavy --disks memory` | 3 | 947 | 29 | 36% | pass |
| r101 | 12d0687 | `three-validators` | 8, `--seed 130113 --seconds 10 --heavy --fix --stranger` | 13 | 1,006 | 0 | 30% | **fails,** by the scenario's fault: 37 orders were `missed` around outages of the ledger, which the check took for tolerated faults |
| r102 | 12d0687 | `restart-loops` | 12, `--seed 80102 --seconds 150 --heavy --disks memory --stock 30 --fix --admit` | 11 | 1,720 | 0 | 13% | pass |
| r103 | 12d0687 | `two-validators-wiped` | 12, `--seed 110103 --seconds 100 --heavy --disks memory` | 4 | 1,546 | 1 | 24% | pass |
| r104 | 5b51562 | `storm` | 12, `--seed 80101 --seconds 150 --heavy` | 11 | 1,510 | 15 | 16% | pass |
| r105 | 5b51562 | `restart-loops` | 12, `--seed 80102 --seconds 150 --heavy --disks memory --stock 30 --fix --admit` | 11 | 1,739 | 0 | 12% | pass |
| r106 | 5b51562 | `guards` | 12, `--seed 100107 --seconds 100 --heavy --fix` | 10 | 2,151 | 0 | 28% | pass |
| r107 | 5b51562 | `archive-lost` | 12, `--seed 120102 --seconds 1 --heavy --disks memory` | 2 | 3,167 | 0 | 30% | pass |
| r108 | 5b51562 | `medley` | 12, `--seed 120105 --seconds 150 --heavy` | 10 | 1,716 | 0 | 19% | pass |
| r109 | 5b51562 | `power-three` | 8, `--seed 130106 --seconds 70 --heavy` | 4 | 831 | 46 | 0% | **fails: L,** with the stock at 0. It also shows **V** |
| r110 | 5b51562 | `four-wiped` | 8, `--seed 130101 --seconds 100 --heavy --disks memory` | | | | | stopped for lack of time, and not judged |

Two runs were of other kinds, both at 143756a. **p01** was a replay of the plan `liars`, with seed 70131, 400 traders, 70 slots and 1,400 orders. `audit`, `check.py` and `check_faults.py` passed, no slot of the workload was refused, and both cheats
lost their whole bonds. **d01** was `quillmark demo`, which told its whole story in 36 s.

Two more were at 9c7e94b. **p02** was two replays with 400 traders, a peak of 30 and 40 slots of 2 s, one with no orders and one with 1,200. `audit` and `check.py --same-traffic` passed. In **b01** one letter of one
of twelve labels was changed in the built program, and each time `node --self-test` refused the genesis file.

Four were at f591bf1b. **c01** was `quillmark capture` for 400 slots, on six cores. None of its 2,550 tests fired, and both planted leaks were caught. It would have seen 10 to 21 µs, and its least p-value was 9e-5, against a threshold of 4e-6.
**f01 to f03** were `scripts/collusion.py` with 12 traders, beside r70: all seven nodes mint cash, and post a false proof, keep its nonces back too, or give no proof. The custodian was never told to pay. In the first two the venue halted before a withdrawal was taken,
three nodes lost their bonds on evidence that verifies, the later fills became `void`, and the last resort gave every balance as it was before that slot. In the third the ledger debited the loot, and the custodian was told not to pay it.

At 12d0687 r83 had twelve cores, and r84 to r103 six. Small venues ran beside r83 to r89 and r91 to r94. No breaches were planted. A second checker read the raw answers of each run, and found no second ending, no fill beyond its limit and no slot that did not add up.
From r84 the last resort was also tried with seven more triples (five in r95), which all agreed. These scenarios are not in `scripts/`:

| scenario | what fails |
| --- | --- |
| `four-wiped`, `away-rotations`, `quiet-rotation` | while keys are rotated: three or four nodes' disks at once; two nodes for a minute; two nodes and a validator, below the floor |
| `set-back`, `odd-clocks` | all servers' clocks, fast and then slow; those of all validators, or of four or five nodes |
| `all-full`, `all-slow` | the disks of all nodes or all validators are full; they are slow, or their links late |
| `rough-successors`, `power-three`, `three-validators` | the power: of all servers while operators are replaced; of all, and four nodes come back 25 s late; of each validator in turn, while a fourth is dead |
| `long-dark` | everything, for longer than history is kept |
| `very-late`, `flaps` | nodes' packets are 3 to 9 s late; cuts of 7 s and pauses of 8 s, with under 2 s between |

The other runs at 12d0687:

| run | what | result |
| --- | --- | --- |
| t01 to t05 | three nodes trade alone. The venue then ends (t01), or they lose their disks (t02, t05) | **fail: X.** With the other four back first, t03 and t04 pass |
| a01, a02 | a node is down over a rotation, and the venue ends | **a01 fails: X.** With it back first, a02 passes |
| l01 | nodes are 4 to 7 s late | **fails: W** |
| l02, l03 | nodes restart on slow disks | **fail: Y** |
| k01 | 830 orders at extreme prices, with poor makers, `busy`, five validators and tolerated faults. Each slot was worked out again | every answer was right. **146 were refused,** on cores that two other runs were using |
| s01 | one node is dead for 385 s, and another seven times for 16 s | pass: two tenths and a half, with seven files that verify |
| p03, f04, d02 | the `liars` replay as in p01; `collusion.py false-proof` with 8 traders; the demo, in 33 s | pass |

At 5b51562 each run had six cores, which other programs also used, most of all during r109. Breaches were planted only in r105's record, and all were noticed. The second checker and the seven more triples found nothing in r104 to r109.
The small venues had two traders and a maker, and ran two at a time on six cores. But for v04 (`scripts/money/state_of_a_triple.py`), their scripts are not in `scripts/`. v16, FIX on a full disk, was left out for lack of time.

| run | what | result |
| --- | --- | --- |
| v01 | 306 FIX orders, some sent again, under cuts and seven restores. A maker restarts while its reference moves | **fails: Z,** for three orders. None filled twice |
| v17 | a FIX order is sent again just after a restart | **fails: Z,** twice of twice if it is resent after its rejection. Not if it is resent every 0.1 s (three times), nor with no restart |
| v09, v14 | FIX orders are resent after a restore; results come after a cut | pass |
| v02, v06 | a false proof halts the venue: 13 FIX sessions, some with a restore; waiting orders | pass |
| v07, v13 | 50 pulls, 38 with the daemon paused; a reference jumps across a restart | pass. None of the 22 pulls that named the packet at hand had a fill |
| v03, v10, v15 | a deposit is cut short, and then repeated with old books, or displaced; the last resort on old disks | pass |
| v04 | three nodes trade alone and lose their disks, and the last resort reads an archive | pass |
| v11, v12 | as t02, with no `--archive`; as a01 | **fail: X** |
| v08 | two nodes, a validator and an archive are each started 15 more times while they run | pass |
| v05, v18 | empty archives fill from another | v05 stopped, as its archive made no jump to be killed at. Nor did those two of v18, so [Q10](bugs/Q10-killed-just-after-a-jump.md) was not reached. All four of v18 passed their audits, but **two counted 5 and 34 proofs as missing,** which is Q4's open case |

**Not run before 12d0687:** full size, and `split`. Nor, after the commits that the table gives, `relieved`, `wrong-clocks`, `between-tries`, `full-disks`, `short-gaps`, `busy-restart` or the replays. The stranger makes no handshake. The hostile servers lie at random, and sign nothing false, but for a twin.

## What was found
At 5a8f6ea:

- **A. A new account's orders were `placed`, and then `missed`** (N7).
- **B. A daemon whose clock was an hour fast for a moment never traded again** (O2).
- **C. On saturated cores a restarted daemon took over five seconds to trade or quote.**
- **D. After 330 s away, restarted daemons stood still for 15 to 18 s** at the first slot that their relays had kept, though an archive was up. No outcome was lost.
- **E. On saturated cores the stock ran out,** and slots were refused with no more failing than is tolerated.
- **F. Two slots had no quotes** after the ledger had stood still for 2.5 s, with no fault. Other programs were writing heavily to the same disk.

Since then:

- **G. After 300 s away, daemons whose one archive was down took 44 s to become ready.** They waited 20 slots for the archive, and then read 16 slots a slot from their relays. Their orders from before were `unknown` until the archive was back, and then ended rightly.
  So they were in r60, for 50 s. The check lets a trader have three orders open, so those traders sent no more until then.
- **H. A maker that had pulled its quotes traded again** after it was given a backup from six slots before. Four of those slots had been refused, so it was shown fewer than three packets that it did not know. One is now enough ([M15](bugs/M15-a-makers-backup.md)).
- **I. For up to 5 s after a restart a server's `/health` is good, though no archive has its history.** It judged that only after its first wait for an archive's answer. Mended (r53).
- **J. On saturated cores a restarted daemon took up to 13 s to trade or quote,** where 5 s are allowed. In r43 up to 7.6 s of that passed before it answered at all, against 1.1 s in r31. It tested itself at every start.
  That is mended: since ab84575 it answers within a tenth of a second. It still needs a result before it trades, so in r61, where results were three slots behind, it took 6.8 s. In r74 and r78 it took up to 5.3 and 5.9 s.
- **K. On saturated cores the stock ran out, and slots were refused,** as in E. So it was in r39, where no server failed.
- **L. On saturated cores every node became unhealthy though none had failed.** Five nodes had stock for 116 slots, and the worst three for 20, and they said so.
- **M. The fullest node's disk grew from 1.0 to 1.4 GB in the last five minutes of r47.** The check begins too soon: a node keeps proofs for twice the stock longer than `keep_minutes`, which here is 360 slots, and the check allows 180. From then the five sound nodes' disks
  were flat for 100 s. Every disk then grew by 250 MB or more in 40 s, just as the other two came back, perhaps by their joins. The check has since been replaced.
- **N. A daemon whose clock was 2 to 4 s fast traded only 5.6 to 8 s after it was put right,** with time to spare. It sits out the slots that it has sent for or reserved, and only then begins to be cleared.
- **O. One node said for 55 s that it had joined under half of the stock,** with all seven up and the cores 30% idle. The stock for any three fell by one a slot to nothing, and was then 118 at once, so one sheet had never been joined.
  By reading, a commitment is joined twice at most in the background, and is not made again. A staged ledger did just that. It has since been [mended](bugs/O4-stock-that-three-cannot-use.md), and r55 was not run again.
- **P. On saturated cores a trader with an empty folder, and one lying archive of two, refused undated ids for 10 to 14 s.** It now waits for its history ([X2](../docs/known-issues.md)), and asks its archives in turn.
- **Q. On saturated cores 77 slots of 92 were refused, with every node up.** Two nodes had come back and were joining the stock, and the cores were 5% idle. Some minutes later the machine's host was seen to take 40% of their time. From r68 it took 2% at most. Trading had ended just before. Daemons that were given empty disks meanwhile learnt no balances in their ten seconds.
- **R. Disks and memory swell for some minutes when long-absent nodes join the stock,** and then [go back](bugs/P86-a-burst-of-joins.md). r65 ended 40 s after such a return.
- **S. Once, the check was given the exit status 0 for a node that it had killed.** By the seed and the other servers' logs, each of that node's lives lasted until the check killed it, so it did not stop by itself. Why the status was 0 is not known, and the check is unchanged.
- **T. After a storm of faults on slow cores the stock never came back.** It ran out 33 s into the storm, while keys were rotated every 20 slots, and was still empty 66 s after the last fault. Slots were served as their tapes were made, but 12 of the first 33 after that fault were refused,
  the last two beyond the 30 s that are allowed. The cores were 29% idle or waiting for disks. The same seed passed at db712a6 on faster cores (r28). [The simulator shows the same](bugs/P56-no-stock-after-a-storm.md) on machines with no time to spare.

At 12d0687:

- **U. Once, a maker was said to have traded while it was cut off.** The cut took 0.54 s to make, where the check allows 0.5 s, and was complete only as that packet was due. It was not run again.
- **V. Three nodes refused 19 slots with stock that they could not prove with,** 28 s after four nodes had come back. That is the known O4.
- **W. An honest node whose packets are 6 to 9 s late is fined** (P65): six times of seven, and none of five at 3 to 5 s. It signs only for seals that it has read, and its late TCP acknowledgements hold the blocks up. So its gap is about twice the delay.
- **X. A triple's result is on only its three disks** (P53, P58). If the venue ends then, the other four cannot give the balances. If the three lose their disks first, nobody can, and no slot is served again, though four nodes have kept their keys.
  An archive now keeps a copy, which mends it in part ([R1](bugs/R1-a-state-on-three-disks.md)). Nor can a node that was down over a rotation give a share ([R2](bugs/R2-no-share-after-a-rotation.md)).
- **Y. A node that restarts on a slow disk is fined** (P8, P68). It is silent for two syncs, or four with an empty disk. With syncs of 2 to 4 s, that and 5 s down are over the tolerance.

At 5b51562:

- **Z. A FIX order that was told Rejected fills if it is sent again** (P39). A daemon that has just started refuses it, and keeps no record of that. So the same ClOrdID with PossResend is taken, where it should get the order's status. It [has since been mended](bugs/F8-rejected-then-resent.md) within one session, and is **open** across two.
  It fills only once, and the rejection says to try again. But once the resend had gone before the rejection came, and a client that then replaces the order would trade twice.
- **V and L again** (r109), on saturated cores. Three nodes refused 22 slots in a row with stock that they could not prove with. The check did not report that: it was read from the record. With all seven back, nine of the last 22 slots were refused, and the stock was empty at the end.

## Changes to the check
No limit was widened from r11 on. These were added:
  r82 had the same seed and passed. It had 11 faults, and not 13, and nothing was changed for T, so that does not show it mended.
- The scenarios `successors`, `late-links`, `busy-night` and `quiet-night`, and `--stranger`. A node whose seat has gone to another need not be healthy at the end. A node that is late or replaced may never be fined.
- From r33, the scenarios `turncoats`, `false-relays`, `conspiracy`, `twins`, `lurches`, `no-archive` and `guards`, and five more checks. A node that a scenario has made hostile may be slashed and ejected, and gives no share to the last resort.
- A maker now halts if its records may be old ([M15](bugs/M15-a-makers-backup.md)), and the check resets it, as an operator would. If it had kept its disk, that is a breach.
- A daemon now refuses the id of an order that its records had lost, and that it has found again. The check then sends a new id, and holds the first order to one fill at most, as it did before.
- From r51, `servers_stay_flat` takes the place of the check that r47 failed (M). All of a node's disk but its proofs is held to the same tenth, from the same moment. The slots that it has proofs of are counted all along, and its whole disk is judged
  once it is full. So the bytes of proofs are not judged before that. Validators' disks and all servers' memory are now judged too.
- From r51, each of those five checks has a planted breach, and the search for secrets must find three decoys. From r53, the scenario `unarchived`, and a check that a restart clears no alarm.
- From r61, a maker that starts on a backup is reset at once, and not after the scenario's rest. The limit of 5 s is the same. r74 tried that, and no maker was late.
- From r67, `scripts/collusion.py`, and from r75 the scenario `changed-meanwhile`. No check or limit was changed.

## Tests that were changed
These are the fault tests and checks whose expectation was changed or removed from caed1e9 to f2952bd. Each was read by someone who did not change it. Later changes are with their bugs, in the [journal](README.md), and [some are strict again](bugs/K28-loose-checks.md).
Tests of public rules, which went with those rules, and changes that only follow a new interface are left out.

**Loosened after they had failed.**

| which | what is no longer asked |
| --- | --- |
| `schedules_of_mixed_faults_keep_every_promise_when_slots_overlap` | Eight of its 500 seeds are named as known to refuse slots, and are held to just the refusals that they make today ([the list](../docs/testing.md#schedules-that-refuse-slots)) |
| `neither_a_second_chance_nor_a_saboteur_among_three_…` | It is now two tests. The saboteur's, siege 719, was expected to fail for a while, and passes again unchanged: see [H2b](bugs/H2b-replaced-operators-still-heard.md) |
| `the_full_size_run_has_not_grown` | Not a fault test. Its bounds rose by a fifth with sealed quotes, to 4.11 million words for a run and 6.68 for a tape |

**As strict, or following a rule that changed.**

| which | why |
| --- | --- |
| `check_faults.py` on refusals (efc66aa) | It was dropped for `check.py`'s, which is stricter among three nodes, but allows 30 slots after an outage where it allowed 10. It is back, so both hold |
| `check.py` | It no longer knows a fill's maker, and matches prices and lots instead. "Most slots are results" gave way to a judgement of each refusal. Traffic must match in nine slots of ten, in place of eight, and may take turns |
| The simulator's node that gives up on every job (c0b5efc) | The old check wanted a fine after 15 slots, which no rule ever promised. It must now have an absence for each run, and a fine at half of the window. The adversary itself signed some answers for the wrong epoch (8994742) |
| The simulator's refusals | Two excuses were added after the check had failed, and are gone again: one for runs priced at 400 ms or more (e83ac6b), one for each triple that held a corrupt or late node (b3d12d4). [One bounded excuse](liveness-checks.md#machines-that-are-too-slow) takes the place of the first, and of the older one for runs priced at a slot or more: a missed deadline, once the prices alone have put the machines so far behind that the run would end within a slot of it. At the drawn prices that takes 28 slots or more, and at most of them it never happens |
| The simulator's silence | It counts beats, as the rule does, where it counted seals and so wanted fines for a stalled ledger's time (schedules 8941, 10215, 11220). Stricter otherwise: a node that is down or cut off must be fined at the rule's twelfth beat, where the check gave it fifteen seals. A stalled ledger does not excuse the check, and the fines have a ceiling |
| The simulator's bound on answers | `unknown` is now also an answer while a final result cannot be released, as under three nodes have been sound from 100 ms after its verdict until a slot before the bound. Two nodes must not be able to release it. Clients did say so in time in schedule 7682, and the check did not take it |
| The simulator's node with a tampered circuit | It was narrowed after one kind went unconvicted (f90a4e1). Both kinds are back, in drawn schedules too, and must be convicted of any wrong share in a full crew's run, or in a triple's that it finishes, however many nodes are down. We first asked it of unfinished runs of triples too, and **narrowed that after `--tampered 158` had failed**: nobody can see such a lie. That found [two ways to escape](tampered-programs.md), which are mended |
| `only_a_triples_run_or_proof_is_played_again_…` | The new rule: a full crew's spoilt run is played again too. The limits are the same |
| `a_node_that_no_longer_has_a_demanded_message_…` | The new rule, which is stricter: a call that an away notice excuses is an absence of its own |
| The simulator's shirker | Stricter: it sends heartbeats, and so stays in crews |
| The simulator's forgotten orders; `a_full_disk_is_reported_…` | **A weaker promise, by design**: a daemon whose disk is full sends cover. It must say that it has declined the order |
| `a_stale_committee_costs_orders_only_if_both_relays_hide_the_new_one` | By design, as that slot is now run below the floor. The trader is told `unknown`, and no longer `refused` |
| The ledger's fines, ejection for silence, and demands | The new rules. Each case has a successor in `silence.rs` or `calls.rs`, with exact slots and amounts |
| The ledger's and validators' stalls | Slots past their deadline are now skipped. The old cases use a stall within the deadline, and new ones cover 9 s, 20 s and a year |
| `a_node_that_keeps_accusing_others_…`, `stalled_makings_are_suspect_too_…`, `a_making_counts_only_after_…` | A report of a stall no longer ends a making, and a making waits a slot for its last members. The assertions are the same. False reports of stalls are in `a_stock_of_112_…` |
| `two_nodes_that_end_each_run_…` (47146c6) | It plays as many attacks, over more slots, and now asks for no absence at all |
| The choice of triples | Stricter: at most four fail. The split is now tested through seals |
| A member exposed by a salvage | Stricter: it takes evidence in place of five nodes' word, and the bond is lost |
| A node that was dealt a false key; a newcomer in a handover | The new rules: each is handed its keys |
| `audit` of an unfinished record, or one that lacks proofs | Stricter: it fails. The rolling upgrade now allows the auditor no gap |
| The colluders who never prove a slot (ca33f0e) | Findings that were mended are ignored. Exactly one must still stand, and only that slot be uncovered |
| A split replay's torn files (b3d12d4) | The recorder now renames whole segments, so the test leaves half of one. No segment is torn in place |
| The models of attempts and silence | The same properties. The model of silence now stops at a node's first fine |

**`blackbox.py` against the test that it replaces.** It has the same scenarios and limits, and asks more, but for three things. It cannot tell from a trader's fill who the maker
was, and checks each maker's own reports instead. Near an outage any of the makers may lack quotes, since quotes now last one slot. And a maker that comes back has one more second for each
sixteen slots that it missed, which was allowed after two runs had failed.

## Three passes over fb12b59d
Each was by a model that had written none of the code, on the shipped program, and took about an hour.

**The core** gave one find, [K2d](bugs/K2d-a-restart-with-no-validator.md). No checked run had a wrong fill, price or balance.

| recorded load | orders | faults | verdict |
| --- | ---: | ---: | --- |
| three or four nodes alone | 574 | 70 | passed |
| three alone, with disk faults, and then wiped | 764 | 31 | failed: the auditor needed `--archive` |
| vouching, recovery, a standby, no room, two starved validators | 950 | 45 | passed. The script spoilt one round |
| tolerated faults | 531 | 40 | passed, with no slot refused |
| the last resort after six power cuts | 471 | 86 | passed |
| a storm | 422 | 118 | failed on `StockLow`, with saturated cores |
| a storm, with seven validators | 807 | 178 | failed on O7 and D2, which are known |
| the auditor away | 0 | 4 | passed |
| two liars, on c977bba9 | 306 | 11 | both were caught. Failed: the manual said that an ejected operator could always give a share |
| a late halt, on c977bba9 | 217 | about 20 | failed on KN4, whose fix that program lacks |
| a halt and a wiped triple, on c977bba9 | not counted | about 15 | failed without `--archive`, and passed with it (183 orders) |

One more run died of its script. An earlier change to this checker, which took a null `reason` as missed, let 19 of 47 planted nulls through. It now catches all.

**The clients** gave six finds, two of them second trades: Python's `InDoubt` with no id, and a page that sent a replacement as a plain order. A soak of 380 s with ten daemons and 15 faults of servers had right exports, balances, events and pulls. Its check on holds failed, 14 times for [a restored maker](bugs/a-restored-maker-held-itself.md).

**The operators' tools** gave three finds, all in archives after a succession. These held, in one run each: venues of formats 1 and 2 carried over, three more successions, a local S3 store, four races between two live custodian folders, and all 1,046 verdicts of lost books. Two audits of the format 1 venue failed after its nodes had been stopped. One named two unproved slots, and the other was not read.

## Two passes over those fixes, on f09816ee
**The daemons** gave one find, which fb12b59d has too: a woken daemon gave a final FIX Rejected to an order that its standby had filled. It is fixed. In 14 cuts and pauses beside a standby, at slots of 0.5 to 2 s, each id traded once. No healthy daemon said `not_ready` under ten faults of servers. A soak of 270 s had right fills, balances and events.

**The servers** gave two: [a slow clock](bugs/K2d-a-restart-with-no-validator.md), which is fixed, and [the cost of a triple's wait](bugs/R1a-a-triples-proofs-on-three-disks.md). A halt after `challenge_slots` passed with 179 orders, and two liars lost their bonds under a load of 289. A dead node was still fined. A zero in a making was only read.

As second readers they found every changed test as strict, but for three. `price_file.rs` leaves the first look unchecked, which is never signed. Two tests of restores no longer reach `must_hear_first`. The amended script of custody 2 passes, but no longer looks at a list between `ready` and the last missing slot, where the original once saw no fill of one. That is unexplained.

## The last check, on 7c7e5509
A model that wrote none of the fixes recorded these on the shipped program. Each venue had seven cores, four traders and three makers, and slots of 1.5 or 2 s, or 1 s if calm. The soak had five of each, at 1 s. No run was repeated. The checker noticed all 29 breaches that were planted in one record.
**None had a wrong fill, balance, payment or fine, or lost data. Nine passed, and five failed.**

| plan | seed | orders | faults | verdict |
| --- | ---: | ---: | ---: | --- |
| tolerated faults | 501 | 468 | 52 | passed, with no slot refused |
| a storm | 511 | 512 | 137 | failed P4: a wiped maker told 65 old fills after newer ones (D2) |
| a storm | 531 | 440 | 133 | the same, with 25 |
| three alone, with disk faults, and then wiped | 522 | 847 | 61 | failed P47 and P67: a withdrawal stayed unpaid. The auditor lacked two proofs that the archive had. `--archive` was not tried |
| three alone, with disk faults | 523 | 731 | 54 | passed |
| vouching, recovery, a standby, no room | 502 | 501 | 34 | passed |
| power cuts, and the last resort 16 times | 513 | 401 | 114 | passed |
| two liars | 512 | 327 | 11 | passed. Both lost their bonds. 12 slots were refused while one was among three |
| a halt after `challenge_slots` | 503 | 182 | scripted | passed |
| calm, twice | 504, 524 | 261, 252 | 0 | passed |
| daemons' restores | 521 | 700 fills, on both sides | 11 of servers, and each daemon's throughout | failed on seven holds that the changelog did not foretell, and on D5's false alarm. Its 30 other checks held |
| three alone on slow links | | 0 | 3 | failed P55 and P56, as [R1a's wait](bugs/R1a-a-triples-proofs-on-three-disks.md) does |
| a restart with a slow clock and no validator | | 0 | scripted | passed, and a dead node was fined |
| a succession from format 2, with `succeed` killed at its writes | | a few | scripted | no automatic verdict. It read as right: both audits passed, the money added up, and limits, tokens and FIX carried on |

In 522 a full disk also stopped the triple for about 18 slots, which looks like K11. The checker does not judge that.

- **Checked:** P1 to 4, 7 to 9, 11, 15, 18, 21 to 24, 26 to 35, 38, 40, 42, 44, 47 to 49, 53, 54, 56, 58, 59, 65 to 67, 81, 89, 93, 100 to 104, 106, 110, 118, 123, 137, 153, 158, 181, 183 and 193.
- **In part:** P13, 14, 50, 55, 57, 61, 63, 70, 94, 95, 105, 126 and 161.
- **Not checked:** the rest. Among them are privacy, equivocation, speed, FIX and a desk's limits under faults, makers' guards, the erasure of keys, format 1 and the pages.

In one more run an equivocator and a liar on a tape lost their bonds, and their evidence verified offline. That was not an outside check.
From a fresh clone of that code, `cargo run --release -- demo` passed in 47 s, and `scripts/test` passed its 1,788 tests.

## The 22 refusals that the check missed
In r109 every server lost its power, and four nodes came back 25 s after the rest. The check excused every refusal for 30 s after an outage, whatever its reason, and did not say that it had. So it passed over three nodes that were up, and could not use their stock.

An outage now excuses what nodes that are still starting can cause, and not a lack of stock while three or four are up. The stock counts as used by the slots that were served, and no longer by the time that has passed. The report gives each excuse with its count.
A planted copy of that history passes the old rule, and fails the new one. `three-come-back` stages it on real processes.

Only 28 of the breaches that the check can name had a plant. All have one now, and a run fails if a name in `promises.py` lacks one. The first plant of the 22 refusals was "noticed" by the old rule too, as it also broke another check of the same name, so that breach has its own name.
The breaches that a scenario sees by itself, such as "an id is safe", are not judged from the history, and have no plant.

The plant could go unnoticed when a reference explained the no-quote. Its order now has a limit that no reference could explain.
