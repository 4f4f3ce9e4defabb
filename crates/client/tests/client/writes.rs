//! How often a relay writes to a link, and when.

use std::collections::{BTreeMap, BTreeSet};

use qm_client::Config;
use qm_matching::Shape;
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

#[test]
fn many_links_get_their_fingerprints_in_the_order_of_their_accounts_whoever_has_orders() {
    const LINKS: u32 = 130;
    let observe = |has_orders: bool| {
        let mut rig = Rig::with(Shape::for_peak(LINKS + 20, 1, 1, 8).unwrap(), LINKS + 20, Weather::FAIR);
        // The crowd has the accounts in between.
        let accounts = (20..LINKS + 19).rev().chain([0]);
        let links = Vec::from_iter(accounts.map(|account| {
            let machine = rig.machine();
            rig.start(machine, rig.traders(account..account + 1), Config::default(), None);
            machine
        }));
        (0..3).filter(|_| has_orders).for_each(|slot| rig.order(links[links.len() - 1], slot, buy(1)));
        rig.run_to(2, -300);
        rig.world.tap();
        rig.run_to(2, -100);
        assert!(links.iter().all(|&link| rig.proved(link) == [0, 1]));
        let sent = rig.world.trace().iter().filter(|sent| sent.from == rig.relays[0]);
        let times = BTreeMap::<MachineId, _>::from_iter(sent.map(|sent| (sent.to, sent.at)));
        Vec::from_iter(links.iter().rev().map(|link| times[link]))
    };
    let idle = observe(false);
    assert!(idle.is_sorted() && BTreeSet::from_iter(&idle).len() == 3, "{idle:?}");
    assert_eq!(idle, observe(true));
}
