//! A trader gets its slots from its first relay, and what it costs when that one fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use qm_client::{Config, Report};
use qm_market::{Slot, Status};
use qm_matching::Shape;
use qm_primitives::NODES;
use qm_protocol::{Bulletin, Calendar, Message, Pacing, Subject, ToClient};
use qm_sim::world::{MachineId, Weather};

use crate::rig::{Rig, TRADERS, buy, sending_early};

/// The standby relay's delay, a beat, and a round trip.
pub const MOST_EXTRA_MS: u128 = 63 + 125 + 10;

pub fn waits_ms(rig: &mut Rig, client: MachineId) -> Vec<u128> {
    let schedule = rig.schedule();
    rig.settled(client).iter().map(|it| it.heard.since(schedule.close(it.slot)).as_millis()).collect()
}

pub fn turns(rig: &Rig, client: MachineId) -> Vec<bool> {
    rig.picked(client, |it| if let Report::AllRelays(all) = it { Some(*all) } else { None })
}

fn withholding(is_withheld: impl Fn(&ToClient) -> bool) -> impl FnMut(Message) -> Vec<Message> {
    move |message| Vec::from_iter(Some(message).filter(|it| !matches!(it, Message::ToClient(it) if is_withheld(it))))
}

/// Trader 0 orders in ten slots, and `harm` comes just before slot 2 closes.
fn play(prepare: impl FnOnce(&mut Rig), harm: impl FnOnce(&mut Rig)) -> (Vec<u128>, Vec<bool>) {
    let mut rig = Rig::new();
    prepare(&mut rig);
    let alice = rig.alice(sending_early(), None);
    (0..10).for_each(|slot| rig.order(alice, slot, buy(1)));
    rig.run_to(2, -10);
    rig.world.tap();
    harm(&mut rig);
    rig.run_to(13, -100);

    assert_eq!(rig.statuses(alice), Vec::from_iter((0..10).map(|slot| (slot, Status::Filled))));
    assert!(rig.answers(alice).iter().all(|(_, answer)| answer.receipts >= 3));
    assert!(rig.proved(alice).len() >= 10);
    let schedule = rig.schedule();
    for sent in rig.world.trace().iter().filter(|sent| sent.from == alice) {
        assert!(sent.at == schedule.send_time(schedule.open_slot(sent.at)) || sent.at.0 % 125_000 == 0);
    }
    (waits_ms(&mut rig, alice), turns(&rig, alice))
}

#[test]
fn a_first_relay_that_dies_hangs_or_withholds_delays_one_slot_by_a_beat_or_two() {
    let (healthy, turns) = play(|_| {}, |_| {});
    assert!(turns.is_empty());
    let usual = healthy.into_iter().max().unwrap();
    let corrupt =
        |is_withheld: fn(&ToClient) -> bool| play(|rig| rig.corrupt_relay(0, withholding(is_withheld)), |_| {});
    let runs = [
        play(|_| {}, |rig| rig.world.kill(rig.relays[0])),
        play(|_| {}, |rig| rig.world.pause(rig.relays[0])),
        corrupt(|it| matches!(it, ToClient::Nonces(Slot(2..), _))),
        corrupt(|it| matches!(it, ToClient::Receipts(Slot(2), _))),
        corrupt(|it| matches!(it, ToClient::Openings(it) if (it.slot, it.subject) == (Slot(2), Subject::Outcomes))),
    ];
    for (waits, turns) in runs {
        let late = Vec::from_iter(waits.iter().filter(|&&wait| wait > usual + 5));
        assert!(turns[0] && late.len() <= 1 && late.iter().all(|&&wait| wait <= usual + MOST_EXTRA_MS), "{waits:?}");
    }
}

/// That is so in every slot, where slots are short.
#[test]
fn the_other_relay_stands_by_again_though_verdicts_take_longer_than_a_slot() {
    let mut rig = Rig::new();
    rig.corrupt_relay(0, withholding(|it| matches!(it, ToClient::Nonces(Slot(4), _))));
    let alice = rig.alice(Config::default(), None);
    rig.run_to(2, -500);
    for validator in NODES..NODES + rig.venue.genesis.validators.len() {
        rig.world.set_lag(MachineId(validator), Duration::from_millis(1200));
    }
    rig.run_to(16, -100);
    assert!(waits_ms(&mut rig, alice)[5..].iter().all(|&wait| wait > 1200));
    assert_eq!(turns(&rig, alice), [true, false]);
}

#[test]
fn fingerprints_that_the_first_relay_withholds_come_from_the_other() {
    let is_fingerprint = |it: &ToClient| matches!(it, ToClient::Openings(it) if it.subject == Subject::Fingerprints);
    play(|rig| rig.corrupt_relay(0, withholding(is_fingerprint)), |_| {});
}

#[test]
fn false_offers_cost_no_time() {
    let boast = |message| match message {
        Message::ToClient(ToClient::Offer(_)) => vec![Message::ToClient(ToClient::Offer(Slot(u64::MAX)))],
        other => vec![other],
    };
    let [healthy, boasted] = [play(|_| {}, |_| {}), play(|rig| rig.corrupt_relay(1, boast), |_| {})];
    assert!(boasted.1[0] && boasted.0.iter().max() <= healthy.0.iter().max().map(|wait| wait + 5).as_ref());
}

#[test]
fn a_first_relay_that_withholds_whenever_it_serves_alone_gets_ever_fewer_chances() {
    let (mut rig, is_alone) = (Rig::new(), Arc::new(AtomicBool::new(true)));
    let knows = is_alone.clone();
    let is_outcome = |it: &ToClient| matches!(it, ToClient::Openings(it) if it.subject == Subject::Outcomes);
    rig.corrupt_relay(0, withholding(move |it| is_outcome(it) && knows.load(Relaxed)));
    let alice = rig.alice(Config::default(), None);
    for slot in 0..64 {
        rig.run_to(slot, -10);
        is_alone.store(turns(&rig, alice).last() != Some(&true), Relaxed);
    }
    let waits = waits_ms(&mut rig, alice);
    let usual = waits.iter().min().unwrap() + 60;
    assert_eq!(Vec::from_iter((0..waits.len()).filter(|&slot| waits[slot] > usual)), [0, 4, 12, 28, 60]);
}

/// The ages that each slot's verdict gave. The rig's one reference is signed for slot 0.
fn ages(rig: &Rig, client: MachineId) -> Vec<(u64, u32)> {
    rig.settled(client).iter().filter_map(|it| Some((it.slot.0, it.verdict.announced()?.ages[0]))).collect()
}

#[test]
fn no_relays_can_pass_an_old_reference_off_as_fresh() {
    for corrupt in [1, 2] {
        let mut rig = Rig::new();
        let only_announces = |it: &qm_protocol::Header| {
            it.bulletins.iter().any(|it| matches!(it, qm_protocol::Bulletin::References(it) if it.slot.0 > 2))
                && it.verdicts().next().is_none()
        };
        for relay in 0..corrupt {
            rig.corrupt_relay(
                relay,
                withholding(move |it| matches!(it, ToClient::Certificate(it) if only_announces(&it.header))),
            );
        }
        let alice = rig.alice(Config::default(), None);
        rig.run_to(13, 400);
        assert_eq!(ages(&rig, alice)[10..], [(10, 10), (11, 11), (12, 12), (13, 13)]);
    }
}

#[test]
fn a_trader_that_was_away_when_an_old_reference_was_announced_is_told_of_it_with_its_slot() {
    let mut rig = Rig::new();
    rig.run_to(11, 400);
    let alice = rig.alice(Config { resume: Some(Slot(10)), ..Config::default() }, None);
    rig.run_to(13, 400);
    assert_eq!(ages(&rig, alice), [(10, 10), (11, 11), (12, 12), (13, 13)]);
}

#[test]
fn a_trader_has_a_slots_references_before_that_can_hold_an_order_though_verdicts_are_late_or_withheld() {
    let mut rig = Rig::new();
    rig.has_secrets = true;
    let has_slot_16 =
        |it: &qm_protocol::Bulletin| matches!(it, qm_protocol::Bulletin::References(it) if it.slot.0 == 16);
    for relay in 0..2 {
        let is_withheld =
            move |it: &ToClient| matches!(it, ToClient::Certificate(it) if it.header.bulletins.iter().any(has_slot_16));
        rig.corrupt_relay(relay, withholding(is_withheld));
    }
    let alice = rig.alice(Config::default(), None);
    for (until, is_stalled) in [(8, false), (11, true), (16, false)] {
        rig.backstage().nodes.conduct.stall = is_stalled;
        rig.run_to(until, 0);
    }
    let (mut told, mut held_back, mut free) = (Vec::new(), None, Vec::new());
    for report in &rig.reports[&alice] {
        match *report {
            Report::References(ref announced) => told.push(announced.slot),
            Report::HeldBack(slot, _) => held_back = Some(slot),
            Report::Sent(slot) if held_back != Some(slot) => free.push((slot.0, told.contains(&slot))),
            _ => {}
        }
    }
    assert!(free.iter().all(|&(_, was_told)| was_told), "{free:?}");
    assert!(free.ends_with(&Vec::from_iter((6..16).map(|slot| (slot, true)))), "{free:?}");
}

#[test]
fn a_first_relay_that_withholds_what_a_packet_needs_while_verdicts_are_late_keeps_no_order_out() {
    let is_seal = |it: &ToClient| {
        let is_sealing = |it: &Bulletin| matches!(it, Bulletin::Sealed { slot: Slot(8..), .. });
        matches!(it, ToClient::Certificate(it) if it.header.bulletins.iter().any(is_sealing))
    };
    let is_path =
        |it: &ToClient| matches!(it, ToClient::Openings(it) if it.slot >= Slot(8) && it.subject == Subject::Packets);
    let withheld: [fn(&ToClient) -> bool; 3] = [|_| false, is_seal, is_path];
    for (case, is_withheld) in withheld.into_iter().enumerate() {
        let mut rig = Rig::new();
        rig.has_secrets = true;
        rig.corrupt_relay(0, withholding(is_withheld));
        let alice = rig.alice(sending_early(), None);
        for (until, is_stalled) in [(7, false), (11, true), (14, false)] {
            rig.backstage().nodes.conduct.stall = is_stalled;
            rig.run_to(until, 500);
        }
        let held_back = rig.picked(alice, |it| if let Report::HeldBack(slot, _) = it { Some(slot.0) } else { None });
        assert!(held_back.iter().all(|&slot| slot < 7), "case {case}: {held_back:?}");
        assert_eq!(turns(&rig, alice).is_empty(), case == 0, "case {case}");
    }
}

#[test]
fn seals_that_are_slow_at_both_relays_call_on_neither() {
    for lag_ms in [400, 1300, 2600] {
        let mut rig = Rig::new();
        rig.has_secrets = true;
        let alice = rig.alice(sending_early(), None);
        rig.run_to(8, -500);
        for validator in NODES..NODES + rig.venue.genesis.validators.len() {
            rig.world.set_lag(MachineId(validator), Duration::from_millis(lag_ms));
        }
        rig.run_to(20, 0);
        assert!(waits_ms(&mut rig, alice)[10..].iter().all(|&wait| wait > lag_ms.into()));
        assert!(turns(&rig, alice).is_empty(), "validators are {lag_ms} ms late");
    }
}

/// Nodes that are far away sign for the next slot long after the seal has come.
#[test]
fn a_certified_seal_shows_the_slot_after_next_announced_with_no_later_receipt() {
    let mut rig = Rig::new();
    rig.has_secrets = true;
    (0..2).for_each(|relay| rig.corrupt_relay(relay, withholding(|it| matches!(it, ToClient::Receipts(Slot(9), _)))));
    let alice = rig.alice(sending_early(), None);
    rig.run_to(7, 500);
    rig.backstage().nodes.conduct.stall = true;
    rig.run_to(10, -400);
    let held_back = rig.picked(alice, |it| if let Report::HeldBack(slot, _) = it { Some(slot.0) } else { None });
    assert!(held_back.iter().all(|&slot| slot < 7) && turns(&rig, alice).is_empty(), "{held_back:?}");
}

#[test]
fn a_first_relay_that_withholds_the_paths_of_paused_slots_keeps_no_word_unconfirmed() {
    let is_path =
        |it: &ToClient| matches!(it, ToClient::Openings(it) if it.slot >= Slot(20) && it.subject == Subject::Packets);
    for is_hostile in [false, true] {
        let (zone, hours) = ("UTC0".into(), vec!["Sat 12:00-13:00".into()]);
        let calendar = Some(Calendar { zone, hours, holidays: Vec::new(), closed_every_ms: 8000 });
        let shape = Shape::for_peak(TRADERS + 1, 1, 1, TRADERS).unwrap();
        let mut rig = Rig::paced(Pacing { calendar, outage_seconds: None }, 1, shape, TRADERS, Weather::FAIR);
        rig.has_secrets = true;
        rig.corrupt_relay(0, withholding(move |it| is_hostile && is_path(it)));
        let alice = rig.alice(Config { keeps_words: true, ..Config::default() }, None);
        for slot in 20..40 {
            rig.run_to(slot, 500);
            let sealed =
                rig.picked(alice, |it| if let Report::WordSealed { slot, .. } = it { Some(slot.0) } else { None });
            assert_eq!(sealed.last(), Some(&slot), "the relay is hostile: {is_hostile}");
        }
        assert_eq!(turns(&rig, alice).is_empty(), !is_hostile);
    }
}

#[test]
fn a_relay_that_is_first_back_and_withholds_or_drips_the_backlog_costs_two_slots() {
    let harms: [fn(u64, u64) -> bool; 3] = [|_, _| false, |slot, _| slot >= 3, |slot, now| slot + 26 > 2 * (now - 15)];
    for (case, is_withheld) in harms.into_iter().enumerate() {
        let (mut rig, now) = (Rig::new(), Arc::new(AtomicU64::new(30)));
        let knows = now.clone();
        let is_late = move |slot: Slot| slot.0 >= 3 && is_withheld(slot.0, knows.load(Relaxed));
        rig.corrupt_relay(1, withholding(move |it| matches!(it, ToClient::Nonces(slot, _) if is_late(*slot))));
        let alice = rig.alice(Config::default(), None);
        rig.run_to(2, 400);
        rig.world.set_side(alice, 1);
        rig.run_to(29, 400);
        rig.world.set_side(rig.relays[1], 1);
        while rig.picked(alice, |it| matches!(it, Report::Link(_, true)).then_some(())).len() < 3 {
            rig.run_for(10);
        }
        [alice, rig.relays[1]].into_iter().for_each(|machine| rig.world.set_side(machine, 0));
        let is_level = |rig: &mut Rig, slot| {
            now.store(slot, Relaxed);
            rig.run_to(slot, 400);
            rig.settled(alice).len() as u64 == slot + 1
        };
        let level = (30..40).find(|&slot| is_level(&mut rig, slot));
        assert_eq!(level, Some(if case == 0 { 31 } else { 33 }), "case {case}");
    }
}
