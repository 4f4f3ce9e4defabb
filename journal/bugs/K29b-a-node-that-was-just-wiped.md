# K29b: a node that had just been wiped could not be one of the last three

**How it showed.** `simulate --tampered 5`, which passed under earlier rules. Node 5 is ejected. Node 3 comes back with an empty disk at 2.9 s, and nodes 0, 2 and 4 are killed at 4.2 s. Node 3 gives no receipt until they are back, and five slots are refused.

**Cause.** Not confirmed. It looks like [K29](K29-nodes-that-start-late.md): node 3 had not yet been handed its keys, and any two nodes lack one by design. If so, either the handover can be quicker, or the check counts a wiped node too soon.

**Fix.** None was tried.

**Test.** `a_node_that_has_just_come_back_with_an_empty_disk_can_be_one_of_the_last_three` is expected to fail. The 500 tampered schedules hold this seed to that one finding.
