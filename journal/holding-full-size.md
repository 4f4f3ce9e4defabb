# From refusing slots at full size to holding it

**The problem.** The baseline gave right answers at 40,000 traders, but its median wait was 2.5 s and it refused a slot in ten
(`baseline.md`). A node's debug log showed where a slot went: 70 ms to the seal, 800 to 1,100 ms in the run, and 150 ms to the release.
In one process the same run takes 81 ms of one core. Tapes took 9 s each.

All figures are from seven 8-core machines, 20 to 30 slots of `--traders 40000 --rate 500 --reprice 1`, each run checked with
`check.py`. These are shared virtual machines, and **the noise is large**: one build gave medians from 878 to 1,628 ms within five minutes. So
believe only the large steps.

**The network first.** Twelve megabytes took 64 to 148 ms to two peers, depending on the node, and 67 to 125 ms to six. Three connections to
each of two peers were no faster than one on the slow nodes, so the limit is for each pair of machines. CUBIC was no better than BBR. A run sends 32 MB a node, so about
350 ms of it is bytes, and a tape's 40 MB takes the same wire.

| step, each on top of the last | median | slowest 1% | refused | proof, slowest |
| --- | ---: | ---: | ---: | ---: |
| baseline | 2,518 | for ever | 3 of 30 | 18.3 s |
| bulk connections pause during the run; a small idle-class pool for each background job | 1,070 | for ever | 4 of 25 | 13.8 s |
| an allocator that reuses large blocks (`allocator.md`) | 1,079 | for ever | 2 of 25 | 11.7 s |
| the sending worker pauses, and not the connection; eight makings at once, not four | 1,446 | 1,721 | 0 | 8.0 s |
| **proofs that overlap are shared among all seven** | **933** | **1,093** | 0 | 3.4 s |

**Wrong guesses.**
- *That memory was the limit.* Clearing pages was the top of the profile. Removing it changed no wait.
- *That pausing the connection was the way to pause bulk traffic.* One job's 3 MB frame then held up every other job's 200-byte
  rounds, of which a tape has 44. Tapes still took 8 s. The median looked good only because half as many tapes were being made as used.
- *That one triple should make every proof.* It keeps each node's traffic constant, and it made three nodes use 4.3 cores while four used
  2.4. Every round of every run and tape then waited for those three. Now the same triple proves only while it keeps up, as it does at
  4,000 traders. **The price:** at full size a node's traffic differs from slot to slot. That depends on timing and on no secret, but
  `check.py --same-traffic` cannot pass there. Sharing out also broke the bound on a tape's openings, which a later reading caught (99e231a).

**Variations on the last row**, one run each:

| | median | slowest 1% |
| --- | ---: | ---: |
| the same again, without huge pages | 930 | 1,024 |
| background at nice 10, not idle class | 980 | 1,149 |
| no pause of bulk traffic | 990 | 1,152 |
| pause for up to nine tenths of a slot, not three fifths | 968 | 1,104 |
| that, and makings start only after the run | 884 | 1,065 |

These are within the noise of each other. **We kept the best of them, and that was a mistake.** With nine tenths, once runs follow
each other with no gap, the pause never ends: tapes took 13 to 25 s, a fault killed all that were under way, and `two-down` and `liars` refused 57 of
100 and 36 of 60 slots at full size (78267b5). The pause also held up fetches that a run might be waiting for. It is three fifths again, and fetches pass
(15aa36b). Makings still start after the run. The idle class has a cost too: on a machine that other programs keep busy, tapes starve. So it is nice 10 now (`first-use.md`).

**Stripes.** A node took each round's shares from two peers. Now a long round is cut in three, and each pair of peers sends a third
(`mpc/src/engine/stripes.rs`). Both designs ran alternately, while the machines' hosts were much busier than before:

| pair | two sources: median, slowest 1% | stripes |
| --- | --- | --- |
| 1 | 4,147, refused 3 | 3,206, refused 2 |
| 2 | 4,133, refused 6 | 3,588, refused 2 |
| 3 | 985, 1,395 | 1,114, 1,906 |
| 4 | 1,297, 1,489 | 878, 1,018 |
| 5 | 2,175, 2,581 | 1,628, 2,205 |
| 6 | 1,388, 2,181 | 1,489, 2,293 |

We took the stripes out after pair 3 (b82c966, the loser), which was too soon, and put them back after pair 5. They won four pairs of six, which is weak evidence. Their cost is that a long
round waits for all six peers, until one has been late for long enough to be dropped.

**Falling behind.** Pairs 1 and 2 showed that once runs take over a slot, the queue grows until slots are refused. From pair 3 on, the ledger opens
no tape while a slot is waiting behind another, as long as half of the stock is left. None of those runs refused a slot, though they were
short enough to live on their stock.

**False alarms.** A node gave up on its sources after waiting 250 ms in all, which at full size is less than the bytes take. It then asked all
six for everything. It now allows for each round's length first. Traffic went from 93-103 MB/s to 82-86.

**Not built.** Opening long rounds through one node for each slice would send 8/7 of a word in place of 2, for two more hops and a new
kind of evidence. Drawing the deal a slot early would take the balances, two fifths of the run's words, off the trader's path, and changes the
market's rules. These are the two large steps that are left.

## The same code, on other machines
We began the next round of work sure that a run took 700 ms, and that only a new design would help. **Then the unchanged build ran a slot in 435 ms**, on fresh machines of the same
kind whose hosts were quiet, and met the target over 600 slots. So most of the miss above was the hosts, and we had tuned for hours inside their noise. Since then every comparison is
between builds on the same machines, with a bare network test beside it, and the slow network is made on purpose, by a cap.

With the cap the old build still missed, so the work went on. Medians and slowest slots of 20 to 40 slots, one run each, on the quiet machines:

| step, each on top of the last | commit | median | slowest | a node: cores, MB/s |
| --- | --- | ---: | ---: | --- |
| where we began | 15aa36b | 433 | 610 | 2.6, 85 |
| [bodies sent once](sending-bodies-once.md) | 4baf3d5 | 404 | 476 | 2.4, 81 |
| the machines' clocks set | fbb860f | 380 | 465 | 2.5, 81 |
| [a cheaper circuit](a-cheaper-circuit.md), [shares sent ahead](sending-ahead.md), [less processor time](processor-time.md) | de91804, and the change of caeb9b5 | 296 | 367 | 2.0, 73 |
| the state written in mid-run, outcomes sent ahead, cheaper zeros; 600 slots | a6901cb | 245 | 798 | 2.0, 74 |

The last row includes three more rounds, which [closed a leak](attack-review.md#the-mathematics-after-the-work-on-speed).

**One hush.** Whether a background job may start, and whether its long frames may go, were decided by two rules with two clocks. One window now serves both (7c99553). We did not time that change alone.
