//! No two lives put orders or quotes under one pad, whatever the disk, the clock and the relays do.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use qm_client::{Config, Declined, Report};
use qm_market::{Account, Slot, Status, TraderId};
use qm_protocol::{MemoryDisk, Message, PacketWords, ToRelay, Transaction};
use qm_sim::world::MachineId;

use crate::rig::{MAKER, Rig, Tampering, buy};

const TRADER: Account = Account::Trader(TraderId(0));

/// One life's packets.
type Packets = Arc<Mutex<BTreeMap<Slot, Message>>>;

/// The slot and the first row of a packet.
fn row(message: &Message) -> Option<(Slot, PacketWords)> {
    match message {
        Message::ToRelay(ToRelay::Packets(sent)) => Some((sent[0].slot, sent[0].words[0])),
        Message::ToRelay(ToRelay::Quotes(sent)) => Some((sent[0].slot, sent[0].words[0])),
        _ => None,
    }
}

/// Starts a life with an empty disk, which has the same order or quotes for every slot. The relays drop its packets for
/// any that are in `replayed`.
fn live(rig: &mut Rig, machine: MachineId, account: Account, replayed: &Packets) -> Packets {
    rig.has_secrets = true;
    let secrets = if account == MAKER { rig.keyring.maker(0) } else { rig.keyring.trader(0) };
    let client = rig.client(machine, vec![(account, secrets)], Config::default(), Some(&MemoryDisk::default()));
    let (packets, replayed) = (Packets::default(), replayed.lock().unwrap().clone());
    let seen = packets.clone();
    let watch = move |message: Message| {
        let Some((slot, _)) = row(&message) else { return vec![message] };
        seen.lock().unwrap().insert(slot, message.clone());
        vec![replayed.get(&slot).cloned().unwrap_or(message)]
    };
    rig.world.start(machine, Tampering(client, watch));
    (0..40).filter(|_| account == TRADER).for_each(|slot| rig.order(machine, slot, buy(1)));
    packets
}

fn machine_for(rig: &mut Rig, account: Account) -> MachineId {
    if account == MAKER { rig.lone_maker() } else { rig.machine() }
}

/// Checks that the lives share some slots, and that no two of their packets differ by the little that two orders, or
/// two quotes or none, would.
#[track_caller]
fn assert_random_differences(first: &Packets, second: &Packets) {
    let (first, second) = (first.lock().unwrap(), second.lock().unwrap());
    let pairs = Vec::from_iter(first.iter().filter_map(|(slot, one)| row(one).zip(row(second.get(slot)?))));
    assert!(!pairs.is_empty());
    for ((slot, one), (_, other)) in pairs {
        assert!(one[2].abs_diff(other[2]) > 100, "slot {slot} has two secrets under one pad");
    }
}

/// The slots in which the account's orders or quotes reached the market.
fn served(rig: &Rig, machine: MachineId) -> Vec<u64> {
    let is_served = |settled: &&qm_client::Settled| {
        settled.traders.iter().any(|it| it.outcome.status == Status::Filled)
            || settled.makers.iter().any(|it| it.quotes.is_some())
    };
    rig.settled(machine).into_iter().filter(is_served).map(|settled| settled.slot.0).collect()
}

#[test]
fn a_life_that_follows_one_with_a_fast_clock_and_has_lost_its_disk_shows_nothing_and_soon_trades() {
    for account in [TRADER, MAKER] {
        for (fast_ms, ended_ms) in [(2400, -800), (2400, 200), (3400, -800), (4900, -600), (4900, 0), (4900, 450)] {
            let mut rig = Rig::new();
            let machine = machine_for(&mut rig, account);
            let first = live(&mut rig, machine, account, &Packets::default());
            rig.run_to(5, 0);
            rig.world.set_skew(machine, 1000 * fast_ms);
            rig.run_to(8, ended_ms);
            assert!(served(&rig, machine).contains(&5));
            rig.world.set_skew(machine, 0);
            let second = live(&mut rig, machine, account, &Packets::default());
            rig.run_to(17, 400);
            assert_random_differences(&first, &second);
            assert!(served(&rig, machine).contains(&17), "{:?}", served(&rig, machine));
        }
    }
}

/// A known issue. It sits out the slots that its journal has reserved, and only then begins to be cleared.
#[test]
#[should_panic(expected = "it is served late")]
fn a_life_that_follows_one_with_a_fast_clock_and_has_its_disk_is_served_as_soon_as_any() {
    let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
    rig.has_secrets = true;
    let machine = rig.alice(Config::default(), Some(&disk));
    rig.run_to(5, 0);
    rig.world.set_skew(machine, 3_900_000);
    rig.run_to(8, 0);
    rig.world.set_skew(machine, 0);
    rig.start(machine, rig.traders(0..1), Config::default(), Some(&disk));
    (9..20).for_each(|slot| rig.order(machine, slot, buy(1)));
    rig.run_to(19, 400);
    let first = served(&rig, machine)[0];
    assert!(first <= 13, "it is served late, in slot {first}");
}

/// The second venue is the first over again, which is all that relays can show a life whose clock has been set back.
#[test]
fn a_life_that_is_shown_an_earlier_ones_past_is_never_cleared() {
    for account in [TRADER, MAKER] {
        let mut lives = vec![Packets::default()];
        for later_ms in [0, 1] {
            let mut rig = Rig::new();
            let machine = machine_for(&mut rig, account);
            rig.run_for(later_ms);
            lives.push(live(&mut rig, machine, account, &lives[lives.len() - 1]));
            rig.run_to(12, 400);
            assert!(served(&rig, machine).contains(&12));
            let cleared = rig.picked(machine, |report| matches!(report, Report::Cleared(_)).then_some(()));
            assert_eq!(cleared.len(), usize::from(later_ms == 0));
        }
        assert_random_differences(&lives[1], &lives[2]);
    }
}

/// The validators are in the second venue too. So it is the present, and the relays put a thief's packets in it.
#[test]
fn such_packets_raise_the_alarm_if_the_validators_have_got_no_further() {
    let mut replayed = Packets::default();
    for later_ms in [0, 1] {
        let mut rig = Rig::new();
        let machine = rig.machine();
        rig.run_for(later_ms);
        replayed = live(&mut rig, machine, TRADER, &replayed);
        rig.run_to(12, 400);
        let is_calm = rig.troubles(machine).iter().all(|trouble| trouble.alarm().is_none());
        assert_eq!(is_calm, later_ms == 0);
    }
}

#[test]
fn a_life_is_served_in_the_fifth_slot_after_its_start() {
    for account in [TRADER, MAKER] {
        for ms in [-900, -600, -300, 0] {
            let mut rig = Rig::new();
            let machine = machine_for(&mut rig, account);
            rig.run_to(3, ms);
            live(&mut rig, machine, account, &Packets::default());
            rig.run_to(8, 400);
            assert!(served(&rig, machine).contains(&8), "{:?}", served(&rig, machine));
        }
    }
}

/// Saturated cores keep it from running for a while, at some moment of its start. Its packets then come too late to clear it.
#[test]
fn a_life_that_is_starved_as_it_starts_is_served_late_but_in_the_fifth_slot_after_it_runs_again() {
    for account in [TRADER, MAKER] {
        let mut latest = 0;
        for (after_ms, until) in [0, 300, 800, 1500].into_iter().flat_map(|ms| [4, 5, 11].map(|slot| (ms, slot))) {
            let mut rig = Rig::new();
            let machine = machine_for(&mut rig, account);
            rig.run_to(3, -900);
            live(&mut rig, machine, account, &Packets::default());
            rig.run_for(after_ms);
            rig.world.pause(machine);
            rig.run_to(until, 0);
            rig.world.resume(machine);
            rig.run_to(until + 5, 400);
            let served = served(&rig, machine);
            assert!(served.contains(&(until + 5)), "{account} from {after_ms} ms until slot {until}: {served:?}");
            assert!(rig.troubles(machine).iter().all(|trouble| trouble.alarm().is_none()));
            latest = latest.max(served.into_iter().find(|&slot| slot > 3).unwrap());
        }
        assert!(latest > 3 + 5, "it was never held up");
    }
}

/// A known issue. That was the promise before a start had to wait for its clearance.
#[test]
#[should_panic(expected = "it takes a slot longer")]
fn a_maker_quotes_again_in_the_fourth_slot_after_its_start() {
    for ms in [-900, -600, -300, 0] {
        let mut rig = Rig::new();
        let machine = machine_for(&mut rig, MAKER);
        rig.run_to(3, ms);
        live(&mut rig, machine, MAKER, &Packets::default());
        rig.run_to(8, 400);
        assert!(served(&rig, machine).contains(&7), "it takes a slot longer: {:?}", served(&rig, machine));
    }
}

#[test]
fn a_trader_is_cleared_though_no_slot_has_a_result() {
    let mut rig = Rig::new();
    let machine = rig.machine();
    rig.run_to(1, 400);
    rig.backstage().nodes.conduct.stall = true;
    live(&mut rig, machine, TRADER, &Packets::default());
    rig.run_to(5, 400);
    assert_eq!(rig.picked(machine, |report| matches!(report, Report::Cleared(_)).then_some(())).len(), 1);
}

/// Dates one block three hours ahead.
fn leap(rig: &mut Rig) {
    rig.backstage().warp = Duration::from_hours(3);
    rig.run_for(100);
    rig.backstage().warp = Duration::ZERO;
}

/// Gives the slot that is open afterwards.
fn set_back(rig: &mut Rig) -> u64 {
    rig.backstage().frozen = false;
    rig.run_for(100);
    rig.backstage().pool.push(Transaction::SetBack);
    rig.run_for(100);
    let mut stage = rig.backstage();
    let open = stage.ledger.next_seal();
    let source = qm_client::Feed::new(&rig.venue, rig.keyring.price_source().identity);
    let prices = vec![(qm_market::Asset(0), qm_market::Price(1000))];
    let qm_client::Command::Submit(references) = source.references(open, prices) else { unreachable!() };
    stage.pool.push(*references);
    open.0
}

#[test]
fn a_client_trades_again_soon_after_the_time_is_set_back_whether_or_not_its_clock_was_ahead_too() {
    for skew_us in [0, 3 * 3_600_000_000] {
        let mut rig = Rig::new();
        let machine = rig.machine();
        live(&mut rig, machine, TRADER, &Packets::default());
        rig.run_to(8, 400);
        rig.world.set_skew(machine, skew_us);
        leap(&mut rig);
        rig.run_for(10_000);
        let open = set_back(&mut rig);
        rig.world.set_skew(machine, 0);
        rig.order(machine, open + 6, buy(1));
        rig.run_to(open + 6, 400);
        assert!(served(&rig, machine).contains(&(open + 6)), "{:?}", served(&rig, machine));
        assert!(rig.troubles(machine).iter().all(|trouble| trouble.alarm().is_none()));
        let (settled, latest) = (rig.settled(machine), rig.backstage().ledger.set_back());
        assert_eq!(
            [settled[0].set_back, settled[settled.len() - 1].set_back],
            [Some(Default::default()), Some(latest)]
        );
    }
}

/// The first life's clock agrees with the ledger's, so it would go on to the slots that follow the set-back.
#[test]
fn no_pad_is_used_twice_though_the_ledger_stood_still_for_longer_than_it_skips() {
    let mut rig = Rig::new();
    let machine = rig.machine();
    let first = live(&mut rig, machine, TRADER, &Packets::default());
    rig.run_to(8, 400);
    rig.world.set_skew(machine, 3 * 3_600_000_000);
    leap(&mut rig);
    rig.run_for(1000);
    rig.backstage().frozen = true;
    let again = rig.backstage().ledger.next_seal().0 + 3600;
    rig.run_for(3_590_000);
    (again..again + 15).for_each(|slot| rig.order(machine, slot, buy(1)));
    rig.run_for(30_000);
    rig.world.set_skew(machine, 0);
    let second = live(&mut rig, machine, TRADER, &Packets::default());
    let open = set_back(&mut rig);
    rig.run_to(open + 4, 0);
    (open + 6..open + 12).for_each(|slot| rig.order(machine, slot, buy(1)));
    rig.run_to(open + 11, 400);
    assert!(first.lock().unwrap().keys().all(|slot| !second.lock().unwrap().contains_key(slot)), "they share a pad");
    assert!(served(&rig, machine).contains(&(open + 11)), "{:?}", served(&rig, machine));
}

/// Those of the servers, the crowd, and any later machines up to `last`.
fn set_clocks(rig: &mut Rig, last: MachineId, skew_us: i64) {
    (0..=last.0).for_each(|id| rig.world.set_skew(MachineId(id), skew_us));
}

/// The validators are down for as long as their clocks were ahead, so nothing is set back.
fn trade_after_a_minutes_wait(restarts: bool) {
    let mut rig = Rig::new();
    let machine = rig.machine();
    live(&mut rig, machine, TRADER, &Packets::default());
    rig.run_to(8, 400);
    set_clocks(&mut rig, machine, 60_000_000);
    rig.run_for(7000);
    set_clocks(&mut rig, machine, 0);
    if restarts {
        live(&mut rig, machine, TRADER, &Packets::default());
    }
    rig.run_to(78, 0);
    rig.order(machine, 81, buy(1));
    rig.run_to(81, 400);
    assert!(served(&rig, machine).contains(&81), "it waits as long again");
}

#[test]
fn a_client_trades_as_soon_as_a_leap_has_been_waited_out() {
    trade_after_a_minutes_wait(false);
}

#[test]
fn a_client_that_started_during_the_wait_trades_as_soon_as_a_leap_has_been_waited_out() {
    trade_after_a_minutes_wait(true);
}

/// The servers' clocks are 12 s ahead for a while, and the ledger stands still until that has passed, so it is not set
/// back. The first life's clock stays ahead, and it ends so long into that wait.
fn wait_out_a_leap(began_before: bool, ended_ms: u64) {
    let (mut rig, none) = (Rig::new(), Packets::default());
    let machine = rig.machine();
    let first = began_before.then(|| live(&mut rig, machine, TRADER, &none));
    rig.run_to(8, 400);
    set_clocks(&mut rig, machine, 12_000_000);
    let first = first.unwrap_or_else(|| live(&mut rig, machine, TRADER, &none));
    rig.run_for(7000);
    assert!(served(&rig, machine).contains(&27), "{:?}", served(&rig, machine));
    let crowd = rig.crowd;
    set_clocks(&mut rig, crowd, 0);
    rig.run_for(ended_ms);
    rig.world.set_skew(machine, 0);
    let second = live(&mut rig, machine, TRADER, &none);
    rig.run_to(36, 400);
    assert_random_differences(&first, &second);
    assert!(served(&rig, machine).contains(&36), "{:?}", served(&rig, machine));
}

#[test]
fn no_pad_is_used_twice_after_a_leap_that_is_waited_out() {
    [6000, 9500, 10_500, 11_800].into_iter().for_each(|ended_ms| wait_out_a_leap(true, ended_ms));
}

/// All that this life sees is a venue on time, and then an outage.
#[test]
fn no_pad_is_used_twice_by_a_life_that_began_while_all_the_clocks_were_ahead() {
    wait_out_a_leap(false, 10_500);
}

/// A block is dated four seconds ahead, and so is the first life's clock. The relays keep that date from the second life
/// until it has sent.
fn hide_that_the_ledger_is_ahead() -> (Rig, MachineId, [Packets; 2]) {
    let (mut rig, none) = (Rig::new(), Packets::default());
    let machine = rig.machine();
    let hidden = rig.hide_certificates();
    let first = live(&mut rig, machine, TRADER, &none);
    rig.run_to(8, 300);
    hidden.lock().unwrap().0 = rig.world.now();
    rig.backstage().warp = Duration::from_millis(4300);
    rig.world.set_skew(machine, 3_900_000);
    rig.run_for(100);
    rig.backstage().warp = Duration::ZERO;
    rig.run_to(9, 700);
    hidden.lock().unwrap().1 = true;
    rig.world.set_skew(machine, 0);
    let second = live(&mut rig, machine, TRADER, &none);
    rig.run_to(11, 600);
    hidden.lock().unwrap().1 = false;
    rig.run_to(18, 400);
    (rig, machine, [first, second])
}

#[test]
fn no_pad_is_used_twice_if_the_relays_hide_that_the_ledger_is_ahead() {
    let (rig, machine, [first, second]) = hide_that_the_ledger_is_ahead();
    assert_random_differences(&first, &second);
    assert!(served(&rig, machine).contains(&18), "{:?}", served(&rig, machine));
}

/// A desk takes that for the end of an earlier life's orders, and would call one unfilled that a later slot then fills.
#[test]
fn a_lifes_cover_never_says_that_it_was_cleared_for_a_slot_that_an_earlier_one_has_an_order_in() {
    let (rig, machine, [first, _]) = hide_that_the_ledger_is_ahead();
    let (mut held, mut last_order) = (None, Slot(0));
    let last_sent = *first.lock().unwrap().keys().last().unwrap();
    for report in &rig.reports[&machine] {
        match *report {
            Report::HeldBack(slot, _) => held = Some(slot),
            Report::Sent(slot) if held != Some(slot) => last_order = slot,
            _ => {}
        }
        if matches!(*report, Report::Sent(slot) if slot == last_sent) {
            break;
        }
    }
    let lives = rig.picked(machine, |it| if let Report::Life(life) = it { Some(life) } else { None });
    let later = Vec::from_iter(lives.into_iter().filter(|life| life.began > Slot(8)));
    assert!(!later.is_empty() && later.iter().all(|it| it.cleared_from > last_order), "{later:?}, {last_order}");
}

/// The relays pass on every packet, and keep the ledger's progress from the trader for three slots.
#[test]
fn a_trader_whose_orders_the_relays_have_stopped_does_not_count_towards_the_floor() {
    // One other trader sends, and the floor is two.
    let mut rig = Rig::with(qm_matching::Shape::for_peak(4, 1, 1, 3).unwrap(), 3, qm_sim::world::Weather::FAIR);
    let (machine, is_starved) = (rig.machine(), Arc::new(Mutex::new(false)));
    for relay in 0..2 {
        let is_starved = is_starved.clone();
        rig.corrupt_relay(relay, move |message| {
            let is_kept_back = matches!(message, Message::ToClient(_)) && *is_starved.lock().unwrap();
            Vec::from_iter((!is_kept_back).then_some(message))
        });
    }
    live(&mut rig, machine, TRADER, &Packets::default());
    rig.run_to(8, 400);
    *is_starved.lock().unwrap() = true;
    rig.run_to(11, 400);
    *is_starved.lock().unwrap() = false;
    rig.run_to(16, 400);
    let settled = rig.settled(machine);
    let status = |slot| settled.iter().find(|it| it.slot == Slot(slot)).unwrap().traders[0].outcome.status;
    assert_eq!(status(11), Status::Refused, "it counts towards the floor");
    assert_eq!([8, 15].map(status), [Status::Filled; 2]);
}

#[test]
fn orders_go_while_slots_are_sealed_though_no_result_comes_and_not_while_the_ledger_stands_still() {
    for is_frozen in [false, true] {
        let mut rig = Rig::new();
        let machine = rig.machine();
        live(&mut rig, machine, TRADER, &Packets::default());
        rig.run_to(8, 400);
        rig.reports.clear();
        rig.backstage().frozen = is_frozen;
        rig.backstage().nodes.conduct.stall = true;
        rig.run_to(12, 0);
        let held = rig.picked(machine, |it| if let Report::HeldBack(_, why) = it { Some(*why) } else { None });
        assert_eq!(held, if is_frozen { [11, 12].map(|slot| Declined::Stalled(Slot(slot))).to_vec() } else { vec![] });
    }
}

/// Three nodes that had lost the ledger, and whose clocks were slow, could have signed for a slot that was long sealed.
#[test]
fn a_trader_that_only_receipts_have_cleared_sends_no_order_until_two_slots_after_its_first_result() {
    let mut rig = Rig::new();
    let machine = rig.machine();
    rig.run_to(1, 400);
    rig.backstage().nodes.conduct.stall = true;
    live(&mut rig, machine, TRADER, &Packets::default());
    rig.run_to(12, 400);
    rig.backstage().nodes.conduct.stall = false;
    rig.run_to(20, 400);
    let cleared = rig.picked(machine, |it| if let Report::Cleared(from) = it { Some(from.0) } else { None });
    let first_result = rig.settled(machine).iter().rfind(|it| it.verdict.refusal().is_some()).unwrap().slot.0 + 1;
    assert!(cleared.len() == 2 && cleared[1] >= first_result + 2, "{cleared:?}, {first_result}");
    assert_eq!(served(&rig, machine), Vec::from_iter(cleared[1]..21));
}

#[test]
fn a_lifes_cover_tells_later_lives_when_it_was_cleared_until_a_result_has_shown_that() {
    let mut rig = Rig::new();
    rig.has_secrets = true;
    let machine = rig.alice(Config::default(), None);
    rig.run_to(9, 400);
    let lives = |rig: &Rig| rig.picked(machine, |it| if let Report::Life(life) = it { Some(*life) } else { None });
    let own = lives(&rig);
    let cleared = rig.picked(machine, |it| if let Report::Cleared(from) = it { Some(*from) } else { None });
    assert!(own.len() == 1 && own[0].is_own && [own[0].cleared_from] == cleared[..], "{own:?}");

    rig.reports.clear();
    rig.start(machine, rig.traders(0..1), Config { resume: Some(Slot(0)), ..Config::default() }, None);
    rig.run_to(18, 400);
    let [earlier, later] = lives(&rig)[..] else { panic!("{:?}", lives(&rig)) };
    assert!(earlier == qm_client::Life { is_own: false, ..own[0] } && later.is_own && later.began > Slot(9));
}

#[test]
fn a_makers_word_is_in_all_its_packets_but_the_idle_and_is_read_back_with_any_disk() {
    let mut rig = Rig::new();
    let machine = machine_for(&mut rig, MAKER);
    rig.run_to(2, 0);
    rig.has_secrets = true;
    let config = Config { keeps_words: true, ..Config::default() };
    rig.start(machine, vec![(MAKER, rig.keyring.maker(0))], config.clone(), Some(&MemoryDisk::default()));
    rig.run_to(6, 400);
    rig.say(machine, u32::MAX - 1);
    rig.run_to(8, 400);
    assert!(rig.troubles(machine).is_empty());
    rig.reports.clear();
    rig.start(machine, vec![(MAKER, rig.keyring.maker(0))], Config { resume: Some(Slot(2)), ..config }, None);
    rig.run_to(9, 400);
    let brakes = |it: &qm_client::Settled| it.packets.first().map(|said| said.word.map(|word| word.brakes));
    let mut read =
        Vec::from_iter(rig.settled(machine).into_iter().map(|it| (brakes(it), it.makers[0].quotes.is_some())));
    read.dedup();
    let [first, given] = [0, u32::MAX - 1].map(|brakes| (Some(Some(brakes)), true));
    assert_eq!(read, [first, (None, false), (Some(None), false), given, (None, false)]);
}

/// Has the relays drop a life's packets while a flag is set. They see them all the same.
fn live_beside(rig: &mut Rig, machine: MachineId, account: Account, relay: u16) -> (Packets, Arc<Mutex<bool>>) {
    rig.has_secrets = true;
    let secrets = if account == MAKER { rig.keyring.maker(0) } else { rig.keyring.trader(0) };
    let config = Config { relays: vec![qm_protocol::RelayId(relay)], ..Config::default() };
    let client = rig.client(machine, vec![(account, secrets)], config, Some(&MemoryDisk::default()));
    let (packets, is_dropped) = (Packets::default(), Arc::new(Mutex::new(false)));
    let (seen, drops) = (packets.clone(), is_dropped.clone());
    let watch = move |message: Message| {
        let Some((slot, _)) = row(&message) else { return vec![message] };
        seen.lock().unwrap().insert(slot, message.clone());
        if *drops.lock().unwrap() { Vec::new() } else { vec![message] }
    };
    rig.world.start(machine, Tampering(client, watch));
    (0..40).filter(|_| account == TRADER).for_each(|slot| rig.order(machine, slot, buy(1)));
    (packets, is_dropped)
}

#[test]
fn a_life_that_returns_beside_its_standby_shares_no_pad_with_it_and_trades_once_that_has_stopped() {
    for (account, is_paused) in [(TRADER, true), (TRADER, false), (MAKER, true), (MAKER, false)] {
        let mut rig = Rig::new();
        let (machine, standby) = (machine_for(&mut rig, account), rig.machine());
        let (first, is_dropped) = live_beside(&mut rig, machine, account, 0);
        rig.run_to(6, 400);
        *is_dropped.lock().unwrap() = true;
        if is_paused {
            rig.world.pause(machine);
        }
        let (second, _) = live_beside(&mut rig, standby, account, 1);
        rig.run_to(13, 400);
        rig.world.resume(machine);
        rig.run_to(20, 400);
        assert!(served(&rig, machine).contains(&6) && served(&rig, standby).contains(&20));
        assert_random_differences(&first, &second);
        let is_told = |it: &Report| matches!(it, Report::HeldBack(Slot(20), Declined::Displaced(_)));
        assert!(rig.reports[&machine].iter().any(is_told));

        rig.world.kill(standby);
        *is_dropped.lock().unwrap() = false;
        rig.run_to(23, 400);
        assert!(served(&rig, machine).ends_with(&[20, 23]), "{:?}", served(&rig, machine));
    }
}

/// Receipts still show it that the ledger goes on.
#[test]
fn a_life_from_which_the_relays_hide_its_standby_sends_no_order_beside_it() {
    let mut rig = Rig::new();
    let is_hiding = Arc::new(Mutex::new(false));
    let hides = is_hiding.clone();
    rig.corrupt_relay(0, move |message| {
        let is_certificate = matches!(message, Message::ToClient(qm_protocol::ToClient::Certificate(_)));
        if is_certificate && *hides.lock().unwrap() { Vec::new() } else { vec![message] }
    });
    let (machine, standby) = (rig.machine(), rig.machine());
    let (first, is_dropped) = live_beside(&mut rig, machine, TRADER, 0);
    rig.run_to(6, 400);
    let (second, _) = live_beside(&mut rig, standby, TRADER, 1);
    rig.run_to(7, 400);
    (*is_dropped.lock().unwrap(), *is_hiding.lock().unwrap()) = (true, true);
    rig.run_to(14, 400);
    assert!(served(&rig, machine).contains(&7) && served(&rig, standby).contains(&12));
    assert_random_differences(&first, &second);
}

#[test]
fn two_lives_whose_packets_the_relays_pass_on_in_turn_share_no_pad() {
    for (account, span) in [TRADER, MAKER].into_iter().flat_map(|account| [1, 2, 3, 5].map(|span| (account, span))) {
        let mut rig = Rig::new();
        let machines = [machine_for(&mut rig, account), rig.machine()];
        let lives = [0, 1].map(|nth| live_beside(&mut rig, machines[nth], account, nth as u16));
        for slot in 0..20 {
            (0..).zip(&lives).for_each(|(nth, (_, is_dropped))| *is_dropped.lock().unwrap() = slot / span % 2 == nth);
            rig.run_to(slot, 400);
        }
        assert!(span < 3 || !served(&rig, machines[0]).is_empty());
        assert_random_differences(&lives[0].0, &lives[1].0);
    }
}

/// The relays keep back slot 9's nonces. It gives what the client has said of being behind, and whether this slot's packet is idle.
fn without_an_outcome_until(slot: u64) -> (Vec<bool>, bool) {
    let mut rig = Rig::new();
    let machine = rig.machine();
    for relay in 0..2 {
        rig.corrupt_relay(relay, |message| {
            let is_kept_back = matches!(message, Message::ToClient(qm_protocol::ToClient::Nonces(Slot(9), _)));
            Vec::from_iter((!is_kept_back).then_some(message))
        });
    }
    let packets = live(&mut rig, machine, TRADER, &Packets::default());
    rig.run_to(slot, 400);
    let (_, words) = row(&packets.lock().unwrap()[&Slot(slot)]).unwrap();
    (rig.picked(machine, |it| if let Report::Behind(is) = it { Some(*is) } else { None }), qm_protocol::is_idle(words))
}

/// A daemon whose client is behind takes no order.
#[test]
fn a_trader_that_the_relays_keep_behind_does_not_count_towards_the_floor() {
    assert_eq!(without_an_outcome_until(20), (vec![true], true));
}

/// A known issue. A resting order has no further try until that outcome comes.
#[test]
#[should_panic(expected = "it counts towards the floor")]
fn a_trader_whose_outcome_the_relays_delay_does_not_count_towards_the_floor() {
    assert!(without_an_outcome_until(13).1, "it counts towards the floor");
}
