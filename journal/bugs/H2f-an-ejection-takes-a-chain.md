# H2f: a member's ejection takes its triple's chain with it (open)

**How it shows.** `simulate --costs 164` refuses slots 3, 5, 6 and 7, where two are allowed. No answer is wrong. The seed passed at 9c7e94b, when it drew another run.

**Cause.** Slot 3 is lost to a lie among five. The triple that takes over holds the liar, which now works properly. It is ejected for the earlier lie 25 ms after the triple has finished slot 5's proof, and the three unproved slots fall, too late to be run again.
It passes at the main job's prices.

**No fix has been tried.**

**Test.** `a_triples_slots_outlast_the_ejection_of_a_member_for_an_earlier_lie` is expected to fail. The `--costs` schedules hold the seed to that one finding.
