# A ceiling on a large venue's jobs

**The problem.** At 100,000 traders, 15 of 60 slots were refused and a node took 25 GB, though none averaged over 3.9 of its 8 cores. A peak of 4,096 in slots of 1,900 ms ran two nodes out of 32 GB.

## What the limit is
The letters are [runs on separate machines](separate-machines.md#large-venues). Each logged its jobs, and sampled its machines once a second.

- **One machine was full, and a making needs every member.** In q to t some host withheld 2.5 to 3.4 of a node's cores for long stretches. The kernel took 1.4 more on every node, the tunnel's share included. That node had about one core idle, and the others two to four. The trace of the earlier run fits this: one node computed a run in 460 ms, and the rest in 160.
- **Jobs then shared that machine until none finished in its nine slots.** In q, 28 of one node's first 30 makings were ended unfinished. Each that was overdue had another opened beside it, and the kernel's part rose to 3.6 cores as memory grew.
- **Every proof went to one triple.** While the venue is short, the least suspected triple is always the best. In q it was given five at once, and they all died together.

**Wrong guess.** We had taken the idle cores for a limit of latency or of the window. A node's average hides what its host withholds.

## The options
| option | what happened |
| --- | --- |
| five tapes, and two proofs for each node, overdue or not (r) | 2 slots refused and 11.7 GB, against 17 and 21.1 in q. Six of 53 makings died |
| five and three, with an allowance of five slots, a life of fifteen, and two threads (t) | none of 45 refused, and no job died at the node that we read. But tapes took up to 13 s, and the stock still ran out. We cannot tell the three switches apart. Not chosen: each crew that a liar holds up would cost more stock |
| three tapes at a peak of 4,096 (s) | no node died, and 22 GB. **But it breaks a promise.** In the ledger's test, two nodes that hold up makings and frame the others cost 73 slots on a stock of 120, under a ceiling of three or four. Under five they left 28 tapes, and under eight 50 |
| **five tapes at least, and two proofs** (u) | chosen. No node died, 24 GB, and two slots refused |
| ending young jobs to make room for another crew | not built. Where all crews are slow it would throw most work away |

The ceiling is 128 million words over the venue's own, which are reckoned from its traders and its peak. A node may have half as many proofs, and one more.

| traders, peak | tapes | proofs for each node |
| --- | ---: | ---: |
| the simulator's | never reached | never reached |
| 40,000, 500 | 11 | 6 |
| 100,000, 500 | 6 | 4 |
| 40,000, 1,500 | 5 | 3 |
| 40,000, 4,096 | 5 | 2 |

So at 100,000 traders it is looser than in r and t. A first proof whose best triple is full goes to one that has room and holds no dispute. One that has failed waits for the best.

**It costs** a distant venue: five tapes at once make one a slot only if each takes under five slots. No large venue has been run at a distance. The two bounds were never run apart.

## The slots that `genesis` names
`WORK_PER_MS` was 3,400. At 2,390 (100,000 traders in a second) the stock fell in all five runs, and at 2,770 in one of two. At 2,440 (4,096 orders in 2,600 ms) one run held, and at 1,580 many have. We meant to take 2,300, but that is within 4% of what always failed.
It is 2,000, which still allows format 1's 822 orders in a second at 40,000 traders. Format 1 looked only at the peak, so a successor may keep its predecessor's size and slots.

## What is still wrong
- **100,000 traders do not keep up with one-second slots on such hosts.** A slow crew is forgiven whenever it delivers. Next we would leave a node out for as long as the stock falls.
- No run was long enough to show a venue recover from overload. Only the ledger's test does.
- A venue whose peak is much over 4,096 needs more than 32 GB for its five tapes, by reckoning.
- Replays of void tapes are outside the ceiling. Unless a lie is suspected they wait for a nearly full stock.
- A small venue on a full machine can still feed its own overload.
- Under a ceiling of five, a member that drags each making out for five slots, and delivers, keeps lost stock from being made up. A review found that by reading. Six would mend it, for about 2 GB more at a peak of 4,096: not run.
