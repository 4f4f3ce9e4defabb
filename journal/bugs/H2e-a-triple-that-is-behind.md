# H2e: a triple that is behind loses three slots as a split heals (open)

**How it shows.** `simulate --sieges --costs 27` refuses slots 22 to 24, where two are allowed. No answer is wrong. **A test held this schedule, and it passed at 9c7e94b.** The rules have changed since, and a run has more rounds.
Which change did it has not been isolated.

**Cause,** from its timeline. The triple starts slot 22 with 2.96 s left. Half a second later the split heals, and two makings are opened on a crew that holds one of its members. Another member reports that one as stalled, and the proof misses its deadline.
Slot 23 rests on it, and a full crew has a second for 23 and 24. [H2's fix](H2-a-triple-that-starts-late.md) holds such work back only for a slot's second attempt.

**No fix has been tried.** To hold makings back for every late triple would keep out the making that shows a full crew to be well again, so that needs a bound.

**Test.** `a_triple_that_is_behind_keeps_its_chain_when_the_others_come_back` is expected to fail. The test of sieges still runs the seed, and lets just those three refusals pass.
