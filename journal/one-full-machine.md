# The main job on one full machine

**The problem.** One 32-core machine should hold 40,000 traders and 250 orders a slot for 100 slots, with none refused and the slowest 1% under 1,000 ms. At 5c40f285 it refused up to 11 slots of 30.

**[That is now met](#the-target-is-met-at-3edf5c63).** Before that, in [four runs of 100 slots](#four-runs-of-100-slots) none was refused, but the slowest 1% waited 1,052, 1,473, 1,051 and 2,001 ms.
A build with the third pass had 876 in [one run of 40 slots](#after-the-third-pass), on a machine whose memory had been touched beforehand. Before that pass, one run of 100 slots had 1,556.

    scripts/workload.py --out W --traders 40000 --rate 250 --reprice 1 --slots 100 --seed $RANDOM
    quillmark replay W --record /dev/shm/R --dir /dev/shm/D --stock 12 && scripts/check.py W /dev/shm/R

## Runs
Each line is on new seeds, on a virtual machine that ran nothing else. Those from the third line on were AMD EPYC of family 25, with AVX2 only. Each group had its own machine, and its runs were in that order.
"Kept waiting" is how long the host withheld its processors. Waits are in milliseconds.

| build | slots | median | slowest 1% | refused | slowest 1% of proofs | kept waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 5c40f285, in turn with the next | 30 | 3,888, 3,328, 2,242 | for ever | 9, 11, 6 | 24, 17, 13 s | |
| the [smaller](the-queue.md) [circuit](the-traders-side.md), and [the kernels](processor-time.md) | 30 | 1,127, 1,138, 1,039 | 3,293, 1,810, 1,711 | 0 | 16, 11, 9 s | |
| | | | | | | |
| the same | 40 | 1,114 | 2,756 | 0 | 16 s | 63 s |
| the same, with `--threads 2` | 40 | 746 | 950 | 0 | 7.6 s | 14 s |
| the same as the first of these | 40 | 1,148 | 2,883 | 0 | 13 s | 18 s |
| | | | | | | |
| **with the three changes below** | 100 | 1,009 | **1,556** | 0 | 7.9 s | 2 s |
| those, with `--threads 2` | 100 | 931 | for ever | 5 | 17 s | 71 s |
| **those,** under `perf` | 40 | 978 | **1,242** | 0 | 8.7 s | 7 s |
| | | | | | | |
| those, with background jobs in the idle class | 60 | 4,286 | for ever | 27 | 24 s | 146 s |
| those, with background jobs in the batch class, and time slices of 5 ms | 60 | 998 | 2,126 | 0 | 7.7 s | 20 s |

`check.py` fails on the two of these that refused slots, for that reason, and passes on the other six. `audit` was run on one of them, under `perf`, and passes.

The first slot takes 330 ms. The wait then climbs for twenty slots, as makings and proofs fill the machine: the seven nodes use 28 cores. So a run is slowed threefold by work that has a ninth of its priority.
We guessed that it waits for the scheduler, at each of its many wakings. Neither scheduling class bore that out, though the host spoilt the idle class's run too much to tell. What is left is that the jobs share memory, caches and cores' other threads. We did not measure that.

## What each change gains
| change | by itself |
| --- | --- |
| a background job gets a quarter of the cores, and not half: here one thread, and not two | not timed alone. `--threads 2` has that effect, and halves a run's threads too: see the second group. We hoped that its 950 ms would hold, and over 100 slots it did not |
| a tape's shares are kept from its making, up to 2 GB | the threads that prepare tapes had 6.5% as many samples as the jobs' workers, and then 2.8%. That is from two profiles on two machines, and the first had the venue's start in it |
| vectors that fill one register with AVX2, and weighted sums that are reduced once | side by side, twice, in ms for a node on one thread. A slot's proof: 1,263 and 1,230, then 1,170 and 1,100. Verifying it: 560 and 620, then 520 and 450. **A tape and its proof: nothing,** 1,210 and 1,397, then 1,283 and 1,284. A tape alone was 9% slower, and we did not find why |

The last row was on a busy Zen 5, where a build for AVX2 takes 2,580 ms for the mean node's slot, and a native one 1,360. So a machine with AVX-512 should have far more room, but we had none for a full-size run. The proofs' bytes are equal in both builds.
Narrower vectors did almost nothing for the columns' hashes, though we had expected most there. The cost of keeping tapes is memory, and a job on fewer threads takes longer when the machine is idle.

## After the third pass
[That pass](processor-time.md#a-third-pass-for-avx2) took about an eighth off the jobs' time. Each group is one machine, and the second was of family 25 with AVX2 only.

| build | slots | median | slowest 1% | refused | slowest 1% of proofs | kept waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| before it (d9d34043), under `perf` | 36 | 2,542 | for ever | 6 | 15 s | 171 s |
| the same, with no yielding, and without `perf` | 36 | 2,198 | 4,025 | 0 | 16 s | 63 s |
| | | | | | | |
| after it, with no yielding | 40 | 584 | 701 | 0 | 4.2 s | 9 s |
| **after it, as it is** | 40 | 588 | **876** | 0 | 3.6 s | 5 s |
| after it, with no yielding | 40 | 681 | 820 | 0 | 6.0 s | 11 s |

`check.py` passes on all but the first. `audit` was not run. **The groups cannot be compared.** The first had a far busier host. And before the second we wrote to 72 GB and freed it,
so that its first run would not be at a disadvantage. The nodes grow to 7 GB each, and we guess that a virtual machine pays dearly for its first touch of a page. So we do not know how much of the gain is the code's.
The nodes still used 25 cores, and in the run with 876 ms the proofs' waits rose from 3.0 s to 3.6 over the last twenty slots.

**Yielding.** A rayon thread that waits for the other half of a step calls `sched_yield`, which can hand its core to a background thread for a whole time slice, whatever their priorities.
In a test of 272 short parallel steps on four busy cores beside four niced loops, two threads took 199 to 282 ms, and 104 to 110 with a preloaded `sched_yield` that does nothing. Four took 229 to 287, and 182 to 195. One took about 150.
In the venue that cut the slowest waits a little, but not the median, and the proofs fell behind. It would also mean replacing a function of the C library. So it is left out.

**Overload feeds itself.** In the first run the threads for chores had 4.7 cores, and their symbols were those of making a tape. We take that for the replay of makings that had been voided. Validators, relays, clients and the recorder together used about 2.5 cores.

## Four runs of 100 slots
The target asks for three runs on new seeds, with none refused and the slowest 1% under 1,000 ms. **None of these four meets it.** They are of 90d73667, in their order and with none left out,
with the commands at the top and then `quillmark audit`. The machine was a fresh virtual AMD EPYC of family 25, with 32 cores, 128 GiB and no AVX-512, and ran nothing else. The first run was on memory that it had never touched.

| seed | refused | median | slowest 1% | longest | slowest 1% of proofs | `check.py` | `audit` | kept waiting | the most of any node: cores, MB/s out, GB |
| ---: | ---: | ---: | ---: | ---: | ---: | --- | --- | ---: | --- |
| 20162 | 0 | 749 | **1,052** | 1,102 | 5.6 s | passes | passes | 3.0 s | 4.0, 102, 7.6 |
| 24160 | 0 | 857 | **1,473** | 1,555 | 7.6 s | passes | passes | 3.4 s | 4.1, 101, 8.8 |
| 4968 | 0 | 758 | **1,051** | 1,063 | 6.0 s | passes | passes | 3.0 s | 4.0, 101, 7.2 |
| 17172 | 0 | 940 | **2,001** | 2,037 | 8.8 s | passes | passes | 26.9 s | 4.2, 105, 11.0 |

All 25,000 orders of each run were placed and answered. "Kept waiting" is over all processors, and over the whole 225 s or so of making the workload, the replay and both checks.

- **The 876 ms of 40 slots did not hold over 100,** though that was another machine. The proofs also miss their target of 5 s in every run.
- **Untouched memory does not explain the miss.** We had guessed that it costs dearly, but the first run had the lowest median, and its slowest 1% was within 2 ms of the best.
- **The host explains the worst run at most.** It withheld nine times as much there. But the second run was 420 ms slower than the first and third with about the same waiting, and we did not find why.
- The slower a run, the later its proofs and the larger its largest node, but for the two best, which are alike. That fits a backlog of jobs. We kept no figures for single slots, so we cannot say whether it was still growing.
- All four medians are below the 1,009 ms from before the third pass, and three of the slowest 1% are below its 1,556. That was one run on another machine, so it does not measure the pass's gain.

## Where the time goes
Of all samples in steady state: folds and weights 10%, clearing memory 8.5%, linear maps 7.3%, copies 5.9%, cross terms 5.8%, matrix products 5.7%, encoding and columns 6.5%, hashing 9%, AES and its sums 5.2%.
Jobs' workers have three quarters of them. In a short run, with the venue's start, the kernel's clearing of fresh pages was 13%.

## Not built
These are reckoned, for a node of 5,100 ms and 130 MB at 500 orders.

| change | would give | its price |
| --- | --- | --- |
| one proof for four tapes | 700 ms | the ledger's counting of openings, and one liar voids four |
| gates that read a factor transposed or sliced, so that there are fewer early sums | 400 to 600 ms | the circuit's language. Early sums are 26 million words, and `costs` does not count them |
| not writing out the weights of bits, and not clearing what is then filled | 200 ms | every map needs a second form |
| all seven prove in turn | a fifth of the busiest node's time, but nothing of the total | the ledger's scheduling |
| key schedules side by side, and IFMA in the streams' sums | 170 ms | our own AES schedule |
| opening in two hops what is sent ahead | 8.5 MB | a node could no longer check the headers' hashes |
| a code of rate one half | about 3% | proofs half as long again |
| the next run's first rounds beside this one's last | a run could outlast its slot with no queue | not designed |

The trial of the idle class and longer time slices is kept as [a patch](one-full-machine-scheduling.patch) to 6f9423be. It has unsafe code.

## The target is met at 3edf5c63
In turn with cdf23398, on new seeds, on one machine of family 25 with AVX2, for 100 slots. All six runs of 250 orders pass `check.py` and `audit`, and refused nothing.

| commit | seed | median | slowest 1% | slowest 1% of proofs | cores, MB/s, GB | kept waiting |
| --- | ---: | ---: | ---: | ---: | --- | ---: |
| cdf23398 | 3977 | 710 | 955 | 4.6 s | 3.9, 101, 7.3 | 6 s |
| **3edf5c63** | 14927 | 515 | **601** | 3.9 s | 3.8, 106, 5.8 | 13 s |
| cdf23398 | 24020 | 1,059 | 1,374 | 8.2 s | 4.1, 98, 8.4 | 34 s |
| **3edf5c63** | 25251 | 487 | **559** | 3.1 s | 3.6, 106, 5.3 | 8 s |
| cdf23398 | 11101 | 963 | 1,269 | 8.7 s | 4.0, 98, 8.3 | 15 s |
| **3edf5c63** | 27371 | 560 | **676** | 4.9 s | 3.9, 106, 6.2 | 2 s |
| 3edf5c63, with 500 orders | 1794 | 3,626 | 17 refused | 17.7 s | 4.1, 117, 13.7 | 2 s |

## 300 slots at 500 orders
3edf5c63 and 307b216e ran in turn, three times each, on a quiet machine. [The manual](../docs/performance.md) has the newer one's waits, over 300 slots with a stock of 24, which we never saw under 19.
The older had 30 slots and a stock of 12. Its medians were 1,694, 676 and 728 ms. It refused three slots in the first run, and its slowest 1% waited 1,720 and 3,576 in the others.
We gave `check.py` a minute, which is too little for 300 slots, so those records have only `audit`'s verdict.

## Two of three long runs died (a8ba513d)
Family 25, 32 cores, 128 GB with the folders in memory, a stock of 24, alternating. a8ba513d has the shorter transit and warmed links, and lacks [the ceiling](a-ceiling-on-jobs.md).

| commit, slots | seed | median, slowest 1% | lead | the host withheld | verdict |
| --- | --- | --- | --- | --- | --- |
| a8ba513d, 300 | 20240 | 450, 517 | 150 | 16 s | `audit` and `check.py` pass |
| a8ba513d, 300 | 5318 | | | 220 s | the replay exited with 1, and left no record |
| a8ba513d, 300 | 12264 | | | 36 s | the same, after slot 172 |
| 0f7c497d, 60 | 18514 | 455, 524 | 180 | 4 s | both pass |
| 0f7c497d, 60 | 25193 | 1,720, for ever | 285 | 369 s | 20 slots refused |
| 0f7c497d, 60 | 20216 | 381, 416 | 145 | 0 s | both pass |

Both deaths followed stalled jobs. Our guess is that overload fed itself until seven nodes had used the machine's memory up. Only four lines of each log were kept, so the cause is unknown, and a regression is not ruled out.
