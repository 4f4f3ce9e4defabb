# V5: validators with empty or old disks started another history

This is the validators' side. [The nodes'](V5-nodes-on-another-history.md) keeps the balances safe whatever the validators do.

**How it showed.** After an outage, three validators were started without their `data/`, and founded the chain again (`empty_validators.py`). And three
whose disks were old, two of them from backups, went on from there while the fourth was still starting (`old_disks.py`).

**Cause.** To a quorum that has lost the same blocks, nothing on its own disks or its peers' shows the loss.

**Fix.** Both need a word from outside `data/`.
- `keygen` leaves a file `founding` in a validator's folder, and its first block removes it. With no journal and no such file, it never votes in the first views.
- A follower shows its latest certificate to every validator that it calls. A validator that lacks that block neither proposes nor votes for one until it has it.
  After a cold start with a validator missing, the others wait 2.5 s and not 0.75, as followers call once a second.

**What that left.** Backups are put back after an outage, and then every follower had just started too, and had nothing to show. Nor did the validators wait for any.
- A node now keeps a certificate in its mark, and shows that: `a_node_that_has_restarted_shows_validators_with_old_disks_a_block_that_they_lack`.
- In a venue that has opened, a validator that starts proposes nothing until three nodes are linked, or all its colleagues have no more than it has, or one that is past this wait proposes:
  `a_quorum_whose_disks_may_be_old_waits_for_the_other_validator_or_for_three_nodes`.

**What that still left.** A quorum with old disks went on if the venue had not opened on them, if the three nodes lacked the later blocks too, or if one of the three was corrupt and proposed.
All that it can read or hear is then just what it would after a power cut, with the fourth validator dead. So it now waits in both cases, and a person tells them apart. A validator goes on from its journal only if every
colleague has answered, or more have kept running than can be corrupt, or its operator has made the file `vouched` (`consensus/rejoin.rs`). That file is good for one start.
`a_quorum_with_old_disks_waits_though_nobody_who_knows_better_is_up` was expected to fail, and `one_colleagues_word_does_not_end_that_wait_and_the_last_validators_or_the_operators_does` is new.
Five tests that restart three validators with the fourth dead asked for the opposite, and now give that word. So does `old_disks.py`, in the step before the backups are put back.

The file was removed only if it had been there at the start. If the missing validator came back before the restart, it stayed, and vouched for whatever disk the next start had.
A validator that votes now removes it whenever it was made: `a_word_that_was_not_needed_does_not_outlast_the_outage`.
It also stayed if the start that it was for ended without a vote, as when a colleague's operator had not vouched. A start now removes it at once: `an_operators_word_that_was_of_no_use_does_not_outlast_its_start`.
That still came after the data had been opened. If that failed, which is when an operator turns to a backup, the word stayed for it. It is now removed first: `an_operators_word_does_not_outlast_a_start_that_failed`.

A copy of the folder from before its first start has `founding` in it, and three of those founded the chain again. The first start now waits for every validator too, or for `vouched`:
`a_quorum_whose_backups_are_from_before_the_first_block_does_not_found_the_ledger_again`, which was expected to fail.

**What has no fix.** Two cases are left, in which only the followers' certificates help. In each, all that the validators can read or hear is the same as in a case where they must go on.
- Operators vouch for backups, with the fourth validator down. That is a power cut after which it stays down, and the word is true: `a_quorum_with_old_disks_waits_though_its_operators_vouch_for_backups`. To take no word would end a venue that lost one validator in a power cut.
  Once the venue has opened, three nodes must also have said that they know no better.
- All four are put back to before the first block. That is the first start: `the_ledger_is_not_founded_again_if_every_validators_backup_is_from_before_the_first_block`. They do not wait for nodes then, so one that is down at the time shows its certificate too late, and halts.
  To wait for three would narrow that, and not close it: those may have been put back too.

A node also counted from the moment that its link was up, a little before its certificate came. It then counted once it had shown one, or after 3 s, as a node with an empty disk has none:
`a_quorum_whose_disks_may_be_old_waits_for_what_three_nodes_have_to_show`, which was expected to fail. A certificate could be later than that. A node with none now says so (`SeenNothing`), and no time ends the wait:
`a_quorum_whose_disks_may_be_old_waits_for_nodes_certificates_that_are_over_three_seconds_late`, which was expected to fail too.

**What a review tried.** A `Seen` holds a validator back only with a quorum's signatures, so an honest validator has that block and the votes that finalise it.
A hostile validator showed a restarted one its latest certificates, also those on which it had kept back its signature, and then fell silent. The three went on.

**Tests.** `validators_with_empty_disks_never_found_the_chain_again`, in `validator/src/consensus/tests`, and
`validators_whose_disks_are_all_old_make_no_block_in_place_of_one_that_a_follower_has`, in `validator/src/tests/chain.rs`.

**Cost.** If two or more validators restart while another is down, or is corrupt and keeps silent, the ledger stays down until that one answers or their operators vouch. So does a first start without one of them.
A new message, `Seen`. A cold start with one validator down takes 1.75 s longer. A validator must be able to write in its own folder, once.
After a cold start with one validator down, there is no block, and so no refusal, until three nodes are up. A node's mark has a new format, and is up to 4 KB longer.
Whoever has a certificate from a second history that is longer than the true one can hold up the validators that it is shown to, until they restart. A node that followed that history does so until its mark is deleted.

## Five nodes' marks
The "no fix" above counted only what validators know. `vouched` now also waits for [five nodes](../durable-marks.md), unless the operator makes `few-nodes` too.
`a_quorum_with_old_disks_waits_though_its_operators_vouch_for_backups` passes, with fewer than five. On real processes three nodes traded alone, and three validators were then put back and vouched for, beside the other four nodes. They made no block, and the venue traded again once the rest were up (one run).

`a_quorum_with_old_disks_waits_though_it_is_vouched_for_and_five_nodes_know_no_better` is expected to fail, and so is the founding by four old folders, which now gives the nodes 2.5 s to object.
