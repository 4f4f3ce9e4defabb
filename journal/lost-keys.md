# A node that has only its identity key

**The problem.** An epoch's dealings stay on the ledger, so they are encrypted to a random key that is erased with the epoch. A node that lost
that file could not serve until the custodian rotated keys: one sat out 36 slots. Every fault run had to restore the file by hand.

| option | a stolen identity key opens | why not |
| --- | --- | --- |
| derive the epoch key from the identity key | every epoch, for ever | nothing can be erased |
| ratchet the operator's `key` file in each epoch | this epoch and later ones | the backup must be renewed in every epoch, and an old one undoes the erasure |
| share the epoch key among the other nodes | this epoch | it needs verifiable sharing in the ceremony, and a node that was away then has no share |
| start a new epoch whenever a node has lost its key | the next epoch | a new stock takes minutes, and a corrupt node could ask again and again |
| **the other holders hand its 15 secrets back** | this epoch | chosen |

Only the last was built. The secrets are replicated already, five times each, and each has a public key on the ledger, so there is nothing to share and
nothing to trust: one signed request, and one answer from each of three nodes. The ledger is not involved. Links are private, but the answer is encrypted to
a fresh key all the same, as frames pass through buffers that are not wiped.

**What it costs.** Whoever steals a node's identity key can now get that seat's secrets for the epochs in use, and so for their past slots too. Before, the thief could
sign as the node at once, but had to wait for the next epoch for secrets. Either way the seat counts as one of the two corrupt ones. Each node that
answers logs a warning. Erased epochs stay closed, as nobody is left who could answer.

**A trap.** Keeping the returned secrets only in memory passes any test with one fault. But lose five disks one after another, over months, and then
restart: nobody has the keys, and the balances are gone. So they are filed, and `every_node_in_turn_comes_back_with_only_its_identity_key` does just that.

**Timing.** 4,000 traders and 120 makers, on one machine at load 260. From its start with an empty folder, a node had read the ledger after 0.5 s, had its keys 2 ms after it asked,
had agreed keys with every account after 2.4 s, and began a run in the crew after **3.0 s**. One run. It passed `check.py` and `audit`, and refused 9 of its 45 slots, with half a core for each node.
