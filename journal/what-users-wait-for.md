# What else users wait for

## The question
Only the slots had been timed. We had no figure for an audit of a day, a viewing key's history, a daemon's return after a long absence, or `genesis`.

## How it was measured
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

## The fix
The audit was the worst, and most of it is the slots' proofs. It verified one result at a time, on every thread, and one proof keeps only about three busy. It now gathers as many results as it has threads, up to 16, and verifies them side by side, which halves the time.
A follower is unchanged. The cost is that many verifications' memory, which was not measured.

## Wrong guess, and what is left
We expected 32 cores to be four times as fast as 8. They are half as fast, and use four times the processor, much of it in the kernel. Idle threads that spin, or fresh pages, are the likely causes, and we did not profile it.
A result costs about 1.2 processor-seconds on 8 cores, so the floor there is 0.15 s. Not tried:
- a pool of one thread for each verification;
- a history that verifies only the slots in which its account did something;
- reading only a proof's fingerprints for a daemon, which would make an answer three times as long.
