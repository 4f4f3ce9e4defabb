# R2: a node that was down over a rotation had no share for the last resort

**Fixed.** The others leave it the new keys on the ledger, under a spare key. P53 promises that any three operators can give every final balance.

**How it showed.** Outside testing of the nodes and the ledger killed a node, rotated the keys, and ended the venue. `last-resort share` then failed for that node. With the node started again first, it passed.

**Cause.** An epoch's keys are dealt only under keys that nodes draw for that epoch (`node/src/keys/epoch_key.rs`). A node that is down draws none. It got its keys from running peers when it was back, and in the last resort none is running.
Two others cannot make up for it, as both lack the key of their own pair. Five nodes take part in a rotation, so up to two can be in this state. Four lost disks beside one such node then lost the balances, and so did three beside two.

## Options
Every fix gives up something. The absent node has only what it had before the rotation, so a thief who copied all of that gets the new keys too, from the ledger and unnoticed.

| option | why not |
| --- | --- |
| Wait for all seven | One node could stop every rotation, against P76 |
| Put off a scheduled rotation while a seat is absent | It only moves the moment, and keeps old keys longer |
| Deal under the operator's `key` | A later theft of that alone would open every epoch that it had missed, for ever |
| Deal under a secret in `data/` | A rotation would not shut out a copy of `data/`, which is what it is for |
| Deal under both, in the ceremony | It changes dealings and complaints, and nobody is there to check the absent node's part, so one corrupt dealer spoils it |
| Hand over under both, with the spare key posted beside each epoch's key and derived from that epoch's seed | The design that we started from. The old `keys-N` would have to outlive its epoch. And a node that had lost its disk would have a dead spare key on the ledger until the next rotation, which is just when it is needed |
| **Hand over under both, with a spare key that has its own file and notice** | Built |

We had guessed that any fix must change the ceremony. It need not: the handovers are the ones that a node which asks already gets, and dealings and `keys-N` files are as they were.

## The fix
- A node draws a spare key at each start and for each epoch. So it never has to trust an old or damaged file, and a copy soon goes stale. The notices are numbered, or a corrupt validator could bring back one that was erased or stolen.
- When an epoch's keys are made, the ledger fixes the spare key of each member that has not accepted all 15 dealings. That also covers one that posted late, or was cheated, and then went down.
- Each other member posts a handover to it, and says that it is ready only afterwards. Five must be ready, so three honest ones have posted, and any three nodes hold all 21 keys. The ledger need not check a handover, and cannot.
- A running node opens them too, as it may come back to too few peers. It files them as `keys-N`, and only then erases the old spare file.

## What is given up
A thief with both the `key` and the spare file opens that seat's keys for every epoch that the node then misses in a row. The folder of a node that is still down is such a pair. `docs/security.md` has the exact terms.
Whoever has the `key` could already pose as the node. What is new is that this needs no act, leaves no warning, and works after the event.

## Tests
- `any_three_operators_give_the_balances_though_one_was_down_over_a_rotation` was expected to fail, and passes unchanged.
- `the_venue_trades_again_on_the_disks_of_two_nodes_that_missed_several_rotations_and_one_that_did_not`.
- `node/tests/node/spare.rs` has a giver that leaves rubbish, an older copy of the disk, the erasing, and the order of leaving and being ready. `ledger/tests/rules/spares.rs` has the rules.
- On real processes, `scripts/money/down_over_a_rotation.py` has two nodes down over two rotations, and four disks lost. With 5c40f285 it fails with "this node does not have the keys of epoch 3". CI does not run it.

## Cost
A short notice and a 32-byte file for each start and each epoch. With two nodes down, ten handovers of 366 bytes for each epoch, and one more trip to the ledger, beside the agreeing of keys with accounts.

## What is left
- A node that has never run has no spare key, and a successor is left nothing of the epochs before its own. Each counts as a lost disk until it has been healthy.

## A second reading, and trials on real processes
By outside testing. No fault was found.

One venue ran under load, with every order and answer recorded and checked (`tolerance_slots = 4`, `stock_slots = 6`, four cores):
1. Node 0 was killed a quarter of a second into a ceremony. The epoch took over without it.
2. Node 1 was killed too, and node 5 was replaced while both were down. The balances passed to epoch 4.
3. Node 0 was started and killed three times, 0, 50 and 300 ms after it had written a new spare file. It kept the old file until it had filed epochs 3 and 4.
4. The four other founders lost their disks. Node 0, node 1, which had never been back, and the newcomer gave the balances.
5. All were started, and orders filled again within 5 s. The last balances matched the 234 fills, the archive verified, and only the two that had been down were fined.

Read, and not run: a corrupt node can post spare keys without end. The state keeps only the last, its queue is its own, and it could already do the same with away notices.

**Memory.** A node's memory has its `key`, so a spare file's bytes that stayed there would open an erased epoch. Nothing searched for them, nor for keys that came by a handover.
`a_node_that_missed_an_epoch_forgets_its_keys_and_the_spare_key_that_opened_them` searches for both, and finds nothing. It does find the 15 secrets while they are in use. It has not been tried on a node that leaks the spare key on purpose.
