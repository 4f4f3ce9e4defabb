//! A life whose clock is slow, and to which both relays replay what they told an earlier one.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use qm_client::{Client, Config, Note, Report, Silence, Trouble};
use qm_market::{Account, Slot, Status, TraderId};
use qm_primitives::{ClockStep, Time};
use qm_protocol::{Action, Core, Event, MemoryDisk, Message, Peer};
use qm_sim::world::MachineId;

use crate::rig::{MAKER, Rig, buy};

const ALICE: Account = Account::Trader(TraderId(0));

/// What the relays have told a client, and when by its clock.
#[derive(Default)]
struct Tape {
    told: VecDeque<(Time, Peer, Message)>,
    /// It is played in place of what they say now.
    is_playing: bool,
    hides_validators: bool,
    /// What a machine that has been suspended is told first.
    step: Option<ClockStep>,
}

struct Taped(Client, Arc<Mutex<Tape>>);

impl Core for Taped {
    type Note = Note;

    fn handle(&mut self, now: Time, mut event: Event<Note>, out: &mut Vec<Action<Note>>) {
        let tape = &mut *self.1.lock().unwrap();
        if let Some(step) = tape.step.take() {
            self.0.handle(now, Event::ClockSet(step), out);
        }
        match &event {
            Event::Message(Peer::Validator(_), _) if tape.hides_validators => return,
            Event::Message(Peer::Relay(_), _) if tape.is_playing => return,
            Event::Message(relay @ Peer::Relay(_), message) => tape.told.push_back((now, *relay, message.clone())),
            Event::Tick if tape.is_playing => {
                if let Some((_, relay, message)) = tape.told.pop_front_if(|(at, ..)| *at <= now) {
                    event = Event::Message(relay, message);
                }
            }
            _ => {}
        }
        self.0.handle(now, event, out);
    }

    fn wake_at(&self) -> Option<Time> {
        let tape = self.1.lock().unwrap();
        tape.told.front().filter(|_| tape.is_playing).map(|(at, ..)| *at).into_iter().chain(self.0.wake_at()).min()
    }
}

/// A life has an order or quotes for every slot up to 20. The next has just started, with its clock set back to the first's
/// start, and with an empty disk or a backup from then.
fn replay(account: Account, has_backup: bool) -> (Rig, MachineId, Arc<Mutex<Tape>>) {
    let (mut rig, disk, tape) = (Rig::new(), MemoryDisk::default(), Arc::<Mutex<Tape>>::default());
    let machine = if account == MAKER { rig.lone_maker() } else { rig.machine() };
    rig.has_secrets = true;
    let start = |rig: &mut Rig, disk: &MemoryDisk| {
        let secrets = if account == MAKER { rig.keyring.maker(0) } else { rig.keyring.trader(0) };
        let client = rig.client(machine, vec![(account, secrets)], Config::default(), Some(disk));
        rig.world.start(machine, Taped(client, tape.clone()));
    };
    rig.run_to(0, -1900);
    let began = rig.world.now();
    start(&mut rig, &disk);
    (0..40).filter(|_| account == ALICE).for_each(|slot| rig.order(machine, slot, buy(1)));
    rig.run_to(0, 400);
    let disk = if has_backup { disk.copy() } else { MemoryDisk::default() };
    rig.run_to(20, 100);
    assert!(is_served(&rig, machine, 19));
    tape.lock().unwrap().is_playing = true;
    rig.world.set_skew(machine, -(rig.world.now().since(began).as_micros() as i64));
    rig.reports.clear();
    start(&mut rig, &disk);
    (rig, machine, tape)
}

fn is_served(rig: &Rig, machine: MachineId, slot: u64) -> bool {
    rig.settled(machine).into_iter().filter(|settled| settled.slot.0 == slot).any(|settled| {
        settled.traders.iter().any(|it| it.outcome.status == Status::Filled)
            || settled.makers.iter().any(|it| it.quotes.is_some())
    })
}

fn alarms(rig: &Rig, machine: MachineId) -> Vec<u64> {
    rig.troubles(machine).into_iter().filter_map(Trouble::alarm).map(|(slot, _)| slot.0).collect()
}

/// Puts the clock and the relays right, and checks that the life has read all the first's slots calmly, and then trades.
#[track_caller]
fn assert_recovers(mut rig: Rig, machine: MachineId, tape: &Mutex<Tape>, account: Account) {
    tape.lock().unwrap().is_playing = false;
    rig.world.set_skew(machine, 0);
    (account == ALICE).then(|| rig.order(machine, 55, buy(1)));
    rig.run_to(55, 400);
    assert_eq!(alarms(&rig, machine), [0; 0], "it takes an earlier life's packets for a thief's");
    assert!(is_served(&rig, machine, 19) && is_served(&rig, machine, 55));
}

/// The relays replay at the old pace, or keep back all the results until slot 13's and then send them at once.
#[test]
fn a_life_that_is_shown_an_earlier_ones_past_raises_no_alarm() {
    for (account, has_backup) in [(ALICE, false), (ALICE, true), (MAKER, false), (MAKER, true)] {
        for is_bunched in [false, true] {
            let (mut rig, machine, tape) = replay(account, has_backup);
            let [from, until] = [0, 13].map(|slot| rig.schedule().close(Slot(slot)));
            let bunch = |(at, ..): &mut (Time, _, _)| *at = if *at < from { *at } else { until.max(*at) };
            tape.lock().unwrap().told.iter_mut().filter(|_| is_bunched).for_each(bunch);
            rig.run_to(42, 0);
            assert_eq!(alarms(&rig, machine), [0; 0], "it takes an earlier life's packets for a thief's");
            assert!(is_served(&rig, machine, 12), "{account}, {has_backup}, {is_bunched}");
            let is_warned = |report| matches!(report, &Report::Silent(Silence::ClockBehind)).then_some(());
            assert!(!rig.picked(machine, is_warned).is_empty());
            assert_recovers(rig, machine, &tape, account);
        }
    }
}

/// A known issue. It hears just what the owner does whose machine was suspended while a thief had its keys.
#[test]
#[should_panic(expected = "it takes an earlier life's packets for a thief's")]
fn a_replayed_past_raises_no_alarm_in_a_life_whose_clock_is_put_right_after_it_has_begun_to_send() {
    let (mut rig, machine, tape) = replay(ALICE, false);
    tape.lock().unwrap().hides_validators = true;
    rig.run_to(25, 0);
    assert!(!rig.picked(machine, |it| matches!(it, Report::Sent(_)).then_some(())).is_empty());
    assert_recovers(rig, machine, &tape, ALICE);
}

/// A known issue. It hears just what the owner does whose thief sends first, and keeps the validators out of reach.
#[test]
#[should_panic(expected = "it takes an earlier life's packets for a thief's")]
fn a_replayed_past_raises_no_alarm_in_a_life_that_can_reach_no_validator() {
    let (mut rig, machine, tape) = replay(ALICE, false);
    tape.lock().unwrap().hides_validators = true;
    rig.run_to(42, 0);
    assert_eq!(alarms(&rig, machine), [0; 0], "it takes an earlier life's packets for a thief's");
}

/// The thief's clock is a little fast. The owner's is right, or slow.
#[test]
fn a_thief_of_the_keys_who_sends_first_in_every_slot_raises_the_alarm_whether_or_not_a_validator_answers() {
    for (hides_validators, skew_us) in [(false, 0), (true, 0), (false, -900_000)] {
        let mut rig = Rig::new();
        rig.has_secrets = true;
        let thief = rig.alice(Config::default(), None);
        rig.world.set_skew(thief, 400_000);
        rig.run_to(6, 0);
        let (alice, tape) = (rig.machine(), Tape { hides_validators, ..Tape::default() });
        rig.world.set_skew(alice, skew_us);
        let client = rig.client(alice, rig.traders(0..1), Config::default(), Some(&MemoryDisk::default()));
        rig.world.start(alice, Taped(client, Arc::new(tape.into())));
        rig.run_to(19, 400);
        let first_sent = rig.picked(alice, |it| if let Report::Sent(slot) = it { Some(slot.0) } else { None })[0];
        let alarms = alarms(&rig, alice);
        assert!(alarms[0] <= first_sent + 8 && alarms == Vec::from_iter(alarms[0]..20), "{first_sent}, {alarms:?}");
    }
}

#[test]
fn a_thief_who_sends_while_the_owners_machine_is_suspended_just_after_its_start_raises_the_alarm() {
    let mut rig = Rig::new();
    rig.has_secrets = true;
    let thief = rig.alice(Config::default(), None);
    rig.world.set_skew(thief, 400_000);
    rig.run_to(6, 0);
    let (alice, tape) = (rig.machine(), Arc::<Mutex<Tape>>::default());
    let client = rig.client(alice, rig.traders(0..1), Config::default(), Some(&MemoryDisk::default()));
    rig.world.start(alice, Taped(client, tape.clone()));
    while rig.picked(alice, |it| matches!(it, Report::Sent(_)).then_some(())).is_empty() {
        rig.run_for(10);
    }
    let suspended = rig.world.now();
    rig.world.pause(alice);
    rig.run_to(30, 0);
    tape.lock().unwrap().step = Some(ClockStep::between(suspended, rig.world.now()));
    rig.world.resume(alice);
    rig.run_to(45, 400);
    assert!(alarms(&rig, alice).contains(&25), "{:?}", alarms(&rig, alice));
}
