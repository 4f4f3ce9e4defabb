//! Validators that have lost their data can certify a second history. A node must take no part in it.

use qm_ledger::testing::Stage;
use qm_node::STATE_PREFIX;
use qm_primitives::{Digest, NodeSet};
use qm_protocol::{Disk, Event, FinalBlock, LedgerMessage, MemoryDisk, Message, Peer, Transaction, ValidatorId};

use crate::bench::{Bench, VALIDATOR, seat};
use crate::validators::{call, new_disk, pruned_disk};

/// The venue as of the validators' backups.
fn backed_up() -> Stage {
    let mut stage = Stage::opened();
    stage.slots(2);
    stage
}

/// A node that has seen five more slots, and is switched off with a state on its disk.
fn stopped() -> Bench {
    let mut bench = Bench::on(backed_up(), MemoryDisk::default());
    bench.run(5000);
    bench.disk.write(&format!("{STATE_PREFIX}000000000000-{}", Digest([1; 32])), b"balances").unwrap();
    bench
}

/// The history that the validators make from their backups, with these nodes taking part.
fn fork(up: NodeSet, slots: u64) -> Stage {
    let mut stage = backed_up();
    stage.block(Vec::new());
    stage.up = up;
    stage.slots(slots);
    stage
}

#[track_caller]
fn takes_no_part(bench: Bench, other: Stage, jumps: bool) {
    takes_no_part_after(bench, other, |bench| {
        if jumps {
            bench.jump();
        }
    });
}

/// One validator gives it the checkpoint whatever it has shown. Two real ones have this disk.
#[track_caller]
fn takes_no_part_beside(bench: Bench, other: Stage, disk: fn(&Stage) -> MemoryDisk) {
    takes_no_part_after(bench, other, |bench| {
        let disk = disk(&bench.stage);
        bench.jump();
        (1..3).for_each(|validator| call(bench, validator, &disk));
    });
}

#[track_caller]
fn takes_no_part_after(mut bench: Bench, other: Stage, start: impl FnOnce(&mut Bench)) {
    let files = |bench: &Bench| bench.disk.list("").unwrap();
    let (before, receipts) = (files(&bench), bench.all_receipts().len());
    bench.stage = other;
    bench.restart();
    start(&mut bench);
    bench.run(4000);
    assert_eq!((files(&bench), bench.all_receipts().len()), (before, receipts), "it has taken part");
    assert!(bench.halted.is_some_and(|why| why.contains("another history")));
}

#[test]
fn a_node_that_has_restarted_shows_validators_with_old_disks_a_block_that_they_lack() {
    let mut bench = stopped();
    bench.stage = backed_up();
    bench.restart();
    bench.wake();
    bench.sent.clear();
    bench.give(Event::Connected { peer: VALIDATOR, key: bench.stage.venue.genesis.validators[0].key });
    let shown = bench.sent.iter().find_map(|(_, message)| match message {
        Message::Ledger(LedgerMessage::Seen(certificate)) => Some(certificate.header.height),
        _ => None,
    });
    assert!(shown > Some(bench.stage.ledger.height()));
}

#[test]
fn only_a_node_that_has_kept_running_says_that_it_watched_the_ledger_stop() {
    for is_restarted in [false, true] {
        let mut bench = stopped();
        if is_restarted {
            bench.restart();
        }
        bench.wake();
        bench.give(Event::Connected { peer: VALIDATOR, key: bench.stage.venue.genesis.validators[0].key });
        let says_so = bench.sent.iter().any(|(_, it)| matches!(it, Message::Ledger(LedgerMessage::Watched(_))));
        assert_eq!(says_so, !is_restarted);
    }
}

#[test]
fn a_node_with_an_empty_disk_tells_the_validators_that_it_has_nothing_to_show() {
    let bench = Bench::on(backed_up(), MemoryDisk::default());
    assert!(bench.sent.contains(&(vec![VALIDATOR], Message::Ledger(LedgerMessage::SeenNothing))));
}

#[test]
fn a_node_neither_signs_nor_prunes_on_a_ledger_that_has_been_founded_again() {
    takes_no_part(stopped(), Stage::opened(), false);
}

#[test]
fn a_node_takes_no_part_in_a_ledger_that_has_gone_back_to_a_backup() {
    takes_no_part(stopped(), backed_up(), false);
}

#[test]
fn a_node_takes_no_part_in_a_fork_that_has_grown_longer_than_the_true_ledger() {
    for up in [NodeSet::EMPTY, NodeSet::ALL - seat().into()] {
        takes_no_part(stopped(), fork(up, 8), false);
    }
}

#[test]
fn a_node_takes_no_part_in_a_fork_of_which_it_is_given_only_a_checkpoint() {
    for up in [NodeSet::EMPTY, NodeSet::ALL - seat().into()] {
        takes_no_part(stopped(), fork(up, 70), true);
    }
}

/// The lineage has by then let go of the milestones at which the two parted.
#[test]
fn a_node_takes_no_part_in_a_fork_however_long_the_other_nodes_have_traded_on_it() {
    takes_no_part(stopped(), fork(NodeSet::ALL - seat().into(), 700), true);
}

/// The validators' backups are put back after the last of the lost blocks, so those slots are skipped.
#[test]
fn a_node_takes_no_part_in_a_fork_that_began_after_an_outage_though_every_seat_has_traded_on_it() {
    let (bench, mut other) = (stopped(), backed_up());
    other.now = bench.stage.now + std::time::Duration::from_secs(2);
    other.block(Vec::new());
    other.slots(700);
    takes_no_part(bench, other, true);
}

/// This one has no lull: it was made at the same time as the true one, with every seat signing for both.
#[test]
fn a_node_takes_no_part_in_a_fork_though_all_who_signed_in_the_lost_blocks_have_traded_on_it() {
    takes_no_part(stopped(), fork(NodeSet::ALL, 700), true);
}

/// The backups were made while it was stopped, so on both histories a life of its begins at the same point.
#[test]
fn a_node_takes_no_part_in_a_fork_though_it_was_started_from_the_backups_on_both_histories() {
    let mut other = backed_up();
    other.block(vec![other.away(seat(), other.now.0)]);
    other.slots(700);
    takes_no_part(stopped(), other, true);
}

/// A node that has run since before the backups, and the venue as of those.
fn running_through_the_backups() -> (Bench, Stage) {
    let (mut bench, mut other) = (stopped(), backed_up());
    for FinalBlock { block, .. } in &bench.stage.blocks[other.blocks.len()..] {
        other.now = block.time;
        other.block(block.transactions.clone());
    }
    assert_eq!(other.ledger.head(), bench.stage.ledger.head());
    other.block(Vec::new());
    bench.run(5000);
    bench.disk.write(&format!("{STATE_PREFIX}000000000000-{}", Digest([1; 32])), b"balances").unwrap();
    (bench, other)
}

/// Its seat signs on the other history with another disk, in so many lives.
#[test]
fn a_node_takes_no_part_in_a_fork_though_its_own_seat_has_traded_on_it_however_often_restarted() {
    for lives in [1, 200] {
        let (bench, mut other) = running_through_the_backups();
        for life in 1..=lives {
            other.block(vec![other.away(seat(), other.now.0 + life)]);
            other.slots(2);
        }
        other.slots(700 - 2 * lives);
        takes_no_part(bench, other, true);
    }
}

/// The state has then forgotten the first of those lives.
fn restart_often(stage: &mut Stage) {
    for life in 1..=150 {
        stage.block(vec![stage.away(seat(), stage.now.0 + life)]);
        stage.slots(2);
    }
}

#[test]
fn a_backup_from_before_many_restarts_goes_on_once_two_validators_know_its_last_block() {
    for validators in [1, 2] {
        let mut bench = stopped();
        restart_often(&mut bench.stage);
        let (receipts, disk) = (bench.all_receipts().len(), pruned_disk(&bench.stage));
        bench.restart();
        bench.jump();
        (1..=validators).for_each(|validator| call(&mut bench, validator, &disk));
        bench.run(5000);
        assert_eq!(bench.halted.is_none(), validators == 2, "{:?}", bench.halted);
        assert_eq!(bench.all_receipts().len() > receipts, validators == 2);
    }
}

#[test]
fn a_node_takes_no_part_in_a_fork_with_many_of_its_restarts_whatever_the_validators_have_kept() {
    for disk in [pruned_disk, new_disk] {
        let (bench, mut other) = running_through_the_backups();
        restart_often(&mut other);
        other.slots(400);
        takes_no_part_beside(bench, other, disk);
    }
}

/// No node was restarted: a copy of each running machine has gone on signing, for the other history.
#[test]
fn a_node_takes_no_part_in_a_fork_though_every_node_has_signed_for_both_histories_in_one_life() {
    let (bench, mut other) = running_through_the_backups();
    other.slots(700);
    takes_no_part_beside(bench, other, pruned_disk);
}

/// A known issue. Nobody that it can ask knows any longer which block that history has in place of its own.
#[test]
#[should_panic(expected = "it has taken part")]
fn a_node_takes_no_part_in_a_fork_that_all_have_signed_though_the_validators_have_since_lost_their_disks() {
    let (bench, mut other) = running_through_the_backups();
    other.slots(700);
    takes_no_part_beside(bench, other, new_disk);
}

#[test]
fn a_node_deletes_nothing_while_only_one_validator_shows_it_a_fork_and_halts_when_it_reaches_the_others() {
    let (mut bench, mut other) = running_through_the_backups();
    other.slots(700);
    let before = bench.disk.list("").unwrap();
    bench.stage = other;
    for _ in 0..2 {
        bench.restart();
        bench.jump();
        bench.run(4000);
    }
    let disk = pruned_disk(&bench.stage);
    (1..3).for_each(|validator| call(&mut bench, validator, &disk));
    let after = bench.disk.list("").unwrap();
    assert!(before.iter().all(|name| after.contains(name)), "of {before:?} it has only {after:?}");
    assert!(bench.halted.is_some_and(|why| why.contains("another history")));
}

/// Its seat signs there only in a new life, but seems to have signed for longer before that.
#[test]
fn a_node_takes_no_part_in_a_fork_though_a_receipt_from_the_lost_blocks_is_played_again_on_it() {
    let (bench, mut other) = running_through_the_backups();
    let lost = bench.all_receipts().into_iter().find(|receipt| receipt.slot >= other.ledger.next_seal()).unwrap();
    let lost = other.operator(lost.epoch, seat()).identity.sign(&other.venue.id, lost);
    other.up = NodeSet::ALL - seat().into();
    other.slots(8);
    other.block(vec![Transaction::LateReceipt(lost), other.away(seat(), other.now.0)]);
    other.up = NodeSet::ALL;
    other.slots(700);
    takes_no_part_beside(bench, other, pruned_disk);
}

#[test]
fn a_node_takes_no_part_in_a_fork_though_any_one_of_its_files_is_damaged() {
    for name in stopped().disk.list("").unwrap() {
        let bench = stopped();
        bench.disk.write(&name, b"damaged").unwrap();
        takes_no_part(bench, backed_up(), false);
    }
}

#[test]
fn a_node_goes_on_from_a_checkpoint_of_the_true_ledger_however_long_it_was_away() {
    for slots in [35, 300] {
        let mut bench = stopped();
        bench.stage.slots(slots);
        let receipts = bench.all_receipts().len();
        bench.restart();
        bench.jump();
        let disk = pruned_disk(&bench.stage);
        call(&mut bench, 1, &disk);
        bench.run(5000);
        assert!(bench.halted.is_none() && bench.all_receipts().len() > receipts);
        assert_eq!(bench.disk.list(STATE_PREFIX).unwrap(), [""; 0]);
    }
}

/// Its seat has signed on since this disk was copied, which is just how those other histories look.
#[test]
fn a_node_with_an_old_disk_goes_on_whatever_the_validators_have_kept_and_though_one_objects() {
    for disk in [None, Some(pruned_disk as fn(&Stage) -> MemoryDisk), Some(new_disk)] {
        let mut bench = stopped();
        bench.stage.slots(300);
        let receipts = bench.all_receipts().len();
        bench.restart();
        let objection = Message::Ledger(LedgerMessage::OtherHistory);
        (0..2).for_each(|_| bench.give(Event::Message(Peer::Validator(ValidatorId(3)), objection.clone())));
        bench.jump();
        if let Some(disk) = disk.map(|disk| disk(&bench.stage)) {
            call(&mut bench, 1, &disk);
        }
        bench.run(5000);
        assert!(bench.halted.is_none() && bench.all_receipts().len() > receipts);
        assert_eq!(bench.disk.list(STATE_PREFIX).unwrap().is_empty(), disk.is_some());
    }
}

#[test]
fn a_validator_that_objects_and_serves_it_too_does_not_keep_it_from_pruning() {
    let mut bench = stopped();
    bench.stage.slots(35);
    bench.restart();
    bench.give(Event::Message(VALIDATOR, Message::Ledger(LedgerMessage::OtherHistory)));
    bench.jump();
    let disk = pruned_disk(&bench.stage);
    call(&mut bench, 1, &disk);
    bench.run(5000);
    assert!(bench.halted.is_none() && bench.disk.list(STATE_PREFIX).unwrap().is_empty());
}

#[test]
fn of_seven_validators_it_follows_as_many_as_must_serve_it() {
    let stage = Stage::new(|it| it.validators = (0..7).map(|nth| format!("127.0.0.1:{}", 9000 + 2 * nth)).collect());
    let mut bench = Bench::on(stage, MemoryDisk::default());
    for id in 1..7 {
        let key = bench.stage.venue.genesis.validators[usize::from(id)].key;
        bench.give(Event::Connected { peer: Peer::Validator(ValidatorId(id)), key });
    }
    let asked = bench.sent.iter().filter(|(_, message)| matches!(message, Message::Ledger(LedgerMessage::Follow(_))));
    assert_eq!(asked.count(), 3);
}
