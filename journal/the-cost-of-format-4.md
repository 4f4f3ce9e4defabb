# The cost of format 4

At full size on one machine, format 4 was slower than format 3 in each of three pairs of runs, and **refused slots with no fault in two**. The likely cause is the auditor that `replay` now runs, which takes 1.3 cores: [on separate machines](where-the-time-goes.md#what-they-showed) format 4 was no slower.
The fast venue did not open behind `scripts/wan`, with either format.

Each series ran on a quiet 32-core machine: a virtual AMD EPYC of family 25, with 128 GiB, on a shared host. The two commits took turns, and each pair had a new seed. Every run is here. Waits are in milliseconds.

    CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --locked -p quillmark

## Full size

    scripts/workload.py --out W --traders 40000 --makers 120 --assets 32 --rate 500 --reprice 1 --slots 100 --seed SEED
    timeout -k 5 280 target/release/quillmark replay W --record R --dir D --stock 24
    target/release/quillmark audit R; scripts/check.py W R

The folders were in `/dev/shm`. Format 3 is 59b94395, and format 4 is 7aeea9f5. From call to fill is `p99_ms` + `slot_ms` + `send_lead_ms`.

| seed | format | `check.py` exits | slots refused | median | slowest 1% | lead | from call to fill | slowest 1% of proofs | the most of any node: cores, MB/s out, MB |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 9286 | 3 | 0 | 0 | 415 | 473 | 155 | 1,628 | 3.0 s | 3.37, 133, 5,867 |
| 9286 | 4 | **1** | **1** | 562 | 1,527 | 170 | 2,697 | 32.9 s | 3.56, 125, 8,578 |
| 9287 | 3 | 0 | 0 | 511 | 596 | 140 | 1,736 | 21.6 s | 3.71, 131, 7,924 |
| 9287 | 4 | 0 | 0 | 571 | 733 | 150 | 1,883 | 31.9 s | 3.35, 126, 8,456 |
| 9288 | 3 | 0 | 0 | 539 | 633 | 145 | 1,778 | 31.9 s | 3.72, 127, 8,203 |
| 9288 | 4 | **1** | **11** | 591 | for ever | 160 | for ever | 32.8 s | 3.42, 119, 8,639 |

`replay` and `audit` exited 0 on all six, and `check.py` objected only to the refusals.

- On seed 9286 slot 91 was refused, and 40,000 packets were missed, which is one slot's. That is exactly 1% of the orders, so 1,527 is the slowest of those answered.
- On seed 9288 slots 89 to 99 were refused, which is to the run's end. No packet was missed, and the slowest answer took 743.

| seed | format | the most of any validator: core-seconds, MB | of any relay: core-seconds, MB out | the machine's core-seconds, with set-up and checks | the host withheld its processors for |
| --- | --- | --- | --- | ---: | ---: |
| 9286 | 3 | 34, 327 | 17.4, 1,630 | 3,691 | 57 s |
| 9286 | 4 | 43, 727 | 21.7, 2,264 | 4,628 | 38 s |
| 9287 | 3 | 42, 464 | 17.8, 1,614 | 4,484 | 33 s |
| 9287 | 4 | 40, 622 | 19.3, 2,295 | 4,094 | 145 s |
| 9288 | 3 | 43, 546 | 18.3, 1,595 | 4,555 | 18 s |
| 9288 | 4 | 42, 718 | 21.2, 2,382 | 3,849 | 83 s |

**What this shows, and what it does not.** The busier relay sends 39 to 49% more in format 4, and validators hold more memory. Nodes got no more processor time than format 3's did at their most, and the circuit and the provers did not change.
This machine is marginal for both formats: format 3's proofs also fell 22 and 32 s behind, and its own median ranged from 415 to 539. The host withheld more from format 4 in two of the pairs.
Eleven refusals in a row, with proofs 33 s late, fit a venue that is [catching up](../docs/protocol.md#overload). That is a guess, as the logs and traces were not kept. The next step is a pair of runs that keeps `trace.csv`, and a run on separate machines.

### Why the relays send more
Over half of it is the [last word](the-last-word.md)'s row. It adds 12 bytes to each packet, which a relay passes to seven nodes and shows to its trader. With 2,000 traders on shared links, in one healthy slot of each format, a relay sent 589,086 bytes and 789,782: 100 more for each trader. At full size that is 4.0 MB a slot, of the 6.3 to 7.9 that were seen.
The rest fits late clients calling on their standby, in runs that were slower. That was not counted.

**It was not taken back.** The row is under each node's tag and in its receipt. The trader's number, 4 of a packet's 44 bytes to a node, could become a bitmap.

## The fast venue

    scripts/workload.py --out W --traders 10000 --makers 60 --assets 32 --rate 250 --reprice 1 --slots 100 --seed SEED
    scripts/wan 20 timeout -k 5 170 target/release/quillmark replay W --record R --dir D --slot-ms 500 --own-connections

Here format 4 is 35caca13. **No run reached slot 0 in its 170 s**, so there is no record, and no wait to report. Each was still saying "the nodes are making their keys and their stock".

| seed | the machine's core-seconds: format 3 | format 4 | the host withheld its processors for |
| --- | ---: | ---: | --- |
| 21013 | 3,279 | 3,061 | 63 s and 7 s |
| 21014 | 3,126 | 3,195 | 3 s and 1 s |
| 21015 | 3,146 | 3,241 | 1 s and 15 s |

In every run links between servers were reset. One node logged stalled makings of tapes, and another a call that its peer refused.
The suspect is the one thread of `scripts/wan`, which carries the traders' 20,000 links as well as the servers'. That was not tested, and nor was a longer wait. Nothing was tuned.

## The figures that these replace
They are of the full size, with 240 slots.

The first three runs are of commit d60b18b2, in a row. The others are of 788303c9, whose servers differ only in how a node dates an excuse. The target for the slowest 1% is 600. **The two on a busy host miss it.** `audit` passed on each, though a record keeps only its last ten or so proofs. `check.py` objected only to the refusals.

| slots refused | median | slowest 1% | of those answered | slowest 1% of proofs | the largest node, GB | the host withheld its processors for |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0 | 430 | **483** | 483 | 4.2 s | 6.2 | 17 s |
| 0 | 443 | **504** | 504 | 4.8 s | 6.2 | 27 s |
| 0 | 448 | **520** | 520 | 4.8 s | 6.2 | 8 s |
| 0 | 390 | **462** | 462 | 2.9 s | 6.2 | 53 s |
| 76 | 1,246 | for ever | 4,513 | 36 s | 9.9 | 2,682 s |
| 79 | 1,722 | for ever | 2,948 | 41 s | 10.3 | 3,110 s |
