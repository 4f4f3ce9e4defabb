//! A client finds the shortest lead that its path, its clock and its relays allow.

use std::time::Duration;

use qm_client::{Config, Report};
use qm_market::Status;
use qm_protocol::{Message, ToClient};
use qm_sim::world::MachineId;

use crate::rig::{Rig, buy};

fn leads_ms(rig: &Rig, client: MachineId) -> Vec<u128> {
    rig.picked(client, |it| if let Report::Lead(lead) = it { Some(lead.as_millis()) } else { None })
}

fn missed(rig: &Rig, client: MachineId) -> Vec<u64> {
    let settled = rig.settled(client).into_iter();
    settled.filter(|it| it.traders[0].outcome.status == Status::Missed).map(|it| it.slot.0).collect()
}

/// The lead after sixteen slots, in none of which but the first two it may miss a packet.
fn settled_lead_ms(prepare: impl FnOnce(&mut Rig, MachineId)) -> u128 {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    prepare(&mut rig, alice);
    rig.order(alice, 15, buy(1));
    rig.run_to(15, 600);
    assert_eq!(rig.statuses(alice), [(15, Status::Filled)]);
    assert!(missed(&rig, alice).iter().all(|&slot| slot < 2), "{:?}", missed(&rig, alice));
    leads_ms(&rig, alice).pop().unwrap_or(500)
}

fn far(rig: &mut Rig, alice: MachineId) {
    rig.world.set_lag(alice, Duration::from_millis(150));
}

fn claiming(micros: i32) -> impl FnMut(Message) -> Vec<Message> {
    move |message| match message {
        Message::ToClient(ToClient::Margin(slot, _)) => vec![Message::ToClient(ToClient::Margin(slot, micros))],
        other => vec![other],
    }
}

#[test]
fn the_lead_grows_with_a_traders_distance_and_with_a_slow_clock() {
    assert_eq!(settled_lead_ms(|_, _| {}), 65);
    assert_eq!(settled_lead_ms(far), 215);
    assert_eq!(settled_lead_ms(|rig, alice| rig.world.set_skew(alice, -200_000)), 265);
    assert_eq!(settled_lead_ms(|rig, alice| rig.world.set_skew(alice, 200_000)), 60);
}

#[test]
fn a_relay_that_lies_about_margins_makes_no_packet_late_and_no_lead_longer_than_half_a_slot() {
    for (claim, lead_ms) in [(i32::MAX, 215), (i32::MIN, 500)] {
        let prepare = |rig: &mut Rig, alice| {
            far(rig, alice);
            rig.corrupt_relay(0, claiming(claim));
        };
        assert_eq!(settled_lead_ms(prepare), lead_ms);
    }
}

#[test]
fn a_delay_that_sets_in_costs_two_packets_unless_it_is_within_the_slack() {
    for (delay_ms, lost) in [(35, vec![]), (200, vec![13, 14])] {
        let mut rig = Rig::new();
        let alice = rig.alice(Config::default(), None);
        rig.run_to(12, 0);
        rig.world.set_lag(alice, Duration::from_millis(delay_ms));
        rig.run_to(18, 500);
        assert_eq!(missed(&rig, alice), lost);
    }
}

#[test]
fn orders_change_neither_the_lead_nor_anything_else_that_a_trader_sends() {
    let [idle, busy] = [0, 20].map(|orders| {
        let mut rig = Rig::new();
        let alice = rig.alice(Config::default(), None);
        rig.world.tap();
        for slot in 0..20 {
            rig.run_to(slot, -600);
            rig.world.set_lag(alice, Duration::from_millis(slot * 7 % 30));
            (slot < orders).then(|| rig.order(alice, slot, buy(1)));
        }
        assert_eq!(rig.answers(alice).is_empty(), orders == 0);
        (leads_ms(&rig, alice), Vec::from_iter(rig.world.trace().iter().filter(|sent| sent.from == alice).copied()))
    });
    assert!(!idle.0.is_empty() && idle == busy);
}

#[test]
fn a_stall_lengthens_one_slots_lead_and_stalls_that_keep_coming_lengthen_all() {
    for (every, usual_ms) in [(16, 65), (4, 95)] {
        let mut rig = Rig::new();
        let alice = rig.alice(Config::default(), None);
        let leads = Vec::from_iter((0..48).map(|slot| {
            rig.run_to(slot, -600);
            rig.world.set_lag(alice, Duration::from_millis(if slot % every == 3 { 30 } else { 0 }));
            leads_ms(&rig, alice).pop().unwrap_or(500)
        }));
        assert!(leads[16..].iter().filter(|&&lead| lead != usual_ms).count() <= 2, "{leads:?}");
        assert!(missed(&rig, alice).is_empty());
    }
}
