//! A client whose path is narrow, lossy or stalled, and what a hostile relay can make of that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use qm_client::Config;
use qm_market::{Slot, Status};
use qm_primitives::Time;
use qm_protocol::{Action, CATCH_UP_SLOTS, Core, Event, Mark, Message, Peer, Subject, ToClient, ToRelay};
use qm_sim::world::{MachineId, Transmission};

use crate::rig::{Rig, Tampering, buy, sending_early};
use crate::standby::{MOST_EXTRA_MS, turns, waits_ms};

/// The bytes that a client is sent in a slot, on average, from now until just before one closes.
fn bytes_a_slot(rig: &mut Rig, client: MachineId, until: u64) -> u64 {
    let (from, start) = (rig.schedule().open_slot(rig.world.now()).0, rig.world.trace().len());
    rig.run_to(until, -10);
    let sent = rig.world.trace()[start..].iter().filter(|sent| sent.to == client);
    sent.map(|sent| sent.bytes as u64).sum::<u64>() / (until - from)
}

/// Runs to slot 10, and gives a client's usual bytes in a slot.
fn usual_bytes(rig: &mut Rig, client: MachineId) -> u64 {
    rig.run_to(6, -10);
    rig.world.tap();
    bytes_a_slot(rig, client, 10)
}

/// By this slot the queue that [`choke`] leaves has gone, if nothing is added to it: it shortens by a third of each slot.
const LEVEL: u64 = 16 + 3 * 12 + 2;

/// What is sent in slots 12 to 15 takes four slots each to pass, which leaves a queue of twelve. The path then has half as
/// much room again as it needs.
fn choke(rig: &mut Rig, client: MachineId, usual: u64) {
    rig.run_to(12, -10);
    rig.world.set_width(client, usual / 4);
    rig.run_to(16, -10);
    rig.world.set_width(client, usual * 3 / 2);
}

/// Has a relay withhold a subject's paths while the flag is set.
fn withholding(rig: &mut Rig, relay: usize, subject: Subject) -> Arc<AtomicBool> {
    let withholds = Arc::new(AtomicBool::new(false));
    let told = withholds.clone();
    rig.corrupt_relay(relay, move |message| match message {
        Message::ToClient(ToClient::Openings(it)) if it.subject == subject && told.load(Relaxed) => vec![],
        other => vec![other],
    });
    withholds
}

/// How often a client of one account has been sent paths: by slot, subject and relay.
type Counts = BTreeMap<(u64, Subject, usize), u32>;

fn counting(rig: &mut Rig) -> Arc<Mutex<Counts>> {
    let sent = Arc::new(Mutex::new(BTreeMap::new()));
    for relay in 0..2 {
        let sent = sent.clone();
        rig.corrupt_relay(relay, move |message| {
            if let Message::ToClient(ToClient::Openings(it)) = &message
                && it.accounts.len() == 1
            {
                *sent.lock().unwrap().entry((it.slot.0, it.subject, relay)).or_default() += 1;
            }
            vec![message]
        });
    }
    sent
}

/// What a relay sends after a slot's receipts is lost, and TCP sends it again.
fn lose_a_tail(rig: &mut Rig, relay: usize, slot: u64) {
    rig.run_to(slot, 45);
    rig.world.set_lag(rig.relays[relay], Duration::from_millis(300));
    rig.run_to(slot, 300);
    rig.world.set_lag(rig.relays[relay], Duration::ZERO);
}

#[test]
fn a_trader_that_falls_behind_on_a_narrow_path_is_sent_nothing_twice_and_comes_level() {
    let mut rig = Rig::new();
    let (sent, alice) = (counting(&mut rig), rig.alice(Config::default(), None));
    let usual = usual_bytes(&mut rig, alice);
    choke(&mut rig, alice, usual);
    rig.run_to(LEVEL, -10);
    rig.order(alice, LEVEL + 1, buy(1));
    let bytes = bytes_a_slot(&mut rig, alice, 80);
    let waits = waits_ms(&mut rig, alice);
    assert!(waits[16] > 12_000 && waits[LEVEL as usize..].iter().all(|&wait| wait < 1000), "{waits:?}");
    assert!(bytes <= usual * 21 / 20, "{bytes} bytes a slot, and usually {usual}");
    assert_eq!(Vec::from_iter(sent.lock().unwrap().iter().filter(|(_, times)| **times > 1)), []);
    rig.assert_settled(alice, 0..80);
    assert_eq!(rig.statuses(alice), [(LEVEL + 1, Status::Filled)]);
}

#[test]
fn a_trader_that_is_far_behind_on_a_narrow_path_is_sent_no_slot_that_it_has_no_room_for_and_comes_level() {
    let mut rig = Rig::new();
    let (sent, alice) = (counting(&mut rig), rig.alice(Config::default(), None));
    let usual = usual_bytes(&mut rig, alice);
    rig.world.kill(alice);
    rig.run_to(32, -10);
    rig.reports.clear();
    sent.lock().unwrap().clear();
    rig.world.set_width(alice, usual * 3 / 2);
    rig.start(alice, rig.traders(0..1), Config { resume: Some(Slot(10)), ..Config::default() }, None);
    // As it starts, both relays send it a window and more. So it is some 50 slots behind, and gains over a quarter in each.
    for slot in 33..220 {
        rig.run_to(slot, -10);
        let room = 10 + rig.settled(alice).len() as u64 + CATCH_UP_SLOTS;
        assert!(sent.lock().unwrap().keys().all(|&(slot, subject, _)| slot < room || subject == Subject::Packets));
    }
    let (bytes, waits) = (bytes_a_slot(&mut rig, alice, 230), waits_ms(&mut rig, alice));
    assert!(waits[210..].iter().all(|&wait| wait < 1000) && bytes <= usual * 21 / 20, "{waits:?} {bytes} {usual}");
    rig.assert_settled(alice, 10..230);
    assert!(rig.proved(alice).len() >= 218);
}

#[test]
fn a_maker_whose_path_has_no_room_for_both_relays_keeps_up_with_one() {
    let mut rig = Rig::new();
    let maker = rig.lone_maker();
    let both = usual_bytes(&mut rig, maker);
    rig.world.set_width(maker, both * 5 / 6);
    rig.run_to(60, -10);
    let waits = waits_ms(&mut rig, maker);
    assert!(waits.len() >= 58 && waits.iter().all(|&wait| wait < 2000), "{waits:?}");
}

#[test]
fn a_lost_tail_costs_a_part_of_one_slots_bytes_and_nothing_afterwards() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    let (usual, start) = (usual_bytes(&mut rig, alice), rig.world.trace().len());
    // Each loss is on the link that serves by then.
    (0..10).for_each(|nth| lose_a_tail(&mut rig, nth % 2, 10 + 2 * nth as u64));
    rig.run_to(30, -10);
    let during: usize = rig.world.trace()[start..].iter().filter(|it| it.to == alice).map(|it| it.bytes).sum();
    let after = bytes_a_slot(&mut rig, alice, 40);
    assert_eq!(turns(&rig, alice), [true, false].repeat(10));
    assert!(during as u64 <= usual * (20 + 10 * 3 / 4) && after <= usual * 21 / 20, "{usual} {during} {after}");
    rig.assert_settled(alice, 0..40);
}

#[test]
fn a_relay_that_was_late_gets_its_traders_back_and_delays_no_slot_by_that() {
    let mut rig = Rig::new();
    let (sent, alice) = (counting(&mut rig), rig.alice(Config::default(), None));
    lose_a_tail(&mut rig, 0, 10);
    rig.run_to(150, -10);
    let (waits, sent) = (waits_ms(&mut rig, alice), sent.lock().unwrap());
    let servers = |slot| Vec::from_iter((0..2).filter(|&relay| sent.contains_key(&(slot, Subject::Outcomes, relay))));
    assert_eq!([9, 11, 130, 149].map(servers), [[0], [1], [1], [0]]);
    assert!(waits[11..].iter().max().unwrap() - waits.iter().min().unwrap() < 60, "{waits:?}");
}

#[test]
fn on_a_narrow_path_a_first_relay_that_withholds_is_left_for_the_other() {
    // Fingerprints are not worth a change of relays, so their certificates go on coming from both.
    let cases = [(Subject::Outcomes, 40, 80), (Subject::Outcomes, LEVEL, 80), (Subject::Fingerprints, 40, 100)];
    for (subject, from, level) in cases {
        let mut rig = Rig::new();
        let (withholds, alice) = (withholding(&mut rig, 0, subject), rig.alice(Config::default(), None));
        let usual = usual_bytes(&mut rig, alice);
        choke(&mut rig, alice, usual);
        rig.run_to(from, -10);
        withholds.store(true, Relaxed);
        rig.run_to(140, -10);
        let waits = waits_ms(&mut rig, alice);
        assert!(waits[level..].iter().all(|&wait| wait < 1000) && rig.proved(alice).len() > 125, "{waits:?}");
        rig.assert_settled(alice, 0..140);
    }
}

#[test]
fn in_the_slot_after_a_stall_of_both_links_a_relay_that_withholds_gains_no_time() {
    for (hostile, is_called) in [(0, false), (0, true), (1, true)] {
        let mut rig = Rig::new();
        let (withholds, alice) =
            (withholding(&mut rig, hostile, Subject::Outcomes), rig.alice(Config::default(), None));
        if is_called {
            rig.run_to(9, -500);
            rig.world.set_cut(alice, rig.relays[0], true);
            rig.run_to(9, 500);
            rig.world.set_cut(alice, rig.relays[0], false);
        }
        rig.run_to(14, -10);
        rig.world.pause(alice);
        rig.run_to(16, 700);
        rig.world.resume(alice);
        rig.run_to(17, -10);
        withholds.store(true, Relaxed);
        rig.run_to(40, -10);
        let waits = waits_ms(&mut rig, alice);
        let usual = waits[..9].iter().max().unwrap();
        let late = Vec::from_iter(waits[17..].iter().filter(|&&wait| wait > usual + 5));
        assert!(waits[14] > 2000 && late.iter().all(|&&wait| wait <= usual + MOST_EXTRA_MS), "{waits:?}");
        // It still sends the nonces, and so seems to keep up.
        assert!(late.len() <= 3, "{waits:?}");
    }
}

#[test]
fn a_relay_that_feigns_a_slow_link_is_given_no_more_time_and_cannot_become_first() {
    for hostile in 0..2 {
        let (mut rig, is_alone) = (Rig::new(), Arc::new(AtomicBool::new(true)));
        let knows = is_alone.clone();
        rig.corrupt_relay(hostile, move |message| {
            let Message::ToClient(message) = message else { return vec![message] };
            let false_one = match message {
                ToClient::Mark(mark) => Some(ToClient::Mark(Mark(mark.0 / 2))),
                ToClient::Offer(_) => Some(ToClient::Offer(Slot(u64::MAX))),
                ToClient::Openings(it) if it.subject == Subject::Outcomes && knows.load(Relaxed) => None,
                other => Some(other),
            };
            Vec::from_iter(false_one.map(Message::ToClient))
        });
        let alice = rig.alice(Config::default(), None);
        for slot in 0..40 {
            rig.run_to(slot, -10);
            is_alone.store(turns(&rig, alice).last() != Some(&true), Relaxed);
        }
        let waits = waits_ms(&mut rig, alice);
        let usual = waits.iter().min().unwrap() + 60;
        let late = Vec::from_iter(waits.iter().filter(|&&wait| wait > usual));
        assert!(late.len() == 1 - hostile && late.iter().all(|&&wait| wait <= usual + MOST_EXTRA_MS), "{waits:?}");
        rig.assert_settled(alice, 0..39);
    }
}

#[test]
fn what_a_relay_earns_by_being_late_does_not_slow_the_call_on_another() {
    let (mut rig, withholds) = (Rig::new(), Arc::new(AtomicBool::new(false)));
    let (told, mut marks) = (withholds.clone(), 0);
    rig.corrupt_relay(1, move |message| {
        let Message::ToClient(message) = message else { return vec![message] };
        let far = ToClient::Offer(Slot(u64::MAX));
        // It is prompt for long enough to be called on, and then very late.
        marks += u32::from(matches!(message, ToClient::Mark(_)));
        let false_ones = match message {
            ToClient::Mark(_) if marks > 4 && marks % 3 > 0 => vec![far, ToClient::Mark(Mark(1))],
            ToClient::Nonces(..) if told.load(Relaxed) => vec![],
            other @ ToClient::Mark(_) => vec![other, far],
            other => vec![other],
        };
        Vec::from_iter(false_ones.into_iter().map(Message::ToClient))
    });
    let alice = rig.alice(Config::default(), None);
    rig.run_to(20, -500);
    rig.world.kill(rig.relays[0]);
    rig.run_to(24, 200);
    rig.start_relay(0, Default::default());
    rig.run_to(27, -10);
    withholds.store(true, Relaxed);
    rig.run_to(40, -10);
    let waits = waits_ms(&mut rig, alice);
    assert!(turns(&rig, alice).len() > 3, "{:?}", turns(&rig, alice));
    assert!(waits.len() == 40 && waits[27..].iter().all(|&wait| wait <= waits[5] + MOST_EXTRA_MS), "{waits:?}");
}

#[test]
fn the_traffic_on_a_narrow_or_lossy_path_is_the_same_with_orders_and_without() {
    let observe = |has_orders: bool| -> Vec<Transmission> {
        let mut rig = Rig::new();
        let alice = rig.alice(Config::default(), None);
        let usual = usual_bytes(&mut rig, alice);
        (11..40).filter(|_| has_orders).for_each(|slot| rig.order(alice, slot, buy(1)));
        (10..12).for_each(|slot| lose_a_tail(&mut rig, slot as usize % 2, slot));
        choke(&mut rig, alice, usual);
        rig.run_to(45, -10);
        assert_eq!(rig.answers(alice).is_empty(), !has_orders);
        rig.world.trace().to_vec()
    };
    assert!(observe(true) == observe(false));
}

/// A relay that wants to know when the client's thread ran sends marks all round the freeze, just as orders come.
#[test]
fn positions_are_the_same_with_orders_and_without_and_name_one_of_a_slots_first_four_marks() {
    let observe = |has_orders: bool| {
        let (mut rig, positions) = (Rig::new(), Arc::new(Mutex::new(Vec::new())));
        let (alice, seen) = (rig.machine(), positions.clone());
        let client = rig.client(alice, rig.traders(0..1), sending_early(), None);
        let note = move |message: Message| {
            if let Message::ToRelay(ToRelay::Position(position)) = &message {
                seen.lock().unwrap().push(position.clone());
            }
            vec![message]
        };
        rig.world.start(alice, Tampering(client, note));
        rig.world.start(rig.relays[1], Probe(BTreeSet::new(), 0));
        for slot in 1..12 {
            // The freeze is 520 ms before the close. The first mark comes from 5 ms before it to 5 ms after.
            for step in -10..10 {
                rig.run_to(slot, -520 + step);
                if step >= slot as i64 - 7 {
                    rig.world.tell(rig.relays[1], (), Duration::ZERO);
                }
                if has_orders && step == -1 {
                    rig.order(alice, slot, buy(1));
                }
            }
        }
        assert_eq!(rig.answers(alice).is_empty(), !has_orders);
        positions.lock().unwrap().clone()
    };
    let idle = observe(false);
    assert!(idle == observe(true));
    // Sixteen marks went round the first freeze, of which at least the last nine were read after it.
    let read = Vec::from_iter(idle.iter().map(|it| it.read.0).filter(|&read| 0 < read && read < 1000));
    assert!(read.len() >= 10 && read[0] <= 4 && read[1] <= 7 + 4, "{read:?}");
}

/// A relay that sends its guests the next mark whenever it is told to, and nothing else.
struct Probe(BTreeSet<Peer>, u64);

impl Core for Probe {
    type Note = ();

    fn handle(&mut self, _: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
        match event {
            Event::Connected { peer, .. } => _ = self.0.insert(peer),
            Event::Note(()) => {
                self.1 += 1;
                let mark = Message::ToClient(ToClient::Mark(Mark(self.1)));
                out.push(Action::Send(Vec::from_iter(self.0.clone()), mark));
            }
            _ => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}
