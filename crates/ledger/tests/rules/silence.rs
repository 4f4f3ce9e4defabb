use std::time::Duration;

use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_primitives::NodeSet;
use qm_protocol::{Ground, Offence, Says, Transaction};

use crate::*;

fn gap(stage: &mut Stage, slots: u64) {
    stage.up = nodes(0..6);
    stage.slots(slots);
    stage.up = NodeSet::ALL;
}

#[test]
fn a_gap_within_the_tolerance_costs_nothing_and_a_longer_one_a_tenth_for_each_tolerance() {
    for (slots, tenths) in [(6, 0), (11, 0), (12, 1), (21, 1), (22, 2)] {
        let mut stage = Stage::opened();
        stage.slots(1);
        gap(&mut stage, slots);
        stage.slots(2);
        let taken = stage.ledger.slashings().iter().map(|it| (it.node, it.offence, it.amount));
        assert_eq!(Vec::from_iter(taken), vec![(node(6), Offence::Silence, 100_000); tenths], "a gap of {slots}");
    }
}

#[test]
fn a_node_that_stays_silent_loses_exactly_its_bond_and_is_ejected() {
    let mut stage = Stage::new(|it| (it.terms.tolerance_slots, it.terms.bond) = (2, 1005)).open();
    gap(&mut stage, 30);
    assert_eq!(stage.ledger.slashings().iter().map(|it| it.amount).sum::<u64>(), 1005);
    assert_eq!((stage.ledger.slashings().len(), stage.ledger.latest_epoch().out), (10, nodes([6])));
}

#[test]
fn a_late_receipt_or_an_away_notice_ends_a_gap() {
    let mut stage = Stage::opened();
    gap(&mut stage, 9);
    let late = Transaction::LateReceipt(stage.receipt(Slot(8), node(6)).receipt);
    assert!(is_early(&stage, &Transaction::LateReceipt(stage.receipt(Slot(50), node(6)).receipt)));
    accept(&mut stage, late);
    gap(&mut stage, 9);
    let away = stage.says(FIRST, node(6), Says::Away([0; 16]));
    accept(&mut stage, away.clone());
    gap(&mut stage, 9);
    assert_eq!(stage.ledger.slashings(), []);
    assert!(is_obsolete(&stage, &away), "nobody can replay it");
}

#[test]
fn a_ledger_that_stalls_and_catches_up_counts_only_the_time_that_it_ran() {
    let mut stage = Stage::opened();
    stage.slots(1);
    (stage.now, stage.up) = (stage.now + Duration::from_secs(100), nodes(0..6));
    stage.until(|ledger| ledger.next_seal() == Slot(100));
    assert_eq!(stage.ledger.slashings(), []);
}

#[test]
fn pausing_for_three_slots_in_every_ten_costs_nothing_however_long_it_goes_on() {
    let mut stage = Stage::new(|it| it.terms.tolerance_slots = 3).open();
    stage.senders = 0;
    for _ in 0..25 {
        gap(&mut stage, 3);
        stage.slots(7);
    }
    assert_eq!(stage.ledger.slashings(), []);
}

#[test]
fn sending_only_away_notices_is_silence_in_the_end() {
    let mut stage = Stage::new(|it| it.terms.tolerance_slots = 2).open();
    (stage.senders, stage.up) = (0, nodes(0..6));
    for nonce in 0..62 {
        stage.block(vec![stage.says(FIRST, node(6), Says::Away([nonce; 16]))]);
        stage.slots(1);
    }
    assert_eq!(
        Vec::from_iter(stage.ledger.slashings().iter().map(|it| (it.slot, it.ground))),
        [(Slot(60), Ground::Absences(Slot(0)))]
    );
}
