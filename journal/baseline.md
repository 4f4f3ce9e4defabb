# The baseline

**Commit e686eef** is the first that did the whole main job: hidden orders, three receipts, runs, settlement, a proof of every slot,
three nodes alone, and the auditor. Later versions are measured against it.

**It does not hold 40,000 traders at one-second slots**, though every answer that it gives there is right. Seven nodes on their own
8-core machines, and the rest on eleven more (`docs/performance.md` describes them):

    scripts/workload.py --out W --traders 40000 --rate 500 --reprice 1 --slots 30 --seed 11

| | |
| --- | --- |
| broken promises, by `check.py` and `audit` | 0 |
| refused slots | 3 of 30, so the slowest 1% wait for ever |
| median wait | 2,518 ms |
| a slot's proof, slowest | 18.3 s after the close |
| a node's CPU, median and the busiest prover | 3.1 and 4.4 cores |
| a node's traffic out, and peak memory | 81 MB/s, 5.7 GB |

A tape took about 9 s to make, and only four were made at once, so the stock of twelve ran out.

**The largest size at which we saw it hold** is 4,000 traders and 50 orders a slot. We tried nothing between the two. These are from
36c62e4, twenty minutes later, which differs in fixes to blame and privacy and in using glibc's allocator. The whole venue was on two
8-core machines.

| faults | slots | median | slowest 1% | refused |
| --- | ---: | ---: | ---: | ---: |
| none | 60 | 481 ms | 837 ms | 0 |
| none | 100 | 526 ms | 879 ms | 0 |
| two-dead | 60 | 443 ms | 911 ms | 0 |
| three-left | 60 | 659 ms | 2,375 ms | 0 |
