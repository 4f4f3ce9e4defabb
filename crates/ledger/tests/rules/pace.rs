//! The pace: which slots a calendar or an outage leaves served, and what stock is made for them.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_ledger::Proposal::Attempt;
use qm_ledger::testing::{Stage, node, nodes};
use qm_market::{Account, Slot, TraderId};
use qm_mpc::{Crew, Mode};
use qm_primitives::NodeSet;
use qm_protocol::{Blueprint, Bulletin, Calendar, Command, Refusal, Service, Verdict};

use crate::*;

/// A stage begins at 00:16:40 on a Thursday. While it is closed it trades in one slot of 29.
pub fn open_in(hours: &str, stock: u32) -> Stage {
    let hours = vec![format!("Thu {hours}")];
    let adjust = |it: &mut Blueprint| {
        (it.terms.opening_stock_slots, it.terms.stock_slots) = (stock, stock);
        it.pacing.calendar = Some(Calendar { zone: "UTC0".into(), hours, holidays: vec![], closed_every_ms: 29_000 });
    };
    Stage::new(adjust).open()
}

/// Checks that each verdict is as was announced before its slot could be sent for, and gives the slots that traded.
#[track_caller]
fn traded_as_announced(stage: &Stage) -> Vec<u64> {
    let (mut announced, mut traded, schedule) = (BTreeMap::new(), Vec::new(), stage.ledger.schedule().unwrap());
    for header in stage.blocks.iter().map(|block| &block.certificate.header) {
        for bulletin in &header.bulletins {
            match bulletin {
                Bulletin::References(it) => {
                    let first = announced.entry(it.slot).or_insert((it.turn, header.time));
                    assert_eq!(first.0, it.turn);
                }
                Bulletin::Verdict(slot, verdict) => {
                    let (turn, when) = announced[slot];
                    assert!(when + schedule.slot_length() <= schedule.close(*slot), "slot {slot}");
                    let follows_trading = traded.last().is_some_and(|last| last + 1 == slot.0);
                    match (turn.service, verdict) {
                        (Service::Trading, Verdict::Result { below_floor: false, .. }) => traded.push(slot.0),
                        (Service::Clearing, Verdict::Result { below_floor: true, .. }) if follows_trading => {}
                        (Service::Paused, Verdict::Refused(Refusal::Paused)) if !follows_trading => {}
                        other => panic!("slot {slot}: {other:?}"),
                    }
                    assert_eq!(verdict.refusal(), (turn.service != Service::Trading).then_some(Refusal::Paused));
                }
                _ => {}
            }
        }
    }
    traded
}

fn first_closing_in(stage: &Stage, minute: u64) -> u64 {
    stage.ledger.schedule().unwrap().open_slot(qm_primitives::Time(minute * 60_000_000 - 1)).0
}

/// How many tapes and sheets are begun in so many slots.
fn makings_in(stage: &mut Stage, slots: u64) -> usize {
    let (end, mut jobs) = (Slot(stage.ledger.next_seal().0 + slots), std::collections::BTreeSet::new());
    while stage.ledger.next_seal() < end {
        stage.step();
        jobs.extend(stage.ledger.jobs().map(|work| work.job.id).filter(|&id| Task::commits_to_stock(id)));
    }
    jobs.len()
}

#[test]
fn a_calendar_leaves_one_pair_of_slots_in_29_served_and_no_stock_is_made_for_the_rest() {
    let mut stage = open_in("00:23-00:24", 120);
    stage.slots(30);
    let closed = makings_in(&mut stage, 5 * 29);
    assert!((16..=24).contains(&closed), "ten slots were served, and {closed} items made");
    while stage.ledger.next_seal().0 < 600 {
        stage.slots(1);
        assert!(stage.ledger.usable_stock().slots() >= 116, "in slot {}", stage.ledger.next_seal());
    }
    let open = first_closing_in(&stage, 23)..first_closing_in(&stage, 24);
    let due = (0..600).filter(|slot| open.contains(slot) || slot % 29 == 0);
    assert_eq!((open.end - open.start, traded_as_announced(&stage)), (60, due.collect()));
}

#[test]
fn no_scheduler_can_have_a_paused_slot_run() {
    let mut stage = open_in("12:00-13:00", 8);
    stage.slots(3);
    stage.is_scheduled = false;
    stage.until(|ledger| ledger.next_seal() > Slot(3));
    let (crew, tape) = (Crew { members: NodeSet::ALL, mode: Mode::Vouched }, stage.ledger.tapes(FIRST).next());
    let tape = tape.or(stage.ledger.reserve().items().find(|it| !it.is_sheet())).unwrap().id;
    assert!(stage.ledger.sheet_of(Slot(3)).is_some() && stage.propose(Attempt(Slot(3), crew, tape)).is_err());
    assert_eq!(stage.refusals(), [(2, Refusal::Paused), (3, Refusal::Paused)]);
}

#[test]
fn two_nodes_that_spoil_every_making_cost_no_slot_at_either_pace() {
    let mut stage = open_in("00:21-00:22", 120);
    stage.spoilers = nodes([0, 6]);
    stage.slots(400);
    assert_eq!(traded_as_announced(&stage).len(), 60 + 12);
}

#[test]
fn a_new_account_and_new_keys_wait_no_longer_for_a_closed_venue_than_for_its_next_two_turns() {
    let mut stage = open_in("12:00-13:00", 120);
    stage.slots(130);
    let admit = Command::Admit(Account::Trader(TraderId(6)), stage.keyring.trader(6).account_keys());
    stage.block(vec![stage.instruct(admit, &[])]);
    stage.slots(120 + 2 * 29);
    let covers_it =
        |it: &Bulletin| matches!(it, Bulletin::Verdict(_, Verdict::Result { roster, .. }) if roster.traders == 7);
    assert!(stage.bulletins().any(covers_it));
    stage.block(vec![stage.instruct(Command::NewEpoch(Vec::new()), &[])]);
    stage.slots(2 * (120 + 29));
    assert_eq!(stage.ledger.hidden_state().tape.unwrap().0, Epoch(2));
    traded_as_announced(&stage);
}

/// A day is 2,880 of these slots, and so the stock lasts for four hours, as 14,400 do with slots of a second.
pub const DAY: u64 = 2880;
pub const DEEP: u32 = 480;
pub const LONG_SLOT: Duration = Duration::from_secs(30);

fn rationing(rotation_slots: u32) -> Stage {
    let adjust = |it: &mut Blueprint| {
        it.terms = qm_protocol::Terms { challenge_slots: 2, ..qm_protocol::Terms::new(LONG_SLOT.as_millis() as u32) };
        (it.terms.opening_stock_slots, it.terms.stock_slots, it.terms.rotation_slots) = (DEEP, DEEP, rotation_slots);
        (it.auditors, it.pacing.outage_seconds) = (0, Some(86_400));
    };
    Stage::new(adjust).open()
}

/// Goes on for so many slots, with no block while nothing is to be done.
pub fn hurry(stage: &mut Stage, slots: u64) {
    for _ in 0..slots {
        let slot = stage.ledger.next_seal();
        stage.now = stage.now.max(stage.ledger.schedule().unwrap().close(slot));
        stage.until(|ledger| ledger.next_seal() > slot);
        while stage.blocks.last().is_some_and(|last| !last.block.transactions.is_empty()) {
            stage.step();
        }
    }
}

/// Kills four nodes, and checks that the others serve so many slots in a row, and then keep one pace for a day.
#[track_caller]
pub fn outlasts_a_day(mut stage: Stage, unrationed: u64) -> Stage {
    let from = stage.ledger.next_seal().0;
    stage.up = nodes([1, 3, 4]);
    hurry(&mut stage, 2);
    assert!(
        stage.ledger.endurance() >= LONG_SLOT * DAY as u32,
        "they would last for only {:?}",
        stage.ledger.endurance()
    );
    hurry(&mut stage, DAY + unrationed);
    let traded = Vec::from_iter(traded_as_announced(&stage).into_iter().filter(|&slot| slot >= from));
    let gaps = Vec::from_iter(traded.windows(2).map(|two| two[1] - two[0]));
    let in_a_row = gaps.iter().take_while(|&&gap| gap == 1).count();
    let stride = *gaps.last().unwrap();
    assert!(in_a_row as u64 >= unrationed && gaps[in_a_row + 1..].iter().all(|&gap| gap == stride), "{gaps:?}");
    assert!(traded.last().unwrap() + stride >= stage.ledger.next_seal().0);
    stage
}

#[test]
fn three_nodes_serve_every_slot_for_an_hour_and_one_in_19_for_a_day_and_five_go_back_to_every_slot() {
    let mut stage = rationing(1_000_000);
    hurry(&mut stage, 3);
    let mut stage = outlasts_a_day(stage, 120);
    assert_eq!(stage.ledger.pace().stride(stage.ledger.next_seal()), 19);
    let back = stage.ledger.next_seal().0;
    stage.up = nodes(0..5);
    hurry(&mut stage, 10);
    assert!(traded_as_announced(&stage).ends_with(&Vec::from_iter(back + 3..back + 10)));
}

#[test]
fn a_fifth_node_that_flaps_costs_only_the_slots_in_which_it_is_back() {
    let mut stage = rationing(1_000_000);
    hurry(&mut stage, 3);
    stage.up = nodes([1, 3, 4, 5]);
    hurry(&mut stage, 130);
    // It is never back for long enough to finish a making.
    stage.hold = |job| matches!(job.task, qm_protocol::Task::MakeTape(_));
    for _ in 0..3 {
        stage.up = nodes([0, 1, 3, 4, 5]);
        hurry(&mut stage, 2);
        assert_eq!(stage.ledger.pace().stride(stage.ledger.next_seal()), 1);
        stage.up = nodes([1, 3, 4, 5]);
        let gone = stage.ledger.next_seal().0;
        hurry(&mut stage, 60);
        let traded = traded_as_announced(&stage).into_iter().filter(|&slot| slot >= gone).count();
        assert!(traded < 20, "{traded} of 60 slots traded");
    }
}

#[test]
fn an_outage_has_its_whole_unrationed_part_once_five_have_made_up_for_the_last() {
    let mut stage = rationing(1_000_000);
    hurry(&mut stage, 3);
    stage.up = nodes([1, 3, 4]);
    hurry(&mut stage, 130);
    stage.up = nodes(0..7);
    hurry(&mut stage, 400);
    outlasts_a_day(stage, 120);
}

/// The first rotation is planned in slot 20, is announced in slot 380, and takes over in slot 500. The second follows.
#[test]
fn three_nodes_outlast_a_day_from_each_phase_of_a_routine_rotation() {
    let mut stage = rationing(20);
    let mut phases = Vec::new();
    for slots in [18, 12, 200, 140, 30, 95, 20] {
        hurry(&mut stage, slots);
        let (latest, serving) = (stage.ledger.latest_epoch(), stage.ledger.epoch_of(stage.ledger.next_seal()));
        phases.push((serving.epoch.0, latest.epoch.0, latest.first_slot().is_some()));
        outlasts_a_day(stage.clone(), 100);
    }
    phases.dedup();
    assert_eq!(phases, [(0, 0, true), (0, 1, false), (0, 1, true), (1, 2, false)]);
}

/// Each of its two epochs discards the reserve. The first is announced at once, and the second in slot 121.
fn into_a_forced_rotation(slots: u64) -> Stage {
    let mut stage = rationing(1_000_000);
    stage.block(vec![stage.instruct(Command::NewEpoch(Vec::new()), &[])]);
    hurry(&mut stage, slots);
    stage
}

#[test]
fn three_nodes_outlast_a_day_once_an_epoch_that_the_custodian_asked_for_has_begun_its_reserve() {
    for slots in [70, 190, 250] {
        outlasts_a_day(into_a_forced_rotation(slots), 40);
    }
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "they would last for only")]
fn three_nodes_outlast_a_day_from_just_after_such_an_epoch_is_announced() {
    outlasts_a_day(into_a_forced_rotation(125), 40);
}

#[test]
fn an_outage_of_the_ledger_does_not_cost_the_reserve_to_a_rotation_that_was_only_planned() {
    let mut stage = rationing(20);
    hurry(&mut stage, 30);
    (stage.now, stage.up) = (stage.now + LONG_SLOT * 1000, nodes([1, 3, 4]));
    stage.step();
    hurry(&mut stage, 5);
    assert!(stage.ledger.usable_stock().slots() > 450 && stage.ledger.endurance() >= LONG_SLOT * DAY as u32);
}

#[test]
fn the_pace_of_an_outage_does_not_depend_on_who_attends() {
    let turns = |senders| {
        let mut stage = rationing(1_000_000);
        hurry(&mut stage, 3);
        (stage.up, stage.senders) = (nodes(0..4), senders);
        hurry(&mut stage, 200);
        let turn = |it: &Bulletin| if let Bulletin::References(it) = it { Some((it.slot, it.turn)) } else { None };
        BTreeMap::from_iter(stage.bulletins().filter_map(turn))
    };
    let attended = turns(6);
    assert!(attended.values().any(|turn| turn.service == Service::Paused));
    assert_eq!(attended, turns(0));
}

#[test]
fn two_nodes_that_are_down_or_say_that_they_hear_nobody_cannot_slow_the_venue() {
    for (up, cut_off) in [(nodes(2..7), NodeSet::EMPTY), (NodeSet::ALL, nodes(0..2))] {
        let mut stage = rationing(1_000_000);
        (stage.up, stage.cut_off) = (up, cut_off);
        hurry(&mut stage, 200);
        assert_eq!(traded_as_announced(&stage), Vec::from_iter(0..200));
    }
}

#[test]
fn a_node_that_quits_every_run_must_rest_after_as_many_of_them_at_any_pace() {
    let quits_until_it_rests = |pacing| {
        let mut stage = Stage::new(|it| (it.terms.tolerance_slots, it.pacing) = (1, pacing)).open();
        let must_rest = |stage: &Stage| stage.ledger.bond_of(FIRST, node(6)).unwrap().must_rest();
        (0..40).find(|_| {
            while !must_rest(&stage) && stage.ledger.chain().next().is_none() {
                stage.step();
            }
            must_rest(&stage) || {
                stage.quit_a_run(node(6));
                false
            }
        })
    };
    let closed = open_in("12:00-13:00", 8).venue.genesis.pacing.clone();
    // The 31st is the first of a pair, and the second is sealed before that is known.
    assert_eq!([Default::default(), closed].map(quits_until_it_rests), [Some(31), Some(32)]);
}
