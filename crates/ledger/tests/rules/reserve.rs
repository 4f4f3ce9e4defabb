//! The reserve: spare sheets, and the tapes of a stock that is deeper than its working part.

use qm_ledger::Proposal::{Attempt, DrawSheet, DrawTape, MakeSheet, SetAside};
use qm_ledger::testing::{Stage, nodes};
use qm_market::{Account, Slot, TraderId};
use qm_mpc::{Crew, JobId, Mode};
use qm_primitives::NodeSet;
use qm_protocol::{Bulletin, Command, Pad, Roster, Verdict};

use crate::*;

const WORKING: usize = 120;
const DEEP: usize = 160;

fn deep(rotation_slots: u32) -> Stage {
    let adjust = |it: &mut qm_protocol::Blueprint| {
        (it.terms.opening_stock_slots, it.terms.stock_slots) = (DEEP as u32, DEEP as u32);
        it.terms.rotation_slots = rotation_slots;
    };
    Stage::new(adjust).open()
}

fn admit(stage: &mut Stage) {
    stage.slots(1);
    let admit = Command::Admit(Account::Trader(TraderId(6)), stage.keyring.trader(6).account_keys());
    stage.block(vec![stage.instruct(admit, &[])]);
}

fn results(stage: &Stage) -> Vec<(Pad, Roster)> {
    let result = |bulletin: &Bulletin| match *bulletin {
        Bulletin::Verdict(_, Verdict::Result { pad, roster, .. }) => Some((pad, roster)),
        _ => None,
    };
    stage.bulletins().filter_map(result).collect()
}

fn in_reserve(stage: &Stage, of_sheets: bool) -> Vec<JobId> {
    stage.ledger.reserve().items().filter(|it| it.is_sheet() == of_sheets).map(|it| it.id).collect()
}

#[test]
fn a_spare_sheet_serves_one_slot_for_which_no_node_can_have_signed() {
    let mut stage = Stage::opened();
    stage.slots(2);
    stage.is_scheduled = false;
    let (spares, tape) = (in_reserve(&stage, true), stage.ledger.tapes(FIRST).next().unwrap().id);
    for early in [DrawSheet(Slot(1), spares[0]), DrawSheet(Slot(2), spares[0]), DrawSheet(Slot(3), tape)] {
        assert!(stage.propose(early).is_err(), "{early:?}");
    }
    stage.propose(DrawSheet(Slot(3), spares[0])).unwrap();
    for again in
        [DrawSheet(Slot(4), spares[0]), DrawSheet(Slot(3), spares[1]), SetAside(spares[0]), DrawTape(spares[1])]
    {
        assert!(stage.propose(again).is_err(), "{again:?}");
    }
    stage.propose(MakeSheet(Slot(3), NodeSet::ALL)).unwrap();
    stage.is_scheduled = true;
    stage.slots(3);
    let pads = Vec::from_iter(results(&stage).into_iter().map(|(pad, _)| pad));
    assert_eq!(pads, [Pad(0), Pad(1), Pad(2), Pad::spare(spares[0]), Pad(4)]);
}

#[test]
fn no_spare_sheet_lapses_while_the_traders_are_away_and_those_that_were_used_are_made_again() {
    let mut stage = Stage::opened();
    stage.up = NodeSet::EMPTY;
    stage.slots(20);
    (stage.up, stage.senders) = (nodes(0..3), 0);
    stage.slots(20);
    assert_eq!((stage.ledger.usable_stock().slots(), results(&stage).len()), (8, 0));
    stage.senders = 6;
    stage.slots(20);
    assert_eq!((stage.ledger.usable_stock().spares, results(&stage).len()), (0, 8));
    stage.up = NodeSet::ALL;
    stage.slots(20);
    assert_eq!(stage.ledger.usable_stock().spares, 8);
}

#[test]
fn nodes_that_missed_the_making_of_the_reserve_join_it() {
    let mut stage = Stage::new(|_| {});
    stage.up = nodes(0..5);
    stage = stage.open();
    stage.up = NodeSet::ALL;
    stage.slots(8);
    assert_eq!(stage.ledger.stock_joined_by(NodeSet::ALL).spares, 8);
}

#[test]
fn three_nodes_use_all_of_a_deep_stock_with_no_refusal_though_it_lacks_the_newest_account() {
    let mut stage = deep(86_400);
    assert_eq!((stage.ledger.stock().count(), stage.ledger.usable_stock().slots()), (2 * WORKING, DEEP));
    admit(&mut stage);
    stage.slots(WORKING as u64 + 4);
    assert_eq!(results(&stage).iter().position(|(_, roster)| roster.traders == 7), Some(WORKING + 1));
    stage.up = nodes(0..3);
    stage.slots(DEEP as u64);
    assert_eq!((stage.refusals(), stage.ledger.usable_stock().tapes), (vec![], 0));
    let without =
        Vec::from_iter(results(&stage).into_iter().skip(WORKING + 1).filter(|(_, roster)| roster.traders < 7));
    assert!(!without.is_empty() && without.iter().all(|(pad, _)| pad.is_spare()));
}

/// Only the next result tells a maker of its fills, and only if it covers that maker.
#[test]
fn a_new_makers_quotes_are_never_followed_by_a_result_that_leaves_it_out() {
    let (maker, mut stage) = (qm_market::MakerId(2), deep(86_400));
    stage.slots(1);
    let admit = Command::Admit(Account::Maker(maker), stage.keyring.maker(2).account_keys());
    stage.block(vec![stage.instruct(admit, &[])]);
    stage.quoting = Some(maker);
    let mut seen = std::collections::BTreeMap::new();
    for step in 0..WORKING + 4 + DEEP {
        stage.up = if step < WORKING + 4 { NodeSet::ALL } else { nodes(0..3) };
        stage.slots(1);
        let attempts = stage.ledger.slots().filter(|it| it.is_settled()).filter_map(|it| it.attempt.as_ref());
        seen.extend(attempts.map(|it| (it.slot, (it.reads(Account::Maker(maker)), it.roster.makers > maker.0))));
    }
    let seen = Vec::from_iter(seen.into_values().skip_while(|&(is_read, _)| !is_read));
    assert!(seen.iter().any(|&(_, is_covered)| !is_covered), "the reserve has the new maker");
    assert!(seen.windows(2).all(|pair| !pair[0].0 || pair[1].1));
    assert_eq!(stage.refusals(), []);
}

#[test]
fn the_reserve_is_made_anew_for_a_new_account_and_is_never_short_meanwhile() {
    let mut stage = deep(86_400);
    admit(&mut stage);
    for _ in 0..4 * DEEP {
        stage.slots(1);
        let level = stage.ledger.usable_stock();
        assert_eq!((level.tapes, level.spares), (DEEP, DEEP), "in slot {}", stage.ledger.next_seal());
    }
    assert!(stage.ledger.reserve().items().all(|item| item.roster.traders == 7));
}

#[test]
fn a_slot_with_its_own_sheet_takes_no_tape_that_leaves_an_account_out() {
    let mut stage = deep(86_400);
    admit(&mut stage);
    stage.slots(WORKING as u64 + 4);
    stage.is_scheduled = false;
    let (slot, old) = (stage.ledger.next_seal(), in_reserve(&stage, false)[0]);
    assert!(stage.propose(DrawTape(old)).is_err());
    stage.propose(DrawSheet(slot.next(), in_reserve(&stage, true)[0])).unwrap();
    stage.propose(DrawTape(old)).unwrap();
    stage.until(|ledger| ledger.next_seal() > slot);
    assert!(stage.propose(Attempt(slot, Crew { members: NodeSet::ALL, mode: Mode::Vouched }, old)).is_err());
}

#[test]
fn a_routine_rotation_keeps_a_deep_stock_full() {
    let mut stage = deep(20);
    while stage.ledger.epoch_of(stage.ledger.next_verdict()).epoch < Epoch(2) {
        stage.slots(1);
        let level = stage.ledger.usable_stock();
        assert!(level.tapes >= DEEP && level.spares >= DEEP, "{level:?} in slot {}", stage.ledger.next_seal());
    }
    assert_eq!(stage.refusals(), []);
}

#[test]
fn a_rotation_that_the_custodian_asks_for_waits_only_for_the_working_stock() {
    let mut stage = deep(86_400);
    stage.block(vec![stage.instruct(Command::NewEpoch(Vec::new()), &[])]);
    stage.slots(2 * WORKING as u64 + 10);
    assert_eq!(stage.ledger.epoch_of(stage.ledger.next_verdict()).epoch, Epoch(2));
    stage.slots(DEEP as u64);
    assert_eq!((stage.ledger.usable_stock().slots(), stage.refusals()), (DEEP, vec![]));
}

/// How many slots pass between an instruction and the first result under keys that were made after it.
fn slots_until_new_keys(mut stage: Stage, order: fn(&Stage) -> Transaction) -> u64 {
    stage.slots(60);
    let (from, old) = (stage.ledger.next_seal(), stage.ledger.latest_epoch().epoch);
    assert_eq!(stage.block(vec![order(&stage)]).rejected, []);
    while stage.ledger.epoch_of(stage.ledger.next_verdict()).epoch <= old {
        stage.slots(1);
    }
    stage.slots(3);
    assert_eq!(stage.refusals(), []);
    stage.ledger.next_seal().0 - from.0
}

#[test]
fn no_rotation_for_the_custodian_or_a_new_key_or_an_ejection_waits_behind_a_routine_one() {
    let stage = |rotation_slots| {
        let adjust = |it: &mut qm_protocol::Blueprint| {
            (it.terms.opening_stock_slots, it.terms.stock_slots) = (300, 300);
            (it.terms.rotation_slots, it.terms.rekey_notice_slots) = (rotation_slots, 30);
        };
        Stage::new(adjust).open()
    };
    let orders: [fn(&Stage) -> Transaction; 3] = [
        |stage| stage.instruct(Command::NewEpoch(Vec::new()), &[]),
        |stage| {
            let alice = qm_market::Account::Trader(qm_market::TraderId(0));
            stage.measure(qm_protocol::Measure::Rekey(alice, stage.keyring.trader(20).account_keys()))
        },
        |stage| stage.equivocation(qm_ledger::testing::node(6)),
    ];
    for order in orders {
        let [alone, behind] = [86_400, 20].map(|rotation_slots| slots_until_new_keys(stage(rotation_slots), order));
        assert!(behind <= alone + 2, "it takes {alone} slots alone, and {behind} behind a routine rotation");
    }
}

/// The next result must tell a maker of its fills, and here no spare sheet has been made since it was admitted.
#[test]
fn three_nodes_trade_after_an_outage_though_the_reserve_lacks_a_maker_that_has_quoted() {
    let mut unread = 0;
    for has_quoted in [false, true] {
        let (mut stage, maker) = (Stage::opened(), qm_market::MakerId(2));
        stage.hold = |job| matches!(job.task, Task::MakeSpare(_));
        stage.slots(1);
        let keys = stage.keyring.maker(2).account_keys();
        stage.block(vec![stage.instruct(qm_protocol::Command::Admit(qm_market::Account::Maker(maker), keys), &[])]);
        stage.quoting = has_quoted.then_some(maker);
        stage.slots(14);
        for record in stage.ledger.slots().filter(|record| record.result.is_some()) {
            let Some((attempt, verdict)) = record.attempt.as_ref().zip(record.verdict.as_ref()) else { continue };
            let is_read = attempt.reads(Account::Maker(maker));
            assert!(attempt.below_floor || verdict.leaves_out(maker) != is_read, "in slot {}", record.slot);
            unread += usize::from(attempt.roster.covers(Account::Maker(maker)) && verdict.leaves_out(maker));
        }
        stage.up = NodeSet::EMPTY;
        stage.slots(20);
        let last = stage.ledger.hidden_state().slot;
        stage.up = nodes(0..3);
        stage.slots(12);
        assert!(stage.ledger.hidden_state().slot > last, "the new maker has quoted: {has_quoted}");
    }
    assert!(unread > 0, "no verdict says that its quotes were not read");
}

#[test]
fn a_new_maker_quotes_as_soon_as_the_working_stock_covers_it_and_three_nodes_can_then_clear_it() {
    let (maker, mut stage) = (qm_market::MakerId(2), deep(86_400));
    stage.slots(1);
    stage
        .block(vec![stage.instruct(Command::Admit(Account::Maker(maker), stage.keyring.maker(2).account_keys()), &[])]);
    stage.quoting = Some(maker);
    stage.slots(9);
    assert_eq!(stage.ledger.reserve().items().filter(|it| it.is_sheet() && it.roster.makers == 3).count(), 8);
    stage.slots(WORKING as u64 - 7);
    assert_eq!(stage.ledger.hidden_state().makers_to_clear, 3);
    stage.up = NodeSet::EMPTY;
    stage.slots(WORKING as u64 + 10);
    let before = results(&stage).len();
    stage.up = nodes(0..3);
    stage.slots(12);
    assert!(results(&stage).len() >= before + 10, "{:?}", stage.refusals().last());
}
