# ops 7: an auditor that was away while both relays were replaced never caught up

**Found by** outside testing of the operators' tools, at 33911c61.

**How it showed.** Behind the manual's firewall, the custodian's auditor stood at the slot where it had stopped, and nothing could be paid.

**Cause.** It learnt of relays only from blocks in their turn, and reads only so far ahead of the proofs that it lacks. Proofs come from relays.

**Fix.** While it is that far ahead and has no relay, it also follows a validator's newest blocks, and takes the relays from any certified header. Nothing changes while a relay is in reach.

**Test.** `an_auditor_that_waits_for_proofs_learns_where_the_relays_have_gone_since`.
