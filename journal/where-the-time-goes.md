# Where the time goes

The main job on separate machines, 20 ms apart, with a link for each trader. `scripts/time_table.py` makes the tables from the servers' traces, and from the kernel's counters on every machine, read 25 times a second.

    scripts/machines.py play --index I --hosts ... --set-clock --relays 8 \
        --workload "--traders 10000 --makers 60 --assets 32 --rate 250 --reprice 1 --slots 140 --seed SEED" \
        --replay "--slot-ms 500 --stock 48 --own-connections"

That is the fast venue. The full one has 40,000 traders, 120 makers, a rate of 500, slots of 1,000 ms, 16 relays and a stock of 24. The stock is 24 seconds' in both, where the default is 120 slots. A deeper one would only put off running out.

**How to read a table.** Times are milliseconds from the slot's close, in the median slot. Of seven nodes or four validators, the one at 90% is the last. The shares are of all the cores of that phase's machines, from when half had ended the phase before until 90% had ended this one.
They include background work. `kernel` is mostly sending and receiving, `disk` is idle with a disk awaited, and `stolen` is what the host withheld. An idle machine is waiting for the phase before, or for a peer's round.

## The limit
| | fast | full | how it is counted |
| --- | ---: | ---: | --- |
| the slowest call waits for the next packet | 500 | 1,000 | one slot |
| hops, at 10 ms | 410 | 410 | 2 to the nodes, 4 for the seal, 1 for the lottery, 28 rounds, 4 for the verdict, 2 to the trader |
| a run's bytes | 80 | 200 | 62 MB at full size, and by our guess 24 at the fast venue, at the 300 MB/s that these machines carried. The first rounds' bytes could overlap with hops |
| **with 28 rounds** | **990** | **1,610** | computing is left out, as about 20 ms would do on eight whole cores |
| **with 18** | **910** | **1,570** | ten hops fewer, and a quarter more bytes |

So with these slots and this wire no program reaches 1,000 and 1,700 by much. The targets need the early start (four hops) and shorter slots, and both need cheaper slots.

## The first machines
Nodes had 8 virtual cores of an AMD EPYC of family 25, with AVX2 alone. Validators had 4, relays 6, and each of 16 machines for traders 4. Links were tunnels that use the machines' own cores.
Sending to all six peers at once, a node carried 255 to 325 MiB/s, and 158 while its host withheld a third of its cores. **What the hosts withheld moved more than any change did:** from 1% to 63% of a node.

| | program | venue | slots | refused | packets missed | median | slowest 1% | from call to fill | the most stolen from a node |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| a | 30d380a8 | full, relays of 2 cores | 120 | 89 | 66% | for ever | for ever | for ever | 9% |
| b | 30d380a8 | full | 100 | 10 | 29% | 3,875 | for ever | for ever | 8% |
| c | 59b94395 | full, shared links, 2 relays | 60 | 14 | 0 | 1,182 | for ever | for ever | 34% |
| d | 30d380a8 | the same, on c's seed | 60 | 4 | 0 | 1,339 | for ever | for ever | 18% |
| e | 59b94395 | fast | 140 | 0 | 205 | 654 | 792 | **1,439** | 5% |
| f | 30d380a8 | fast, on e's seed | 140 | 0 | 101 | 649 | 741 | **1,383** | 4% |
| g | 18 rounds, before its cuts | fast, on e's seed | 140 | 18 | 39% | 2,498 | for ever | for ever | 11% |
| h | the same | fast | 140 | 34 | 11% | 962 | for ever | for ever | 5% |
| i | the same, with wider windows | fast, on h's seed | 140 | 33 | 49% | for ever | for ever | for ever | 11% |
| j | as i | fast, shared links | 70 | 5 | one slot's | 725 | for ever | for ever | 17% |
| k | as i, under `perf` | fast, shared links | 40 | 3 | 0 | 1,579 | for ever | for ever | 63% |

`audit` passed on each. e and f pass all three checkers.

### The fast venue, with 28 rounds (f)
The typical call waited 1,041 ms, and the slowest 1% **1,383, which is 1.4 times the limit.**

| phase, ms | half | 90% | last | half, in the worst 1% of slots | user | kernel | disk | stolen | idle | MB/s out | most often last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| traders send | -145 | -130 | -130 | -137 |  |  |  |  |  |  | traders1, 48% |
| relays pass packets on | -75 | -74 | -74 | -25 | 16% | 23% | 0% | 7% | 53% | 32 | relay0, 23% |
| nodes sign receipts | -8 | -5 | -5 | 1 | 33% | 19% | 0% | 2% | 45% | 108 | node6, 19% |
| the seal | 58 | 60 | 60 | 101 | 9% | 13% | 2% | 2% | 74% | 14 | validator3, 34% |
| the lottery | 69 | 70 | 70 | 111 | 35% | 19% | 1% | 2% | 44% | 91 | node5, 19% |
| the run | 519 | 522 | 522 | 582 | 36% | 19% | 0% | 2% | 43% | 108 | node1, 20% |
| state to disk, and vote | 523 | 527 | 527 | 600 | 33% | 19% | 1% | 3% | 45% | 88 | node5, 19% |
| the verdict | 588 | 590 | 590 | 666 | 9% | 13% | 3% | 2% | 73% | 9 | validator3, 42% |
| nodes release nonces | 590 | 594 | 594 | 672 | 35% | 20% | 1% | 3% | 42% | 99 | node5, 23% |
| relays have the nonces | 605 | 617 | 617 | 701 | 10% | 15% | 0% | 7% | 68% | 41 | relay0, 84% |
| relays queue answers | 607 | 621 | 621 | 704 | 10% | 16% | 0% | 8% | 67% | 46 | relay0, 81% |

Half of the orders had their outcome at 649, 90% at 683, and 99% at 741. A node's run computed for 93 ms and waited 344 for peers, of which the hops are 280.

**Why the last were last.** Nodes move in step, so none was last much more often than the others, and their tail is under 5 ms. One relay was last in four slots of five: its host withheld 30% of its cores, and its device dropped 11,673 packets. The others dropped 1,048 at most.

### The full venue, with 28 rounds (b)
It did not hold. The first slot took 929 ms from its close. The stock fell by two thirds of a tape a slot, and was gone at slot 35. From then on a run waited for its tape, which the table shows as the lottery.

| phase, ms | half | 90% | last | half, in the worst 1% of slots | user | kernel | disk | stolen | idle | MB/s out | most often last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| traders send | -470 | -380 | -320 | -235 |  |  |  |  |  |  | traders7, 46% |
| relays pass packets on | -50 | -49 | -49 | -50 | 15% | 27% | 0% | 9% | 49% | 40 | relay0, 20% |
| nodes sign receipts | 0 | 3 | 3 | 3 | 32% | 21% | 0% | 4% | 43% | 191 | node0, 28% |
| the seal | 162 | 180 | 180 | 683 | 7% | 15% | 2% | 8% | 67% | 11 | validator2, 44% |
| the lottery | 1599 | 2331 | 2331 | 3942 | 36% | 18% | 0% | 2% | 44% | 129 | node6, 39% |
| the run | 2747 | 2754 | 2754 | 5112 | 35% | 20% | 0% | 4% | 41% | 149 | node2, 24% |
| state to disk, and vote | 2716 | 2746 | 2746 | 4588 | 34% | 22% | 0% | 4% | 39% | 163 | node4, 20% |
| the verdict | 2783 | 2786 | 2786 | 4702 | 8% | 15% | 2% | 8% | 67% | 20 | validator2, 41% |
| nodes release nonces | 2784 | 2788 | 2788 | 4710 | 35% | 22% | 0% | 4% | 39% | 157 | node6, 23% |
| relays have the nonces | 2890 | 2908 | 2910 | 5749 | 18% | 32% | 0% | 11% | 39% | 57 | relay0, 30% |
| relays queue answers | 2898 | 2919 | 2922 | 5749 | 18% | 33% | 0% | 10% | 39% | 66 | relay0, 31% |

A run computed for about 225 ms and waited 530. Nodes were a third to a half idle, so they mostly waited: for peers in a run, and then for the stock.
The last traders were last for lost packets. Each relay's device dropped 2,000 to 5,000 packets a slot in its bursts, relays sent twice what their links need, and three machines of traders had a fifth to a third of their cores withheld.

## What they showed
- **The stock is what fails, and not the run.** A making needs every member, in step, so it goes at the pace of the slowest host. In the healthy fast venue five tapes were under way, each for about 2.5 s. With 18 rounds a node sends 120 MB/s and not 108, and the stock fell by half a tape a slot. In j, whose jobs were logged, tapes took 5 to 7 s.
- **The circuit of 18 rounds shortened the run from 450 ms to 365,** and its first 20 slots took about 610 ms and not 650. Then it ran out of stock, in both runs. The old circuit had held in both of its own, just before. The hosts were getting busier, and the two were not run in turn.
- **Falling behind feeds itself at the nodes too.** As jobs pile up they take fresh memory, and in k a quarter of one node's samples were the kernel clearing pages. That is one profile of four seconds, on the worst hosts.
- **Late verdicts alone made traders fall behind** (g, i), by up to 98 s, with cores idle at the relays.
- **Relays of two cores cannot carry 5,000 links** through such tunnels (a): 29% in the program, 44% in the kernel, and 19% withheld.
- **Format 4 is no slower than format 3 at the nodes** (c against d, e against f). [What it costs](the-cost-of-format-4.md) is elsewhere. The auditor that `replay` now runs took 1.3 cores at full size and 1.8 at the fast venue, where we had reckoned on a third of one, and relays took about a fifth more at full size. On one machine that was already full, that would be enough. We did not run that machine without the auditor.

### A wrong guess: windows and allowances that count slots
In slots of 500 ms a background job has 1.5 s to wait and 4.5 s to live, and a healthy run that overlaps the next seal counts as "behind", which lets half of the stock be spent. With cores 40% idle we took that for the cause.
A patch gives those their time, and doubles the windows. The stock fell just as fast (i, j), and nodes took 10 GB and not 8, as more jobs were under way. The hosts were worse by then, so it is not shown to do harm either. It was [part of the cure](a-stock-that-holds.md).

## The second machines
These were of family 25 with AVX-512, though the programs were still built for AVX2. Relays had 8 cores. From n on, the nodes were the seven of 27 such machines that had lost least to their hosts in a trial of 15 s.
**That did not help: in every run but p some node lost over a quarter of its cores.** 75383b65 has the circuit of 18 rounds. 17ad9113 also has the relays' marks, and fewer and paced writes.

| | program | venue | slots | refused | packets missed | median | slowest 1% | from call to fill | the most stolen from a node |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| l | 75383b65 | fast | 140 | 32 | 17% | 2,066 | for ever | for ever | 45% |
| n | 75383b65 | fast | 140 | 39 | 33% | for ever | for ever | for ever | 28% |
| o | 17ad9113 | fast, on n's seed | 140 | 52 | 2.3% | 2,413 | for ever | for ever | 33% |
| p | 30d380a8 | fast, on n's seed | 140 | 0 | 0.6% | 873 | 1,305 | **2,055** | 15% |
| q | 17ad9113 | full, in slots of 2,000 ms with 500 orders each, 7 relays and one added | 110 | 0 | 15% | 1,182 | for ever | for ever | 31% |
| r | 17ad9113 | the same slots, shared links, 5 relays | 50 | 0 | 0 | 1,085 | 1,608 | 3,998 | 38% |
| s | 17ad9113 | fast, in slots of 800 ms with 400 orders each | 110 | 0 | 1.6% | 807 | for ever | for ever | 44% |

Run m never began, as we started it while l was still being judged. `audit` passed on all the others. p and r pass all three checkers.

### The fast venue, with 18 rounds and the new relays (o)
The stock was gone at slot 55. Before that the median wait was 620 to 910 ms.

| phase, ms | half | 90% | last | half, in the worst 1% of slots | user | kernel | disk | stolen | idle | MB/s out | most often last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| traders send | -250 | -232 | -232 | -185 |  |  |  |  |  |  | traders0, 40% |
| relays pass packets on | -42 | -25 | -25 | -24 | 8% | 15% | 0% | 18% | 60% | 18 | relay6, 21% |
| nodes sign receipts | -3 | 2 | 2 | 2 | 28% | 15% | 0% | 11% | 46% | 92 | node1, 59% |
| the seal | 127 | 169 | 169 | 417 | 6% | 11% | 2% | 17% | 64% | 9 | validator2, 84% |
| the lottery | 273 | 462 | 462 | 2048 | 22% | 12% | 0% | 9% | 56% | 64 | node1, 58% |
| the run | 758 | 946 | 946 | 2493 | 31% | 17% | 0% | 11% | 41% | 100 | node1, 50% |
| state to disk, and vote | 765 | 789 | 789 | 2499 | 26% | 16% | 0% | 11% | 46% | 94 | node3, 31% |
| the verdict | 883 | 954 | 954 | 2621 | 7% | 11% | 2% | 18% | 63% | 6 | validator2, 89% |
| nodes release nonces | 887 | 1037 | 1037 | 2614 | 33% | 17% | 0% | 12% | 38% | 90 | node1, 63% |
| relays have the nonces | 1927 | 1942 | 1942 | 2666 | 10% | 14% | 0% | 15% | 61% | 46 | relay4, 29% |
| relays queue answers | 1934 | 1950 | 1950 | 2668 | 10% | 15% | 0% | 17% | 59% | 52 | relay4, 31% |

**Why the last were last.** `node1` was last in half of the slots or more, and its host withheld a third of its cores. It computed a run for 199 ms where three others took about 80. Nodes were a third to a half idle, and waited for the stock.

### The full venue, with 18 rounds, the new relays and slots of two seconds (q)
| phase, ms | half | 90% | last | half, in the worst 1% of slots | user | kernel | disk | stolen | idle | MB/s out | most often last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| traders send | -1000 | -730 | -560 | -970 |  |  |  |  |  |  | traders0, 37% |
| relays pass packets on | -100 | -99 | -99 | -99 | 9% | 19% | 0% | 25% | 46% | 18 | relay2, 20% |
| nodes sign receipts | -47 | -34 | -34 | 3 | 18% | 10% | 0% | 11% | 60% | 85 | node4, 36% |
| the seal | 101 | 132 | 132 | 355 | 7% | 11% | 2% | 10% | 71% | 25 | validator2, 43% |
| the lottery | 110 | 129 | 129 | 441 | 23% | 13% | 0% | 14% | 50% | 98 | node4, 36% |
| the run | 768 | 829 | 829 | 1150 | 22% | 14% | 0% | 14% | 50% | 129 | node4, 53% |
| state to disk, and vote | 778 | 803 | 803 | 1154 | 19% | 10% | 0% | 12% | 59% | 72 | node4, 33% |
| the verdict | 857 | 870 | 870 | 1246 | 7% | 11% | 2% | 11% | 69% | 11 | validator1, 42% |
| nodes release nonces | 860 | 910 | 910 | 1257 | 45% | 9% | 0% | 13% | 32% | 39 | node4, 50% |
| relays have the nonces | 886 | 1145 | 1145 | 1280 | 11% | 22% | 0% | 26% | 41% | 36 | relay0, 96% |
| relays queue answers | 902 | 1159 | 1159 | 1293 | 11% | 22% | 0% | 27% | 40% | 38 | relay0, 92% |

**Why the last were last.** `relay0` was last in nine slots of ten, and its host withheld 57% of its cores. Each relay had 10,000 links or more, and six of the eight dropped 3,400 to 6,800 packets a slot.
No order was missed in the first ten slots, and a third were in the last twenty. Some traders were 238 s behind. So **at full size falling behind still feeds itself,** with twice the links for each relay that the manual advises.
258 orders had no outcome when the run ended, so `check.py` found makers' reports with no trader's row. All 50 such fills were in books with one of those orders, and every trader's fill had its report.

### What they showed
- **The relays' changes end the collapse after late verdicts** (n against o, one run each). Missed packets fell from 33% to 2.3%, the slowest answer from 61 s to 3.6, and a relay's bytes from 31-49 MB/s to 11-23. Their devices dropped 30,000 packets and not 340,000.
- **With 18 rounds the fast venue ran out of stock in all five runs (g, h, l, n, o). With 28 it held in all three (e, f, p).** The hosts withheld more in four of those five than in e or f, so the runs do not say how much is the circuit's. In p the proofs were 26 s behind, so it was not keeping up either.
- **Where the stock lasts, the venue gets round slow hosts.** In s two nodes lost over 40% of their cores, and sent half as much as the others. The stock fell to a third, and then rose again.
- `check.py` wrongly objects to a slot below the floor, which now has a result while makers have fills to be told of. That is most of what it counted as broken in g to j.

## What stands in the way
1. **A making goes at the pace of its slowest member,** and a slow crew is kept until it fails. One or two of seven hosts were slow in most of these runs. Leave a slow node out as soon as the stock falls.
2. **Work and bytes.** A healthy node takes 3.5 of its 8 cores, and sends 108 to 120 MB/s on a wire that carries 160 to 300. Shorter slots need both to fall first.
3. **A slot's outcomes leave a relay together.** Pacing at 83,000 writes a second is still too quick for these tunnels.
4. Only then the hops: [the early start](starting-before-the-seal.md), the lead of 140 to 300 ms, and 55 ms from the verdict to the trader.

The two sets of machines took 444 core-hours.

## The third machines, with the early start, overtime and a stock that holds
AMD EPYCs of family 26: nodes of 8 cores, validators of 3, and relays and traders' machines of 4 to 8. E to H had 4 relays and 4 machines of traders, the other small venues 8 and 12 to 16, and the full one 16 and 20. From L on, small venues left out the relays' and traders' machines that had lost most to their hosts.
Every venue had 500 orders a second and own links. Programs before c4237640 and the release were built for AVX2, and the rest for AVX-512 with IFMA. The stock was 24 s, or the default of 120 where it is starred. [A to D](a-stock-that-holds.md) were on other machines.

| | program | venue, slot | slots | refused | packets missed | median | slowest 1% | lead | from call to fill | the most stolen from a node |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| S | 59b94395, on T's seed | fast, 500 | 120 | 0 | 0 | 597 | 676 | 170 | **1,346** | not kept |
| E* | 4aa4d42d, with the early start | fast, 500 | 120 | 0 | 0.5% | 484 | 640 | 207 | 1,346 | 4% |
| F | 62a9d2c1 | fast, 350 | 150 | 0 | 44% | for ever | for ever | 175 | for ever | 13% |
| G | with overtime, on F's seed | fast, 350 | 150 | 0 | 2.1% | 641 | for ever | 175 | for ever | 15% |
| H | as G | fast, 400 | 130 | 0 | 1,111 | 458 | 658 | 168 | 1,226 | 19% |
| I | as G, with more machines | fast, 350 | 150 | 0 | 83 | 505 | 757 | 159 | 1,266 | 16% |
| L | c4237640 | fast, 350 | 170 | 0 | 1,471 | 559 | 809 | 175 | 1,334 | 13% |
| M | 5599bf9a | fast, 400 | 150 | 0 | 0 | 431 | 557 | 122 | 1,079 | 9% |
| P | 5599bf9a | fast, 330 | 180 | 0 | 21 | 474 | 666 | 141 | 1,137 | 10% |
| N | 5599bf9a, `--faults two-down` | fast, 400 | 200 | 0 | 0 | 533 | 1,742 | 130 | 2,272 | 13% |
| R* | e72531a9 | fast, 400 | 750 | 0 | 0 | 436 | 623 | 122 | **1,145** | 14% |
| T | e72531a9 | fast, 400 | 150 | 0 | 0 | 393 | 516 | 124 | **1,040** | 12% |
| J | as G | full, 1,000 | 70 | 0 | 2,822 | 974 | 1,884 | 235 | 3,119 | 14% |
| O* | 5599bf9a | full, 1,000 | 100 | 0 | 126 | 700 | 1,027 | 235 | 2,262 | 10% |
| Q* | e72531a9, with a relay down for 100 slots and one added | full, 1,000 | 600 | 0 | 1,622 of 24 million | 755 | 1,284 | 255 | **2,539** | 7% |
| K | c4237640 | wide, 600, panels of 16 | 100 | 0 | 0 | 554 | 692 | 153 | 1,445 | 9% |
| U | e72531a9 | the same | 100 | 0 | 6 | 576 | 678 | 144 | **1,422** | 9% |

`audit` passed on each, and all but F and G pass all three checkers. We spoilt the first tries of K and S, by starting a run while the last was being judged. The machines of A to U took 388 core-hours.

### The fast venue (R)
The limit at this slot is about 750: a slot, 27 hops, and 80 ms for the run's bytes. The wait is 1.5 times that.

| phase, ms | half | 90% | last | half, in the worst 1% of slots | user | kernel | disk | stolen | idle | MB/s out | most often last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| traders send | -122 | -108 | -102 | -108 |  |  |  |  |  |  | traders3, 57% |
| relays pass packets on | -70 | -50 | -50 | -18 | 12% | 19% | 0% | 9% | 60% | 19 | relay5, 37% |
| nodes sign receipts | -28 | -25 | -25 | 8 | 29% | 18% | 0% | 6% | 48% | 131 | node1, 32% |
| the seal | 58 | 67 | 67 | 153 | 12% | 18% | 3% | 9% | 58% | 11 | validator3, 39% |
| the lottery | -6 | 0 | 0 | 128 | 31% | 17% | 1% | 9% | 42% | 126 | node3, 43% |
| the run | 315 | 325 | 325 | 473 | 31% | 18% | 0% | 6% | 45% | 143 | node1, 38% |
| state to disk, and vote | 321 | 338 | 338 | 487 | 28% | 18% | 0% | 6% | 47% | 137 | node1, 40% |
| the verdict | 389 | 397 | 397 | 572 | 11% | 18% | 2% | 9% | 60% | 12 | validator3, 40% |
| nodes release nonces | 394 | 411 | 411 | 579 | 31% | 18% | 0% | 6% | 44% | 135 | node1, 31% |
| relays have the nonces | 409 | 426 | 426 | 597 | 12% | 16% | 0% | 8% | 65% | 44 | relay5, 67% |
| relays queue answers | 412 | 434 | 434 | 599 | 12% | 17% | 0% | 8% | 63% | 51 | relay5, 65% |

A run computed for 56 to 112 ms and waited 200 to 257, of which the hops are 180. No node was last much more often than the others. One relay was, in two slots of three: its host withheld the most. The slowest 1% are slots that started late, in overtime or by their seals, and whose runs were also slow.

### The full venue (Q)
Its limit is about 1,520, with 250 ms for the run's bytes.

| phase, ms | half | 90% | last | half, in the worst 1% of slots | user | kernel | disk | stolen | idle | MB/s out | most often last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| traders send | -255 | -170 | -150 | -180 |  |  |  |  |  |  | traders18, 36% |
| relays pass packets on | -39 | -19 | -7 | 62 | 16% | 27% | 0% | 9% | 48% | 20 | relay5, 13% |
| nodes sign receipts | -3 | 14 | 14 | 248 | 23% | 16% | 0% | 4% | 56% | 151 | node3, 22% |
| the seal | 176 | 192 | 192 | 475 | 10% | 19% | 2% | 12% | 57% | 24 | validator3, 55% |
| the lottery | 42 | 49 | 49 | 456 | 28% | 18% | 0% | 6% | 48% | 156 | node3, 31% |
| the run | 572 | 589 | 589 | 1047 | 27% | 20% | 0% | 5% | 47% | 206 | node3, 26% |
| state to disk, and vote | 580 | 598 | 598 | 1060 | 27% | 17% | 1% | 5% | 51% | 162 | node3, 25% |
| the verdict | 664 | 676 | 676 | 1171 | 9% | 18% | 2% | 13% | 57% | 13 | validator3, 58% |
| nodes release nonces | 669 | 680 | 680 | 1184 | 34% | 17% | 1% | 5% | 44% | 114 | node3, 28% |
| relays have the nonces | 691 | 717 | 774 | 1201 | 21% | 28% | 0% | 10% | 42% | 47 | relay15, 41% |
| relays queue answers | 698 | 725 | 780 | 1208 | 23% | 31% | 0% | 11% | 36% | 65 | relay15, 40% |

A run computed for about 130 ms and waited 385, with half of the cores idle: its 78 MB share a wire of about 200 MB/s with the makings. Near slot 500 makings became overdue, went to crews of five, and the stock dipped to 101 before it rose again.

### What they showed
- **The stock holds,** in slots down to 330 ms.
- **Slots under 400 ms gain nothing here.** A run takes 320 ms, so it has no time to make up a delay, and the traders' bursts overlap.
- **After two nodes fail the queue takes 20 slots to drain** (N), for the same reason.
- **The default stock matters at full size** (J against O), as only that lets a crew of seven be slow. Other things changed too.
- **Bytes are what is left.** A node sends 142 MB/s at the fast venue and 177 at the full one. Then come the lead, of 122 to 255 ms, and 70 to 85 from the vote to the verdict.

## The fourth machines
One machine cannot hold 40,000 own links beside the nodes, and has no wire to fill. The questions for separate machines: what makes the slowest 1% of slots slow, where the time goes after two nodes fail, and what each later change gains in turn with the release.

All were AMD EPYCs of family 25 with AVX-512, in three sets, and their hosts were much busier than the third's. Nodes had 8 cores, validators 4, relays 6 or 8, and traders' machines 4 to 8. Every program was built for family 26, with IFMA.
**From b1 on we chose the machines that had lost least in a probe of 12 s,** and chose again before e1, e3 and e4. That helped little, as a host's load changed within minutes.
Every venue had 500 orders a second and own links. The stock was 20 to 60 s, or the default of 120 where it is starred. "Final" is 7e0a9e1b without [the pacing](the-run-on-the-wire.md#why-it-was-taken-out), which is the program of 7fe32815.

| | program | venue, slot | slots | refused | packets missed | median | slowest 1% | lead | from call to fill | stolen from the nodes: mean, most |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| a1 | 0a8a63e5 | fast, 400 | 200 | 0 | 10,839 | 801 | for ever | 178 | for ever | 10%, 16% |
| a2 | 0a8a63e5, two down | fast, 400 | 200 | 0 | 6,789 | 1,660 | for ever | 200 | for ever | 9%, 19% |
| a3 | 0a8a63e5 | full, 1,000 | 80 | 0 | 7,197 | 1,053 | 2,024 | 260 | 3,284 | 10%, 25% |
| b1 | 5ee0424e, paced | fast, 400 | 150 | 26 | 501 | 2,572 | for ever | 200 | for ever | 24%, 43% |
| b2 | 0a8a63e5, on b1's seed | fast, 400 | 150 | 5 | 4,131 | 2,094 | for ever | 188 | for ever | 17%, 31% |
| c1 | 7e0a9e1b, paced | fast, 400 | 150 | 7 | 2 | 845 | for ever | 162 | for ever | 19%, 45% |
| c2 | 0a8a63e5, on c1's seed | fast, 400 | 150 | 0 | 9 | 506 | 969 | 132 | 1,501 | 10%, 30% |
| c3 | 7e0a9e1b | fast, 400 | 120 | 26 | 3 | 1,953 | for ever | 166 | for ever | 29%, 62% |
| c4 | 0a8a63e5, on c3's seed | fast, 400 | 120 | 11 | 4,276 | 2,119 | for ever | 200 | for ever | 21%, 44% |
| d1 | 7e0a9e1b | fast, 500 | 100 | 7 | 0 | 1,096 | for ever | 157 | for ever | 22%, 49% |
| d2 | final, on d1's seed | fast, 500 | 100 | 0 | 3,938 | 626 | 1,097 | 150 | 1,747 | 14%, 26% |
| d3 | 0a8a63e5, on d1's seed | fast, 500 | 100 | 0 | 9,614 | 890 | for ever | 165 | for ever | 15%, 47% |
| d4 | final | fast, 500 | 100 | 5 | 4 | 1,016 | for ever | 200 | for ever | 22%, 59% |
| d5 | 7e0a9e1b, on d4's seed | fast, 500 | 100 | 0 | 0 | 513 | 795 | 147 | 1,442 | 15%, 57% |
| e1 | final | fast, 400 | 150 | 0 | 4,226 | 546 | 914 | 200 | 1,514 | 7%, 19% |
| e2 | 59b94395, on e1's seed, with its two relays | fast, 500 | 120 | 113 | 1,127,997 | for ever | for ever | 250 | for ever | not kept |
| e3* | final | fast, 400 | 750 | 0 | 7,333 | 635 | 1,490 | 166 | 2,056 | 9%, 30% |
| e4* | final | full, 1,000 | 300 | 0 | 25,052 | 1,015 | 2,459 | 340 | **3,799** | 11%, 33% |
| e5 | final | wide, 600 | 100 | 0 | 507 | 848 | 1,466 | 171 | **2,237** | 15%, 55% |
| e6 | final, two down | fast, 500 | 200 | 0 | 1,185 | 458 | 1,291 | 137 | 1,928 | 9%, 16% |
| e7* | final | fast, 500 | 600 | 0 | 95 | 461 | 1,366 | 147 | **2,013** | 10%, 28% |

`audit` passed on every run. The runs that refused slots fail `check.py`, and so do a1, for answers that were over 3.6 s late, and a2, for 842 orders that were not served. The rest pass all three checkers.
A two-down run after b2 was given up unread. The trials with shared links are in [the run on the wire](the-run-on-the-wire.md). The three sets took 495 core-hours.

### The fast venue (e7)
| phase, ms | half | 90% | last | half, in the worst 1% of slots |
| --- | ---: | ---: | ---: | ---: |
| traders send | -147 | -125 | -117 | -120 |
| relays pass packets on | -69 | -49 | -49 | 53 |
| nodes sign receipts | -50 | -22 | -22 | 112 |
| the seal | 63 | 77 | 77 | 377 |
| the lottery | 5 | 18 | 18 | 391 |
| the run | 331 | 350 | 350 | 1156 |
| the verdict | 403 | 415 | 415 | 1285 |
| relays queue answers | 430 | 438 | 438 | 1336 |

### What they showed
A run's length follows what the hosts withhold while it runs. These are the median run's milliseconds, by the share that the seven nodes lost in its last half second.

| | under 8% | 8 to 14% | 14 to 20% | 20 to 30% |
| --- | ---: | ---: | ---: | ---: |
| fast, 400, 0a8a63e5 (a1, c2) | 348, 334 | 381, 341 | 434, 393 | |
| fast, 400, final (e1, e3) | 296, 299 | 312, 313 | 347, 336 | 369 in e3 |
| fast, 500, final (e7) | 296 | 317 | 377 | 465 |
| full, final (e4) | 540 | 604 | 715 | 863 |

- **On like hosts the last changes take 30 to 50 ms or more off the fast venue's run.** That compares runs on different machines, so it is weaker than [the pairs on one](timed-against-the-release.md).
- **The slowest 1% are the hosts' bad spells.** A run then nears or passes a slot, and a queue forms. One slow node also costs the early start, which needs all seven receipts.
- **With two nodes down the queue now drains** (e6 against a2, though in longer slots), and the wait is no worse than that of e7, which had no fault.
- **The full venue does not hold on these hosts.** Its stock fell from 118 s to 34 in five minutes. a3 was too short to say whether the earlier program would have done better.
- The release's relays, or its traders, fell behind for good (e2). We did not look into it.
- **The final program never ran on family 26,** so these figures and the third machines' do not compare.

What is left is as before: a node sends three words for each that a run opens, 18 rounds are 180 ms, and the lead and the verdict are 250 more. A run that could start on five receipts would bear slow hosts better. We have no design for one that keeps a tape to one table.
