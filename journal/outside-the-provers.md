# What a node spends outside its provers

**The problem.** At 40,000 traders and 500 orders the busiest node took 3.5 cores, 131 MB/s and 11 GB, against targets of 2.5, 100 and 6. Its jobs, on one thread each, added up to
under 2 core-seconds. And a run computed for as long on eight cores as on one.

## Where it went
`perf` on one node of 3edf5c63, for 14 s of a healthy venue, on its own 8-core Zen 5 with a build for AVX2. That node used 2.6 cores. So much of the gap was only that the 3.5 were a Zen 3's.

| ms a slot | | |
| ---: | --- | --- |
| 1,460 | making a tape, and 3/7 of a slot's proof | see [one proof a slot](one-proof-a-slot.md) |
| 420 | the run | under half of that on one thread |
| 240 | links | 97 in the kernel, 35 in AES, and 46 in the C library, mostly copying |
| 160 | expanding the tape again | |
| 80 | a sheet | |
| 70 | the main core | |
| 70 | files | about 54 in clearing fresh pages for the kernel's cache |

A validator took 0.3 of a core, a relay 0.1 and all the replay's clients 0.5. We left those alone.

**A fresh page is the dearest thing on these machines.** Their hosts take freed pages back, and touching a gigabyte again took 1.6 to 2.9 s. In `on_shares` a process's first run took 276 ms, and its second 152.

**The 11 GB were no leak.** Another run stayed at 5.0 to 5.5 GB for 90 slots. In the run of 150, one node paused at about slot 78. Seven makings stalled behind it, and from slot 94 to 107 the nodes' runs were slow
one after another, two slots apart. That is the order in which they replay a void tape, and a replay holds all seven makers' shares. Each size of block kept its own worst moment's pages, so we take it that the two bursts added up.

## What changed
| change | what it gains by itself | its price |
| --- | --- | --- |
| **The newest tape first.** Its shares are still in memory | the 160 ms, and reading and hashing 35 MB. The old tapes stay in stock through a fault, so a node that returns has few to join | the old tapes are not read until a fault, so a damaged one is found only then, and fetched |
| **Two arenas,** first fit, in place of size classes. Background work has its own | we put the 0.9 GB below down to this. Only 2 of the 5 GB had been in huge pages | one lock for each arena: 3 ms of a run's 330 on four threads. A burst's pages stay for five minutes and more |
| **Long files bypass the kernel's cache** | the 54 ms, by the profile. It was not timed, as the runs below used a disk in memory | a file that is read comes from the disk |
| **A run's tasks go by chains** (`run/graph.rs`), and not layer by layer. They work on negated values, so masks are not copied | on four threads, 177 and 157 ms became 133 and 129, and 310 ms of processor time 270. **On one thread nothing:** 182 before and after | |
| **A run's threads spin for 100 us** before they sleep, and not 10 | 133 and 129 became 97 and 90. Before the chains, 128 and 109 became 90 and 93. Those trials counted pauses, 100 and 200 for each yield. With 800 it was no faster, and a fifth dearer | 10 to 30 ms of processor time |
| **Draws are checked while they are summed** | the streams went from 25.7% of a profile to 22.8%. A tape's expansion showed nothing | |
| **A tape's words are hashed once** when it is made | 35 MB less hashing, not timed | |
| **31 bits a word** on the wire | 1/32 of the jobs' bytes, or 3.5 MB | not timed |

The run's figures are from `on_shares`, on four cores of a Zen 5 whose other cores were busy. That moved single figures by a fifth.

All but the last two, in turn with the commit before them, on one 32-core Zen 3 with AVX2: 40,000 traders, 250 orders, 25 slots, a stock of 10, and new seeds. None refused a slot, and all pass `check.py`. `audit` was not run.

| | seed | median | slowest 1% | a run's computing | slowest 1% of proofs | cores | GB | the host withheld |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 28610 | 494 | 580 | 292 | 3.9 s | 3.69 | 5.3 | 1 s |
| **after** | 15731 | 384 | **460** | 216 | 2.6 s | 3.22 | 3.9 | 1 s |
| before | 17756 | 487 | 591 | 313 | 2.8 s | 3.48 | 4.8 | 16 s |
| **after** | 3427 | 345 | **412** | 190 | 2.5 s | 2.97 | 4.0 | 1 s |
| before | 9675 | 505 | 565 | 315 | 2.9 s | 3.53 | 4.8 | 10 s |
| **after** | 30191 | 585 | **4,558** | 302 | 14.7 s | 3.63 | 7.9 | 75 s |

In the last, two nodes sent a quarter less than the rest, and runs started up to 3.9 s late. We take it that they were left out of makings, and that the small stock ran out. We kept no logs, so the host is only the likely cause.

## The newest tape, by itself
48ec48fd, in turn with the same code changed to take the oldest tape. They ran on such a machine too, with 500 orders, 40 slots and a stock of 12. All pass `audit`, and all but the first, which refused a slot, pass `check.py`.

| tape | seed | median | slowest 1% | slowest 1% of proofs | median stock | cores | MB/s | GB | the host withheld |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| oldest | 24383 | 517 | for ever | 34 s | 4 | 4.36 | 131 | 13.7 | 32 s |
| **newest** | 10205 | 492 | **575** | 6.0 s | 7 | 3.51 | 131 | 5.8 | 42 s |
| oldest | 13451 | 504 | 596 | 51 s | 6 | 3.93 | 132 | 12.1 | 9 s |
| **newest** | 8836 | 442 | **478** | 3.9 s | 9 | 3.54 | 131 | 5.6 | 2 s |
| oldest | 9558 | 483 | 563 | 42 s | 7 | 3.82 | 128 | 14.9 | 7 s |
| **newest** | 3565 | 478 | **627** | 8.5 s | 8 | 3.48 | 129 | 6.7 | 43 s |

With the oldest, the nodes logged 279 to 387 stalls, and with the newest none. But that machine is full even so: its proofs lag, and 40 slots do not show that it would keep up for 300.
A run computed for 259 to 292 ms there, beside six other nodes.

## A run's floor
With 34 rounds, one Zen 5 thread took 61 ms for the gates that rounds wait for, 43 for those worked out while a round travels, and 52 for opening. Hashing eight lists of 21 MB is over half of that last part.
Eight whole cores could do it all in 20 ms. But there are 102 steps, of which over half take under a millisecond, and waking a thread added 100 to 300 us to each. Four threads took about 90 ms after these changes, against their floor of 40.
The wire's floor is higher: 63 MB take 200 ms at 2.5 Gbit/s. So between machines, less computing partly becomes more waiting.

## Tried, or reckoned, and left out
| idea | would gain | why not |
| --- | --- | --- |
| TLS buffers of 256 KB or 1 MB, not 64 KB | nothing that three runs of each could show. The same build took 1.1 to 2.2 s | waking threads was a third of that profile, and copies a tenth |
| fewer of glibc's arenas (`MALLOC_ARENA_MAX=8`) | at 1,500 traders, a node's other memory stayed at 200 MB. By default it grew from 256 to 517 in 80 s. One run each | a run's thread could wait for a lock that a background thread holds. Not tried at full size |
| wiping shares only when their pages are next cleared | under 1% of a profile. We had guessed 4% | secrets would outlast their owners |
| opening what is sent ahead as it comes, and long rounds in pieces | about 10 ms of a run | each part would have its own four suppliers, and evidence must be drawn from the right ones |
| checking the two slowest peers' hashes after the round | 8 ms of one thread | it must unfold twice, which costs as much |
| shares at the seven points by finite differences | an eighth of the interpolation | |
| [what goes ahead comes from four peers](folds.md), and [short corrections](short-corrections.md) | 8 MB, and about 7 | both together still miss 100 MB. The first makes healthy traffic depend on timing. With the second, nodes hold different words of a tape, so a lost one needs two peers |

**Next, for memory:** a replay need not hold seven makers at once. Played at the point zero, the making gives the opened words with no peers. Given those, four members can be played one after another, and the other three follow by
interpolation. That would be about 1 GB in place of 3, and five passes in place of seven.

## Limits that the manual no longer lists
They are beside their constants in `crates/net`. A new link takes three round trips, and its second lane two and a half more. Beside a slow attempt go a SYN every 700 ms, and a whole handshake every 4 s.
As a proxy may hold a pass back, 32 calls from each listed peer's addresses are not counted. A certificate decodes to at most 16 times its length, and a message may have 65,536 short bulletins.
