# Core 10: a node's backup did not start after 128 restarts

**How it showed.** In outside testing of the core, the node halted at each start, until its `seen-*` was deleted.

**Cause.** The ledger's state remembers 128 lives of each seat, so it could not show that it descends from the backup's mark.

**Fix.** Validators keep a fingerprint of each block far longer, and already objected to a mark that differs. They now also say when an old one agrees (`SameHistory`). The node does nothing until two have, and halts as before if they have not within 3 s.
The first version showed the mark only while the node doubted its jump, which two validators' blocks ended before the second had been asked. The test caught that.

**Not chosen.** Going on unless validators object. One that has lost its fingerprints objects to nothing.

**Tests.** `a_backup_from_before_many_restarts_goes_on_once_two_validators_know_its_last_block` and `a_node_takes_no_part_in_a_fork_with_many_of_its_restarts_whatever_the_validators_have_kept`.
The case was not run again on real processes.

**Cost.** A new message.
