# The 18 rounds and the cheaper links, timed in turn

Old is 30d380a8, and new is 17ad9113. Each test ran old, new, three times over, with one seed for each pair and no warm-up. Every run is here.
The machines were two virtual ones with 32 cores (AMD EPYC, family 25, model 1), one for each table, and ran nothing else. Their hosts had other tenants: "stolen" is the share of processor time that the host withheld.
Both were built with `CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --locked -p quillmark`. Below, P is `target/release/quillmark`.

**One audit of the new program's record failed, and we do not know why.** The new circuit takes about 11% off the median wait, and its stock does not hold at 500 ms slots. A link takes a sixth of the memory, and the same processor time.

## The circuit, on shared links at 20 ms

    scripts/workload.py --out W --traders 10000 --makers 60 --assets 32 --rate 250 --reprice 1 --slots 120 --seed S
    scripts/wan 20 timeout -k 5 200 P replay W --record R --dir D --slot-ms 500 --stock 48
    timeout 50 P audit R; timeout 40 scripts/check.py W R; P trace R

The folders were in /dev/shm. Both sides used the new `wan`, and each its own `check.py` and `workload.py`. The new workload gives every tenth maker twice the funds, so a pair's fills differ.
Waits are from the close, in ms. A refused order waits for ever. The stock begins at 24 s. Stolen time is over the whole replay, with its setting up and its last proofs.

| seed | program | stolen | wait: median | 99% | refused slots | stock, s: median | in the four slowest slots | `audit` exit | `check.py` exit |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- | ---: | ---: |
| 70301 | old | 3.68% | 811 | for ever | 5 | 8 | 0 | 0 | 1 |
| 70301 | new | 0.15% | 592 | 1,591 | 0 | 13.5 | 0 | 0 | 0 |
| 70302 | old | 0.56% | 668 | 732 | 0 | 18 | 14 to 19 | 0 | 0 |
| 70302 | new | 15.93% | for ever | for ever | 61 | 5 | 0 to 9.5 | 0 | 1 |
| 70303 | old | 0.71% | 749 | for ever | 12 | 7 | 0 to 0.5 | 0 | 1 |
| 70303 | new | 0.05% | 595 | 694 | 0 | 13.5 | 4.5 to 14.5 | **1** | 0 |

Every replay ended by itself, in 135 to 171 s, and missed no packet. `check.py` had as many complaints as there were refused slots. The first two of each run were read, and were of refusals.

The trace, in ms, as the median slot and the 99th percentile:

| seed | program | `run_started` | `computing` | `waiting` | `run_ended` | a node: cores | MB/s | proof, 99%, s |
| --- | --- | --- | --- | --- | --- | ---: | ---: | ---: |
| 70301 | old | 81, 1,675 | 132, 174 | 338, 460 | 669, 2,195 | 3.24 | 91.7 | 39.7 |
| 70301 | new | 76, 431 | 152, 198 | 216, 296 | 470, 938 | 3.11 | 110.0 | 38.6 |
| 70302 | old | 68, 145 | 135, 162 | 331, 352 | 551, 596 | 3.14 | 95.8 | 35.5 |
| 70302 | new | 960, 1,929 | 249, 417 | 296, 429 | 1,935, 2,523 | 2.44 | 55.9 | 32.8 |
| 70303 | old | 76, 1,911 | 136, 185 | 330, 390 | 618, 2,415 | 3.47 | 83.8 | 41.6 |
| 70303 | new | 76, 148 | 160, 204 | 216, 247 | 474, 560 | 3.14 | 106.0 | 41.9 |

- **The failed audit is open.** It exited with 1, so it was no timeout, on a record that `check.py` passed. Our command printed only the exit code and then deleted the record, which was a mistake. The whole run took as long as that of seed 70301, so the audit probably read to the end. Until it is explained, a false proof or a fault in the auditor cannot be ruled out.
- **Four repeats of seed 70303 passed their audits, and so explain nothing.** Three on a third such machine refused 33, 15 and 13 slots, while their processors waited 7, 279 and 316 s for the host. One on 22 cores of another, built for AVX2, refused 54. The first run had refused none. A record keeps only ten results' proofs, so each audit verified ten.
- **The new stock drains on steady cores too.** With 0.15% stolen it was empty by slot 109, and the slowest order took 1.7 s. With 0.05% it was down to 4.5 s by slot 114. Neither run refused a slot, but they were only a minute long.
- **The old stock ran out as well,** in two runs of three, with more time stolen. All seven nodes, and their proving, shared 32 cores here. So these runs neither confirm nor refute that the old stock holds better, as it did on separate hosts. The quietest runs lean that way: a median of 18 s against 13.5.
- **The gain is about 75 ms, or 11%:** a median of 592 and 595 against 668, the one old run whose stock held. At the 99th percentile it is 694 against 732 at best. The run waits 115 ms less, and computes about 20 ms more. From call to fill, the two steady new runs gave 2,233 and 1,329 ms. The old `check.py` lacks that figure.
- No pair had equally steady cores on both sides.

## What a link costs

    timeout -k 5 140 scripts/link_cost.py P --dir D --seed S
    timeout -k 5 65 scripts/restart.py P --restarts 1

Both sides used these two new scripts, over their own `workload.py` and `check.py`. The relay has 3,600 links and two cores, and slots are of a second. Stolen time is over both commands.

| seed | program | stolen | a link: µs a slot | KB | writes | a simulated trader: µs | KB | wait on own links, ms: median, 99% | on shared links | healthy after a restart, s |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- | --- | --- |
| 64101 | old | 15.79% | 105.7 | 109.7 | 3.38 | 506 | 389 | 170, 286 | 61, 71 | did not finish |
| 64101 | new | 4.66% | 91.3 | 19.3 | 2.01 | 428 | 137 | 86, 154 | 103, 137 | 4.3 |
| 64102 | old | 0.04% | 95.7 | 110.3 | 2.83 | 493 | 388 | 83, 103 | 69, 78 | did not finish |
| 64102 | new | 1.70% | 97.6 | 13.4 | 1.99 | 431 | 134 | 91, 250 | 60, 69 | 6.2 |
| 64103 | old | 0.07% | 90.4 | 109.2 | 2.79 | 470 | 388 | 82, 100 | 66, 74 | did not finish |
| 64103 | new | 0.11% | 90.6 | 20.9 | 1.99 | 400 | 130 | 83, 107 | 60, 69 | 6.2 |

Bursts, in ms, over three slots. They are timed under `perf`, which slows them.

| seed | old: about 1,800 writes | old: about 3,600 | new: about 1,900 | the longest of any size: old | new |
| --- | --- | --- | --- | ---: | ---: |
| 64101 | 32 to 90 | 89 to 148 | 26 to 62 | 226 | 105 |
| 64102 | 21 to 60 | 48 to 51 | 29 to 75 | 68 | 152 |
| 64103 | 22 to 36 | 43 to 68 | 25 to 75 | 124 | 75 |

- **Neither program missed a packet** in any of the twelve replays, and `check.py` passed in all. What was seen on starved cores did not happen here, and its cause is still unknown.
- **Processor time did not fall:** a median of 91 µs against 96, inside the old range, and the same in the one steady pair. The aim was 40. Nor did the wait on own links fall.
- Memory fell from 110 KB to between 13 and 21. The aim of 16 was met in one run of three.
- No burst was under the aim of 20 ms.
- A restarted node, at 40,000 traders, missed the limit of 5 s in two runs of three. The old program has no figure: the 65 s also had to cover starting the venue, and were too few.

## A bottleneck that stays

    timeout -k 5 100 scripts/lossy_links.py P --dir D --seed S --traders 2000 --rate 20 --bottleneck 1.5 --keep-bottleneck --bursts 0.1 --after 30

Only the new program ran this, after each of its replays above, with seeds 70301 to 70303. **None of the three finished within 100 s,** with 0.06%, 0.34% and 0.07% stolen.
The 80 slots take 40 s. At 42 s the venue had decided 72, 71 and 73 of them, and refused none. Each run was still "waiting for the clients of machine 0 to finish" at 88 s.
So there is no figure for missed packets or for recovery. It suggests that the clients had not caught up, but their logs were not read.
