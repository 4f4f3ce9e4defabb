# Timed against the release

## Commit e72531a9: a slot's cost, and the fast venue's wait

**A slot of the full venue is no cheaper than the release's, and sends 18% more.** The aim was a quarter less processor time, and no more bytes. Both are missed.
The fast venue's wait from call to fill was 1,093 and 1,208 ms on steady cores, against the release's 1,276 and 1,333. In a third run the host withheld 18% of the processors' time, and the new program refused 8 slots.

The release is 59b94395, and new is e72531a9. They ran in turn, the release first, three times each, with one seed for each pair and no warm-up. A turn was the full venue and then the fast one. Every run is here.
The machine was a virtual one with 32 cores (AMD EPYC, family 25, model 1), and ran nothing else. Its host had other tenants: "stolen" is the share of processor time that the host withheld over the whole replay, with its setting up.

    RUSTFLAGS="-C target-cpu=native" CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --locked -p quillmark

Below, P is `target/release/quillmark`. Each side used its own `workload.py` and `check.py`. The new workload gives every tenth maker twice the funds, so a pair's fills differ slightly.
Links were shared, and the folders were in /dev/shm. After each replay came `timeout 90 P audit R` and `timeout 90 scripts/check.py W R`.
Waits are in ms. From call to fill is the slowest 1%'s wait from the close, plus a slot and the lead.

### What a slot of the full venue costs a node

    scripts/workload.py --out W --traders 40000 --makers 120 --assets 32 --rate 500 --reprice 1 --slots 30 --seed S
    timeout -k 5 230 P replay W --record R --dir D --slot-ms 2000

The most of any node is `node_cores` or `node_mb_s` times the slot, so its time is good to 20 ms. The mean is of the seven nodes in `usage.csv`.

| seed | program | stolen | ms a slot: most, mean | MB a slot: most, mean | peak memory, MB | wait: median, 99% | lead | call to fill | proof, 99% |
| --- | --- | ---: | --- | --- | ---: | --- | ---: | ---: | ---: |
| 91461 | release | 0.09% | 3,060, 3,013 | 133.0, 131.3 | 5,667 | 273, 292 | 200 | 2,492 | 1,536 |
| 91461 | new | 0.23% | 3,360, 3,306 | 156.2, 154.1 | 6,663 | 234, 320 | 160 | 2,480 | 1,802 |
| 91462 | release | 0.57% | 3,020, 2,977 | 133.0, 131.3 | 5,660 | 280, 300 | 200 | 2,500 | 1,520 |
| 91462 | new | 0.79% | 2,980, 2,951 | 157.2, 154.2 | 6,675 | 211, 310 | 130 | 2,440 | 1,738 |
| 91463 | release | 0.09% | 2,940, 2,922 | 132.8, 131.3 | 5,731 | 270, 287 | 190 | 2,477 | 1,419 |
| 91463 | new | 0.04% | 3,120, 3,109 | 156.6, 153.9 | 6,665 | 227, 320 | 130 | 2,450 | 1,814 |

No run refused a slot or missed a packet, and all passed `audit` and `check.py`. The median stock was 46 s in each, so the nodes kept up.

- **Processor time: a median of 3,120 ms against 3,020.** By pair it is 10% more, 1% less and 6% more. The aim was 2,265 at most.
- **Bytes: 157 MB against 133,** and 17% or 18% more in every pair. Peak memory is a gigabyte more.
- With no delay, the median order waits 39 to 69 ms less from the close, and the slowest 1% wait 9 to 33 ms more.
- This processor has no AVX-512, so the IFMA kernels did not run.

### The fast venue, at 20 ms

    scripts/workload.py --out W --traders 10000 --makers 60 --assets 32 --rate 250 --reprice 1 --slots 120 --seed S
    scripts/wan 20 timeout -k 5 230 P replay W --record R --dir D --slot-ms 500 --stock 48

Both sides used the new `wan`. A refused order waits for ever. The stock begins at 24 s.

| seed | program | stolen | wait: median, 99% | lead | call to fill | refused slots | median stock, s | proof, 99%, s | the most of any node: cores, MB/s, peak MB | `check.py` exit |
| --- | --- | ---: | --- | ---: | ---: | ---: | ---: | ---: | --- | ---: |
| 91461 | release | 0.18% | 641, 726 | 107 | 1,333 | 0 | 20.5 | 18.7 | 3.17, 98.9, 4,373 | 0 |
| 91461 | new | 18.43% | 1,751, for ever | 195 | **for ever** | **8** | 16.5 | 16.6 | 2.62, 97.1, 8,146 | **1** |
| 91462 | release | 8.23% | 715, 1,273 | 115 | 1,888 | 0 | 18 | 36.6 | 2.92, 91.3, 6,932 | 0 |
| 91462 | new | 0.27% | 427, 471 | 122 | 1,093 | 0 | 21.5 | 2.2 | 2.79, 120.2, 5,231 | 0 |
| 91463 | release | 0.72% | 622, 669 | 107 | 1,276 | 0 | 21 | 3.0 | 3.03, 100.9, 2,954 | 0 |
| 91463 | new | 0.06% | 504, 581 | 127 | 1,208 | 0 | 20.5 | 4.0 | 3.11, 119.7, 5,407 | 0 |

Every replay ended by itself and missed no packet, and every audit exited with 0.

- **Only the last pair had steady cores on both sides, and there the gain is 68 ms, or 5%.** The best new run is 14% under the release's best. None met the target of 1,000 ms, though these links were shared, and the target is for traders' own.
- The two steady new runs differ by 115 ms, which is more than that pair's gain. We do not know why.
- **The failed check** had eight complaints, all of refusals. The first was "slot 96: refused, though five nodes had been sound for 30 slots". The stolen time is the likely cause, but the servers' logs were not read. The release never ran with so much stolen, so these runs do not say which bears it better.
- The release's audit for seed 91462 said "late: slots 90 to 144: the result has no proof on the ledger". A `late` finding is one whose proof came afterwards, and it passes.
- A record keeps only its last dozen or so results' proofs, so each audit verified only those. [The earlier failed audit](timed-in-turn.md) did not recur.

## Commit 7e0a9e1b against the release, at 20 and 80 ms

**At 80 ms, one-second slots held with no growing queue in three runs of three.** The release queued and refused 5 to 7 slots of 40.
**At 20 ms the new program gave 1,305 and 1,291 ms from call to fill, and in a third run refused 15 slots.** The release refused slots in two runs of three, and gave 1,362 in the other.
This commit still paced background jobs' bytes (02f4534d), which 7fe32815 took out again.

The build and the method are as above, on another such machine of family 25, with the release first in each pair. `audit` and `check.py` ran side by side after each replay. A turn was these two replays:

    scripts/workload.py --out W --traders 10000 --makers 60 --assets 32 --rate 250 --reprice 1 --slots 120 --seed S
    scripts/wan 20 timeout -k 5 170 P replay W --record R --dir D --slot-ms 500 --stock 48

    scripts/workload.py --out W --traders 10000 --makers 60 --assets 32 --rate 500 --reprice 1 --slots 40 --seed S
    scripts/wan 80 timeout -k 5 150 P replay W --record R --dir D --slot-ms 1000 --stock 24

A slot's stock, and its run's start and length, are the medians of the nodes' traces. The tables give their medians over the slots. A run's start is from the close.
Every replay and every audit exited with 0. `check.py` failed exactly the runs that refused slots, with as many complaints as refusals.

### At 20 ms, in slots of 500

| seed | program | stolen | wait: median, 99% | lead | call to fill | refused slots | run: start, length | stock, s: median, last ten slots | proof, 99%, s | the most of any node: cores, MB/s, peak MB |
| --- | --- | ---: | --- | ---: | ---: | ---: | --- | --- | ---: | --- |
| 73511 | release | 0.05% | 674, for ever | 147 | **for ever** | **10** | 65, 474 | 13, 0 | 34.1 | 3.57, 86.9, 6,414 |
| 73511 | new | 0.08% | 478, 670 | 135 | 1,305 | 0 | -44, 384 | 19.5, 20 | 5.4 | 3.18, 116.2, 5,672 |
| 73512 | release | 1.80% | 664, 752 | 110 | 1,362 | 0 | 64, 487 | 19.5, 17 | 23.8 | 3.09, 96.4, 4,635 |
| 73512 | new | 0.23% | 503, 671 | 120 | 1,291 | 0 | -35, 381 | 20, 19 | 5.3 | 4.01, 129.3, 6,961 |
| 73513 | release | 8.04% | 831, for ever | 115 | **for ever** | **30** | 73, 568 | 5, 4 | 37.7 | 3.05, 75.6, 5,815 |
| 73513 | new | 2.72% | 661, for ever | 152 | **for ever** | **15** | -27, 465 | 11.8, 0.2 | 19.1 | 3.34, 102.1, 7,474 |

- The median wait from the close is 503 ms (478 to 661), against 674 (664 to 831). It is 161 to 196 ms less in every pair.
- Each run that refused slots had run low on stock. The release did so once with almost nothing stolen, and in that run also missed 10,000 packets. No other run missed any. The logs were not read.

### At 80 ms, in slots of 1,000

| seed | program | stolen | wait: median, 99% | lead | call to fill | refused slots | run: start, length | stock, s: median, last ten slots | proof, 99%, s | the most of any node: cores, MB/s, peak MB |
| --- | --- | ---: | --- | ---: | ---: | ---: | --- | --- | ---: | --- |
| 73511 | release | 0.06% | 4,413, for ever | 265 | **for ever** | **5** | 1,745, 2,012 | 12, 11 | 20.9 | 1.44, 50.2, 3,665 |
| 73511 | new | 0.17% | 1,203, 1,879 | 355 | 3,234 | 0 | -53, 931 | 16, 16 | 5.2 | 2.34, 87.9, 5,149 |
| 73512 | release | 0.12% | 4,272, for ever | 265 | **for ever** | **6** | 1,737, 2,027 | 12, 12 | 22.2 | 1.40, 48.6, 4,200 |
| 73512 | new | 1.79% | 1,300, 1,754 | 365 | 3,119 | 0 | -51, 990 | 16, 16 | 6.2 | 2.56, 87.9, 5,609 |
| 73513 | release | 0.79% | 4,330, for ever | 265 | **for ever** | **7** | 1,728, 2,062 | 12, 11 | 16.6 | 1.58, 46.9, 4,047 |
| 73513 | new | 0.18% | 1,318, 1,422 | 360 | 2,782 | 0 | -50, 985 | 16, 16 | 5.9 | 2.84, 88.1, 5,461 |

Each slot's median wait from the close, counting the news of a refusal:

| seed | program | the first ten slots | the last ten |
| --- | --- | --- | --- |
| 73511 | release | 1987 2091 2196 2445 2507 2649 2776 2858 2993 3065 | 4494 4727 4778 5332 4333 4819 5040 4040 4621 3621 |
| 73511 | new | 1535 1879 1192 1138 1206 1194 1180 1186 1188 1281 | 1174 1157 1183 1165 1179 1171 1241 1206 1179 1207 |
| 73512 | release | 1973 2214 2208 2409 2512 2643 2778 2881 3007 3123 | 4994 3994 4505 4631 3631 4178 4268 4831 4950 5315 |
| 73512 | new | 1752 1515 1390 1217 1215 1188 1269 1256 1249 1343 | 1330 1263 1463 1278 1331 1281 1372 1327 1382 1376 |
| 73513 | release | 1900 2159 2266 2474 2657 2831 2906 3103 3195 3375 | 3858 4367 4512 3511 4097 4323 4855 5001 4001 4554 |
| 73513 | new | 1422 1208 1177 1307 1224 1313 1283 1290 1389 1337 | 1365 1332 1238 1258 1350 1311 1239 1238 1319 1344 |

- **There is little to spare:** a run takes 931 to 990 ms of the slot's 1,000. In the second and third runs the last ten slots wait up to about 100 ms more than slots 3 to 8, and forty slots cannot rule out a slow drift.
- With forty slots, the slowest 1% are in about the worst slot. In each new run that is one of the first two.
- This was not repeated without the pacing.

## Commit 7fe32815 against 0a8a63e5: the last changes together

**From call to fill is 1,172 ms (1,132 to 1,175), against 1,196 (1,181 to 1,333).** It is less in each pair, by 21, 161 and 49 ms, but the medians' difference is smaller than the old program's range. The target of 1,000 is missed.
The median wait from the close is 446 ms (440 to 479), against 499 (491 to 499). The stock is the same, and a node sends 6% less.

The commands are those for 20 ms above, on another machine of family 25, with 0a8a63e5 first in each pair. No run refused a slot or missed a packet, and all passed `audit` and `check.py`.

| seed | program | stolen | wait: median, 99% | lead | call to fill | run: start, length | stock, s: median, last ten slots | proof, 99%, s | the most of any node: cores, MB/s, peak MB |
| --- | --- | ---: | --- | ---: | ---: | --- | --- | ---: | --- |
| 73521 | 0a8a63e5 | 0.04% | 499, 567 | 130 | 1,196 | -14, 381 | 21, 20 | 3.9 | 3.12, 119.6, 5,341 |
| 73521 | 7fe32815 | 0.14% | 446, 543 | 132 | 1,175 | -50, 364 | 21, 21 | 2.9 | 3.02, 113.0, 5,098 |
| 73522 | 0a8a63e5 | 0.88% | 499, 708 | 125 | 1,333 | -14, 383 | 21, 18.2 | 8.5 | 3.17, 118.0, 7,298 |
| 73522 | 7fe32815 | 0.66% | 479, 545 | 127 | 1,172 | -45, 381 | 20.5, 20 | 4.0 | 3.04, 112.5, 5,169 |
| 73523 | 0a8a63e5 | 0.24% | 491, 566 | 115 | 1,181 | -14, 377 | 21, 20.8 | 3.4 | 3.05, 119.6, 5,333 |
| 73523 | 7fe32815 | 0.08% | 440, 505 | 127 | 1,132 | -46, 355 | 21, 21 | 3.3 | 2.98, 112.8, 5,082 |

These runs and the release's were on different machines, so they make no pair. 7fe32815 was not timed in turn with the release.

## Commit 7fe32815, with one change taken out

**These runs settle little.** The host withheld 11 to 25% of the processors' time in three of them, and a fourth gave no figures. Each program has only one or two steady runs.

The commands are those for 20 ms above, with 40 slots and a timeout of 130 s, on another machine of family 25. So short a run flatters the wait: above, the last ten slots of 120 wait longer than the first ten.
"Old threads" lacks 0ca4ae44 and 510ff16d. "Old circuit" lacks the cuts from 63e868b3 to b71b3e32. The rows are in the order of running.

| seed | program | stolen | wait: median, 99% | lead | call to fill | run: start, length | stock, s: median, last ten slots | proof, 99%, s | the most of any node: cores, MB/s, peak MB |
| --- | --- | ---: | --- | ---: | ---: | --- | --- | ---: | --- |
| 73531 | old threads | 0.05% | 396, 509 | 142 | 1,151 | -60, 340 | 21.5, 21 | 2.3 | 2.91, 112.3, 4,962 |
| 73531 | 7fe32815 | 0.05% | 387, 540 | 135 | 1,175 | -55, 328 | 21.5, 21.5 | 2.2 | 2.79, 111.9, 4,916 |
| 73531 | old circuit | 0.04% | 390, 548 | 147 | 1,195 | -63, 337 | 21.5, 21.5 | 2.3 | 2.90, 119.4, 5,145 |
| 73532 | old threads | **24.69%** | 1,519, 2,159 | 210 | 2,869 | 391, 839 | 18.2, 13.5 | 11.0 | 2.17, 78.1, 5,741 |
| 73532 | 7fe32815 | not known | **no figures** | | | | | | |
| 73532 | old circuit | **16.95%** | 1,085, 1,658 | 180 | 2,338 | 23, 794 | 19.2, 16.8 | 12.3 | 2.65, 99.7, 7,035 |
| 73533 | old threads | **11.44%** | 640, 750 | 162 | 1,412 | -42, 493 | 19.8, 19.5 | 7.0 | 2.94, 112.9, 6,782 |
| 73533 | 7fe32815 | 0.04% | 403, 535 | 135 | 1,170 | -55, 333 | 21.5, 21.2 | 2.3 | 2.77, 111.7, 4,948 |
| 73533 | old circuit | 0.04% | 414, 566 | 145 | 1,211 | -58, 346 | 21, 21 | 2.7 | 2.85, 118.5, 5,152 |

The run with no figures was ended after about 95 s, by a limit of 200 s on it and the run before it together. Its neighbours took 102 and 104 s. The other eight refused no slot, missed no packet, and passed `audit` and `check.py`.

- **The circuit's cuts,** in two steady pairs: 20 and 41 ms less from call to fill, of which 12 and 10 are the lead. A run is 9 and 13 ms shorter, and a node sends 6% less.
- **Fewer threads,** in one steady pair: a run is 12 ms shorter and the median wait 8 ms less, but from call to fill is 24 ms more. That shows neither a gain nor a loss.
- **Rolls were not timed by themselves.** The program without 26c414b7 and 15580e80 did not build, as the reverse patch left out the simulator's part. With all the changes together a run starts 31 to 36 ms sooner, which is what rolls were meant to give.
- The pacing was not timed by itself here.
