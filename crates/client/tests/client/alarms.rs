//! What a trader notices when all the nodes collude, or another has its keys.

use qm_client::{Config, Report, Trouble};
use qm_market::{Account, Order, Price, Side, Slot, Status, TraderId};
use qm_protocol::MemoryDisk;
use qm_sim::world::MachineId;

use crate::rig::{ASK, Rig, buy};

const ALICE: Account = Account::Trader(TraderId(0));

fn mismatches(rig: &Rig, client: MachineId) -> Vec<u64> {
    rig.picked(client, |report| if let Report::Mismatch(slot, _) = report { Some(slot.0) } else { None })
}

#[test]
fn a_trader_notices_an_order_that_the_nodes_forged_while_it_was_away() {
    let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
    let alice = rig.alice(Config::default(), Some(&disk));
    rig.run_to(1, 400);
    rig.world.kill(alice);
    rig.backstage().nodes.conduct.forged = Some((Slot(4), buy(7)));
    rig.run_to(6, 0);
    rig.start(alice, rig.traders(0..1), Config::default(), Some(&disk));
    rig.run_to(12, 400);
    assert_eq!(rig.statuses(alice), [(4, Status::Filled)]);
    assert_eq!(rig.troubles(alice), [&Trouble::ForeignPacket(Slot(4), ALICE)]);
    assert!(mismatches(&rig, alice) == [4] && !rig.proved(alice).contains(&4));
}

#[test]
fn a_trader_notices_even_cover_that_a_thief_of_its_keys_sent_while_it_was_away() {
    let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
    let alice = rig.alice(Config::default(), Some(&disk));
    rig.run_to(1, 100);
    rig.world.kill(alice);
    let thief = rig.alice(Config::default(), None);
    rig.run_to(4, 0);
    rig.world.kill(thief);
    rig.start(alice, rig.traders(0..1), Config::default(), Some(&disk));
    rig.run_to(8, 400);
    assert_eq!(mismatches(&rig, alice), [4]);
}

#[test]
fn a_traders_own_packets_raise_no_alarm_though_its_journal_is_old_or_lost() {
    for is_old in [true, false] {
        let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
        let config = |resume| Config { resume, send_invalid_orders: true, ..Config::default() };
        let alice = rig.alice(config(None), Some(&disk));
        rig.run_to(0, 400);
        let backup = if is_old { disk.copy() } else { MemoryDisk::default() };
        [(2, buy(5)), (3, buy(0))].into_iter().for_each(|(slot, order)| rig.order(alice, slot, order));
        rig.run_to(4, 100);
        rig.reports.clear();
        rig.start(alice, rig.traders(0..1), config(Some(Slot(1))), Some(&backup));
        rig.run_to(8, 400);
        assert_eq!(rig.statuses(alice), [(2, Status::Filled), (3, Status::Invalid)]);
        assert!(rig.troubles(alice).is_empty() && mismatches(&rig, alice).is_empty());
    }
}

#[test]
fn a_trader_notices_a_fill_one_tick_outside_its_limit_and_takes_one_on_it() {
    let sell = |limit| Order { side: Side::Sell, limit: Price(limit), ..buy(1) };
    let room = buy(1).limit.0 - ASK.0;
    // The bid is 990.
    let cases = [(buy(1), room, false), (buy(1), room + 1, true), (sell(980), 10, false), (sell(980), 11, true)];
    for (order, overcharge, is_outside) in cases {
        let mut rig = Rig::new();
        let alice = rig.alice(Config::default(), None);
        rig.backstage().nodes.conduct.overcharge = overcharge;
        rig.order(alice, 1, order);
        rig.run_to(3, 400);
        assert_eq!(rig.statuses(alice), [(1, Status::Filled)]);
        assert_eq!(rig.troubles(alice).contains(&&Trouble::BeyondLimit(Slot(1), ALICE)), is_outside);
        assert_eq!(rig.proved(alice).contains(&1), !is_outside);
    }
}
