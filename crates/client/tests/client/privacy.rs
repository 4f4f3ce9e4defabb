//! Nothing that can be seen of a client, on a link or on its disk, depends on its orders.

use std::collections::{BTreeMap, BTreeSet};

use qm_client::Config;
use qm_market::{Lots, Order, Price, Side};
use qm_protocol::MemoryDisk;
use qm_sim::world::{Transmission, Weather};

use crate::rig::{Rig, buy};

/// Every message on every link, and the size of the trader's disk after every slot, through each kind of fault.
fn observe(order: impl Fn(u64) -> Option<Order>) -> (Vec<Transmission>, Vec<usize>) {
    let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
    let config = || Config { send_invalid_orders: true, ..Config::default() };
    let alice = rig.alice(config(), Some(&disk));
    rig.world.tap();
    let mut sizes = Vec::new();
    for slot in 0..22 {
        rig.run_to(slot, -700 + 10 * (slot as i64 % 7));
        order(slot).into_iter().for_each(|order| rig.order(alice, slot, order));
        rig.run_to(slot, -100);
        match slot {
            2 => rig.world.kill(rig.relays[0]),
            3 => rig.start_relay(0, Default::default()),
            4 => rig.world.set_side(alice, 1),
            11 => rig.world.set_side(alice, 0),
            14 => rig.start(alice, rig.traders(0..1), config(), Some(&disk)),
            17 => rig.world.set_weather(Weather { loss: 0.1, ..Weather::FOUL }),
            _ => {}
        }
        sizes.push(disk.used_bytes());
    }
    assert_eq!(rig.answers(alice).is_empty(), order(0).is_none());
    (rig.world.trace().to_vec(), sizes)
}

#[test]
fn the_traffic_and_the_disk_are_the_same_whatever_the_orders_and_their_outcomes() {
    let unfilled = Order { side: Side::Sell, limit: Price(5000), ..buy(99) };
    let mixed = [Some(unfilled), None, Some(Order { size: Lots(0), ..unfilled }), Some(buy(50))];
    let idle = observe(|_| None);
    assert!(idle == observe(|_| Some(buy(1))));
    assert!(idle == observe(|slot| mixed[slot as usize % mixed.len()]));
}

/// The ledger stands still, so nothing but an order wakes the client between its own moments.
#[test]
fn an_order_does_not_bring_forward_the_moment_at_which_a_clock_is_found_right() {
    let observe = |late_ms: i64, has_orders: bool| {
        let mut rig = Rig::new();
        let alice = rig.alice(Config::default(), None);
        rig.run_to(2, -100);
        rig.backstage().nodes.conduct.stall = true;
        rig.run_to(2, late_ms);
        rig.backstage().nodes.conduct.stall = false;
        rig.run_for(300);
        rig.world.set_skew(alice, -3_500_000);
        rig.backstage().frozen = true;
        rig.world.tap();
        for step in 0..40 {
            rig.run_for(100);
            if has_orders {
                rig.order(alice, 10 + step, buy(1));
            }
        }
        rig.world.trace().to_vec()
    };
    // The last certificate's time decides the moment.
    assert_eq!([0, 300, 600].map(|late_ms| observe(late_ms, false) == observe(late_ms, true)), [true; 3]);
}

#[test]
fn a_trader_sends_the_same_bytes_at_the_same_point_of_every_slot() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    (0..8).step_by(3).for_each(|slot| rig.order(alice, slot, buy(1)));
    rig.run_to(0, 0);
    rig.world.tap();
    rig.run_to(8, 0);
    let mut by_time = BTreeMap::<_, Vec<_>>::new();
    for sent in rig.world.trace().iter().filter(|sent| sent.from == alice) {
        by_time.entry(sent.at).or_default().push((sent.to, sent.bytes));
    }
    let schedule = rig.schedule();
    assert!(by_time.keys().copied().eq((1..=8).map(|slot| schedule.send_time(qm_market::Slot(slot)))));
    assert_eq!(BTreeSet::from_iter(by_time.values()).len(), 1);
}

#[test]
fn at_full_size_a_trader_gets_under_400_mb_a_day_from_its_relays_together() {
    const TLS_RECORD_BYTES: usize = 22;
    let shape = qm_matching::Shape::for_peak(40_000, 120, 32, 8).unwrap();
    let mut rig = Rig::listing(32, shape, 3, Weather::FAIR);
    let alice = rig.alice(Config::default(), None);
    rig.run_to(1, -100);
    rig.world.tap();
    rig.run_to(2, -100);
    assert_eq!(rig.proved(alice), [0, 1]);
    let got = rig.world.trace().iter().filter(|sent| sent.to == alice);
    let writes = BTreeSet::from_iter(got.clone().map(|sent| (sent.from, sent.at))).len();
    let bytes = got.clone().map(|sent| 4 + sent.bytes).sum::<usize>() + TLS_RECORD_BYTES * writes;
    println!("{bytes} bytes in {writes} writes: {:?}", Vec::from_iter(got.map(|sent| sent.bytes)));
    assert!(bytes * 86_400 <= 400_000_000);
}

/// What a client that had reached slot 45 exchanges after a start with these records, and the slots that it reports.
fn restart(records_end: u64, opening_ms: u64) -> (Vec<qm_sim::world::Transmission>, Vec<u64>) {
    let (mut rig, disk) = (Rig::new(), qm_protocol::MemoryDisk::default());
    let config = Config { whole_history: true, ..Config::default() };
    let alice = rig.alice(config.clone(), Some(&disk));
    rig.run_to(45, 800);
    rig.world.kill(alice);
    rig.run_for(opening_ms);
    rig.reports.clear();
    rig.world.tap();
    let config = Config { resume: Some(qm_market::Slot(records_end)), ..config };
    let client = rig.client(alice, rig.traders(0..1), config, Some(&disk));
    rig.world.start(alice, client.calling_after(std::time::Duration::from_millis(250 - opening_ms)));
    rig.run_to(50, 400);
    assert!(rig.proved(alice).iter().all(|&slot| slot >= records_end));
    let own = rig.world.trace().iter().filter(|sent| [sent.from, sent.to].contains(&alice));
    (own.copied().collect(), rig.settled(alice).iter().map(|settled| settled.slot.0).collect())
}

#[test]
fn a_restart_shows_neither_where_the_records_end_nor_how_long_they_took_to_open() {
    for [one, other] in [[(45, 0), (39, 0)], [(33, 0), (35, 0)], [(45, 10), (45, 60)]] {
        let [(seen, reported), (seen_too, _)] = [other, one].map(|(end, opening_ms)| restart(end, opening_ms));
        assert!(seen == seen_too, "the relays can tell {one:?} from {other:?}");
        assert_eq!(reported, Vec::from_iter(other.0..=50));
    }
}
