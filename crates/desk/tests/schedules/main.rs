//! Real desks with their real clients, in front of real relays, archives and a real ledger, through drawn schedules of
//! faults on virtual time.
//!
//! Each trader of a venue has a schedule of its own: crashes, restores from any earlier disk, slow and full disks, wrong
//! clocks, freezes, absences, and lives with no archive. The venue adds stalls of the ledger and of the nodes, rotations,
//! and relays and archives that are away, withhold or lie. `QUILLMARK_DESK_VENUES=FIRST..END` runs other venues.
#![allow(clippy::unwrap_used, reason = "these are tests")]

#[macro_use]
mod checks;
mod controls;
mod cuts;
mod daemon;
mod fix;
mod hand_backs;
mod parents;
mod questions;
#[allow(dead_code, unused_imports, reason = "the client's own tests use the rest")]
#[path = "../../../client/tests/client/rig/mod.rs"]
mod rig;
mod rollbacks;
mod starts;
mod traffic;
mod values;

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use daemon::{Backup, Daemon, Input};
use qm_api::{Listing, OrderRequest};
use qm_archive::Archive;
use qm_client::Label;
use qm_market::{Side, Slot, TraderId};
use qm_matching::Shape;
use qm_primitives::Time;
use qm_protocol::{Action, Calendar, Core, Endpoint, Event, FromArchive, Message, Pacing, ToClient};
use qm_relay::Relay;
use qm_sim::world::{MachineId, Weather};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use rig::{Program, Rig};

/// The schedules in one venue.
const DAEMONS: u32 = 40;
const STEP_MS: u64 = 40;
const STEPS_IN_A_SLOT: u64 = 1000 / STEP_MS;
const REPEAT_STEPS: u64 = 11;
const TROUBLED_SLOTS: u64 = 70;
/// After those, how long a daemon is watched, and how long it may take to put everything right.
const WATCHED_SLOTS: u64 = 15;
const PEACEFUL_SLOTS: u64 = 300;
const RETRY_SLOTS: [u32; 6] = [0, 0, 0, 2, 6, 40];
/// Of the slots of any order here.
const LONGEST_SPAN: u64 = 150;

/// A fault that lasts.
#[derive(Clone, Copy, Debug)]
enum Harm {
    Down,
    Frozen,
    CutOff,
    Clock,
    SlowDisk,
    FullRecords,
    FullJournal,
}

struct Trader {
    daemon: Daemon,
    dice: ChaCha8Rng,
    usual_write_time: Duration,
    backups: Vec<Backup>,
    /// Each with the step at which it ends.
    harms: Vec<(u64, Harm)>,
    asked: Vec<OrderRequest>,
    /// How many of the daemon's words it has seen.
    read: usize,
    has_left: bool,
}

struct Venue {
    rig: Rig,
    dice: ChaCha8Rng,
    archives: Vec<(MachineId, Endpoint)>,
    /// How each relay, and then each archive, treats its clients. See [`lie`].
    lies: [Arc<AtomicU8>; 4],
    step: u64,
}

/// An honest relay or archive, or one of its workers, whose messages pass through [`lie`].
struct Lying<Note>(Box<dyn Core<Note = Note>>, Arc<AtomicU8>);

impl<Note: Send + 'static> Core for Lying<Note> {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        let mut honest = Vec::new();
        self.0.handle(now, event, &mut honest);
        out.extend(honest.into_iter().filter_map(|action| match action {
            Action::Spawn(id, urgency, worker) => {
                Some(Action::Spawn(id, urgency, Box::new(Self(worker, self.1.clone()))))
            }
            Action::Send(to, message) => Some(Action::Send(to, lie(self.1.load(Relaxed), message)?)),
            other => Some(other),
        }));
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }
}

/// What a relay or an archive of this kind makes of a message.
fn lie(kind: u8, message: Message) -> Option<Message> {
    let is_withheld = |told: &ToClient| match (kind, told) {
        (1, _) | (2, ToClient::Receipts(..)) | (3, ToClient::Nonces(..)) => true,
        (4, ToClient::Openings(openings)) => openings.slot.0 % 3 == 0,
        _ => false,
    };
    match message {
        Message::ToClient(ToClient::Nonces(slot, _)) if kind == 5 => {
            Some(Message::ToClient(ToClient::KeptFrom(Slot(slot.0 + 3))))
        }
        Message::ToClient(ref told) if is_withheld(told) => None,
        Message::FromArchive(FromArchive::Recalled(mut answer)) => {
            answer.retain(|told| !is_withheld(told));
            Some(Message::FromArchive(FromArchive::Recalled(answer)))
        }
        other => Some(other),
    }
}

impl Venue {
    fn new(seed: u64) -> Self {
        Self::paced(seed, Pacing::default())
    }

    /// One that is outside its hours throughout, and trades in one slot of four.
    fn closed(seed: u64) -> Self {
        let (zone, hours) = ("UTC0".into(), vec!["Sat 12:00-13:00".into()]);
        let calendar = Calendar { zone, hours, holidays: Vec::new(), closed_every_ms: 4000 };
        Self::paced(seed, Pacing { calendar: Some(calendar), outage_seconds: None })
    }

    fn paced(seed: u64, pacing: Pacing) -> Self {
        let (mut dice, traders) = (ChaCha8Rng::seed_from_u64(seed), rig::TRADERS + DAEMONS);
        let mut rig =
            Rig::paced(pacing, 1, Shape::for_peak(traders + 1, 1, 1, DAEMONS / 3).unwrap(), traders, Weather::FAIR);
        rig.has_secrets = true;
        let lies: [Arc<AtomicU8>; 4] = Default::default();
        let retention_slots = *[4, 8, 300].choose(&mut dice).unwrap();
        for (machine, kind) in rig.relays.into_iter().zip(lies.clone()) {
            let relay = Relay::new(rig.venue.clone(), qm_relay::Config { retention_slots });
            rig.world.start(machine, Lying(Box::new(relay), kind));
        }
        let archives = Vec::from_iter(lies[2..].iter().cloned().map(|kind| {
            let (machine, record) = (rig.machine(), qm_record::Record::in_memory(&rig.venue).unwrap());
            let archive = Archive::new(rig.venue.clone(), record, qm_archive::Config::new(&rig.venue)).unwrap();
            rig.world.start(machine, Lying(Box::new(archive), kind));
            (machine, Endpoint { key: rig.link_key(machine), address: "archive:1".into() })
        }));
        Self { rig, dice, archives, lies, step: 0 }
    }

    fn endpoints(&self) -> Vec<Endpoint> {
        self.archives.iter().map(|(_, endpoint)| endpoint.clone()).collect()
    }

    /// Once in each slot. Most faults last a few slots, and a stall at times lasts past the desk's reach.
    fn trouble(&mut self) {
        let Self { rig, dice, .. } = self;
        rig.program = if dice.random_bool(0.6) { Program::Silent } else { Program::Follows };
        let mut turn = |is_on: bool, starts: f64| dice.random_bool(if is_on { 0.85 } else { starts });
        {
            let mut backstage = rig.backstage();
            backstage.frozen = turn(backstage.frozen, 0.012);
            let conduct = &mut backstage.nodes.conduct;
            conduct.stall = turn(conduct.stall, 0.012);
        }
        if dice.random_bool(0.015) {
            rig.instruct(qm_protocol::Command::NewEpoch(Vec::new()));
        }
        for kind in &self.lies {
            if dice.random_bool(0.1) {
                kind.store(if dice.random_bool(0.3) { dice.random_range(1..=5) } else { 0 }, Relaxed);
            }
        }
        for machine in self.archives.iter().map(|&(machine, _)| machine).chain([rig.relays[1]]) {
            if dice.random_bool(0.05) {
                rig.world.set_side(machine, usize::from(dice.random_bool(0.3)) * machine.0);
            }
        }
    }

    fn make_peace(&mut self) {
        self.lies.iter().for_each(|kind| kind.store(0, Relaxed));
        let machines = self.archives.iter().map(|&(machine, _)| machine).chain(self.rig.relays);
        machines.for_each(|machine| self.rig.world.set_side(machine, 0));
        let mut backstage = self.rig.backstage();
        (backstage.frozen, backstage.nodes.conduct.stall) = (false, false);
    }
}

impl Trader {
    fn new(venue: &mut Venue, id: u32, usual_write_time: Duration) -> Self {
        let daemon = Daemon::new(&mut venue.rig, TraderId(id), usual_write_time);
        let (dice, (backups, harms, asked)) = (ChaCha8Rng::seed_from_u64(venue.dice.random()), Default::default());
        Self { daemon, usual_write_time, dice, backups, harms, asked, read: 0, has_left: false }
    }

    /// Whether something happens in this step that happens once in so many slots.
    fn once_in(&mut self, slots: u64) -> bool {
        self.dice.random_range(0..slots * STEPS_IN_A_SLOT) == 0
    }

    fn start(&mut self, venue: &mut Venue) {
        let archives = if self.dice.random_bool(0.7) { venue.endpoints() } else { Vec::new() };
        self.daemon.start(&mut venue.rig, archives);
    }

    fn call(&mut self, listing: &Listing) {
        let (asks, stops) = (self.once_in(4), self.once_in(15));
        let (Some(office), dice) = (&mut self.daemon.office, &mut self.dice) else { return };
        if stops && let Some(request) = self.asked.iter().rev().take(3).collect::<Vec<_>>().choose(dice) {
            office.inputs.push_back(Input::Stop(request.id.clone()));
        }
        if !asks {
            return;
        }
        let number = self.asked.len() as u64;
        // A third of the traders give all their ids one short label.
        let is_apt = |id: &String| !self.daemon.trader.0.is_multiple_of(3) || Label::of(id).short() == Label::default();
        // And half date them.
        let date = office.line.status().settled.filter(|_| self.daemon.trader.0 % 4 >= 2);
        let dated = |id: String| date.map_or(id.clone(), |settled| OrderRequest::dated_id(settled, &id));
        let mut request = OrderRequest {
            id: (0..).map(|nth| dated(format!("order-{number}-{nth}"))).find(is_apt).unwrap(),
            side: Side::Buy,
            size: qm_api::Size::from(*[5, 15, 30, 70].choose(dice).unwrap()),
            symbol: listing.symbols[0].clone(),
            limit: listing.cash(if dice.random_bool(0.8) { 1100 } else { 500 } + number),
            retry_slots: *RETRY_SLOTS.choose(dice).unwrap(),
        };
        if let Some(last) = self.asked.last().filter(|_| dice.random_bool(0.4)) {
            (request.size, request.limit) = (last.size, last.limit.clone());
        }
        office.inputs.push_back(Input::Submit(request.clone()));
        self.asked.push(request);
    }

    /// Sends again the last requests that reached the market, whether or not the records still have them.
    fn repeat(&mut self, rig: &Rig) {
        let Daemon { trader, words, office: Some(office), .. } = &mut self.daemon else { return };
        let backstage = rig.backstage();
        let was_served = |(slot, order, _): &&(Slot, _, _)| {
            backstage.nodes.served.get(&(*trader, *slot)).is_some_and(|(held, _)| held == order)
                && backstage.verdict(*slot).is_some_and(|verdict| verdict.refusal().is_none())
        };
        for (.., id) in words.given.iter().rev().filter(was_served).take(2) {
            office.inputs.extend(self.asked.iter().find(|it| it.id == *id).cloned().map(Input::Repeat));
        }
    }

    fn trouble(&mut self, venue: &mut Venue) {
        let has_sent = self.daemon.office.as_ref().is_some_and(|office| office.line.status().sent.is_some());
        // The copies that know least of an order are those from just after it was taken.
        let told = &self.daemon.words.tickets;
        let has_new_order =
            told[std::mem::replace(&mut self.read, told.len())..].iter().any(|(_, it)| it.revision == 1);
        let is_due = if has_new_order {
            self.daemon.write_time != Some(Duration::ZERO) || self.dice.random()
        } else {
            self.once_in(8)
        };
        // A backup from before the journal's first write would rightly raise the alarm.
        if is_due && has_sent && self.daemon.journal.used_bytes() > 0 {
            self.backups.push(self.daemon.back_up());
        }
        if self.once_in(25) && !self.backups.is_empty() {
            let oldest = if self.dice.random_bool(0.7) { self.backups.len().min(3) } else { self.backups.len() };
            let age = self.dice.random_range(0..oldest);
            self.daemon.restore(&mut venue.rig, &self.backups[self.backups.len() - 1 - age]);
            self.harm(venue, Harm::Down);
        }
        if self.once_in(12) && !self.backups.is_empty() {
            use Harm::*;
            let harms = [Down, Frozen, CutOff, Clock, SlowDisk, SlowDisk, FullRecords, FullJournal];
            let harm = *harms.choose(&mut self.dice).unwrap();
            self.harm(venue, harm);
        }
    }

    fn harm(&mut self, venue: &mut Venue, harm: Harm) {
        let (daemon, world, dice) = (&mut self.daemon, &mut venue.rig.world, &mut self.dice);
        let slots = *[1, 1, 4, 12, 30].choose(dice).unwrap();
        self.harms.push((venue.step + dice.random_range(0..slots * STEPS_IN_A_SLOT), harm));
        match harm {
            Harm::Down => daemon.kill(&mut venue.rig),
            Harm::Frozen => {
                world.pause(daemon.machine);
                daemon.office.iter_mut().for_each(|office| office.is_frozen = true);
            }
            Harm::CutOff => world.set_side(daemon.machine, daemon.machine.0),
            Harm::Clock => {
                daemon.skew_us = 1000 * [-3_600_000, -10_000, -700, 700, 4000, 20_000, 3_600_000].choose(dice).unwrap();
                world.set_skew(daemon.machine, daemon.skew_us);
            }
            Harm::SlowDisk => daemon.write_time = Some(Duration::from_millis(*[150, 400, 2800].choose(dice).unwrap())),
            Harm::FullRecords => daemon.write_time = None,
            Harm::FullJournal => daemon.journal.set_full(true),
        }
    }

    /// Ends the harms that are due by this step.
    fn heal(&mut self, venue: &mut Venue, step: u64) {
        for (_, harm) in Vec::from_iter(self.harms.extract_if(.., |&mut (end, _)| end <= step)) {
            let (daemon, world) = (&mut self.daemon, &mut venue.rig.world);
            match harm {
                Harm::Down => self.start(venue),
                Harm::Frozen => {
                    world.resume(daemon.machine);
                    daemon.office.iter_mut().for_each(|office| office.is_frozen = false);
                }
                Harm::CutOff => world.set_side(daemon.machine, 0),
                Harm::Clock => {
                    daemon.skew_us = 0;
                    world.set_skew(daemon.machine, 0);
                }
                Harm::SlowDisk => daemon.write_time = Some(self.usual_write_time),
                Harm::FullRecords => {
                    daemon.write_time = Some(self.usual_write_time);
                    self.start(venue);
                }
                Harm::FullJournal => daemon.journal.set_full(false),
            }
        }
    }
}

/// The promises that were broken in one venue, and how many orders filled in it.
fn play(seed: u64) -> (Vec<String>, usize) {
    let (venue, _, broken) = play_with(seed, |_, _| {}, Trader::call);
    (broken, venue.rig.backstage().nodes.served.values().filter(|(_, outcome)| outcome.fill.is_some()).count())
}

/// Each trader is given to `prepare` before its first start, and to `call` in each troubled step.
fn play_with(
    seed: u64,
    prepare: fn(&Trader, &Venue),
    call: fn(&mut Trader, &Listing),
) -> (Venue, Vec<Trader>, Vec<String>) {
    play_in(Venue::new(seed), seed, prepare, call)
}

fn play_in(
    mut venue: Venue,
    seed: u64,
    prepare: fn(&Trader, &Venue),
    call: fn(&mut Trader, &Listing),
) -> (Venue, Vec<Trader>, Vec<String>) {
    let (schedule, listing) = (venue.rig.schedule(), Listing::of(&venue.rig.venue.genesis));
    let stride = u64::from(venue.rig.venue.pace(schedule, None).stride(Slot(0)));
    let mut traders = Vec::from_iter(
        (rig::TRADERS..rig::TRADERS + DAEMONS)
            .map(|id| Trader::new(&mut venue, id, Duration::from_millis(if id % 4 == 0 { 200 } else { 0 }))),
    );
    traders.iter().for_each(|trader| prepare(trader, &venue));
    traders.iter_mut().for_each(|trader| trader.start(&mut venue));
    let peace = TROUBLED_SLOTS * STEPS_IN_A_SLOT;
    for step in 0..peace + stride * PEACEFUL_SLOTS * STEPS_IN_A_SLOT {
        venue.step = step;
        if step == peace {
            venue.make_peace();
        } else if step < peace && step % STEPS_IN_A_SLOT == 0 {
            venue.trouble();
        }
        for trader in traders.iter_mut().filter(|trader| !trader.has_left) {
            trader.heal(&mut venue, if step < peace { step } else { u64::MAX });
            if step < peace {
                trader.trouble(&mut venue);
                call(trader, &listing);
                if step % REPEAT_STEPS == 0 {
                    trader.repeat(&venue.rig);
                }
            } else if step == peace && !trader.daemon.has_archives {
                let archives = venue.endpoints();
                trader.daemon.start(&mut venue.rig, archives);
            }
            trader.daemon.work(&mut venue.rig);
            let is_due = step >= peace + WATCHED_SLOTS * STEPS_IN_A_SLOT && step % STEPS_IN_A_SLOT == 0;
            if is_due && trader.daemon.is_at_rest() {
                trader.has_left = true;
                venue.rig.world.kill(trader.daemon.machine);
            }
        }
        if traders.iter().all(|trader| trader.has_left) {
            break;
        }
        venue.rig.reports.remove(&venue.rig.crowd);
        // An odd length brings the steps to every phase of a slot.
        venue.rig.run_for(STEP_MS + 1);
    }
    let broken = traders.iter().filter_map(|Trader { daemon, .. }| {
        let why = checks::check(&venue.rig, schedule, daemon).err()?;
        Some(format!("venue {seed}, trader {}: {why}", daemon.trader.0))
    });
    let broken = broken.collect();
    (venue, traders, broken)
}

fn venues(usually: &str) -> std::ops::Range<u64> {
    let venues = std::env::var("QUILLMARK_DESK_VENUES").unwrap_or_else(|_| usually.into());
    let (first, end) = venues.split_once("..").expect("FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn every_word_that_a_caller_is_given_is_what_the_ledger_settled() {
    let seeds = venues("0..8");
    // The other tests would wait behind this one for the common pool.
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let (broken, fills): (Vec<_>, Vec<_>) =
        pool.install(|| Vec::from_iter(seeds).into_par_iter().with_max_len(1).map(play).unzip());
    assert!(broken.iter().all(Vec::is_empty), "{:#?}", broken.concat());
    assert!(fills.iter().sum::<usize>() >= DAEMONS as usize * fills.len(), "too few fills to show much: {fills:?}");
}

#[test]
fn the_same_holds_at_a_slow_pace() {
    for seed in venues("0..2") {
        let (venue, _, broken) = play_in(Venue::closed(seed), seed, |_, _| {}, Trader::call);
        let fills = venue.rig.backstage().nodes.served.values().filter(|(_, outcome)| outcome.fill.is_some()).count();
        assert!(broken.is_empty(), "{broken:#?}");
        assert!(fills >= 10, "too few fills to show much: {fills}");
    }
}

/// Two lives of trader 41 send for one slot, and the ledger has the packet that the journal lacks.
#[test]
fn no_daemon_takes_its_own_packet_for_anothers() {
    let (broken, _) = play(66);
    assert!(broken.is_empty(), "{broken:#?}");
}
