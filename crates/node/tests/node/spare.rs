//! A node that is down while an epoch's keys are made, and one that leaves it those keys.

use qm_ledger::testing::{Stage, node, nodes};
use qm_mpc::{ExchangeSecret, Handover};
use qm_node::{BalanceShare, BalancesError};
use qm_protocol::{Command, Disk, Epoch, LedgerMessage, MemoryDisk, Message, Says, Transaction};

use crate::bench::{Bench, seat};

fn spare_files(disk: &MemoryDisk) -> Vec<String> {
    disk.list("spare-").unwrap()
}

fn start_rotation(stage: &mut Stage) {
    stage.block(vec![stage.instruct(Command::NewEpoch(Vec::new()), &[])]);
}

/// The balances pass through both epochs of a rotation, while the node is down. Of the three that leave it their keys, none
/// has them all. A fourth leaves rubbish.
fn rotate_without_the_node(stage: &mut Stage) {
    let last = Epoch(stage.ledger.latest_epoch().epoch.0 + 2);
    stage.up = nodes(0..6);
    start_rotation(stage);
    for epoch in [Epoch(last.0 - 1), last] {
        stage.until(|ledger| ledger.left_keys(epoch, seat()).is_some());
        stage.step();
        let spare = stage.ledger.left_keys(epoch, seat()).unwrap().spare;
        let leave = |giver| {
            let key = if giver == node(0) { ExchangeSecret::from_seed(&[9; 32]).public() } else { spare };
            let handover = Handover::new(stage.keys(epoch, giver), seat(), &key, &[giver.index() as u8; 32]).unwrap();
            stage.says(epoch, giver, Says::Leave(seat(), handover))
        };
        assert_eq!(stage.block(nodes(0..4).iter().map(leave).collect()).rejected, []);
    }
    stage.until(|ledger| ledger.hidden_state().tape.is_some_and(|(epoch, _)| epoch == last));
}

fn gives_a_share(stage: &Stage, disk: &MemoryDisk) -> bool {
    match BalanceShare::new(&stage.ledger, &stage.keyring.node(seat().index()), disk) {
        Err(BalancesError::NoKeys(_)) => false,
        share => share.unwrap().masks.is_some(),
    }
}

fn running() -> Bench {
    let mut bench = Bench::on(Stage::opened(), MemoryDisk::default());
    bench.run(1000);
    bench
}

#[test]
fn the_disk_of_a_node_that_is_down_over_a_rotation_gives_a_share_and_an_older_copy_of_it_does_not() {
    let mut bench = running();
    let older = bench.disk.copy();
    bench.restart();
    bench.run(1000);
    rotate_without_the_node(&mut bench.stage);
    assert!(gives_a_share(&bench.stage, &bench.disk));
    assert!(!gives_a_share(&bench.stage, &older));
}

/// No peer answers it.
#[test]
fn a_node_that_comes_back_files_the_keys_that_were_left_for_it_and_then_erases_what_opened_them() {
    let mut bench = running();
    let old = spare_files(&bench.disk);
    rotate_without_the_node(&mut bench.stage);
    bench.restart();
    bench.run(2000);
    let new = spare_files(&bench.disk);
    assert!(old.len() == 1 && new.len() == 1 && new != old, "{old:?}, then {new:?}");
    assert!(bench.stage.ledger.latest_epoch().ceremony.ready.contains(seat()));
    assert!(gives_a_share(&bench.stage, &bench.disk));
}

#[test]
fn a_node_draws_a_new_spare_key_for_each_epoch_and_is_ready_only_once_it_has_left_the_absent_their_keys() {
    let (mut bench, absent, next) = (running(), ExchangeSecret::from_seed(&[5; 32]), Epoch(1));
    let old = spare_files(&bench.disk);
    bench.stage.block(vec![bench.stage.says(Epoch(0), node(0), Says::SpareKey(1, absent.public()))]);
    bench.stage.up = nodes(1..7);
    bench.disk.write("keys-1", &Stage::epoch_seed(next, seat())).unwrap();
    start_rotation(&mut bench.stage);
    bench.stage.until(|ledger| ledger.latest_epoch().keys.is_some());
    bench.stage.up = nodes(1..6);
    let says_ready = |(_, message): &(_, Message)| {
        let Message::Ledger(LedgerMessage::Submit(Transaction::Notice(notice))) = message else { return false };
        (notice.body.epoch, &notice.body.says) == (next, &Says::Ready)
    };
    bench.wake();
    assert!(!bench.sent.iter().any(says_ready));
    bench.run(500);
    assert!(bench.sent.iter().any(says_ready));

    let (ledger, new) = (&bench.stage.ledger, spare_files(&bench.disk));
    let left = &ledger.left_keys(next, node(0)).unwrap().handovers[&seat()];
    assert_eq!(left.open(ledger.epoch(next).unwrap().keys.as_ref().unwrap(), node(0), &absent).len(), 10);
    assert!(new.len() == 1 && new != old, "{old:?}, then {new:?}");
}
