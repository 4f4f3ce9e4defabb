//! The deep part of the reserve, which is made after the venue has opened.

use std::sync::Arc;

use qm_ledger::Ledger;
use qm_ledger::testing::{Stage, node, nodes};
use qm_market::{Account, MakerId, TraderId};
use qm_protocol::{Blueprint, Command, Says, Terms};

use crate::pace::{DEEP, LONG_SLOT, hurry, outlasts_a_day};
use crate::*;

/// As `genesis` would make it.
fn usual(slot_ms: u32, adjust: impl FnOnce(&mut Blueprint)) -> Stage {
    Stage::new(|it| {
        (it.auditors, it.terms) = (0, Terms { challenge_slots: 2, ..Terms::new(slot_ms) });
        adjust(it);
        qm_protocol::deepen(&mut it.terms, &mut it.pacing, 1);
    })
    .open()
}

fn depth(stage: &Stage) -> usize {
    stage.ledger.usable_stock().slots()
}

fn admit(stage: &mut Stage, account: Account) {
    let secrets = match account {
        Account::Trader(TraderId(id)) => stage.keyring.trader(id as usize),
        Account::Maker(MakerId(id)) => stage.keyring.maker(id.into()),
    };
    assert_eq!(stage.block(vec![stage.instruct(Command::Admit(account, secrets.account_keys()), &[])]).rejected, []);
}

#[test]
fn a_venue_opens_as_soon_as_one_with_no_deep_reserve_and_then_gains_a_slots_worth_in_each_slot() {
    let (mut deep, shallow) = (usual(1000, |_| {}), usual(1000, |it| it.terms.rotation_slots = 600));
    assert_eq!((deep.venue.genesis.terms.stock_slots, shallow.venue.genesis.terms.stock_slots), (14_400, 120));
    assert_eq!((deep.blocks.len(), depth(&deep)), (shallow.blocks.len(), 120));
    deep.slots(50);
    assert_eq!((depth(&deep), deep.refusals()), (169, vec![]), "the next slot has booked one");
}

#[test]
fn it_grows_only_while_proofs_keep_up() {
    let mut stage = usual(1000, |_| {});
    stage.hold = |job| matches!(job.task, Task::Prove(_));
    stage.slots(6);
    let before = depth(&stage);
    stage.slots(2);
    assert_eq!(depth(&stage), before);
    stage.hold = |_| false;
    stage.slots(10);
    assert!(depth(&stage) >= before + 6);
}

#[test]
fn three_nodes_whose_disks_are_filling_up_stop_it_from_growing_and_two_cannot() {
    let growth = |stage: &mut Stage, short: usize, slots| {
        let before = depth(stage);
        for _ in 0..slots {
            let word = |seat| {
                Some(stage.says(FIRST, node(seat), Says::FillingUp(stage.ledger.wants_word_of_disk(node(seat))?)))
            };
            let words = Vec::from_iter((0..short).filter_map(word));
            assert_eq!(stage.block(words.clone()).rejected, []);
            assert!(words.iter().all(|again| stage.ledger.check(again).is_err()));
            stage.slots(1);
        }
        depth(stage) - before
    };
    let mut stage = usual(1000, |_| {});
    assert_eq!([growth(&mut stage, 2, 20), growth(&mut stage, 3, 150)], [19, 0]);
    assert!(stage.ledger.disks_filling_up() == nodes(0..3) && growth(&mut stage, 0, 130) > 0);
}

#[test]
fn a_ledger_that_is_restored_from_its_pages_makes_the_same_checkpoints() {
    let mut stage = usual(1000, |_| {});
    hurry(&mut stage, 300);
    let snapshot = stage.snapshots.last().unwrap().clone();
    let mut restored =
        Ledger::restore(stage.venue.clone(), &borsh::from_slice(&borsh::to_vec(&snapshot).unwrap()).unwrap()).unwrap();
    hurry(&mut stage, 40);
    stage.blocks[restored.height() as usize..].iter().for_each(|it| drop(restored.apply(&it.block)));
    assert_eq!(restored.head(), stage.ledger.head());
    let later = &stage.snapshots.last().unwrap().state;
    let shared = later.pages.iter().filter(|page| snapshot.state.pages.iter().any(|it| Arc::ptr_eq(it, page)));
    assert!(later != &snapshot.state && shared.count() >= 2);

    let mut lacking = snapshot;
    lacking.state.pages.pop();
    assert!(Ledger::restore(stage.venue.clone(), &lacking).is_err());
}

#[test]
fn a_ration_loses_no_tape_of_a_reserve_that_lacks_the_newest_account() {
    let mut stage = usual(LONG_SLOT.as_millis() as u32, |_| {});
    hurry(&mut stage, 360);
    admit(&mut stage, Account::Trader(TraderId(6)));
    hurry(&mut stage, 125);
    outlasts_a_day(stage, 118);
}

/// The day has 2,880 slots, so the usual stock is 480. The first rotation is planned as that day ends, and the second is
/// over some 960 slots later. A trader is admitted before each outage, and a maker before one.
#[test]
fn with_the_usual_terms_three_nodes_outlast_a_day_from_each_phase_of_a_rotation_beside_new_accounts() {
    let shape = qm_matching::Shape::for_peak(16, 3, 2, 2).unwrap();
    let mut stage = usual(LONG_SLOT.as_millis() as u32, |it| it.shape = shape);
    assert_eq!(stage.venue.genesis.terms.stock_slots, DEEP);
    let mut phases = Vec::new();
    for (newcomer, slots) in (6..).zip([200, 2700, 200, 200, 150, 360, 100]) {
        admit(&mut stage, Account::Trader(TraderId(newcomer)));
        if newcomer == 8 {
            admit(&mut stage, Account::Maker(MakerId(2)));
            stage.quoting = Some(MakerId(2));
        }
        for _ in 0..slots {
            hurry(&mut stage, 1);
            assert!(stage.ledger.reserve().tapes() <= DEEP as usize, "in slot {}", stage.ledger.next_seal());
        }
        let (latest, serving) = (stage.ledger.latest_epoch(), stage.ledger.epoch_of(stage.ledger.next_seal()));
        phases.push((serving.epoch.0, latest.epoch.0, latest.first_slot().is_some()));
        outlasts_a_day(stage.clone(), 118);
    }
    phases.dedup();
    assert_eq!(phases, [(0, 0, true), (0, 1, false), (0, 1, true), (1, 2, false), (1, 2, true), (2, 2, true)]);
}

/// The epochs that the balances pass to, and the slots until the keys in between are out of use.
fn handovers(stage: &mut Stage, between: Epoch) -> (Vec<u32>, u64) {
    let (first, mut holders) = (stage.ledger.next_seal().0, Vec::new());
    while stage.ledger.epochs_in_use().any(|it| it.epoch <= between) {
        hurry(stage, 1);
        holders.extend(stage.ledger.hidden_state().tape.map(|(epoch, _)| epoch.0));
    }
    holders.dedup();
    (holders, stage.ledger.next_seal().0 - first)
}

/// `docs/security.md` rests its bound on stolen seats on this.
#[test]
fn a_routine_rotation_is_still_double_and_the_custodian_can_cut_it_short_with_two_epochs_that_no_thief_has() {
    let mut stage = usual(1000, |it| it.terms.rotation_slots = 1800);
    assert_eq!(stage.venue.genesis.terms.stock_slots, 300);
    for (latest, expected) in [(1, [0, 2, 3]), (2, [1, 3, 4])] {
        while stage.ledger.epoch(Epoch(latest)).is_none_or(|it| !it.ceremony.is_complete) {
            hurry(&mut stage, 1);
        }
        if latest == 1 {
            let (holders, slots) = handovers(&mut stage.clone(), Epoch(1));
            assert!(holders == [0, 1, 2] && (500..=630).contains(&slots), "{holders:?} in {slots} slots");
        }
        let mut asked = stage.clone();
        assert_eq!(asked.block(vec![asked.instruct(Command::NewEpoch(Vec::new()), &[])]).rejected, []);
        let (holders, slots) = handovers(&mut asked, Epoch(latest + 1));
        assert!(holders == expected && slots <= 270, "{holders:?} in {slots} slots");
    }
}
