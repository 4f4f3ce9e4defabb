//! Packets that are late for a relay's last point, and how long the slot waits for them.

use std::ops::Range;

use qm_market::Slot;
use qm_primitives::{NODES, NodeId};
use qm_protocol::Step;
use qm_sim::world::Weather;
use qm_sim::{Harm, Plan, Record, Role};

use crate::{KILL, costs_no_slot, keeps_its_promises};

/// Leads have been learnt by then.
const STRUCK: u64 = 12;
const CLIENTS: [Role; 4] = [Role::Traders(0), Role::Traders(1), Role::Traders(2), Role::Makers];

/// Hops take 10 ms, and these are paused for so many milliseconds from the struck slot's close.
fn pausing(roles: &[Role], ms: Range<i64>) -> Plan {
    let at = |ms| (1000 * STRUCK).saturating_add_signed(ms);
    let weather = Weather { delay_us: 10_000, jitter_us: 1, ..Weather::FAIR };
    Plan { weather, ..Plan::calm(1, STRUCK + 3) }.with(at(ms.start)..at(ms.end), roles.iter().copied(), Harm::Pause)
}

fn packets(record: &Record, slot: u64) -> usize {
    record.slots[&Slot(slot)].packets.count()
}

/// From a slot's close until the last node signed for it.
fn signed_ms(record: &Record, slot: u64) -> i64 {
    let close = record.ledger.schedule().expect("the venue has opened").close(Slot(slot));
    (record.steps[&(Slot(slot), Step::ReceiptSent)].iter().max().expect("a node has signed").0 as i64 - close.0 as i64)
        / 1000
}

#[test]
fn a_stall_of_many_clients_or_of_both_relays_delays_one_slot_loses_no_packet_and_lengthens_no_lead() {
    for roles in [&CLIENTS[..], &[Role::Relay(0), Role::Relay(1)]] {
        let record = costs_no_slot(&pausing(roles, -150..150));
        assert!((STRUCK..STRUCK + 3).all(|slot| packets(&record, slot) == packets(&record, STRUCK - 1)));
        let signed = [STRUCK - 1, STRUCK, STRUCK + 2].map(|slot| signed_ms(&record, slot));
        assert!(signed[0] < -30 && (160..=190).contains(&signed[1]) && signed[2] == signed[0], "{signed:?}");
        let close = record.ledger.schedule().unwrap().close(Slot(STRUCK + 2));
        assert!(
            record.steps[&(Slot(STRUCK + 2), Step::PacketsSent)].iter().all(|&at| close.since(at).as_millis() == 50)
        );
    }
}

/// The first slots' leads are half a slot. With the learnt ones, packets catch only the relays' last point.
#[test]
fn nodes_sign_once_they_have_everybody_but_at_most_100_ms_before_the_close_even_with_a_relay_down() {
    let healthy = Plan { rolls: true, ..pausing(&[], 0..0) };
    for plan in [healthy.clone(), healthy.with(2200..1000 * (STRUCK + 3), [Role::Relay(1)], KILL)] {
        let record = costs_no_slot(&plan);
        assert!((2..=STRUCK).all(|slot| packets(&record, slot) == packets(&record, 1)));
        let signed = [6, STRUCK].map(|slot| signed_ms(&record, slot));
        assert!((-100..=-99).contains(&signed[0]) && (-40..=-39).contains(&signed[1]), "{signed:?}");
    }
}

#[test]
fn rolls_lose_no_packet_that_is_late_and_would_have_been_waited_for() {
    for (roles, ms) in [(&CLIENTS[..1], -150..-35), (&CLIENTS[..], -150..150), (&[Role::Relay(1)][..], -300..150)] {
        let record = costs_no_slot(&Plan { rolls: true, ..pausing(roles, ms) });
        assert!((STRUCK..STRUCK + 3).all(|slot| packets(&record, slot) == packets(&record, STRUCK - 1)), "{roles:?}");
    }
}

#[test]
fn a_few_traders_are_waited_for_but_cannot_hold_a_slot_past_its_close() {
    for (until_ms, lost) in [(-35, 0), (150, 3)] {
        let record = costs_no_slot(&pausing(&CLIENTS[..1], -150..until_ms));
        assert_eq!(packets(&record, STRUCK) + lost, packets(&record, STRUCK - 1));
        assert!(signed_ms(&record, STRUCK) < 0);
    }
}

#[test]
fn a_crowd_that_does_not_come_is_waited_for_once_and_for_under_a_fifth_of_a_second() {
    let record = keeps_its_promises(&pausing(&CLIENTS, -150..1500));
    let signed = [STRUCK, STRUCK + 1].map(|slot| signed_ms(&record, slot));
    assert!((170..=200).contains(&signed[0]) && signed[1] < -30, "{signed:?}");
}

#[test]
fn the_relays_end_overtime_for_all_nodes_at_once_though_one_nodes_time_runs_out_60_ms_sooner() {
    let plan = pausing(&CLIENTS, -600..200).with(
        0..1000 * (STRUCK + 3),
        [Role::Node(NodeId::new(0).unwrap())],
        Harm::Skew(60),
    );
    let record = keeps_its_promises(&plan);
    let signed = &record.steps[&(Slot(STRUCK), Step::ReceiptSent)];
    let spread = signed.iter().max().unwrap().since(*signed.iter().min().unwrap());
    assert!(signed.len() == NODES && spread.as_millis() < 5, "{signed:?}");
}

#[test]
fn a_crowd_that_is_late_in_every_other_slot_whatever_it_is_told_holds_up_only_four() {
    let struck = || (STRUCK..STRUCK + 12).step_by(2);
    let late = |plan: Plan, slot| plan.with(1000 * slot - 600..1000 * slot + 150, CLIENTS, Harm::Pause);
    let record = keeps_its_promises(&struck().fold(Plan { slots: STRUCK + 12, ..pausing(&[], 0..0) }, late));
    let signed = Vec::from_iter(struck().map(|slot| signed_ms(&record, slot)));
    assert!(signed[..4].iter().all(|&ms| ms > 150) && signed[4..].iter().all(|&ms| ms < 0), "{signed:?}");
}

#[test]
fn a_relay_that_stalls_or_dies_holds_no_slot_until_its_close() {
    let killed = pausing(&[], 0..0).with(1000 * STRUCK - 150..1000 * (STRUCK + 2), [Role::Relay(1)], KILL);
    for plan in [pausing(&[Role::Relay(1)], -150..150), killed] {
        let record = costs_no_slot(&plan);
        assert!((STRUCK..STRUCK + 2).all(|slot| packets(&record, slot) == packets(&record, STRUCK - 1)));
        assert!((STRUCK..STRUCK + 2).all(|slot| signed_ms(&record, slot) <= -30));
    }
}
