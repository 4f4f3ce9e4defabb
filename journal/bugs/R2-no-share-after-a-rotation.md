# R2: a node that was down over a rotation has no share for the last resort

**Open. No fix was tried.** P53 promises that any three operators can give every final balance.

**How it showed.** A tester of the nodes and the ledger killed a node, rotated the keys, and ended the venue. `last-resort share` then failed for that node, in the one run that was made. With the node started again first, it passed.

**Cause.** An epoch's keys are dealt only under keys that nodes draw for that epoch (`node/src/keys/epoch_key.rs`). A node that is down draws none. It gets its keys from running peers when it is back, and in the last resort none is running.
Two others cannot make up for it, as both lack the key of their own pair. Five nodes take part in a rotation, so up to two can be in this state. Four lost disks beside one such node then lose the balances, and by reading so do three beside two.

**Is a fix possible?** Yes, but each that we see gives up part of another promise. The absent node has only what it had before the rotation, so a thief who copied that would get the new keys too, from the ledger and unnoticed.
- Dealing under its `key` would let a later theft of that open every epoch that it missed, for ever.
- Dealing under a secret in its `data/` would mean that a rotation no longer shuts out a copy of `data/`.
- Dealing under both together costs least, as a stolen `key` already calls for a new operator. The node's disk would still open every epoch that it missed, erased or not. It changes the ceremony and the ledger's rules.
- Waiting for all seven would let one node stop every rotation, against P76.

**Until then,** the runbook says that such a node counts as one without keys until it is back and healthy.

**Test.** `any_three_operators_give_the_balances_though_one_was_down_over_a_rotation` is expected to fail. A simulated run ends with every node up, so the other four lose their disks there, which leaves nobody to hand over the last key.
Its control has the node back five seconds before.
