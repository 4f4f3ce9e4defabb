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
