//! How often a relay writes to a link, and when.

use std::collections::{BTreeMap, BTreeSet};

use qm_client::{Config, Report};
use qm_matching::Shape;
use qm_primitives::Time;
use qm_sim::world::{MachineId, Weather};

use crate::rig::{Rig, buy};

#[test]
fn in_a_healthy_slot_a_trader_is_written_to_three_times_by_its_first_relay_and_once_by_the_other() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    rig.run_to(11, -10);
    rig.world.tap();
    rig.run_to(15, -10);
    let writes = rig.relays.map(|relay| {
        let sent = rig.world.trace().iter().filter(|sent| (sent.from, sent.to) == (relay, alice));
        BTreeSet::from_iter(sent.map(|sent| sent.at)).len()
    });
    assert_eq!(writes, [3 * 4, 4]);
}

const LINKS: u32 = 130;

/// The links of trader 0 and of the traders from 20 up, which call the relays in the reverse order. The crowd has some in between.
fn many_links() -> (Rig, Vec<(u32, MachineId)>) {
    let mut rig = Rig::with(Shape::for_peak(LINKS + 20, 1, 1, 8).unwrap(), LINKS + 20, Weather::FAIR);
    let links = Vec::from_iter((20..LINKS + 19).rev().chain([0]).map(|account| {
        let machine = rig.machine();
        rig.start(machine, rig.traders(account..account + 1), Config::default(), None);
        (account, machine)
    }));
    (rig, links)
}

/// When the first relay has written to each link since the tap, by account.
fn writes(rig: &Rig, links: &[(u32, MachineId)]) -> BTreeMap<u32, BTreeSet<Time>> {
    let to = |link| rig.world.trace().iter().filter(move |sent| (sent.from, sent.to) == (rig.relays[0], link));
    links.iter().map(|&(account, link)| (account, to(link).map(|sent| sent.at).collect())).collect()
}

#[test]
fn many_links_are_written_to_in_waves_by_their_accounts_and_twice_a_slot_at_most_whoever_has_orders() {
    let observe = |has_orders: bool| {
        let (mut rig, links) = many_links();
        let alice = links[links.len() - 1].1;
        (0..4).filter(|_| has_orders).for_each(|slot| rig.order(alice, slot, buy(1)));
        rig.run_to(3, -10);
        rig.world.tap();
        rig.run_to(4, -10);
        for &(_, link) in &links {
            let placed = rig.picked(link, |it| if let Report::Placed(slot, _) = it { Some(slot.0) } else { None });
            assert_eq!((placed, rig.proved(link)), (vec![0, 1, 2, 3], vec![0, 1, 2]));
            rig.assert_settled(link, 0..4);
        }
        writes(&rig, &links)
    };
    let idle = observe(false);
    assert!(idle.values().all(|times| times.len() <= 2), "{idle:?}");
    let waves = Vec::from_iter((32..48).map(|account| idle[&account].first()));
    assert!(waves.is_sorted() && waves[0] < waves[1] && idle[&32] == idle[&48], "{idle:?}");
    assert_eq!(idle, observe(true));
}
