# Custody 2, record 2: a copied store lacked a committee for good

**Who found it, and how it showed.** Outside testing of the custodian's tools, and of the whole system under faults. A store whose `committees/` was copied before a rotation gave emptied daemons none of their fills, while its archive was healthy.

**Cause.** A committee was filed only when its block was first copied. One missing committee failed a whole answer.

**Fix.** Committees are checked and filed by [the walk](../an-archive-mends-itself.md). An answer leaves out only the slots that lack their committee or segment, and has those blocks walked at once.

**Test.** `every_kind_of_object_is_mended_however_and_whenever_it_is_harmed` and `a_lost_committee_or_segment_costs_a_client_only_its_own_slots`.

**Cost.** One more certificate is verified for each epoch in an answer.
