//! What a trader notices when all the nodes collude, or another has its keys.

use qm_client::{Config, Report, Trouble};
use qm_market::{Account, Order, Price, Side, Slot, Status, TraderId};
use qm_protocol::{MemoryDisk, Secrets};
use qm_sim::world::MachineId;

use crate::rig::{ASK, MAKER, Rig, buy};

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

/// The salt does not cover the reach. A buyer with more than its own is turned away, and a seller may sell below its limit.
#[test]
fn a_trader_notices_that_the_nodes_changed_the_reach_of_its_own_order() {
    let order = |side| qm_market::Order { side, limit: qm_market::Price(1000), ..buy(1) };
    for side in qm_market::Side::BOTH {
        let mut rig = Rig::new();
        let alice = rig.alice(Config::default(), Some(&MemoryDisk::default()));
        rig.backstage().nodes.conduct.stretched = Some(Slot(3));
        (2..5).for_each(|slot| rig.order(alice, slot, order(side)));
        rig.run_to(5, 900);
        assert_eq!(rig.troubles(alice), [&Trouble::ForeignPacket(Slot(3), ALICE)]);
        assert!(mismatches(&rig, alice) == [3] && rig.proved(alice).contains(&4));
    }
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

fn keys(rig: &Rig, account: Account) -> Vec<(Account, Secrets)> {
    vec![(account, if account == MAKER { rig.keyring.maker(0) } else { rig.keyring.trader(0) })]
}

/// The first life has a fast clock, and an order or quotes for every slot. The second has its right clock at once, or one
/// that is slow, and a backup or nothing. The ledger stalls as it starts, so it cannot tell how late it is. The third hears
/// of the same slots again.
#[test]
fn no_life_raises_the_alarm_for_what_an_earlier_one_sent_for_the_same_slot() {
    let mut orders_in_its_place = 0;
    let cases = [(ALICE, true), (ALICE, false), (MAKER, true), (MAKER, false)];
    let leads = |case| [crate::rig::sending_early(), Config::default()].map(|first| (case, first));
    for ((account, has_backup), first) in cases.into_iter().flat_map(leads) {
        for (fast_ms, later_ms, ended_ms) in
            [(900, -400, -300), (1400, -400, 400), (1900, 0, -300), (4900, -1900, -300)]
        {
            let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
            let machine = if account == MAKER { rig.lone_maker() } else { rig.machine() };
            rig.has_secrets = true;
            rig.start(machine, keys(&rig, account), first.clone(), Some(&disk));
            (0..20).filter(|_| account == ALICE).for_each(|slot| rig.order(machine, slot, buy(1)));
            rig.run_to(5, 0);
            let disk = if has_backup { disk.copy() } else { MemoryDisk::default() };
            rig.world.set_skew(machine, 1000 * fast_ms);
            rig.run_to(10, -400);
            rig.backstage().frozen = true;
            rig.run_to(10, ended_ms);
            rig.world.set_skew(machine, 1000 * later_ms);
            rig.reports.clear();
            let config = Config { resume: Some(Slot(9)), ..Config::default() };
            rig.start(machine, keys(&rig, account), config.clone(), Some(&disk));
            rig.run_to(11, 500);
            rig.backstage().frozen = false;
            rig.run_to(18, 400);
            let sent = rig.picked(machine, |it| if let Report::Sent(slot) = it { Some(slot.0) } else { None });
            orders_in_its_place += rig.statuses(machine).iter().filter(|(slot, _)| sent.contains(slot)).count();
            rig.start(machine, keys(&rig, account), config, Some(&disk));
            rig.run_to(22, 400);
            let alarms = Vec::from_iter(rig.troubles(machine).into_iter().filter_map(Trouble::alarm));
            assert_eq!(alarms, [], "backup: {has_backup}, clocks: {fast_ms}, {later_ms}, ended: {ended_ms}");
        }
    }
    assert!(orders_in_its_place > 0);
}

/// The thief's clock is fast, so its packets come first, and the owner is never cleared.
#[test]
fn a_thief_who_has_the_journal_too_and_sends_first_in_every_slot_raises_the_alarm_within_eight() {
    let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
    rig.has_secrets = true;
    let thief = rig.alice(Config::default(), Some(&disk));
    rig.world.set_skew(thief, 400_000);
    (0..20).for_each(|slot| rig.order(thief, slot, buy(1)));
    rig.run_to(6, 0);
    let alice = rig.alice(Config::default(), Some(&disk.copy()));
    rig.run_to(19, 400);
    assert!(rig.picked(alice, |it| matches!(it, Report::Cleared(_)).then_some(())).is_empty());
    let first_sent = rig.picked(alice, |it| if let Report::Sent(slot) = it { Some(slot.0) } else { None })[0];
    let alarms = Vec::from_iter(rig.troubles(alice).into_iter().filter_map(Trouble::alarm).map(|(slot, _)| slot.0));
    assert!(alarms[0] <= first_sent + 8 && alarms == Vec::from_iter(alarms[0]..20), "{first_sent}, {alarms:?}");
}

#[test]
fn a_thiefs_order_raises_the_alarm_from_the_first_slot_that_the_owner_is_cleared_for() {
    let mut rig = Rig::new();
    rig.has_secrets = true;
    let alice = rig.alice(Config::default(), Some(&MemoryDisk::default()));
    rig.run_to(1, 400);
    let cleared = rig.picked(alice, |it| if let Report::Cleared(from) = it { Some(*from) } else { None })[0];
    rig.has_secrets = false;
    let thief = rig.alice(Config::default(), None);
    rig.world.set_skew(thief, 400_000);
    rig.order(thief, 4, buy(1));
    rig.run_to(4, 400);
    assert!(cleared <= Slot(4));
    assert!(rig.troubles(alice).contains(&&Trouble::ForeignPacket(Slot(4), ALICE)));
}

#[test]
fn forged_quotes_raise_the_alarm_though_the_makers_journal_is_new() {
    let mut rig = Rig::new();
    let maker = rig.lone_maker();
    rig.has_secrets = true;
    rig.start(maker, keys(&rig, MAKER), Config::default(), Some(&MemoryDisk::default()));
    rig.run_to(1, 400);
    let cleared = rig.picked(maker, |it| if let Report::Cleared(from) = it { Some(from.0) } else { None })[0];
    let forged = Vec::from_iter((cleared..10).map(Slot));
    rig.backstage().nodes.conduct.forged_quotes = forged.clone();
    rig.run_to(11, 400);
    let alarms = Vec::from_iter(rig.troubles(maker).into_iter().filter_map(Trouble::alarm).map(|(slot, _)| slot));
    assert!(cleared <= 4);
    assert_eq!(alarms, forged);
}

/// A known issue. The life in between had the account's keys and not this journal, which is all that a thief has.
#[test]
#[should_panic(expected = "it takes its own packets for a thief's")]
fn a_backup_from_before_a_lost_journal_raises_no_alarm() {
    let (mut rig, backup) = (Rig::new(), MemoryDisk::default());
    let alice = rig.alice(Config::default(), Some(&backup));
    rig.run_to(1, 100);
    rig.start(alice, rig.traders(0..1), Config::default(), Some(&MemoryDisk::default()));
    rig.run_to(5, 0);
    rig.start(alice, rig.traders(0..1), Config::default(), Some(&backup));
    rig.run_to(8, 400);
    assert!(rig.troubles(alice).is_empty(), "it takes its own packets for a thief's");
}

#[test]
fn the_word_of_a_standby_with_another_journal_is_read_too() {
    let (mut rig, disk) = (Rig::new(), qm_protocol::MemoryDisk::default());
    let config = Config { keeps_words: true, ..Config::default() };
    let alice = rig.alice(config.clone(), Some(&disk));
    rig.run_to(10, 0);
    rig.start(alice, rig.traders(0..1), config.clone(), None);
    rig.say(alice, 77);
    rig.run_to(22, 0);
    rig.reports.clear();
    rig.start(alice, rig.traders(0..1), Config { resume: Some(Slot(10)), ..config }, Some(&disk));
    rig.run_to(30, 0);
    assert!(rig.troubles(alice).iter().any(|trouble| trouble.alarm().is_some()));
    let is_the_standbys = |said: &qm_client::Said| said.word.is_some_and(|word| word.brakes == 77);
    assert!(rig.settled(alice).iter().any(|settled| settled.packets.iter().any(is_the_standbys)));
}
