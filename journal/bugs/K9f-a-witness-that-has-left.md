# K9f: evidence is stale once one of its witnesses has left

**How it showed.** True evidence of a wrong share is refused if one of its five witnesses has left, and the keys have been rotated since.

**Why the ledger cannot take it.** Node 0 has left. The evidence has node 6's share 7, and the shares 19, 13, 9, 7 and 7 of nodes 0 to 4, which lie on one parabola.
- In one world those five signed them in the job, and node 6 lied.
- In the other every true share was 7. Node 0 was corrupt before it left. Nodes 1 and 2 are corrupt now, epochs later, as assumption 1 allows. The three sign the other shares today.

A job's headers are not on the ledger, and a signature has no date. So the blocks and the evidence are the same in both, byte for byte, and a rule that convicts in the first takes an honest bond in the second.
`operators_that_have_left_cannot_join_a_corrupt_one_to_frame_an_honest_one` is the second world. `evidence_stands_though_one_of_its_witnesses_has_left_since` is the first, and is expected to fail.
Only signing keys that are erased with their epoch would tell them apart. That changes every header, the ceremony, the recovery of a lost disk and each evidence file, and was not tried.

**What could be mended.** Honest nodes bring evidence at once, so theirs is late only from a late inquiry. That took the first five headers that fitted, and those in the failed crew's record come first. If one was of a member that had left since,
the ledger refused the evidence, and no other was made. An inquiry now passes over such a header, and waits for another witness. It only chooses among headers that fit, and the ledger's check is the same, so nobody can be framed by it.

**Test.** `a_liar_among_three_is_named_though_one_who_saw_it_has_left_since`. As first written it passed without the fix too: the seat's new operator holds its own header in place of the old one, and so brought good evidence.
It now has a second case, in which that operator is paused during the inquiry. Without the fix nobody is then named.

**Cost.** None. It takes five other witnesses: the seat's new operator does not count for a round that the old one signed.
