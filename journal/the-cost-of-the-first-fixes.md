# What the first round of fixes cost

This is how the README put it at 5c40f285. "Here" and "now" are that commit.

## Measured

A trader's wait, from the slot's close to a verified, settled outcome, with 40,000 traders, one-second slots, 120 makers, 32 assets, and every slot proved. No slot was refused in these runs.
[Performance](../docs/performance.md) has the commands, the machines and the worse runs.

| where | orders a slot | faults | slots | median | slowest 1% | commit |
| --- | ---: | --- | ---: | ---: | ---: | --- |
| an 8-core machine for each node | 500 | none | 330 | 403 ms | **825 ms** | 47146c6 |
| the same | 500 | none | 150 | 480 ms | **880 ms** | 0e4de4e |
| a slower set of such machines, seven runs | 500 | none | 60-150 | 478-1,028 ms | **812-1,777 ms** | ae175cf to 0e4de4e |
| the first set | 500 | two nodes failing | 100 | 460 ms | 1,069 ms | 0e4de4e |
| the same | 500 | two nodes cheating | 60 | 476 ms | 1,231 ms | 0e4de4e |
| the same | 500 | four nodes dead for 20 slots | 60 | 1,253 ms | 2,873 ms | 0e4de4e |
| the same | 500 | three splits, three from four | 80 | 885 ms | 2,673 ms | 0e4de4e |
| everything on one 32-core machine, three runs | 250 | none | 30 | 394-429 ms | 530-669 ms | 074af8a |

The target is 1,000 ms, and 3,000 with two nodes failing. **These machines' hosts were shared, and on the slower set it is mostly missed.** Before makers' quotes were sealed, quiet hosts gave 505 and 554 ms over 600 slots.

### What the bug fixes cost
The table above is from before the fixes since f2952bd. They were timed against it on one 32-core machine, alternately, with 40,000 traders, 250 orders a slot and 30 slots.
**The whole venue no longer keeps up on that one machine at full size.** It has not been timed on separate machines.

| three runs each | median | slowest 1% | slots refused | a node's cores | its MB/s | its peak GB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| f2952bd | 351, 337, 340 ms | 468, 386, 370 ms | none | 3.9-4.2 | 81 | 4.4-4.6 |
| 60905de | **2,739, 2,199, 2,116 ms** | refusals | **4, 5, 6** | 4.5 | 98-101 | 10.1-12.3 |

- **Speed.** A whole run takes 50% more processor time, which that machine does not have. The step is the cure for [ties that named a trader](bugs/C1-ties-name-a-trader.md): the commit before it has medians of 350 to 382 ms, and 9e9c05e itself
  1,150 to 2,289 ms. It takes a run from 32 rounds to 40, and limits the peak to 822 orders with one-second slots. [An order of makers for each book](bugs/C4-ties-name-a-maker.md) adds a round, and a tenth more words.
  With 125 orders a slot, 9c7e94b refused none, and its medians were 631 to 781 ms against 285 to 305.
- **Alarms.** In a slot that a daemon has no record of, three corrupt nodes can forge its order unnoticed once in 2^18 tries, and not 2^30. Nor is there an alarm for an order in a life's first eight slots.
- **Daemons.** A trader's takes about five slots to start, and not three, and turns orders away from 12 slots into an outage. After a long absence with no archive it takes only dated ids, until `quillmark resume`.
  After a stall of the ledger of two slots, an order takes its spare slot, and may miss that too. A maker whose folder was copied or restored halts until it is reset, and one with an empty folder waits for an archive or a reset.
  A daemon that starts while slots are refused at their deadlines is not ready until one is served.
  A FIX order that an engine queued while the daemon was down is rejected, and a failed write to the FIX journal stops HTTP's orders too. The page keeps an unanswered order's terms in the browser's storage, and sends none without it.
  A maker's pull, reset or rule is answered a little later, and it writes about 1 KB more a slot for each asset with a rule.
- **The ledger.** **If two validators or more restart while another is down, there are no blocks until it is back, or their operators [vouch for their disks](../docs/recovery.md#outages).** A true forward step of most validators' clocks costs 20 s of slots.
  A first start needs all four validators, or that word. The last resort needs three validators' disks, or `--no-other-copy`. Each `new-epoch` takes two handovers.
  A command needs three validators in reach, where one did. An audit of a running venue passes only on three validators' signed word, so not while the ledger is stalled. A node that is left with one stays out of the seals for up to 40 slots, so if five are, those slots are refused. A validator keeps up to a sixteenth more on its disk.
- **Archives and the last resort.** While a triple trades, each archive is sent a state a slot, and keeps about 770 MB of them at full size, by reckoning. The last resort refuses a ledger that lacks a result which the custodian's auditor has seen,
  and does not count a validator's copy without its `owner` file. An evidence file for a silence across a set-back does not by itself show that the tolerance passed.
- **Health.** A node is unhealthy until it has joined half the stock. On a machine with no time to spare that can last, and it holds up a rolling upgrade.
- **Fines.** Gaps under the tolerance cost nothing however often they come, and a node that dies in an outage of the ledger is fined after 52 beats, and not 12. So is one that withholds its receipts while two validators restart.
  To look into every lie, the ledger keeps more failed runs: one corrupt member of a triple can add 64 MB to each checkpoint, and have old keys kept for 30 minutes, and not 10.
- **Formats.** The circuit, the ledger's rules, headers and state, the handshake, several messages and the daemons' records have changed. So have FIX's OrderID and ExecID, the auditor's report and an archive's lists of wanted proofs.
  The ledger's known answer now holds a label for its rules. A venue needs a new genesis file, and old and new programs cannot be mixed.
