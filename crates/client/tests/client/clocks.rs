//! A wrong clock costs a client the slots for which it is wrong, and a few more.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use qm_client::{Config, Report, Silence};
use qm_market::Status;
use qm_primitives::{MODULUS, Word};
use qm_protocol::{MemoryDisk, Message, ToRelay, read_rows};
use qm_sim::world::MachineId;

use crate::rig::{Rig, Tampering, buy};

const SECOND_US: i64 = 1_000_000;
const HOUR_US: i64 = 3600 * SECOND_US;

/// Trader 0, and every packet that it has sent in any life.
struct Watched {
    machine: MachineId,
    packets: Arc<Mutex<BTreeMap<u64, Vec<[u32; 4]>>>>,
}

impl Watched {
    fn new(rig: &mut Rig) -> Self {
        Self { machine: rig.machine(), packets: Arc::default() }
    }

    fn start(&self, rig: &mut Rig, disk: &MemoryDisk) {
        let config = Config { whole_history: true, ..Config::default() };
        let (packets, client) = (self.packets.clone(), rig.client(self.machine, rig.traders(0..1), config, Some(disk)));
        let watch = move |message: Message| {
            if let Message::ToRelay(ToRelay::Packets(sent)) = &message {
                packets.lock().unwrap().entry(sent[0].slot.0).or_default().push(read_rows(sent[0].words));
            }
            vec![message]
        };
        rig.world.start(self.machine, Tampering(client, watch));
    }

    /// Checks that no pad was used twice or beyond `last`, and that just the packets which went were reported.
    #[track_caller]
    fn assert_sent_once_up_to(&self, rig: &Rig, last: u64) {
        let packets = self.packets.lock().unwrap();
        let sent = Vec::from_iter(packets.iter().flat_map(|(&slot, words)| words.iter().map(move |_| slot)));
        assert!(sent.is_sorted_by(|a, b| a < b) && sent.last() == Some(&last), "{sent:?}");
        assert_eq!(rig.picked(self.machine, |it| if let Report::Sent(slot) = it { Some(slot.0) } else { None }), sent);
    }

    /// Why it is not sending, by the last that it has said.
    fn silence(&self, rig: &Rig) -> Option<Silence> {
        let said = rig.picked(self.machine, |report| match report {
            Report::Sent(_) => Some(None),
            Report::Silent(why) => Some(Some(*why)),
            _ => None,
        });
        said.last().copied().flatten()
    }
}

#[test]
fn a_trader_whose_clock_is_far_off_says_so_sends_nothing_and_trades_again_once_it_is_right() {
    let errors = [HOUR_US, 9000 * HOUR_US, 10 * SECOND_US, -10 * SECOND_US, -HOUR_US];
    // At the first of these moments a packet has been frozen, and has not left.
    for (error_us, ms) in errors.into_iter().flat_map(|error| [(error, -510), (error, 200)]) {
        let mut rig = Rig::new();
        let alice = Watched::new(&mut rig);
        alice.start(&mut rig, &MemoryDisk::default());
        [4, 9].into_iter().for_each(|slot| rig.order(alice.machine, slot, buy(1)));
        rig.run_to(2, ms);
        rig.world.set_skew(alice.machine, error_us);
        rig.run_for(20);
        let why = if error_us > 0 { Silence::ClockAhead } else { Silence::ClockBehind };
        assert_eq!(alice.silence(&rig), Some(why));
        rig.run_to(6, 400);
        alice.assert_sent_once_up_to(&rig, 2);
        rig.assert_settled(alice.machine, 0..7);
        rig.world.set_skew(alice.machine, 0);
        rig.run_to(9, 400);
        alice.assert_sent_once_up_to(&rig, 9);
        assert_eq!(rig.statuses(alice.machine), [(4, Status::Missed), (9, Status::Filled)]);
    }
}

#[test]
fn a_clock_that_was_a_little_fast_costs_the_slots_that_were_sent_early_and_no_more() {
    let mut rig = Rig::new();
    let alice = Watched::new(&mut rig);
    alice.start(&mut rig, &MemoryDisk::default());
    rig.run_to(2, 0);
    rig.world.set_skew(alice.machine, 4 * SECOND_US);
    rig.run_to(4, 0);
    rig.world.set_skew(alice.machine, 0);
    rig.order(alice.machine, 9, buy(1));
    rig.run_to(8, 0);
    assert_eq!(alice.silence(&rig), Some(Silence::ClockSet));
    rig.run_to(9, 400);
    alice.assert_sent_once_up_to(&rig, 9);
    assert_eq!(rig.statuses(alice.machine), [(9, Status::Filled)]);
}

#[test]
fn a_life_whose_clock_is_an_hour_fast_leaves_nothing_that_holds_up_the_next() {
    for (is_fast_from_start, restarts) in [(false, true), (true, true), (true, false)] {
        let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
        let alice = Watched::new(&mut rig);
        rig.run_to(1, 200);
        rig.world.set_skew(alice.machine, if is_fast_from_start { HOUR_US } else { 0 });
        alice.start(&mut rig, &disk);
        rig.run_to(4, 200);
        rig.world.set_skew(alice.machine, HOUR_US);
        rig.run_to(7, 200);
        rig.world.set_skew(alice.machine, 0);
        if restarts {
            alice.start(&mut rig, &disk);
        }
        rig.order(alice.machine, 10, buy(1));
        rig.run_to(10, 400);
        alice.assert_sent_once_up_to(&rig, 10);
        assert_eq!(rig.settled(alice.machine).last().map(|settled| settled.slot.0), Some(10));
        assert_eq!(rig.statuses(alice.machine), [(10, Status::Filled)]);
    }
}

#[test]
fn relays_whose_clocks_were_an_hour_off_serve_the_slot_after_next() {
    for error_us in [HOUR_US, -HOUR_US] {
        let mut rig = Rig::new();
        let alice = rig.alice(Config::default(), None);
        rig.order(alice, 6, buy(1));
        for (slot, skew_us) in [(2, error_us), (4, 0)] {
            rig.run_to(slot, 200);
            rig.relays.into_iter().for_each(|relay| rig.world.set_skew(relay, skew_us));
        }
        rig.run_to(7, -100);
        assert_eq!(rig.statuses(alice), [(6, Status::Filled)]);
        assert_eq!(rig.proved(alice).last(), Some(&6));
    }
}

/// What two packets for slot 7 differ by, if the first is from a life whose clock was fast by too little to be noticed,
/// and which then lost its disk.
fn difference_of_two_lives(first_orders: bool) -> Option<[Word; 4]> {
    let mut rig = Rig::new();
    rig.has_secrets = first_orders;
    let alice = Watched::new(&mut rig);
    alice.start(&mut rig, &MemoryDisk::default());
    rig.run_to(1, 0);
    rig.world.set_skew(alice.machine, 4 * SECOND_US);
    if first_orders {
        rig.order(alice.machine, 7, buy(1));
    }
    rig.run_to(3, 0);
    rig.world.set_skew(alice.machine, 0);
    alice.start(&mut rig, &MemoryDisk::default());
    rig.order(alice.machine, 7, buy(77));
    rig.run_to(7, 400);
    let holds_order = rig.statuses(alice.machine).contains(&(7, Status::Filled));
    let [first, second] = alice.packets.lock().unwrap()[&7][..] else { return None };
    let difference = [0, 1, 2, 3].map(|at| Word::new(second[at]) - Word::new(first[at]));
    let read = rig.venue.matching.decode([Word::new(MODULUS - 1), difference[1], difference[2]]);
    assert!(read != Some(buy(77)), "a relay reads the order");
    assert!([difference[3], -difference[3]].iter().all(|&reach| reach > Word::new(512)), "a relay reads its reach");
    holds_order.then_some(difference)
}

#[test]
fn an_earlier_lifes_cover_under_the_same_pad_does_not_show_an_order() {
    difference_of_two_lives(false);
}

#[test]
fn two_lives_never_put_orders_under_one_pad() {
    assert!(difference_of_two_lives(true).is_none(), "two orders under one pad");
}
