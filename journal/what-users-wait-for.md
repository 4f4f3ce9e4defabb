# What else users wait for

## The question
Only the slots had been timed. We had no figure for an audit of a day, a viewing key's history, a daemon's return after a long absence, or `genesis`.

## Where it stands
| | full size | a tenth | how it is known |
| --- | --- | --- | --- |
| an audit of a day, 8 cores | 2.1 h (3.2 before the lanes) | 17 min (37) | scaled from 103 and 50 results |
| the same, 32 cores | 1.6 h (3.6) | 21 min (40) | the same |
| a viewing key's day, 8 cores | 2.0 h | 20 min | the same |
| a daemon that was away for a day | 6 min (64) | 6 min (21) | reckoned, from an archive's measured time and the client's pace on virtual time |
| a node with an empty disk, from its start to its first run | 7 s | 1 to 2 s | measured, in one run each, from `traffic.csv` of `--faults one-wiped`. The first was on separate machines |
| `genesis` | 4.8 s | 3.2 s | measured, below |

No whole day was run, and every record was on a local disk and in the page cache.

## The first timings
Two replays of 40 slots on a 32-core virtual AMD EPYC of family 25: the full size (40,000 traders, 120 makers, 500 orders), and a tenth (4,000, 12, 50). A replay keeps only its last ten proofs.
So a result's cost is the time of `taskset -c 0-7 quillmark audit R`, less that of `--to 0` (2.4 to 2.7 s at full size), over ten. That is a small sample with cold memory, and the difference leaves out the blocks' certificates. **No whole day was run:** those figures are 86,400 times the median.
There were three runs, alternating with the commit before the fix. The host took time from the second.

| seconds a result, on 8 cores | full size | a day | a tenth | a day |
| --- | --- | ---: | --- | ---: |
| an audit, before | 0.45, 0.68, 0.54 | 13 h | 0.12, 0.18, 0.08 | 2.9 h |
| an audit | 0.20, 0.36, 0.25 | 6 h | 0.05, 0.03, 0.07 | 1.2 h |
| with a trader's viewing key | 0.24, 0.39, 0.28 | 7 h | 0.05, 0.03, 0.07 | 1.3 h |
| an audit on 32 cores, before | 1.18, 2.39, 1.11 | 28 h | 0.24, 0.37, 0.20 | 5.7 h |
| an audit on 32 cores | 0.33, 0.79, 0.52 | 12 h | 0.09, 0.06, 0.11 | 2.2 h |
| an archive's answer to a daemon (`archive/examples/recall.rs`, unpinned) | 0.008, 0.011, 0.010 | 15 min | 0.003 each | 4 min |

`genesis` took 4.3, 5.3 and 4.8 s at full size, and 3.2 s at a tenth, in one run on four other cores.

A daemon's return was not timed as a whole. It trades on dated ids after 20 slots, however long it was away. Its history is bound less by the archive's time than by the 256 MB that an archive reads for one answer, proofs included.
That is 40 slots at full size, and a client takes an answer in two slots at best. So a day is 70 minutes by reckoning, and 21 at a tenth. The manual had said eleven, from the 256 slots that an answer may hold.

## The first fix
The audit was the worst, and most of it is the slots' proofs. It verified one result at a time, on every thread, and one proof keeps only about three busy. It now gathers as many results as it has threads, up to 16, and verifies them side by side, which halves the time.
A follower is unchanged. The cost is that many verifications' memory, which was not measured.

We expected 32 cores to be four times as fast as 8. They were half as fast, and used four times the processor, much of it in the kernel.

## Why the audit did not scale
**Half of the six hours was the sample.** Each of ten verifications touched its 450 MB for the first time. Over 103 results the same way of verifying takes 3.2 hours a day. The rest had three causes:
- A verification is thousands of short parallel steps. In a shared pool the other threads spin and yield between them: 55 to 69 s in the kernel on 32 cores, against 3 to 5 on 8.
- No block was read while a batch was verified, and no proof was verified while blocks were read.
- Each block's certificate was checked twice, by the source and by the auditor.

Each thread is now a **lane**, a pool of one, with a result of its own, and the auditor reads on meanwhile. Results are taken in order. It waits for them all at the end of its range, before it jumps a hole, and when its source fails, so no false proof is dropped.
A follower uses the lanes when it is behind. The three changes were not timed apart.

Two new replays kept every proof (`KEPT_RESULTS` raised), and the smaller had a wiped node. The machine was a 32-core virtual EPYC of family 25, and the programs alternated. A result's time is the whole audit's, less that of `--to 0`, over 102 or 49.

| ms a result | before | with lanes | processor-seconds in all, before and after | GB |
| --- | --- | --- | --- | --- |
| full size, 8 cores | 132, 115, 140 | 86, 77, 90 | 96, 77 | 4.0, 4.0 |
| full size, 32 cores | 142, 150, 170 | 69, 67, 65 | 309, 153 | 7.8, **14.8** |
| full size, 8 cores, a viewing key | | 83, 81, 89 | | |
| a tenth, 8 cores | 24, 26, 26 | 12, 10, 13 | 7.5, 6.3 | 0.5, 0.4 |
| a tenth, 32 cores | 28, 27, 45 | 15, 14, 18 | 20, 6.2 | 0.9, 0.4 |
| a tenth, 8 cores, a viewing key | | 14, 14, 14 | | |

A result costs 0.7 processor-seconds, so **8 cores are at their floor** with this verifier. **32 are not:** theirs would be 22 ms. There a result costs 1.45 processor-seconds, which allows 45 ms, or 65 minutes a day.
We suspect the memory's bandwidth, as a verifier makes many passes over 450 MB, or virtual cores that share real ones. We did not tell those apart.
The sample is still short for 32 lanes: `--to 49` took 10.1 to 10.9 s, and all 103 results 9.5 to 9.8. The last results of a range are verified as they come, on the shared pool.

An audit of a running venue also asked every server for each proof that had expired, and so passed three such slots a second. It now asks only its archive for those.

## What set a daemon's pace
Neither side was short of processor. The pace was the length of an answer, over the slots between two requests.

| | slots in an answer | slots between requests | a day |
| --- | ---: | ---: | ---: |
| before | 45 | 2 | 64 min |
| the archive reads only a proof's start, 0.64 of 5.4 MB, and may read 640 MB | 256 | 2 | 11 min |
| the client asks again while it checks | 256 | 1 | 5.6 min |

The last row needs an answer within a slot. So the archive works out the slots of eight segments side by side, and cuts each as it is whole, as 256 whole ones are a gigabyte.

| an archive's ms a slot (`archive/examples/recall.rs`) | before | one thread | four, as on 8 cores |
| --- | --- | --- | --- |
| full size | 7.3, 7.1, 7.3 | 7.8, 6.6, 6.8 | 2.2, 2.2, 2.3 |
| a tenth | 2.8, 2.5, 2.8 | 2.7, 3.1, 3.4 | 1.3, 1.1, 1.2 |

We expected the shorter read to save time too. From the page cache it saves almost none. An archive on two cores takes two slots over an answer, and so 11 minutes over a day.

**The floor** is the archive's reading: 2.1 MB a slot, or 180 GB a day, which is three minutes at 1 GB/s. This pace needs 540 MB/s. To read less, an archive would have to store each slot a second time, cut by account.

Requests still leave only at the send point, and name slots by what has been answered, never by what was in them. The client reads one answer at each draft, and no more, so that reading its own outcomes cannot last until the freeze.
Only archives do more work. A relay's sixteen slots a slot are unchanged, and cover only the last 300.

It costs an archive memory. Its cache went from 0.5 to 2.3 GB, so that clients which were cut off together still share their answers.
And an archive that answers with nothing can keep one answer's slots from the others' turns until the rest of the gap is in.

On virtual time, 1,024 slots came from two archives as 256 in each of four slots. That test took 80 s, so the one that is kept has six short gaps.
Real daemons with empty disks, at a tiny venue of 1,100 slots, raised no alarm, and the trader had its fill back, proved. A compiler had their cores, and none was whole within 18 s, so that run says nothing of the pace.

## Not tried
- A bucket. An auditor fetches proofs one at a time, and an archive four, so a bucket's latency may set both paces.
- A verifier that makes fewer passes over its memory.
- A history that verifies only the slots in which its account did something.
