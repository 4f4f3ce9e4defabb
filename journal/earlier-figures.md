# The figures of earlier programs

[The manual](../docs/performance.md) has those of the present one.

## The circuit of 28 rounds
These are of the full venue, with 500 orders in each one-second slot, on shared links. The waits are from the slot's close. [Every run](separate-machines.md) is elsewhere.

### On separate machines
The program is commit 307b216e, with 256-bit vectors. Rows with a star are of ef4c14a5 or c2f1eec9, which differ from it in the scheduling of late jobs.
Each node had 8 virtual cores of an AMD EPYC of family 26, each validator 2 and each relay 4, and the clients three machines of 4. Their links were tunnels, and their hosts were shared.

    scripts/machines.py ssh --hosts HOST,HOST,... --dir /var/tmp/run --out results --set-clock --replay "--stock 24" \
        --workload "--traders 40000 --rate 500 --reprice 1 --slots 150 --seed $RANDOM"

| round trip, and conditions | slots | median | slowest 1% | its target | refused | slowest 1% of proofs | the most of any node: cores, MB/s out, GB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 2 ms | 150 | 367 | **470** | 500 | 0 | 2.5 s | 2.7, 133, 5.7 |
| 2 ms * | 150 | 376 | **592** | 500 | 0 | 3.9 s | 2.7, 133, 5.8 |
| 20 ms * | 300 | 756 | **905** | 900 | 0 | 3.2 s | 2.7, 133, 5.7 |
| 40 ms | 110 | 1,215 | 1,570 | 1,500 | 0 | 5.3 s | 3.1, 138, 7.1 |
| 10 ms, and 1% loss | 60 | 591 | 803 | | 0 | 4.8 s | 3.3, 142, 7.2 |
| 2 ms, `--faults two-down` | 80 | 419 | **880** | 1,000 | 0 | 8.0 s | 3.4, 148, 10.2 |
| 20 ms, `--faults two-down` * | 80 | 803 | 1,353 | 1,500 | 0 | 12.3 s | 3.8, 150, 13.5 |
| 2 ms, `--faults one-wiped` * | 60 | 457 | 589 | | 0 | 4.5 s | 3.4, 144, 9.1 |
| 2 ms, and 1,500 orders | 60 | 578 | 843 | 1,000 | 0 | 7.6 s | 4.0, 201, 17.6 |
| 2 ms, and 100,000 traders | 60 | 1,120 | for ever | 1,000 | 15 | 30.0 s | 3.9, 157, 25.5 |
| 2 ms, `--crash 4096`, slots of 2,600 ms, a stock of 12 | 30 | 1,002 | 1,263 | | 0 | 6.9 s | 3.1, 173, 16.6 |
| the same, with slots of 1,900 ms * | 30 | | for ever | | 3 or more | | two nodes ran out of their 32 GB |

The runs that refused no slot pass `check.py`, `check_faults.py` and `audit`. At 1,500 orders the stock was shrinking at the end. Today's `genesis` [asks for longer slots](../docs/circuit.md) than the rows for 100,000 traders and for 1,500 and 4,096 orders had. A healthy node's targets are 2.5 cores, 100 MB/s and 6 GB, and the proofs' is 3 s.

**`genesis` allows large venues that do not keep up on such machines.** Give those slots half as long again as it names, and try them with [a replay](../docs/replay.md).
Give a node 8 cores, 32 GB and a disk of 1 TB. With a connection for each trader, a relay needs a core for each 1,000. [The network page](../docs/network.md) has the links.

### On one 32-core machine

    scripts/workload.py --out /dev/shm/W --traders 40000 --rate 500 --reprice 1 --slots 100 --seed $RANDOM
    target/release/quillmark replay /dev/shm/W --record /dev/shm/R --dir /dev/shm/D --stock 24
    target/release/quillmark audit /dev/shm/R && scripts/check.py /dev/shm/W /dev/shm/R

These runs are of commit 7aeea9f5, on a quiet AMD EPYC of family 25. The target for the slowest 1% is 600. **All three miss it, and two refused slots with no fault.** `audit` passed on each, though a record keeps only its last ten or so proofs. `check.py` failed those two, for the refusals alone.

| slots refused | median | slowest 1% | from call to fill | slowest 1% of proofs | the largest node, GB | the host withheld its processors for |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 562 | **1,527** | 2,697 | 33 s | 8.6 | 38 s |
| 0 | 571 | **733** | 1,883 | 32 s | 8.5 | 145 s |
| 11 | 591 | **for ever** | for ever | 33 s | 8.6 | 83 s |

Format 3, run in turn on the same seeds, refused no slot, and its slowest 1% waited 473 to 633. [The likely cause](the-cost-of-format-4.md) is the auditor that runs beside them.

#### Under overload

    scripts/overload.py target/release/quillmark --dir /dev/shm/overload

One such machine has little time to spare for the whole venue, so **on a busy host it refuses slots with no fault.** It then [catches up](../docs/protocol.md#overload). In these two runs of commit f7ca5b23, half of the cores were gone from slot 20 to slot 80, and each node had a bound of 10 GiB. Both pass.

| slots refused, of 260 | the largest node, GiB | the stock was back at slot | and the proofs at |
| ---: | ---: | ---: | ---: |
| 22 | 7.9 | 103 | 108 |
| 19 | 8.0 | 131 | 199 |

[The journal](riding-out-overload.md) has every run.

### Where the time goes
These are medians from [the trace](../docs/trace.md) of the first and third runs, so they do not add up exactly.

| | 2 ms | 20 ms | its floor |
| --- | ---: | ---: | --- |
| from the close to the run | 28 | 66 | |
| the run's computing | 116 | 121 | [about 20 ms](outside-the-provers.md#a-runs-floor) on eight whole cores |
| its waiting for peers | 160 | 448 | 28 hops, which are 28 and 280 ms. It also sends 63 MB, which take 200 ms at 2.5 Gbit/s |
| from its end to the trader | 55 | 118 | |

A slot's jobs are [modelled](what-a-word-costs.md) at 1.6 core-seconds a node, and the proofs' kernels are [within a factor of two of their floors](cheaper-proofs.md). A slot's proofs are 5.4 MB.

**From a call to its fill** a trader also waits half a slot for the next packet, on average, and then its lead. At full size and 2 ms the lead was 225 ms, which makes about 1,090 by reckoning, against a target of 950.
`scripts/call_to_fill.py` measures it on a small venue. No run above that ended missed a packet.

## Before secret lanes
**Every figure below is of f2952bd or an earlier commit,** before lanes and makers had secret keys, and coins decided who is `busy`. Those mend leaks of [traders](bugs/C1-ties-name-a-trader.md) and of [makers](bugs/C4-ties-name-a-maker.md), and made a run larger than the 4.1 million words and 32 rounds that it was then.
The circuit has not since been measured on separate machines. One-second slots no longer hold 2,000 orders: `genesis` allows a peak of 822.

## With sealed quotes

**At full size the slowest 1% waited 825 ms over 330 slots, against a target of 1,000. On a second set of machines, six runs of seven missed it.** Sealing the makers' quotes made
a slot about a fifth longer, and its slowest 1% about half as long again. Every later section was measured before that, when quotes were public.

The venue and the machines are those of [the main job](#the-main-job), but their hosts were shared with other work, and round trips were about 3 ms. The rows above
the gap ran on one set of machines, and those below it on another, in that order. Waits are in milliseconds.

| commit | quotes | faults | slots, seed | median | slowest 1% | refused | slowest 1% of proofs | the busiest node: cores, MB/s out, GB |
| --- | --- | --- | --- | ---: | ---: | ---: | ---: | --- |
| target | | none | 600 | | 1,000 | 0 | 5 s | 3.5, 80, 12 |
| **47146c6** | sealed | none | 330, 61 | 403 | **825** | 0 | 1.8 s | 4.0, 116, 6.0 |
| 0e4de4e | sealed | `two-down` | 100, 81 | 460 | 1,069 | 0 | 4.3 s | 3.9, 110, 6.2 |
| 0e4de4e | sealed | `splits`, a stock of 40 | 80, 81 | 1,198 | for ever | 15 | 8.2 s | 3.2, 82, 6.8 |
| 0e4de4e | sealed | `three-left` | 60, 81 | 1,253 | 2,873 | 0 | 5.3 s | 3.6, 89, 7.3 |
| 0e4de4e | sealed | `liars` | 60, 81 | 476 | 1,231 | 0 | 4.5 s | 4.2, 107, 6.4 |
| 0e4de4e | sealed | `splits`, the default stock | 80, 81 | 885 | 2,673 | 0 | 4.7 s | 3.3, 90, 6.8 |
| **0e4de4e** | sealed | none | 150, 92 | 480 | **880** | 0 | 2.0 s | 4.2, 115, 5.9 |
| | | | | | | | | |
| caed1e9 | public | none | 60, 51 | 422 | 566 | 0 | 1.3 s | 3.1, 84, 4.5 |
| **ae175cf** | sealed | none | 60, 51 | 511 | **812** | 0 | 2.3 s | 4.6, 99, 5.6 |
| caed1e9 | public | none | 60, 52 | 388 | 544 | 0 | 1.3 s | 3.1, 84, 4.4 |
| **ae175cf** | sealed | none | 60, 52 | 478 | **1,030** | 0 | 3.1 s | 3.8, 119, 5.5 |
| caed1e9 | public | none | 60, 53 | 417 | 597 | 0 | 1.3 s | 3.3, 84, 4.5 |
| **ae175cf** | sealed | none | 60, 53 | 857 | **1,028** | 0 | 3.3 s | 4.3, 126, 5.6 |
| 47146c6 | sealed | none | 60, 71 | 936 | 1,437 | 0 | 4.1 s | 3.7, 127, 5.6 |
| 47146c6 | sealed | none | 60, 72 | 807 | 1,777 | 0 | 4.6 s | 3.8, 120, 6.2 |
| 47146c6 | sealed | none | 60, 73 | 583 | 1,196 | 0 | 3.7 s | 3.7, 112, 5.8 |
| **0e4de4e** | sealed | none | 150, 91 | 1,028 | **1,266** | 0 | 3.7 s | 3.4, 129, 6.0 |

- **A node misses its targets of 3.5 cores and 80 MB/s.** With all seven in step it sends 85 MB a slot, or 99 if it proves.
- **There is a cliff.** In the slow slots of seeds 52 and 53, most nodes took in 38 MB more, and the wait rose by 400 ms. That fits a node that has waited 250 ms in all for
  its peers' stripes, and asks everybody for whole shares.
  Waiting longer is no cure. With 500 ms, run in turn with seeds 71 to 73, the medians were 3,938, 860 and 4,304 ms, and two runs refused 8 and 9 slots. So a slow peer is the likely cause.
- **`splits` with a stock of 40 fails `check.py`,** as it did twice more on the other machines. Three or four nodes make no stock, and these machines did not seem to make it up between the splits.
- In the run of 330 slots the others took no shares from one slow node for most of the time, which is why they sent more.

On one 32-core machine, with 250 orders a slot and 30 slots, the two builds ran alternately. Folders were on disk, and makers replaced 5% of their rules in each slot.

| commit | medians | slowest 1% | the median node: cores, MB/s out |
| --- | --- | --- | --- |
| caed1e9 | 315, 286, 323 | 389, 393, 362 | 1.9, 60 |
| **074af8a** | 394, 429, 406 | **608, 669, 530** | 2.6, 70 |

At 4,000 traders and 200 slots, with a whole venue on each 8-core machine, all thirteen plans ran at 0e4de4e with seed 47. Ten passed all three checkers. The machines differed
twofold in speed from one minute to the next, and the median waits from 128 to 1,624 ms. The failures were all on slow ones, and were run again with the same seed.

| plan | first run | again, on 8 cores | again, on 16 |
| --- | --- | --- | --- |
| `three-left` | 12 slots refused | still slow: 3 refused, forty slots after the return | passes |
| `draggers` | none refused, but the draggers were not let back in time | still slow, and the same | passes |
| `liars` | 1 refused | passes | |
| `none`, against an idle venue | the idle venue's traffic was the usual in only 127 slots of 200 | passes | |

## The main job

**With public quotes the slowest 1% waited 505 and 554 ms, in two runs of 600 slots, against a target of 1,000.** The machines matter as much as the code, so each table has the
older build beside the newer, on the same machines within three hours of each other.

40,000 traders with their own keys, 120 makers that reprice in every slot, 32 assets and 500 orders a slot, with every slot proved at 100 bits. Each node had its own
virtual 8-core AMD EPYC. The four validators had 2 cores each, the two relays 4, and the clients three more machines. Their links were tunnels, on which a bare test moved
320 MB/s a machine, all to all, at 1 ms a hop. Their hosts were quiet: where we looked, they took at most 4% of a machine's time. Waits are in milliseconds.

    scripts/workload.py --out W --traders 40000 --rate 500 --reprice 1 --slots 600 --seed 361    # and then as under "How cost grows", with --stock 60

| commit | faults | slots, seed | median | slowest 1% | longest | refused | slowest 1% of proofs | the median node: cores, MB/s out; the most GB |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| target | none | 600 | | 1,000 | | 0 | 5 s | 3.5, 80; 12 |
| 15aa36b | none | 600, 312 | 493 | 708 | 1,124 | 0 | 2.1 s | 2.7, 90; 5.8 |
| **a6901cb** | none | 600, 361 | 245 | **554** | 798 | 0 | 1.0 s | 2.0, 74; 5.2 |
| **49c68b5** | none | 600, 391 | 243 | **505** | 792 | 0 | 1.0 s | 1.9, 73; 5.5 |
| target | `two-down`, `liars` | | | 3,000 | | | | |
| 15aa36b | `two-down` | 100, 304 | 531 | 1,289 | 1,295 | 0 | 6.2 s | 3.0, 84; 6.7 |
| **a6901cb** | `two-down` | 100, 362 | 246 | **881** | 882 | 0 | 3.7 s | 2.2, 78; 5.4 |
| 15aa36b | `liars` | 60, 313 | 460 | 707 | 731 | 0 | 1.6 s | 2.0, 89; 5.5 |
| **a6901cb** | `liars` | 100, 363 | 226 | **551** | 552 | 0 | 1.1 s | 1.5, 76; 5.2 |
| 15aa36b | `three-left` | 60, 306 | 1,400 | 3,096 | 3,098 | 0 | 6.7 s | 2.4, 61; 7.4 |
| **a6901cb** | `three-left` | 60, 364 | 329 | **1,923** | 1,923 | 0 | 1.9 s | 2.1, 63; 5.5 |

Each is one run, and all pass `check.py` and `audit`. The clocks were set from one machine before each run but for seeds 304 and 306, when they were up to 100 ms apart. One more run of `liars`
at 15aa36b failed `check.py`, because we started the makers' machine 15 slots late. In the 600 slots of a6901cb, 662 tapes were made and 602 used, from an empty stock, so the stock did not shrink.

- **The three nodes that prove send more than the target**: 84 to 91 MB/s, on 2.4 to 2.9 cores. The other four send 72 to 74, on 1.2 to 2.0.
- **The slowest 1% is twice the median.** At a6901cb six slots took over 500 ms, all of it in the run, and the next ten 300 to 450. We did not find why. A long round waits for all seven
  nodes, and the same machine was the last to finish in five of the six.
- **An auditor keeps up on a third of a core.** `audit --follow`, on a 4-core machine, verified every proof of all 602 slots as they came.
- **Where a slot goes**, in the median: 31 ms to the run's start, 158 in the run, 6 to put the state on disk, 36 to the verdict and the release, and 14 to the trader.
- A trader is sent 4,899 bytes by each relay in a slot, which the client's tests count. One slot's three proofs are 7.3 MB, against a target of 8.
- **Three nodes keep up.** After the first two slots, which took 1.9 and 1.2 s, the next 21 took 618 to 769 ms, proof included. The four that followed, as the others came back, took 0.7 to 1.4 s.

### On a slower network
The same machines, with each node held to 150 MB/s and 0.7 ms added to its hop. The two commits ran alternately, in this order, for 40 slots, so the slowest 1% is the slowest slot. None was refused.

| commit | seed | median | slowest 1% | slowest proof |
| --- | ---: | ---: | ---: | ---: |
| 15aa36b | 341 | 958 | 1,381 | 3.6 s |
| **1588611** | 351 | 463 | **599** | 1.4 s |
| 15aa36b | 342 | 939 | 1,135 | 2.4 s |
| **1588611** | 352 | 467 | **909** | 1.5 s |

### On busy hosts
**Earlier builds missed every target on machines whose hosts were busy, and we have not had such machines again.** Those had round trips of 1 to 4 ms and 100 to 220 MB/s, and their hosts took up to half
of the processor away. 15aa36b, which waits 708 ms above, waited 2,648 there. Build a6901cb takes about half as long on the same machines, and we do not know whether that is enough for them.

| commit | faults | slots | median | slowest 1% | refused | slowest 1% of proofs | a node: cores, MB/s out, GB |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| e686eef, the baseline | none | 30 | 2,518 | for ever | 3 | 18 s | 3.1, 81, 5.7 |
| 78267b5 | none | 600 | 2,194 | 2,839 | 0 | 6.2 s | 3.1, 89, 7.3 |
| 15aa36b | none | 600 | 1,877 | 2,648 | 0 | 6.5 s | 3.1, 89, 8.0 |
| 78267b5 | `two-down` | 100 | for ever | for ever | 57 | 27 s | |
| 15aa36b | `two-down` | 100 | 4,574 | for ever | 46 | 43 s | |
| 78267b5 | `liars` | 60 | for ever | for ever | 36 | 22 s | |
| 15aa36b | `liars` | 60 | 4,424 | for ever | 26 | 23 s | |
| 15aa36b | `three-left` | 60 | 4,354 | for ever | 23 | 9 s | |
| 15aa36b, two-second slots | `two-down` | 80 | 1,575 | 3,976 | 0 | 13 s | |

No run gave a wrong answer or slashed an honest node. The two fault runs of 78267b5 fail `check.py`, because most slots were refused. [The journal](holding-full-size.md) has the shorter runs.

### At 4,000 traders
The whole venue on one 32-core machine, two replays at a time, with folders in memory. 50 orders a slot and 100 slots, at a6901cb, one run each. All pass `check.py`,
`audit` and `verify`, and the first passes `--same-traffic`. From `three-left` on, other work had the machine overloaded.

| faults | seed | median | slowest 1% | refused | slashed |
| --- | ---: | ---: | ---: | ---: | --- |
| `none` | 401 | 65 | 191 | 0 | |
| `stalls` | 402 | 66 | 843 | 0 | |
| `two-down` | 403 | 67 | 843 | 0 | |
| `two-dead` | 404 | 73 | 832 | 0 | both, for silence |
| `three-left` | 405 | 81 | 455 | 0 | all four, for silence |
| `liars` | 406 | 77 | 322 | 0 | a wrong share; an equivocation |
| `bad-tape` | 407 | 94 | 932 | 0 | a wrong tape; silence |
| `three-left-one-lies` | 408 | 119 | for ever | the 3 with the lie | a wrong share, but 60 slots late. In a second run it was at once |

### Beside MPyC
`scripts/mpyc_best_quote.py` has MPyC 0.11 pick the best of 120 secret quotes, with seven parties. On the same 32-core machine, while it was busy, three runs of 100 orders gave
**7.9, 9.1 and 10.6 orders a second a core**, at each party. Our nodes served 50 orders on 0.62 cores there at 15aa36b, which is **81**. At full size, on other machines, it was 500 on 2.0, or 250.

The jobs differ. MPyC's prices are secret, and ours are public, with secret liveness. MPyC trusts every party to follow the protocol, and only picks. Our figure
includes hiding the orders among all the traders' cover, checking funds, settling, catching liars, and proving. MPyC is Python.

## One machine, and the baseline

**With the smaller circuit of that time, the target was met on a quiet host.** The whole venue on one 32-core machine should hold 40,000 traders and 250 orders a slot with the slowest 1%
under 1,000 ms. At a6901cb it took 263 to 308 ms, on 18 cores. But 866a086 met it too on that machine, which its host hardly ever kept waiting. On a busy host an earlier commit missed it, as shown
further down, and we have not had such a host again.

The two commits ran alternately, in this order, for 30 slots, on a virtual AMD EPYC with AVX2 and every folder in `/dev/shm`. No slot was refused, and `check.py` passes
on every run. Waits are in milliseconds. [The journal](processor-time.md) has the profile.

| commit | seed | median | slowest 1% | slowest proof | cores: nodes, and the rest | the median node: cores, MB/s out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 866a086 | 20473 | 465 | 536 | 2.3 s | 21.3, 3.3 | 2.4, 66 |
| **64e3cc3** | 2784 | 234 | **253** | 1.0 s | 15.8, 2.2 | 1.8, 60 |
| 866a086 | 19474 | 471 | 561 | 2.6 s | 21.3, 3.3 | 2.4, 66 |
| **64e3cc3** | 24352 | 242 | **271** | 1.0 s | 16.2, 2.2 | 1.9, 60 |
| 866a086 | 18039 | 471 | 565 | 2.9 s | 21.1, 3.2 | 3.0, 72 |
| **64e3cc3** | 7705 | 237 | **268** | 1.0 s | 16.0, 2.2 | 1.9, 60 |
| 866a086 | 32507 | 474 | 552 | 2.4 s | 21.6, 3.3 | 2.4, 67 |
| **a6901cb** | 30688 | 251 | **308** | 1.0 s | 16.2, 2.2 | 1.9, 60 |
| 866a086 | 14889 | 415 | 547 | 2.2 s | 20.9, 3.1 | 2.4, 67 |
| **a6901cb** | 12316 | 227 | **263** | 1.0 s | 15.4, 2.1 | 1.8, 60 |
| 866a086 | 5513 | 409 | 543 | 2.2 s | 20.8, 3.1 | 2.4, 67 |
| **a6901cb** | 22938 | 243 | **273** | 1.0 s | 16.0, 2.2 | 1.9, 60 |

866a086 has the code of 15aa36b. The last six runs were on another machine of the same kind. The three nodes that prove use one core more than the others. At this size the newer shape has less to spare:
0.51% of a6901cb's orders were busy, where it is sized for just under 0.5%, against 0.31% before.

### Earlier, on a busy host
It took 1,670 ms at best, and its proofs fell behind.

The machine was a virtual AMD EPYC that ran nothing else, with every folder in `/dev/shm`. The baseline (e686eef) and e0b3ec3 ran
alternately, in this order. `check.py` found no broken promise in any run. Waits are in milliseconds.

| commit | seed | median | slowest 1% | refused, of 20 | slowest proof | cores: nodes, and the rest |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| baseline | 12761 | 836 | 1,760 | 0 | 19 s | 18.6, 2.9 |
| e0b3ec3 | 10370 | 2,212 | 2,830 | 0 | 19 s | 20.6, 3.5 |
| baseline | 14786 | 962 | for ever | 2 | 56 s | 16.5, 3.3 |
| e0b3ec3 | 2966 | 1,245 | 1,669 | 0 | 17 s | 20.7, 3.6 |
| baseline | 27741 | 955 | for ever | 2 | 51 s | 16.5, 3.2 |
| e0b3ec3 | 16780 | 1,244 | 1,678 | 0 | 21 s | 21.8, 3.8 |

The later commit refused no slot, where the baseline refused some in two runs of three. But **its median is worse**, 1,245 ms against 955, and outside the
baseline's range. The likely cause is that it does more of the background work on time (its nodes use a quarter more CPU), on cores that the run also
wants. The venue used 24 to 26 cores while still behind with its proofs, and the machine's host kept its cores waiting for 1.8
to 3.5 seconds in each second. Commits after e0b3ec3 were not measured on it.

    scripts/workload.py --out W --traders 40000 --rate 250 --reprice 1 --slots 20 --seed $RANDOM
    target/release/quillmark replay W --record /dev/shm/R --dir /dev/shm/D
    scripts/check.py W /dev/shm/R

## Half an hour, each trader on its own connections

**40,000 traders on 100 one-core machines, each trader with its own keys and its own two TLS connections, for 1,800 one-second slots**, at ed785dd. There were 500 orders a slot, and makers replaced
5% of their rules in each. The nodes had 8 cores each, the validators 2, and twenty relays 4, with 4,000 links each. A node used 1.4 cores, a relay 0.4 and a machine of 400 traders 0.15.

| | |
| --- | --- |
| median wait | 318 ms, and between 314 and 322 in each five minutes |
| slowest 1% | 702 ms. The longest wait was 1,244 ms |
| refused slots, and slashings | none |
| busy, and missed | 3,732 and 14 of 900,000 orders |
| proofs | 99% within 1.0 s |
| `check.py` and `audit` | pass |

**The first try failed, with eight relays.** At 10,000 links each they had little idle time, most of it taken by the machines' own tunnels. Packets reached them late, 7% of one machine's orders were missed,
and we stopped after five minutes. So plan on 1,000 links a core. An earlier build, 5d623ba, carried only 77 traders a core, and its half hour with 10,000 had a slowest 1% of 4,321 ms.

![Each server's memory and disk over half an hour](performance/soak.svg)

| MB: the mean, and the most | memory in minutes 5 to 10 | 15 to 20 | 25 to 30 | disk in minutes 5 to 10 | 15 to 20 | 25 to 30 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| nodes | 2,016, 2,528 | 2,033, 2,557 | 2,049, 2,553 | 2,234, 2,955 | 2,244, 2,954 | 2,248, 2,955 |
| validators | 162, 166 | 173, 177 | 175, 178 | 246, 257 | 251, 262 | 246, 258 |
| relays | 1,691, 1,717 | 1,708, 1,729 | 1,713, 1,736 | 0 | 0 | 0 |
| 400 traders | 143, 146 | 143, 147 | 143, 146 | 0 | 0 | 0 |

Memory and disk are flat once the first five minutes have filled what is kept, but for a validator's memory, which rose by 11 MB in ten minutes and then by 2. Disk leaves out logs.

To repeat it, follow the steps at the end of the next section, with `--traders 40000 --rate 500 --slots 1800 --seed 317` for the workload and `--own-connections --stock 30` for `prepare`.
We read each process's `VmRSS` and `du` every 30 seconds, and `performance/soak.csv` has the readings of the nodes, the validators and four relays.

## How cost grows

One thing changes at a time from 40,000 traders, 120 makers and 500 orders. These are single runs of 20 slots at a6901cb, on the quiet machines of the main job, whose 600 slots are the third row.
None refused a slot, and all pass `check.py` and `audit`. Times are in milliseconds. CPU and traffic are the median node's, and the nodes that prove use more.

| traders | makers | orders | round trip | slot | median | slowest 1% | proof, slots | core-s a slot | MB a slot | peak GB |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| **5,000** | 120 | 500 | 1 | 1,000 | 166 | 174 | 0.5 | 1.0 | 39 | 2.3 |
| **20,000** | 120 | 500 | 1 | 1,000 | 190 | 226 | 0.7 | 1.6 | 56 | 3.1 |
| 40,000 | 120 | 500 | 1 | 1,000 | 244 | 554 | 1.0 | 2.0 | 74 | 5.2 |
| **80,000** | 120 | 500 | 1 | 1,000 | 378 | 729 | 1.7 | 2.7 | 112 | 5.3 |
| **160,000** | 120 | 500 | 1 | 2,000 | 560 | 737 | 0.9 | 4.4 | 183 | 8.4 |
| 40,000 | **15** | 500 | 1 | 1,000 | 218 | 258 | 0.7 | 1.7 | 58 | 3.0 |
| 40,000 | **480** | 500 | 1 | 1,000 | 363 | 394 | 1.2 | 2.8 | 113 | 5.7 |
| 40,000 | 120 | **100** | 1 | 1,000 | 203 | 255 | 0.6 | 1.4 | 50 | 2.4 |
| 40,000 | 120 | **2,000** | 1 | 1,000 | 438 | 746 | 2.7 | 3.4 | 162 | 8.5 |
| 40,000 | 120 | 500 | **3** | 1,000 | 289 | 327 | 0.9 | 2.0 | 73 | 4.2 |
| 40,000 | 120 | 500 | **10** | 1,000 | 516 | 886 | 1.9 | 2.0 | 74 | 4.3 |
| 40,000 | 120 | 500 | **40** | 2,000 | 1,452 | 2,035 | 2.2 | 2.1 | 74 | 4.6 |

![What a node sends in a slot, against traders, makers and orders](performance/growth.svg)

- **Traders** cost a node about 0.9 KB and 22 µs each in a slot, and 40 KB of memory, as every balance is rewritten in every slot. One-second slots hold 80,000. 160,000 keep up at two, and we tried no less.
- **Makers** cost about 0.12 MB each in a slot. **Orders** cost about 60 KB and 1 ms each. One-second slots held 480 makers, or 2,000 orders.
- **Round trips** were set between all 16 machines. Each millisecond adds about 31 ms to the wait. One-second slots hold at 3 ms, and at 10 with little to spare. At 40 ms, two-second slots keep up.

Slot lengths were guessed beforehand, and not searched for. Twenty slots is short: the opening stock covers eight, so a slot length that holds here may not hold for an hour. The machines differ
in speed, and their traffic goes through tunnels. `performance/growth-5d623ba.csv` has the same sweep for an earlier build on busier machines, where waits were two to four times as long.

To repeat a row on [any machines](../docs/replay.md#on-separate-machines):

    scripts/machines.py ssh --hosts HOST,HOST,... --dir /var/tmp/run --out results --replay "--stock 8" \
        --workload "--traders 80000 --makers 120 --rate 500 --reprice 1 --slots 20 --seed 373"

For a longer round trip, add half of it on each machine with `tc qdisc add dev eth0 root netem delay 20ms`. The figures and seeds are in
`performance/growth.csv`, and `scripts/plot.py` draws the plots.

## A million traders, on paper

None of this is built: a node is one process. The figures extend the slopes above to six times the largest size that we ran, with 120 makers and one-second slots.

| for each operator | 40,000, measured | a million, 500 orders | a million, 12,500 orders |
| --- | ---: | ---: | ---: |
| CPU | 2 cores | 23 cores | 35 cores |
| traffic out | 74 MB/s | 0.94 GB/s | 1.7 GB/s |
| memory | 5.2 GB | 42 GB | 80 GB |
| packets in | 40,000 a second | a million | a million |

The wait follows the bytes that one machine must send, so to keep today's wait each machine must keep today's share: **25 machines of 8 cores for each operator**, each
with 40,000 accounts, and one more for the matching (about seven, split by asset, at 12,500 orders). That is 180 to 225 machines in all. Each would talk to its six
counterparts, and operators would need 8 to 14 Gbit/s to each other, day and night.

- **What splits.** Packets, balances, outcomes and their masks are the same work for each account, so they split by range of accounts. The receipts' and outcomes'
  trees gain five levels, which adds 160 bytes to each path. A trader would then get a little over 5 KB from a relay.
- **What does not.** Orders must be gathered from every range to the matching, and fills sent back, without showing which range was busy. Each range would
  send a fixed number of lanes, sized for its own peak, so skew costs more than it does now. That is at least one more stage of rounds each way.
- **Proofs.** One for each range and one for the matching, tied by commitments to the lanes between them. At today's 7.3 MB and a third of a core-second to check each, that is up to
  190 MB a slot, and an auditor with 10 cores.
- **Relays** send 4.9 KB to each trader twice, 9.8 GB/s in all. They hold no secret and only need adding, but each sends every node three batches a slot.
- **The ledger** holds roots and references, so its blocks hardly grow. The list of accounts does.

The cheaper road is longer slots: by the same slopes today's one machine would need about 13 s a slot at today's traffic, and 42 GB. The better one is to stop rewriting every balance in
every slot, which is not built either.

## At 3edf5c63
Unless a row says otherwise there are 40,000 traders, 120 makers that reprice in every slot, 32 assets and 500 orders in each one-second slot, and every slot is proved.
All figures are of commit 3edf5c63, with 256-bit vectors, on virtual AMD EPYC machines of family 25. Each row is one run on a new seed. Waits are in milliseconds.

### On separate machines
Each node had 8 cores, each validator 2 and each relay 4, and the clients three machines of 4. Their links were tunnels, which use some of a node's cores, and their hosts were shared.

    scripts/machines.py ssh --hosts HOST,HOST,... --dir /var/tmp/run --out results --set-clock --replay "--stock 24" \
        --workload "--traders 40000 --rate 500 --reprice 1 --slots 150 --seed $RANDOM"

| round trip, and conditions | slots | median | slowest 1% | its target | refused | slowest 1% of proofs | the most of any node: cores, MB/s out, GB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 2 ms | 150 | 379 | **696** | 500 | 0 | 6.0 s | 3.5, 131, 11.0 |
| 20 ms | 300 | 864 | **1,475** | 900 | 0 | 6.7 s | 3.5, 143, 12.5 |
| 40 ms | 50 | 2,144 | for ever | 1,500 | 3 | 9.5 s | 3.0, 110, 11.2 |
| 10 ms, and 1% loss | 70 | 620 | 847 | | 0 | 3.4 s | 3.4, 136, 8.4 |
| 2 ms, and one node 40 ms late | 50 | 416 | 517 | | 0 | 2.6 s | 3.3, 128, 6.4 |
| 2 ms, `--faults two-down` | 80 | 494 | **3,940** | 1,000 | 0 | 10.0 s | 4.5, 148, 14.2 |
| 2 ms, and 1,500 orders | 40 | 1,770 | for ever | 1,000 | 7 | 22.4 s | 4.9, 163, 18.3 |
| 2 ms, and 100,000 traders | 40 | 947 | for ever | 1,000 | 4 | 19.8 s | 4.7, 178, 19.1 |

The runs that refused no slot pass `check.py`, `check_faults.py` and `audit`. A node misses its targets of 2.5 cores, 100 MB/s and 6 GB, and the proofs theirs of 3 s.
**`genesis` allows the larger venues above, but on such machines they need longer slots, and so do operators who are 40 ms apart.**
Give a node 8 cores and 32 GB. With a connection for each trader, a relay needs a core for each 1,000. The network page has the links.

### On one 32-core machine

    scripts/workload.py --out /dev/shm/W --traders 40000 --rate 250 --reprice 1 --slots 100 --seed $RANDOM
    target/release/quillmark replay /dev/shm/W --record /dev/shm/R --dir /dev/shm/D --stock 12
    target/release/quillmark audit /dev/shm/R && scripts/check.py /dev/shm/W /dev/shm/R

| orders | median | slowest 1% | refused, of 100 | slowest 1% of proofs | the most of any node: cores, MB/s out, GB |
| ---: | ---: | ---: | ---: | ---: | --- |
| 250 | 515 | **601** | 0 | 3.9 s | 3.8, 106, 5.8 |
| 250 | 487 | **559** | 0 | 3.1 s | 3.6, 106, 5.3 |
| 250 | 560 | **676** | 0 | 4.9 s | 3.9, 106, 6.2 |
| 500 | 3,626 | for ever | 17 | 17.7 s | 4.1, 117, 13.7 |

### Where the time goes
These are medians from the trace of the first two runs, so they do not add up exactly.

| | 2 ms | 20 ms | its floor |
| --- | ---: | ---: | --- |
| from the close to the run | 22 | 58 | |
| the run's computing | 192 | 215 | |
| its waiting for peers | 106 | 464 | 34 hops, which are 34 and 340 ms. It also sends 63 MB |
| from its end to the trader | 54 | 118 | |

A slot's jobs are modelled at 1.6 core-seconds a node on a faster processor, and the proofs' kernels are within a factor of two of their floors. A slot's proofs are 9.5 MB.

**From a call to its fill** a trader also waits half a slot for the next packet, on average, and then its lead. On a small venue on loopback `scripts/call_to_fill.py` measured a median of 837 ms in all, with a slightly earlier program.
At full size and 2 ms the lead was 210 ms, which makes about 1,100 by reckoning. No run above missed a packet.
