# Core 3: a write that failed for a moment made a validator disown its journal

**How it showed.** In outside testing of the core, two validators' disks were full for 0.2 s. Both started again without their files, and the ledger stood until they were restarted by hand.

**Cause.** Any failure of storage was taken for damage if one test write then succeeded.

**Fix.** The files are opened again as they are. They count as damaged only if they fail again within eight blocks. Even then they are tried again after 5 s, and then ever more slowly up to 80 s, for as long as the others do not go on without this validator.

**Not chosen.** Telling the two apart by the error: commonware reports both as panics, in words. To exit instead would need a person after real damage.

**Test.** `two_validators_whose_writes_fail_for_a_moment_go_on_from_their_journals`, on a real disk. The case that showed it passed (one run of six tries).

**What is left.** Two such failures in a row still cost a sound `consensus/` if the others go on meanwhile.
They are now [set aside](../consensus-and-its-disk.md), and not deleted.
