# Custody 2, record 2: a copied store lacked a committee for good

**Who found it, and how it showed.** Outside testing of the custodian's tools, and of the whole system under faults. A store whose `committees/` was copied before a rotation gave emptied daemons none of their fills, while its archive was healthy.

**Cause.** A committee was filed only when its block was first copied. One missing committee failed a whole answer.

**Fix.** Committees are checked and filed by [the walk](../an-archive-mends-itself.md). An answer leaves out only the slots that lack their committee or segment, and has those blocks walked at once.

**Test.** `every_kind_of_object_is_mended_however_and_whenever_it_is_harmed` and `a_lost_committee_or_segment_costs_a_client_only_its_own_slots`.

**Rerun.** The script of record 2 passes. That of custody 2 had every committee back in three runs of three. In two of those, on saturated cores, the daemon still lacked 27 and 21 slots when it was judged, and we did not find out why. A daemon rests for 30 slots after a few empty answers, which may be the cause. The third, a copy that also logged the daemon's progress and waited for it, had every slot after nine seconds.

**Cost.** One more certificate is verified for each epoch in an answer.

**A fourth run,** on c977bba9, exited with 1 too. The committees were back, and the daemon lacked no slot when it was judged, but had listed no fill 24 s earlier. The script lists the fills as soon as the daemon is `ready`, where the manual says to wait until `missing_slots` is 0 as well. That would explain all three failures. The parts for custody 3, 4 and 9 passed.

**A fifth run,** of a copy that waits for `missing_slots` to be 0 too, within the same 60 s, gave no verdict. It shared four cores with another venue, at a load of about 300. The daemon lacked 76 slots, and was getting them back at one or two a second, with 17 left when the time ran out. It then gave an error in place of its list, on which the script crashed with exit 1. Why it was so slow is not known.
