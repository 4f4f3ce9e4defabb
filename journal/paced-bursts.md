# Bursts that overflow a queue

**The problem.** A triple's run moved 24 MB on each link at about 50 MB/s, on machines whose wire carries 290. Outside testing had ruled out TCP's windows, and guessed at the tunnels or the links' threads.
In a healthy full venue `ss` showed the urgent lanes sending 2.3 to 3.5% of their bytes again, nearly none of them needlessly, with round trips of 46 to 59 ms on a path of 19. [BBR is kept in its start-up](sockets.md) there, so a round leaves unpaced.

## Bare sockets
A small program in C sends a full run's bytes in 18 rounds, with 5 ms of sleep after each, and no cryptography. Beside it go 12 MB a second on a second connection to each peer. Its settings change every three slots, and the first slot of each three is left out.
The machines were the full venue's nodes, 20 ms apart, with packets of 60,000 bytes. Each row has four or six runs.

| crew | the rounds' connections | background | ms: least, median, most | packets sent again in a run |
| --- | --- | --- | --- | ---: |
| three | unpaced | none | 690, **710**, 945 | 105 |
| | unpaced, with a buffer of 16 MB | none | 680, 719, 781 | 97 |
| | 120 MB/s | none | 458, **530**, 593 | 0 |
| | unpaced | yes | 732, **861**, 954 | 96 |
| three, a minute later | 80 MB/s | yes | 514, **578**, 689 | 11 |
| | 120 MB/s | yes | 522, 614, 676 | 30 |
| | 160 MB/s | yes | 524, 614, 730 | 26 |
| | 240 MB/s | yes | 572, 992, 1,235 | 39 |
| seven | unpaced | none | 509, **520**, 554 | 50 |
| | unpaced | yes | 542, **604**, 645 | 128 |
| | 60 MB/s | yes | 501, 639, 652 | 88 |
| | BBR left to settle | yes | 586, 759, 853 | 212 |
| | unpaced | a window of 600 KB, and it falls 10 MB behind | 526, 568, 622 | 88 |
| | a window of 1.3 MB | yes | 702, 835, 957 | 65 |
| | 50 MB/s | 16 MB/s, and it falls 6 MB behind | 524, 544, 594 | 108 |

- **A triple overflowed the queue to each peer,** and pacing took a quarter to a third off its run.
- **Seven nodes fill the wire itself.** With no computing at all but the sleep, their run takes as long as the real one. So only fewer bytes can shorten it by much, and the background costs it 85 ms at most.

## The choice
| option | |
| --- | --- |
| always 100 MB/s | a full run would take 70 ms longer on a wire that needs no pacing |
| a setting | an operator would have to know the queues on each path |
| halve the rate on each loss, and raise it slowly | it finds the edge by falling over it, and each fall is a slow slot. A path that loses packets for another reason would be starved |
| **100 MB/s once a connection loses four packets within a beat, until ten minutes pass without that** | chosen. 80 to 160 were alike above |

A path narrower than 100 MB/s gains nothing from it.

## In the venue
One full-size run changed every urgent connection's limit each five seconds. These are the median runs that lay within one such stretch, in ms, with their number.

| nodes | unpaced | 100 MB/s | 55 MB/s |
| --- | ---: | ---: | ---: |
| seven | 616 (39) | **580** (37) | 603 (43) |
| six | 745 (30) | **722** (28) | 733 (22) |
| five | 948 (8) | **881** (12) | 968 (8) |

The standard errors are about 11, 19 and 35. The same stretches of a run with no such switch differed by 10 in the median. The rule that turns the limit on was not switched, but with it nodes sent 1,200 to 10,000 packets again in 200 slots, and without it 10,000 to 18,000.

[The switches](full-size-switches.patch) for this and the other changes are kept, each against the commit that it was run on.
