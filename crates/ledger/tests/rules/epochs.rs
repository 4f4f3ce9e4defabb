use qm_ledger::testing::{Stage, node, nodes};
use qm_mpc::Pair;
use qm_primitives::NodeSet;
use qm_protocol::{Command, Says};

use crate::*;

#[test]
fn keys_are_made_with_two_nodes_dead_from_the_start_and_those_find_theirs_later() {
    let mut stage = Stage::new(|_| {});
    stage.up = nodes(2..7);
    stage = stage.open();
    stage.up = nodes(0..3);
    stage.slots(0);
    stage.up = NodeSet::ALL;
    stage.slots(6);
    stage.up = nodes(0..3);
    stage.slots(3);
    assert_eq!((stage.refusals(), stage.ledger.backlog()), (vec![], 0));
}

#[test]
fn keys_are_made_when_two_holders_die_in_the_middle() {
    let mut stage = Stage::new(|_| {});
    stage.step();
    stage.up = nodes(2..7);
    stage.until(|ledger| ledger.latest_epoch().keys.is_some());
}

#[test]
fn a_true_complaint_replaces_the_dealer_and_a_false_one_changes_nothing() {
    let mut stage = Stage::new(|_| {});
    stage.step();
    let (pair, ceremony) = (Pair::of(node(5), node(6)).unwrap(), stage.ledger.latest_epoch().ceremony.clone());
    let place = ceremony.place(stage.ledger.scope(FIRST), pair).unwrap();
    let [victim, other, ..] = Vec::from_iter((pair.holders() - place.dealer.into()).iter())[..] else { unreachable!() };
    let mut wrong_keys = ceremony.exchange;
    wrong_keys[victim.index()] = stage.keyring.node(9).exchange.public();
    let dealing = stage.deal(pair, &wrong_keys);
    assert!(is_obsolete(&stage, &stage.says(FIRST, other, Says::Deal(pair, dealing.clone()))));
    let deal = stage.says(FIRST, place.dealer, Says::Deal(pair, dealing.clone()));
    accept(&mut stage, deal);

    let complaint = dealing.open(&place, victim, &stage.operator(FIRST, victim).exchange).unwrap().unwrap_err();
    assert!(is_invalid(&stage, &stage.says(FIRST, other, Says::Complain(pair, complaint.clone()))));
    assert!(is_invalid(&stage, &stage.says(FIRST, node(6), Says::Accept(pair, dealing.key))));
    let complain = stage.says(FIRST, victim, Says::Complain(pair, complaint));
    accept(&mut stage, complain);
    stage = stage.open();
    assert_ne!(stage.ledger.latest_epoch().ceremony.pairs[pair.index()].dealer, place.dealer);
}

#[test]
fn keys_rotate_with_no_slot_refused_and_the_old_ones_fall_out_of_use() {
    let mut stage = Stage::opened();
    stage.slots(2);
    let rotate = stage.instruct(Command::NewEpoch(Vec::new()), &[]);
    accept(&mut stage, rotate);
    stage.until(|ledger| ledger.latest_epoch().committee.is_some());
    assert!(is_early(&stage, &stage.instruct(Command::NewEpoch(Vec::new()), &[])));
    stage.slots(25);
    assert_eq!((stage.refusals(), stage.ledger.backlog(), stage.ledger.slashings()), (vec![], 0, &[][..]));
    assert_eq!(Vec::from_iter(stage.ledger.epochs_in_use().map(|record| record.epoch)), [Epoch(1)]);
}

#[test]
fn a_newcomer_needs_to_consent_and_takes_no_part_in_the_run_that_reads_the_old_masks() {
    let mut stage = Stage::opened();
    stage.slots(2);
    let newcomer = stage.keyring.node(7);
    let appoint = |operator| Command::NewEpoch(vec![(node(0), operator)]);
    assert!(is_invalid(&stage, &stage.instruct(appoint(newcomer.operator("new:1")), &[])));
    let sitting = stage.keyring.node(1);
    assert!(
        is_invalid(&stage, &stage.instruct(appoint(sitting.operator("new:1")), &[sitting])),
        "one operator, one seat"
    );
    let appointment = stage.instruct(appoint(newcomer.operator("new:1")), &[newcomer]);
    accept(&mut stage, appointment);

    stage.until(|ledger| ledger.jobs().any(|work| is_run(&work.job.task) && work.job.epoch == Epoch(1)));
    assert_eq!(next_job(&mut stage, is_run).job.crew.members, nodes(1..7));
    assert!(!next_job(&mut stage, is_proof).job.crew.members.contains(node(0)));
    assert_eq!(next_job(&mut stage, is_run).job.crew.members, NodeSet::ALL);
    stage.slots(15);
    assert_eq!((stage.refusals(), stage.ledger.backlog(), stage.ledger.slashings()), (vec![], 0, &[][..]));
}

#[test]
fn an_epoch_that_is_stuck_can_be_replaced() {
    let mut stage = Stage::opened();
    stage.hold = |job| job.epoch == Epoch(1);
    for _ in 0..2 {
        stage.block(vec![stage.instruct(Command::NewEpoch(Vec::new()), &[])]);
        stage.slots(15);
    }
    assert_eq!((stage.ledger.hidden_state().tape.unwrap().0, stage.refusals()), (Epoch(2), vec![]));
}
