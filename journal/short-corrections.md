# Why short corrections cost refusals

**Short corrections** (0c62d892) open each slice of a tape from five shares, and tell it to six nodes. They saved 17 MB a slot. But two of the simulator's tests refused slots with them, and nobody knew why.
The guesses were the extra hops of the tape's proof, and fetching a tape from two peers.

**The experiment.** Eight draws of the network's delays for each plan, on three builds. The third is the parent with one line changed, so that short degree-4 messages go in slices, as they do with short corrections. That adds a hop to each, and nothing else.

| draws of eight that break a promise | the parent | short corrections | the parent with only the extra hops |
| --- | ---: | ---: | ---: |
| `--costs 164` | 1 | 5 | 5 |
| `--costs 740046` | 0 | 1 | 1 |
| 730039, at the main job's prices | 0 | 0 | 0 |

**So the cause is timing, and not the corrections.** In schedule 164 two nodes lie and two die as slot 3 begins. With the extra hops its run started 141 ms after the close, and not 108. At 108 the liars were convicted in the first round,
and a triple took over at 303 ms. At 141 they were not, as the log suggests that two witnesses had died by then. So the run stalled for its two slots of allowance, and a liar was in the next triple.
Quicker runs [broke the other test too](overlapping-runs.md#what-quicker-runs-broke), through thresholds of the scheduler that had no margin.

**They stay out.** Ten of the 17 MB have since been saved with no loss of blame, by sending an opener four shares and checking the other two against their hashes. The rest would need nodes to hold
different words of a tape, so that one which has lost it needs two peers.
