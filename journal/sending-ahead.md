# Sending shares ahead

**The problem.** We had guessed where a run's time goes from totals: so many bytes, so many hops. This time each node logged every message and every poll
of every run, in microseconds. On seven 8-core machines (1 ms a hop and 320 MB/s a machine, by a bare all-to-all test), a run of 15aa36b took 292 ms:

| rounds | ms | of which computing | what limits them |
| --- | ---: | ---: | --- |
| 0 to 7, before the table | 77 | 38 | the hop, and the start |
| the table's, and the one after, which its stragglers spill into | 64 | 14 | the wire |
| the other 29 | 151 | 59 | the hop, and waking threads |

So the wire was idle for most of the run, and the processors were idle while the table travelled. The table needs no packet, and nothing needs it until the
orders have found their seats.

| option | what it would save | |
| --- | --- | --- |
| spread the table evenly over the earlier rounds | nothing: a round is computing, then a hop, then its bytes, wherever the bytes are | not built |
| open long rounds through one node for each slice, 8/7 of a word in place of 2 | on paper 18 ms of the table's round, less two more hops. It needs a new check before use, and new evidence | not built |
| two rounds in flight, on a third connection | the same as the next, with two transcripts to keep apart | not built |
| **send a piece of the table's shares behind each earlier round's own message** | measured below | chosen |
| deal a slot early, and open the table before the close | the rest of the table's time, about 40 ms. Block-mates would be known before orders are sent, which the market promises they are not | not built |

A payload was never signed. Its header is, so shares can come early and be vouched for when their round comes. Riding behind each round's message needs no
pacing: a piece fills the wire while the next round is computed, and if it is too long for that, the wire was the limit anyway.

The builder now puts off each large gate for as many rounds as its size wants and its readers allow (`circuit/src/builder/schedule.rs`), so no stage
knows of this. A run's work is split the same way: whatever does not need the round in flight is done while that round travels.

**Measured** at bd1fc3f, 40,000 traders and 500 orders, 30 slots each, alternately. For the loser, every gate goes in its earliest round, which is
`schedule.rs` with no delay, and is how every commit before 909d8c3 ran. All four pass `check.py` and `audit`. Waits are in milliseconds.

| pair | each gate in its earliest round: median, slowest 1% | sent ahead |
| --- | --- | --- |
| 1 | 332, 922 | 286, 358 |
| 2 | 330, 469 | 292, 331 |

The slowest 1% of 30 slots is the slowest slot, and 120 other machines were starting up during the first pair. So believe the medians: 42 ms, or 13%.

**Wrong guesses.**
- The first build gained nothing (431 against 442), and nor did the second. In the first the table waited for the transfers, and in the second the
  transfers waited for the table, and either way it was on the longest chain. Now the transfers read the old state.
- We expected hashing to be most of the computing. It is eight hashes a word, but only 25 ms of processor time, over eight cores. Running the job
  *inside* its thread pool, so that a short parallel step wakes nobody, saved more: 16 ms.
- We took the seal's 62 ms for consensus. Half of it was the machines' clocks, which were up to 100 ms apart: a seal waits for the node
  whose clock is slowest. With the clocks set from one machine it is 34 ms, and the runbook now says so.

Stripes now serve crews of five and six too, so a venue that has lost two nodes still uses four links and not two.
