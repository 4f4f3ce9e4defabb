# The checks that the fixes to f41fdff8 still lack

Nearly every script ran on two to four cores of a machine with a load of 200 to 640. An exit of 2 is no pass.

| script | what it gave |
| --- | --- |
| custody 1, 5 to 8, 10, 11; ops 5 to 9; fix 2, 3, 5, 7, 8; desk 6, 9, 10; stress 1, 3, 5; maker 1, 2, 5; files 3, 4; machines 4; core 3, 5; runbook 2 to 4; record 4; review 5 | exit 0, some after an exit of 2 |
| desk 1 to 4; fix 1, 6; record 1; maker 3, 4, 7 | exit 0 on c977bba9 |
| desk 10; runbook 5; upgrade 4; a long absence; a maker's rollback | exit 0 on a build from just before 25856a0f |
| machines 1 to 3; a standby before a succession | exit 0 on 1826fbd2, the last after an exit of 2 |
| runbook 1 | exit 2, as its list now needs `partial=true`. Two runs with that were cut short, the last on 2b34ee2e |
| a bare limit | not run since its fix |
| old prices in a pipe or on a share | exit 0 twice, the second on c8aa5743 |
| a feed whose delay varies, and an unnamed pipe | exit 1 twice, and then 0, [each on other code](bugs/prices-a-varying-delay-and-an-unnamed-pipe.md) |
| Python in a restore (two scripts); the pages with a dead stream, a lost replacement and a slow disk (two runs) | exit 0 on c8aa5743, without their controls |
| a resent mass cancel on a slow disk; a link-local caller; the pages' short lists | tested only in unit tests or on stubs. Python, the command line and the pages are asked about a restore on stubs, with no seeds |
| clients 3 | exit 0 on earlier code |
| stress 2 | exit 1 once, for one fill that counted as late, and then 0. Since 25856a0f exit 2 twice, as its two lists need `partial=true`. With that, exit 0 on a build from just before d0eff5b1 |
| a woken daemon; a paused or cut-off daemon's lists; a dead link; a restored maker's reset; `day_value` after a pause | exit 0 on that build |
| desk 7 | exit 2 on that build. It needs a full disk to stop the slots' own file and spare the records, and they are now one file |
| stress 6 | exit 0, narrowly: 82% against a bar of 85% |
| custody 3, 4, 9; upgrade 1, 2, 5, 6 | passed on c977bba9 |
| upgrade 7, 8; files 1, 2; core 1 | exit 0 on c977bba9 with the archive's later fixes |
| upgrade 3 | exit 1 twice, as a refused try added a true row to the CSV. A copy that [allows such rows](bugs/upgrade-3-a-void-fill-called-unfilled.md) gave exit 2 on fb12b59d, and then 0 on the last fixes |
| record 2, 3; a predecessor's proofs, in two ways; a store with an empty top | exit 0, once each, on the archive's last fixes. In record 3 the audit found nothing wrong even just after the damage, so the running archive seems to have mended the file first |
| clients 4 | exit 1, for a cancel by a chain's first ClOrdID. That is [mended](bugs/clients-8-a-cancel-by-the-first-id.md), but the script was not kept |
| desk 5, 8; fix 4; `plain_use.py`; maker 8a to 8e | exit 0 on c977bba9 |
| QuickFIX's acceptance definitions | 52 of the 55 that apply. 2m and 8 fail [as before](a-desks-controls.md). `RejectResentMessage` ends with a Logout that shows a gap, which is now [asked for first](bugs/fix-a-gap-that-was-not-asked-for.md) |
| a paused trader beside its standby | exit 1, before the second half of its fix |
| custody 2 | exit 1 three times, and 2 once. The committees came back. A copy that waits for the daemon [gave no verdict](bugs/custody-2-lost-committee.md) once, and passed once on f09816ee. It is [slightly looser](outside-checks.md#two-passes-over-those-fixes-on-f09816ee) |
| core 2 | exit 0 on 7c7e5509, after an exit of 2 on earlier code |
| a snapshot while orders rest | exit 2 |
| stress 4 | exit 2 on 7c7e5509: it waited 240 s for its venue to open. We did not find out why |
| maker 6 | cut short after 465 s on 7c7e5509, with no verdict |
| ops 2; core 6, 8; KN5; V6e; a dead archive's word; full disks while an archive is away; books lost at a successor | not run on this code |
| S8's attack on `quillmark-1` | refused, in a [unit test on its source](bugs/S8-a-join-that-nobody-verified.md), and never on its processes |

- The [outside carry-over](a-successor-accounts-for-everything.md#an-outside-carry-over) was to c977bba9, and [a second](outside-checks.md#three-passes-over-fb12b59d) to fb12b59d. Lost verdicts have never been read back through `quillmark-1` or `quillmark-2`.
- The four `a_lived_in_venue_*` tests do nothing unless `QUILLMARK_1` and `QUILLMARK_2` are set. `.ci/run` sets them, except in a shallow clone.
- Most new tests were not seen to fail without their fixes. Only the custodian's commands and a result's release were timed before and after.
- No outside test has tried faults of an S3 store, or the systemd units. No real venue has run to the auditor's limit.
- Recovery from starved validators and then starved nodes had no verdict on c977bba9. The stock stayed near 0 for minutes, while the host withheld half of the cores.
- Four recorded loads on c977bba9, with 144 faults and 2,610 orders, gave no wrong fill, loss or honest fine. A dead node, two liars and an equivocator paid.
- Review 2's queues made one fault test fail on two seeds of four. That is mended, but why its odds changed is not known.
- A recorded load on 33911c61, with 100 faults and 1,072 orders, gave no wrong answer or loss. Both runs failed P67, on a low stock.
- In one rolling upgrade from f41fdff8 to 33911c61, three checks failed and were not repeated: no fill within 40 s of a restore, one slot's proof missing, and a changed archive object. That upgrade is now a succession.

## Checks that second readers found weaker
- `scripts/durability/lone_colleague.py` now vouches, and no scene with running nodes replaces it.
- `promises/market.rs` believes a packet's idle mark, so wrongly marked packets would excuse a slot there. No test shows that a halt or a slow disk leaves no mark.
- The simulator runs with `no_archive` in all but two tests, and its nodes do not read their stock after a start.

## Leads, only read
- The idle mark may make public how long a restarted daemon takes to catch up (C10).
- A format 1 "Pay" that is given during a stall may block the second succession, with "estate is too old".
- A revoked token's streamed rule may quote on for up to 3,600 slots.
- After a rekey, the old key's `history` keeps exiting with 3, and its `trouble` blames a stall. A restored daemon's page briefly says that an order which it has yet to find works no more.
- On c977bba9, restored daemons' proofs stayed `pending` after a halt.
- `links/requests.rs` charges for answers that it drops, so a validator that is far behind can hear nothing for about 4 s.

## CI
`.ci/run` passed whole on 7c7e5509, in 1,889 s with warm builds, on 32 cores of family 26. Other venues ran beside its first twelve minutes. Later commits change only documents.
An earlier run, on 1826fbd2, was stopped unfinished, with one unit test failed. Four venues that ran beside it failed, at a load of about 600. Three refused slots or ran out of stock. The fourth had [a FIX report twice](bugs/fix-a-cancel-behind-its-own-write.md).
`blackbox.py` also failed then, on seven cores that it shared with compilers. Its stock ran out, a proof was late, and it refused one slot as below the floor. We did not find out whether idle marks had a part in that. It has since passed twice on cores of its own.

## Owed for format 4
- **Full size.** [Two of three runs refused slots](the-cost-of-format-4.md). The auditor is [the likely cause](where-the-time-goes.md#what-they-showed), and that machine has not been run without it.
- **Rigs from before format 4** need a time on each feed line, `--reference` on deposits, a voucher in place of "Pay instruction", and a repeat of a brake that answers `not_saved`. With those changes the scripts of the eight reported faults exit with 0.
- **Never run on real processes:** a second auditor, daemons beside a lone triple's very late verdicts, and a consent that expires. Simulated venues have no auditor, so no sweep covers that rule. S3 was tried only on a mock and on moto.
- **Not reviewed:** the stores' leases, consensus's files, the parsing of price lines, `day_value` and `Claim::adopt`. Most new tests were not seen to fail without their fixes.
- **Tests that are weaker than those they replace,** by [the review](review-of-format-4.md): brakes across a snapshot, the two FIX ids, the ledger model's deadline, a maker's copied folder, idle packets, and `check.py` for an order that went as cover.
- **A ledger that seemed to stand for 71 s** after nodes were wiped in turn on busy cores did not show again in two runs. Its cause is not known.
- **Deletions that were planned, and not made:** twins' claims, and most of `desk/unlisted.rs` and `line/hold.rs`.
- **The review was of 3de7a99e,** and so was the outside check. The review's own two fixes, and the later changes to auditors and to the order of token checks, have had neither.

## Owed for the 18 rounds and the relays
- **The capture test** last passed on e72531a9, in 2,040 slots with both planted leaks caught. It has no probe for marks, which is where [the review](review-of-the-18-rounds-and-the-relays.md) found a leak.
- **The outside check** was of 17ad9113. The scheduler's timing of a run that never began, and a successor's first withdrawals, changed after it. It reached no succession, standby or copied folder, and no cap was filled.
- **No test is expected to fail** for a maker's refused withdrawal showing in its quotes, the stock that runs out in short slots, the slow start after all the first relays are retired, or traders that stay behind.
- **`refusals.txt` lists five seeds of 500, and listed three.** Which change moved them is not known.
- **A relay's death** under thousands of links has not been shown to miss no packet. No run with own links has passed at 40,000 traders.
- **A successor that keeps its traders** skips the check of a false proof's size, and false proofs have grown. The size at which that matters has not been reckoned again.
- **Not reviewed:** the split of the daemon, the maker's restated schedules, and the comments on switches that are off.
- **The full venue has never run behind `scripts/wan`.**

## Owed for the early start, the vault and short slots
- **The outside check** was of e72531a9 and earlier. It did not reach the vault, panels, a full deep reserve, or liars during an early start. Short slots under faults have had only our own run.
- **The stock for any three** fell to about 0 several times on busy cores, as makings left nodes out. Lags, which last up to 128 slots, are a suspect.
- **The contracts** have had one reading, and no audit.
- **One slow disk among five** is as it was. `genesis` takes the nodes' cores for the shortest slot, but the ceiling on jobs does not follow them.
- **Clients and relays** still count [a few patiences](patiences-in-short-slots.md) in slots, so those shrink with the slot.
- **Not shown:** an export of a million rows in 5 s, the successor of the scenario `pulls`, funding 40,000 accounts, a standby at full size, and what filling a deep reserve costs the wait.
- **`refusals.txt`** again lists five seeds of 500, three of them new.
- **Two of the simulator's checks were changed after the last whole run of CI,** which had failed two sweeps. Of the sweeps, only those two ran again.
  - Flapping seed 62 fined a seat that was silent for 17 slots across faults that were back to back. The check had counted each fault alone. It now joins those that are under 100 ms apart.
  - `--forging` seeds 43, 153, 208 and 353 wanted the bond of a procrastinator. Our first guess was a cheat that went free, as the late header had one hash and no session objected. But the true header has one hash too, and the adversary had made up none: it acts in whole slots, and its three had ended before the first demand, which it answered truly. The check now wants the bond once a header is made up, or after four slots.
  - A second reader agreed that both old checks were wrong, and asked for that bound of four slots. It found the joining looser than it need be: a node that was heard in so short a break, and fined all the same, would pass. It could not say why the first run of seed 43's fault drew no demand.

## Owed for the last changes
- **Slots of 400 ms under faults** failed [the outside check](the-last-outside-check.md) on nearly full cores. Of 180 slots the final program refused 20, and 0a8a63e5 5 and 6. With 16 idle cores each, side by side, both then passed that plan three times of three, with no slot refused or packet missed. The final program's median wait was 251 to 255 ms, against 284 to 289. That is an easier test, so a regression on full cores is not ruled out. Twice the relays forwarded nothing for 300 to 430 ms, unexplained.
- **That check ran only its main plans on the final program.** The restores, the standby and the succession were on 7e0a9e1b, which differs by the pacing, and the deep reserve and `pulls` on 0a8a63e5. Eight corrections to its own new scripts have had no second reader.
- **`refusals.txt` is looser:** 11 findings in seven seeds of 500, where it had five in five. [The review](review-of-the-last-changes.md) takes that for a reshuffle, but no fresh seeds were counted, and the change that moved them is not known.
- **Rolls** have had no capture test, and most of the simulator's tests are too small to use them.
- **The fix to standing aside** (d3c1417c) has been read once more, and has met no hostile validator on real processes.
- **The wait has not been taken three times for five minutes** at any venue, nor at 40 ms, nor through a real daemon beside the load.
- `genesis` now allows a peak of 876 in one-second slots, and not 836, by its model alone.
- The comment on `audit --follow` says that an auditor takes a third of a core at full size. [We have measured 1.3.](where-the-time-goes.md#what-they-showed)
- Fees were not built.
