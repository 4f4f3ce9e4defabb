# V5, at the nodes: they followed a second history, and deleted the true balances

**How it showed.** Three validators that started without their data founded the chain again. The nodes followed it, signed for old slots again, and pruned every
state (`scripts/durability/empty_validators.py`). Validators on old disks forked it in the same way (`old_disks.py`).

**Cause.** A node remembered nothing of the ledger, and took whichever one had its away notice for the latest.

**Fix.** It keeps a mark on its disk (`node/src/seen.rs`). On a ledger that is behind the mark it signs, prunes and erases nothing. It halts on one that has another header at that
height, or that has this life's away notice before it. The notice still goes out before a block is read, so an ordinary restart is excused as before.

A height and a hash were not enough. A second history soon grows longer than the first, and a node that jumps to its checkpoint never sees the header to compare.
So the ledger's state has a lineage (`ledger/src/lineage.rs`), which only the nodes' own work moves on. The mark has two files, so one that is damaged changes nothing.

**Tests.** `crates/node/tests/node/forks.rs`: a chain founded again, one from a backup, one that has grown longer, by blocks and by a checkpoint, and a damaged file. Its last test
has a node go on from a true checkpoint.

**Cost.** The state's format, and a few kilobytes of it. About three small writes a slot at each node, in the background. A node that has followed a false history refuses the true one until its
operator deletes the mark.

**A long second history.** If three nodes that never saw the lost blocks traded on it until it was some 16 times as long as those, a node that then jumped to it could not tell, and pruned the true balances. Now the lineage also
keeps the point at which each seat's receipt was last taken. A node that signed in the lost blocks never signs on the other history, so its seat stays behind there. Counting only the receipts in seals failed, as a node that lacks
the state gives late ones. `a_node_takes_no_part_in_a_fork_however_long_the_other_nodes_have_traded_on_it` failed before.

**If every seat has signed on that too,** which takes the loss or replacement of each, it still hid itself. But a history from backups begins after the first has ended, so it has no result for the lost slots.
The lineage now keeps the last 256 runs of four or more slots without a result, and a node refuses a ledger with one where it has seen a result. `a_node_takes_no_part_in_a_fork_that_began_after_an_outage_though_every_seat_has_traded_on_it` fails without that.
It costs the state's format again, and up to 4 KB of it and of the mark.

**That still hid itself** after 256 more such runs, or if it had results for the very slots that were lost. But an honest node signs on the other history only in a new life, and a life begins with an away notice.
So the lineage now keeps, for each seat, the point at which it had last signed at each of its last 128 notices. A node refuses a ledger on which a seat broke off before a point at which it has seen that seat sign,
or that lacks a break that it has seen. Only a seat's own operator can push its breaks out, and a node can tell when that has happened to its own. It then halts too, and does not guess.
`a_node_takes_no_part_in_a_fork_though_all_who_signed_in_the_lost_blocks_have_traded_on_it` was expected to fail, and `a_node_takes_no_part_in_a_fork_though_its_own_seat_has_traded_on_it_however_often_restarted` is new.
It costs the state's format again, and up to 7 KB of it and of the mark. A node's backup from over 128 starts ago needs its `seen-*` deleted.

**A backup of a stopped node got past that.** A life then begins at the same point on both histories, so they had the same breaks. A break now also keeps the sum of its notices' nonces, and each life draws its own:
`a_node_takes_no_part_in_a_fork_though_it_was_started_from_the_backups_on_both_histories`. It costs the state's format again, and up to 7 KB more.

**Running copies got past all that.** A long second history with no lull still hid itself if every seat that signed in the lost blocks had signed on it in the same life, or their receipts were played again there.
To the node that looks just like the true ledger, met with a disk that was copied in the middle of a life, on which it must go on. No checkpoint can tell them apart: a state of bounded size cannot bear out whichever block any node may have stopped at.

So the validators now keep eight bytes of each block's hash, beside the ledger's state and long after the block (`validator/src/trail.rs`). A node already showed each of them the certificate in its mark, before asking for blocks.
One that has another block at that height now answers `OtherHistory`, and serves it nothing on that link. The node halts on two such answers. A corrupt validator can serve it first, so after a jump past its mark it deletes no state, tape or key
from before until two validators have served it. That doubt is in the mark, and outlasts a restart. It signs meanwhile, or it would be fined whenever it reached only one. On the true ledger no answer is sent, and none is waited for.

`a_node_takes_no_part_in_a_fork_though_every_node_has_signed_for_both_histories_in_one_life` and `a_node_takes_no_part_in_a_fork_though_a_receipt_from_the_lost_blocks_is_played_again_on_it` were expected to fail. They still hand the node the checkpoint, and it now also calls two real validators, which have pruned all that they can.
`a_node_deletes_nothing_while_only_one_validator_shows_it_a_fork_and_halts_when_it_reaches_the_others` and `a_node_with_an_old_disk_goes_on_whatever_the_validators_have_kept_and_though_one_objects` are new.
`a_node_goes_on_from_a_checkpoint_of_the_true_ledger_however_long_it_was_away` has a second validator now, as one alone no longer makes a node prune.

It costs a message, the mark's format, and at each validator one write of up to 128 KB with each checkpoint, and up to two such reads for each call from a node. The fingerprints take up to a sixteenth of `keep_gb`, beside that: 160 million blocks by default, or three months at twenty a second.
A node that has signed on a second history while it reached only one validator has that history's mark, which its operator must delete. Its balances are still there.
A running node that jumps prunes a moment later than it did, which redraws a simulated schedule from there on: one of the first twenty sieges.

**That doubt could last on the true ledger,** and keep old keys from being erased. A validator that had objected did not count as serving, so a liar that was one of the node's two streams could do both:
`a_validator_that_objects_and_serves_it_too_does_not_keep_it_from_pruning`. And of seven validators three must serve it, but it asked only two. It now asks as many as it needs: `of_seven_validators_it_follows_as_many_as_must_serve_it`.
Two liars among those three could still take back each block by objecting after it. An objection no longer does: `two_liars_among_seven_validators_cannot_keep_a_doubt_up_by_objecting_after_each_block`, which fails without that.

**What is left.** The mark can be one write behind what the node has signed. A node with an empty disk has none. And such a history still hides itself if two validators serve it before two object.
Three have executed each of its blocks, so that takes two that lie, or that have since lost their disks or dropped that page. Or else a liar and one that jumped over that block, while the other two are out of reach.
`a_node_takes_no_part_in_a_fork_that_all_have_signed_though_the_validators_have_since_lost_their_disks` is expected to fail. A validator is asked only as a link begins, so one that was linked since before the histories parted is not asked again. The proofs of the true history still expire, and only archives keep them.

**Why that stays.** With no validator that knows, all that the node can read or hear is again what it would with an old disk on the true ledger. A hash tree in the state, with a path from the mark, would make a validator's word a proof, and was not built:
whoever lacks the path or lies would give none. The node could then only wait for its operator, also on the true ledger, and it must rejoin by itself.
