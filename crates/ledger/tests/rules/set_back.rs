//! Setting the ledger's time back.

use std::time::Duration;

use qm_ledger::testing::Stage;
use qm_primitives::Time;
use qm_protocol::{Bulletin, Command, SetBack, Transaction, Verdict};

use crate::*;

const YEAR: Duration = Duration::from_hours(365 * 24);

#[test]
fn slots_go_on_by_the_true_time_with_higher_numbers_and_no_old_price_and_nobody_is_fined() {
    let mut stage = Stage::opened();
    stage.slots(3);
    stage.now = stage.now + YEAR;
    stage.block(Vec::new());
    stage.slots(3);
    let (passed, steady) = (stage.ledger.next_seal(), stage.ledger.steady_time());
    stage.now = stage.now - YEAR;
    let now = stage.now;
    let applied = stage.block(vec![Transaction::SetBack]);
    let open = stage.ledger.schedule().unwrap().open_slot(now);
    assert_eq!((applied.header.time, stage.ledger.time(), applied.rejected), (now, now, vec![]));
    assert!(applied.header.bulletins.contains(&Bulletin::Skipped(passed..open)));
    assert_eq!(stage.ledger.steady_time().since(steady), stage.venue.genesis.terms.set_back_skip());
    assert!(open.0 - passed.0 > stage.venue.genesis.terms.reference_life_slots.into());

    stage.slots(40);
    let has_result = |it: &Bulletin| matches!(it, Bulletin::Verdict(slot, Verdict::Result { .. }) if *slot > open);
    assert!(stage.bulletins().filter(|it| has_result(it)).count() > 30);
    assert!(!stage.bulletins().any(|it| matches!(it, Bulletin::Slashed(_))));
    let restored = qm_ledger::Ledger::restore(stage.venue.clone(), stage.snapshots.last().unwrap()).unwrap();
    assert_eq!(restored.schedule(), stage.ledger.schedule());
}

#[test]
fn only_a_block_of_its_own_that_is_dated_earlier_sets_the_time_back() {
    let mut stage = Stage::opened();
    assert_eq!(stage.block(vec![Transaction::SetBack]).rejected.len(), 1);
    stage.now = stage.now - Duration::from_secs(60);
    let other = stage.away(qm_ledger::testing::node(0), 1);
    assert_eq!(stage.block(vec![Transaction::SetBack, other]).rejected.len(), 1);
    assert_eq!(stage.ledger.set_back(), SetBack(0));
    for time in [u64::MAX / 2, 0, u64::MAX / 2, 0, u64::MAX, 0] {
        stage.now = Time(time);
        stage.block(vec![Transaction::SetBack]);
    }
}

#[test]
fn the_notice_of_a_new_floor_is_not_used_up() {
    let mut stage = Stage::opened();
    let floor = stage.instruct(Command::SetFloor(3), &[]);
    accept(&mut stage, floor);
    let notice = |stage: &Stage| {
        let mut floors = stage.bulletins().filter_map(|it| if let Bulletin::Floor(it) = it { Some(it) } else { None });
        floors.by_ref().last().unwrap().from.0 - stage.ledger.next_seal().0
    };
    let before = notice(&stage);
    stage.now = stage.now - Duration::from_secs(60);
    stage.block(vec![Transaction::SetBack]);
    assert!(notice(&stage).abs_diff(before) <= 2);
}
