# K5: machines that need about a slot for each run refuse slots (open)

**How it shows.** Slots miss their deadlines though five nodes are sound, or three lose more than two. No answer is wrong. [A lie among five](K5d-a-lie-among-five.md) was a third group, and is mended in part.

- **A.** Runs priced at 700 or 800 ms, on the network that loses and reorders single messages: `--costs` 129, 364, 449, 463 and others. Runs then take 1.1 to 1.4 s.
- **B.** Full-size prices and 8 ms of jitter, with five nodes or three: `--sieges --costs` 750008, 750009, 750139 and others.

**Cause.** Runs follow each other, so a venue whose runs outlast their slots falls behind until one is dropped. All that a scheduler can give a run is less work beside it, and that work is the stock and the proofs that the next runs need.

**What was tried.** None of it is in the tree. The figures are how often the check objects, on the rules before H2's fix.

| | 129 | 364 | 449 | 463 | 750008 | 750009 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| as it was | 1 | 4 | 1 | 2 | 10 | 5 |
| while a slot is behind, a slot's own tape is made only if fewer than three are under way | | 4 | | 2 | 13 | 4 |
| only if none is | | 5 | | 2 | 23 | 17 |
| no stripes, so that a round waits for two peers' shares and not for six | 1 | 6 | 1 | 1 | | |
| for comparison: proofs, makings and expansions cost nothing | 0 | 5 | 0 | 0 | 0 | 0 |

Making less only moves the refusals to when the stock has gone, and the runs gain too little meanwhile.

**What no scheduler could do.** Seed 364 falls behind with no other work at all. In B, a run takes at least 1,045 ms among five and 1,088 ms among three when the other work is done at just the rate that it is needed (`Costs::least_run_ms`),
so some slots must go if the fault lasts. That is not shown for the other seeds of A. Nor is it shown that B must lose as many as it does, about one slot in nine where the bound is one in 23.
The gap may be in the bound: it takes every worker to be evenly busy, and a round waits for the member that is busiest at that moment.

A cure for A would be in the engine, so that any four peers finish a round. That is [speed work, and held back](../held-back.md). A real link is TCP, and loses no single message.

**With [fewer rounds](../fewer-rounds.md), B's two plans pass.** They also do with hops of 14, 17, 18, 19, 20 and 23 ms in place of 16, of which the last three make a run as long as before.
So shorter runs may not be the whole cause. We did not find the rest, or try B's other seeds.

**Tests.** `five_nodes_on_the_slowest_machines_lose_no_more_slots_than_they_must` is an ordinary test, and [the pinned seeds](../../docs/testing.md#schedules-that-refuse-slots) are held to what they refuse.

**At [the measured prices](../turning-rules-off.md#prices)** the 16 draws of `five_slow_nodes_on_a_lossy_network_lose_no_more_slots_than_they_must` refuse no slot. With its own runs of 800 ms it is still expected to fail.
