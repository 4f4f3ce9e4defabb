# History is kept by anyone who likes

## The problem
Validators kept 4,096 blocks, about three minutes. After 77 orders and a slashing, a fresh audit found neither, and a new console had no evidence.
A relay that restarted took the validators' latest checkpoint and had no slot before it. So when six traders' daemons were down for 40 s during a rolling
upgrade, five orders ended `lost`, two of which had filled, and a maker never got 15 reports.

## Who keeps it
At full size a slot is 1.35 MB of blocks and 7.3 MB of proofs: 117 GB and 630 GB a day.

| option | why not, or why |
| --- | --- |
| validators keep everything | 43 TB a year on the machines that consensus waits for, and every reader loads them |
| archives are in the genesis file, and servers prune only what one has | a dead archive then fills every disk, and stops the venue. Nor could anyone add one |
| **anybody runs one, and servers keep an hour and raise an alarm** | 5.5 GB at a validator and at most 27 GB at a node. History can be lost only if an alarm is ignored for 45 minutes |

The hour is counted in checkpoints at a validator, and in slots that have proofs at a node. By the clock, a two-hour blackout would have pruned the very slots that everybody
was waiting for, at the first block after it.

A replay's record and an archive are one format, so the auditor has one reader. Names carry heights and slots, and there is no index to keep in step. We
thought of one segment for each checkpoint, which would be the same in every archive, and could be copied without running the ledger. But the last 30 slots would then
not be stored, or would be written fifteen times over.

The store's calls block, and the archive is an ordinary core. A slow bucket then slows its links, where a queue would have grown by up to an hour of blocks. Its tests run on virtual
time, and the one that kills it 22 times runs unchanged against an S3 server.

## How a client gets old slots
| option | why not, or why |
| --- | --- |
| it downloads blocks | 1.35 MB a slot, against 5 KB |
| it asks only for the slots in which it had orders | that names them. It would also miss a forged packet, and a maker's fills |
| relays fetch them for it | it would depend on its relays' choice of archive, and relays would do old work beside live work |
| **it asks an archive for every slot that it lacks** | the same messages as from a relay, checked by the same code |

Strict order cannot be kept. At 128 slots a slot, a daemon that was away for a week would see no new outcome for 80 minutes, one with an empty disk for as long as the venue is old, and one whose archive is
down for ever. So it keeps order for 20 slots of trying, which covers about 40 minutes of absence, and then leaves a gap and fills it from both ends. We meant to keep the state `lost`
and take it back later. A state that sounds final and is not would mislead, so such an order is `unknown`, which it is.

Answers are verified in a worker, and read at the draft time. Read on arrival, a batch that an archive timed to come just before the freeze would have delayed the packets by the time that it takes to read
the client's own outcomes.

## Relays
A relay now starts 300 results back, and takes a checkpoint in place of blocks only once three validators have offered one. Before, any one validator could make a relay that was a second behind forget all its slots.
We considered starting at the tip and reading back behind it, which would serve live outcomes sooner. A validator feeds each link from one height, so that takes a second set of links and a second ledger.
Packets are passed on during the replay, the other relay carries the outcomes, and `/health` fails until it is over.

## A trial's disk
A trial is to stay under 10 GB, and its archive keeps every block: 37 KB a slot at the default size, or 3.3 GB a day on disk. No encoding bounds that. `zstd` and `xz` both take a third off
the segments of 40 slots, as the rest is masked words and signatures, which would move the limit from the second day to the third. An archive that dropped old blocks would be a second kind of archive,
unlike the one that the trial is there to show. So `up` ends before the limit, and says how to raise it.

## What we got wrong
- Three offers made a follower jump at once, even while the fourth validator was sending it the blocks. That one now has a second to finish.
- A node that never answered was asked for every proof that the others lacked, and waited for each time: 5 s a proof, with all sixteen lanes taken. One that does not answer is now left out for 30 s.
- The first test of a lying archive wrapped only its main core, and its workers answered honestly. It was found because the test also demands that the liar be named.
- A tape's proof was kept only by its makers, and an archive fetches it when the tape is used, 120 slots later. Nodes that lost their disks in turn, never more than two at once, lost such proofs for good,
  and then no withdrawal could be paid. Three outside runs of 150 to 200 s showed it, and none of 60 s, which is shorter than the stock. An archive could fetch each proof when it is made, but a venue need not
  have one up. So a node now fetches the stock's proofs that it lacks, after its tapes. The three seeds then passed.
- A daemon that was frozen between a fill and its proof asked the archive only for later slots, and called the fill `unchecked` for good. So did one that restarted while its archive was down. A result
  whose fingerprints no relay supplies is now a gap like any other, in every slot and not only in those with orders, and only an archive's answer ends the wait.
- With that mended, the same outside run failed in another way. A daemon that had been away for 330 slots took an order 4 s after its start, and needed 14 s to catch up. Slots are reported in order, so the
  answer came 8.5 s after the close, where 7 are promised. No speed of catching up covers every absence, so a daemon now takes no order while the ledger is past the deadline of its next slot.

## What we saw
On four cores, with real daemons: eight traders and three makers, in one-second slots.

| run | result |
| --- | --- |
| seven daemons down for 40 s while the relays restart in turn, with no archive, and validators that had pruned | 990 orders, each ended once, and every maker's report matched |
| the same for 130 s, with validators that keep one minute, and the archive killed six times | 392 orders, each ended once and in order. The archive lacked nothing, and its audit covered slots 0 to 211. The servers' alarm rose during its longest absence, of 25 s |
| then all eleven daemons lost their disks | within 10 s they had all 287 fills again, proved, and the makers had every price |
| a second archive on an S3 server, which could reach only the first. It was killed four times, and a segment was deleted from its bucket | it filled the hole within 25 s, and an audit of the bucket verified all 69 results |
| proofs kept for 30 slots, in a run of 130 | 69 MB of proofs were left. The audit passed, and named slots 0 to 100 as expired. Wiped daemons had those fills as `unchecked` |

## Figures that the manual once had
At f2952bd or before, in one run of 330 slots with 40,000 traders, an archive kept up on a tenth of a core, took in 10 MB/s, and stored 1.3 MB of blocks and about 8 MB of proofs a slot. A node's hour of proofs was 27 GB.
The 1.5 MB of blocks is traders' packets 480 KB, makers' 370 KB, outcomes 600 KB and 60 KB else. The manual's table is now reckoned with 9.5 MB of proofs a slot.
A trial at the default size wrote 14 MB a slot at the nodes, and 2.4 MB of proofs and 37 KB of blocks in its archive. Its nodes keep 3 minutes, its validators 12 and its archive's proofs 10, so it levelled off at about 5 GB and reached 10 GB after 33 hours.

## A hundred daemons at once
A weekend's gap was reckoned to keep a hundred daemons waiting for 25 hours of one archive. That is how long their histories take, and it has not changed. A trader does not wait for that: after 20 slots it goes on from the relays' oldest slot, reads their 300 at 16 a slot, and takes any id that [its last word](the-last-word.md) clears. A maker whose cap's window reaches into the gap does wait.

    scripts/away_together.py PROGRAM --dir D --slot-ms 700 --away 340

In one run, the whole venue and its hundred daemons shared three cores of a machine whose load was 300 to 400. Half had a fill after 96 s and all after 115, none lacked a slot after 117, and none raised an alarm.
The two whose logs we read had given the archive up after 15 s, and were then starved as all checked 300 slots. `--stall-archive` was not run, nor was a venue of full size.

Two things would shorten the histories. An archive could store each 256 slots by ranges of accounts, which is a fiftieth of the reading. Or a client could skip the slots after its last packet that was not idle, which the ledger names in public. The second gives up the alarm on a thief's idle packets, and a maker's last fills are in a later result.
