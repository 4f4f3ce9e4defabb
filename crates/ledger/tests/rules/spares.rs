//! Spare keys, and what is left under them.

use qm_ledger::testing::{Stage, node, nodes};
use qm_mpc::{ExchangeSecret, Handover, Point};
use qm_protocol::{Command, Epoch, Says};

use crate::*;

fn spare(number: u64) -> Point {
    ExchangeSecret::from_seed(&[number as u8; 32]).public()
}

#[test]
fn spare_keys_are_taken_in_order_so_that_an_old_one_cannot_be_brought_back() {
    let mut stage = Stage::opened();
    let [first, second] = [1, 2].map(|number| stage.says(FIRST, node(0), Says::SpareKey(number, spare(number))));
    assert!(is_early(&stage, &second));
    assert!(is_invalid(&stage, &stage.says(FIRST, node(0), Says::SpareKey(1, Point::default()))));
    accept(&mut stage, first.clone());
    accept(&mut stage, second);
    assert!(is_obsolete(&stage, &first));
}

#[test]
fn keys_are_left_only_for_a_member_that_missed_their_making_and_only_while_they_are_in_use() {
    let (mut stage, next) = (Stage::opened().with_auditor(), Epoch(1));
    stage.block(Vec::from_iter((0..3).map(|seat| stage.says(FIRST, node(seat), Says::SpareKey(1, spare(1))))));
    stage.up = nodes(2..7);
    stage.block(vec![stage.instruct(Command::NewEpoch(Vec::new()), &[])]);
    stage.until(|ledger| ledger.latest_epoch().keys.is_some());
    stage.step();
    let leave = |stage: &Stage, seat| {
        let handover = Handover::new(stage.keys(next, node(3)), node(seat), &spare(1), &[7; 32]).unwrap();
        stage.says(next, node(3), Says::Leave(node(seat), handover))
    };
    let [absent, replaced, present] = [0, 1, 2].map(|seat| leave(&stage, seat));
    assert!(is_obsolete(&stage, &present) && stage.ledger.check(&replaced).is_ok());
    accept(&mut stage, absent);

    let newcomer = stage.keyring.node(9);
    let replacement = Command::NewEpoch(vec![(node(1), newcomer.operator("newcomer:1"))]);
    stage.block(vec![stage.instruct(replacement, &[newcomer])]);
    assert!(is_obsolete(&stage, &replaced));
    stage.until(|ledger| ledger.epochs_in_use().all(|record| record.epoch != next));
    stage.step();
    assert_eq!(stage.ledger.left_keys(next, node(0)), None);
}
