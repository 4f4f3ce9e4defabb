//! Plays a [`Plan`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{self, AtomicU64};
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use qm_circuit::Circuit;
use qm_client::{Command, Label};
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_mpc::Memo;
use qm_node::Shortfall;
use qm_primitives::{Time, remembering_checks};
use qm_protocol::{LedgerMessage, Message, Schedule, Venue};

use crate::adversary::Taps;
use crate::adversary::{Misbehaviour, tilted};
use crate::cast::Cast;
use crate::emergencies::signed_anew;
use crate::flow::Flow;
use crate::ordering::Ordering;
use crate::promises::Wire;
use crate::world::{Happening, World};
use crate::{Broken, Fault, Harm, Leftovers, Plan, Record, Role};

pub(crate) const START: Time = Time(1_800_000_000_000_000);
/// A venue that has not opened by then never will.
const OPENING_LIMIT: Duration = Duration::from_secs(60);
/// A run ends as soon as the venue is well again, and at the latest this long after the last fault and order.
const RECOVERY_LIMIT_SLOTS: u64 = 40;
/// This far into that time, an instruction that is not on the ledger has been lost.
const REMINDER_SLOTS: u64 = 5;

enum Cue {
    Feed(Slot),
    Orders(Slot),
    Start(Role),
    Strike(Fault),
    Heal(Fault),
    BackUp,
    /// The custodian looks whether its new epoch has begun.
    Remind,
    /// Those who deal with the emergencies look at the ledger.
    Attend(Slot),
    /// Ends the run if the venue has recovered.
    Look,
}

pub(crate) struct Run {
    pub world: World,
    pub cast: Cast,
    ordering: Ordering,
    flow: Flow,
    wire: Wire,
    taps: Taps<usize>,
    cues: BTreeMap<(Time, usize), Cue>,
    record: Record,
}

/// Runs a plan, on one thread. `RUST_LOG` turns on every process's log, marked with its machine and the virtual time.
/// `TIMELINE` prints [`Record::timeline`].
pub fn simulate(plan: &Plan) -> Record {
    // `RUST_LOG` and `TIMELINE` show why a run went as it did. They are off by default, as they print for every run,
    // and tests make many. Set them for one seed or one test that fails. See docs/testing.md.
    if std::env::var_os("RUST_LOG").is_some() {
        let log = tracing_subscriber::fmt().without_time().with_ansi(false);
        // Another run may have done it already.
        let _ = log.with_env_filter(tracing_subscriber::EnvFilter::from_default_env()).try_init();
    }
    let record = on_one_thread(|| Run::new(plan).play());
    if std::env::var_os("TIMELINE").is_some() {
        println!("{}", record.timeline());
    }
    record
}

pub(crate) fn on_one_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be started");
    pool.install(|| remembering_checks(work))
}

/// Runs the plan that `draw` gives for each seed, on every core, and returns every broken promise, in the order of the
/// seeds and then the gravest first.
pub fn explore(seeds: Range<u64>, draw: impl Fn(u64) -> Plan + Sync) -> Vec<(u64, Broken)> {
    let next = AtomicU64::new(seeds.start);
    let attempt = |seed| match catch_unwind(AssertUnwindSafe(|| simulate(&draw(seed)).broken_promises())) {
        Ok(broken) => Vec::from_iter(broken.into_iter().map(|broken| (seed, broken))),
        Err(_) => vec![(seed, Broken { promise: "no process stops", how: "one panicked".to_owned() })],
    };
    let work = || -> Vec<_> {
        let seeds =
            std::iter::repeat_with(|| next.fetch_add(1, atomic::Ordering::Relaxed)).take_while(|s| *s < seeds.end);
        seeds.flat_map(attempt).collect()
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut failures: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..cores).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("panics are caught")).collect()
    });
    failures.sort_by_key(|&(seed, _)| seed);
    failures
}

impl Run {
    pub fn new(plan: &Plan) -> Self {
        Self::of(plan, None, START)
    }

    /// The same from another time on, and perhaps at a successor of the plan's venue.
    pub fn of(plan: &Plan, successor: Option<Arc<Venue>>, start: Time) -> Self {
        // `REDRAW=n` draws other delays and losses for the same plan, which shows whether a test hangs on its draw. It is
        // off by default, so that runs repeat. Try a few when writing a test. See journal/simulator.md.
        let redraw = std::env::var("REDRAW").map_or(0, |text| text.parse::<u64>().expect("REDRAW is a number"));
        let mut world = World::new(plan.seed ^ redraw.reverse_bits(), start, plan.weather);
        world.set_proof_travel(Duration::from_millis(plan.proof_travel_ms.unwrap_or(0)));
        world.by_seals = plan.by_seals;
        if plan.tapped {
            world.tap();
        }
        let cast = Cast::new(plan, successor, &mut world);
        Self {
            ordering: Ordering::new(std::array::from_fn(|index| cast.machine(Role::Validator(index))), start),
            flow: Flow::new(plan.seed),
            wire: Wire::default(),
            taps: Taps::default(),
            cues: BTreeMap::new(),
            record: Record::new(plan.clone(), Ledger::new(cast.venue.clone()), cast.keyring.clone()),
            world,
            cast,
        }
    }

    pub fn play(self) -> Record {
        self.play_until(|_| false).0
    }

    /// Every process stops at once if the ledger `dies`.
    pub fn play_until(self, dies: fn(&Ledger) -> bool) -> (Record, Cast) {
        let circuit = self.cast.venue.circuit().clone();
        Memo::during(&circuit, || self.play_to_the_end(dies))
    }

    fn play_to_the_end(mut self, dies: fn(&Ledger) -> bool) -> (Record, Cast) {
        for role in self.cast.roles().to_vec() {
            if role.is_node() {
                self.world.set_clique(self.cast.machine(role), 0);
            }
            let is_late = matches!(role, Role::Node(seat) if self.record.plan.latecomers.contains(seat));
            let is_copy = matches!(role, Role::Standby(seat) if !self.record.plan.standbys.contains(seat));
            if !is_late && !is_copy {
                self.start(role);
            }
        }
        for references in self.flow.first_references(&self.cast) {
            self.command(Role::Feed, references);
        }
        let opening_limit = self.world.now() + OPENING_LIMIT;
        while self.record.ledger.schedule().is_none() && self.world.now() < opening_limit {
            self.step(opening_limit);
        }
        if let Some(schedule) = self.record.ledger.schedule() {
            self.cast.schedule.get_or_init(|| schedule);
            self.write_cues(schedule);
        }
        'cues: while let Some(((at, _), cue)) = self.cues.pop_first() {
            while self.world.now() < at {
                self.step(at);
                if dies(&self.record.ledger) {
                    break 'cues;
                }
            }
            self.take(cue);
        }
        if let Some(last) = self.cast.hidden_balances(&self.record.ledger) {
            (self.record.balances, self.record.untold) = (Some(last.balances), last.untold);
        }
        self.record.loot = std::mem::take(&mut self.cast.loot.lock().unwrap_or_else(PoisonError::into_inner));
        self.record.proofs = self.cast.proofs();
        self.record.objections = self.ordering.objections;
        self.record.steps = std::mem::take(&mut self.world.steps);
        self.record.trace = self.world.trace().to_vec();
        for unlisted in &self.world.unlisted {
            self.wire.see_unlisted(&self.record, self.cast.roles(), unlisted);
        }
        self.record.on_the_wire = self.wire.broken;
        (self.record, self.cast)
    }

    fn write_cues(&mut self, schedule: Schedule) {
        let (plan, Slot(first)) = (self.record.plan.clone(), self.record.first_slot());
        let at = |ms| schedule.first_close + Duration::from_millis(ms);
        let mut cue = |at: Time, cue| self.cues.insert((at, self.cues.len()), cue);
        cue(at(first * plan.slot_ms), Cue::BackUp);
        for seat in plan.latecomers.iter() {
            cue(at((first + 1) * plan.slot_ms), Cue::Start(Role::Node(seat)));
        }
        for slot in first..plan.slots {
            cue(at(slot * plan.slot_ms) - Duration::from_millis(plan.slot_ms), Cue::Feed(Slot(slot)));
            cue(at(slot * plan.slot_ms) - Duration::from_millis(plan.slot_ms * 3 / 4), Cue::Orders(Slot(slot)));
        }
        for fault in &plan.faults {
            cue(at(fault.ms.start), Cue::Strike(fault.clone()));
            cue(at(fault.ms.end), Cue::Heal(fault.clone()));
        }
        let quiet = plan.slots.max(plan.healed_ms() / plan.slot_ms + 2);
        for slot in quiet..quiet + RECOVERY_LIMIT_SLOTS {
            cue(at(slot * plan.slot_ms + plan.slot_ms * 9 / 10), Cue::Look);
        }
        for slot in (first..quiet + RECOVERY_LIMIT_SLOTS).filter(|_| plan.emergencies.is_some()) {
            cue(at(slot * plan.slot_ms + plan.slot_ms / 4), Cue::Attend(Slot(slot)));
        }
        cue(at((quiet + REMINDER_SLOTS) * plan.slot_ms), Cue::Remind);
    }

    fn take(&mut self, cue: Cue) {
        match cue {
            Cue::Feed(slot) => {
                self.record.disk_bytes.extend(self.record.plan.history_slots.map(|_| self.cast.weigh_disks()));
                for (role, command) in self.flow.commands(&self.cast, &self.record.plan, slot) {
                    self.command(role, signed_anew(&self.cast, &self.record.ledger, command));
                }
                let decree = crate::relays::due(&self.record.plan, &self.cast.keyring, &self.record.ledger, slot);
                decree.into_iter().for_each(|decree| self.command(Role::Feed, decree));
            }
            Cue::Orders(slot) => {
                // As at a desk, an order is held for the next slot that trades, unless its trader has one there. A client
                // that has started again meanwhile is given it again.
                let (orders, slot) =
                    (self.flow.orders(self.record.plan.demand, slot), self.record.ledger.pace().next_trading(slot));
                for (trader, order) in orders {
                    let order = *self.record.asked.entry((slot, trader)).or_insert(order);
                    self.command(
                        Role::of(trader),
                        Command::Order { trader, order, label: Label::default(), slot: Some(slot) },
                    );
                }
            }
            Cue::Start(role) => self.start(role),
            Cue::Strike(fault) => self.strike(&fault),
            Cue::Heal(fault) => self.heal(&fault),
            Cue::BackUp => self.cast.back_up(),
            Cue::Remind => self.remind(),
            Cue::Attend(slot) => self.attend(slot),
            Cue::Look if self.record.has_recovered() => self.cues.clear(),
            Cue::Look => {}
        }
    }

    fn remind(&mut self) {
        for command in self.flow.overdue(&self.record.plan, self.record.ledger.next_instruction()) {
            self.command(Role::Feed, signed_anew(&self.cast, &self.record.ledger, command));
        }
    }

    fn attend(&mut self, slot: Slot) {
        let Some(emergencies) = self.record.plan.emergencies.clone() else { return };
        for command in emergencies.decrees_and_forgeries(&self.cast, &self.record.ledger, slot) {
            self.command(Role::Feed, command);
        }
        self.remind();
        if let Some(tenure) = emergencies.tenure(&self.record.ledger).filter(|_| self.cast.rekeyed.is_none()) {
            self.cast.rekeyed = Some((emergencies.rekeyed, tenure));
            self.world.kill(self.cast.machine(emergencies.rekeyed));
            self.restart(emergencies.rekeyed, Leftovers::Nothing);
        }
    }

    /// The makers' program quotes for each slot that is announced.
    fn answer(&mut self, client: Role, report: &qm_client::Report) {
        if client == Role::Makers {
            for (slot, maker, quotes) in self.flow.quotes(self.record.plan.pricing, report) {
                self.record.quoted.entry((slot, maker)).or_default().push(quotes.clone());
                self.command(client, Command::Quotes { maker, slot, quotes });
            }
        }
    }

    fn command(&mut self, client: Role, command: Command) {
        self.world.tell(self.cast.machine(client), qm_client::Note::Command(command), Duration::ZERO);
    }

    fn start(&mut self, role: Role) {
        let resume =
            self.record.settled(role).next_back().map_or(self.record.first_slot(), |(_, settled)| settled.slot.next());
        let resume = self.cast.rekeyed.filter(|it| it.0 == role).map_or(resume, |(_, (_, first))| resume.max(first));
        self.cast.start(&mut self.world, &self.record.plan, role, resume);
    }

    fn strike(&mut self, &Fault { role, harm, .. }: &Fault) {
        tracing::info!(?role, ?harm, "a fault starts");
        let machine = self.cast.machine(role);
        match harm {
            Harm::Kill(_) => self.world.kill(machine),
            Harm::Overlap => self.start(role),
            Harm::Pause => self.world.pause(machine),
            Harm::Partition(side) => self.world.set_side(machine, side),
            Harm::SplitFromNodes(side) => self.world.set_clique(machine, side),
            Harm::CutFrom(other) => self.world.set_cut(machine, self.cast.machine(other), true),
            Harm::SlowDisk(ms) => _ = self.world.load.slow_disks.insert(machine, Duration::from_millis(ms)),
            Harm::HungDisk(ms) => _ = self.world.load.hung_disks.insert(machine, Duration::from_millis(ms)),
            Harm::SlowCores(times) => _ = self.world.load.slow_cores.insert(machine, times),
            Harm::Lag(ms) => self.world.set_lag(machine, Duration::from_millis(ms)),
            Harm::Narrow(ms) => self.world.set_narrow(machine, Some(Duration::from_millis(ms))),
            Harm::Skew(ms) => self.world.set_skew(machine, ms * 1000),
            Harm::FullDisk => self.cast.disk(role).set_full(true),
            Harm::Tamper(how) => self.start_tampered(role, how.circuit(&self.cast.venue).0),
            Harm::Misbehave(Misbehaviour::Tilt) => self.start_tampered(role, tilted(&self.cast.venue)),
            Harm::Misbehave(_) => {}
        }
    }

    fn start_tampered(&mut self, role: Role, circuit: Circuit) {
        let venue = Venue::new(self.cast.venue.genesis.clone()).expect("the genesis file has been checked");
        self.cast.tampered.insert(role, Arc::new(venue.with_circuit(circuit)));
        self.start(role);
    }

    fn heal(&mut self, &Fault { role, harm, .. }: &Fault) {
        tracing::info!(?role, ?harm, "a fault ends");
        let machine = self.cast.machine(role);
        match harm {
            Harm::Kill(leftovers) => self.restart(role, leftovers),
            Harm::Overlap => self.world.kill(machine),
            Harm::Pause => self.world.resume(machine),
            Harm::Partition(_) => self.world.set_side(machine, 0),
            Harm::SplitFromNodes(_) => self.world.set_clique(machine, 0),
            Harm::CutFrom(other) => self.world.set_cut(machine, self.cast.machine(other), false),
            Harm::SlowDisk(_) => _ = self.world.load.slow_disks.remove(&machine),
            Harm::HungDisk(_) => _ = self.world.load.hung_disks.remove(&machine),
            Harm::SlowCores(_) => _ = self.world.load.slow_cores.remove(&machine),
            Harm::Lag(_) => self.world.set_lag(machine, Duration::ZERO),
            Harm::Narrow(_) => self.world.set_narrow(machine, None),
            Harm::Skew(_) => self.world.set_skew(machine, 0),
            Harm::Tamper(_) | Harm::Misbehave(Misbehaviour::Tilt) => {
                self.cast.tampered.remove(&role);
                self.start(role);
            }
            Harm::FullDisk => {
                self.cast.disk(role).set_full(false);
                if !self.world.answers(machine, machine) {
                    self.restart(role, Leftovers::Everything);
                }
            }
            Harm::Misbehave(_) => {}
        }
    }

    /// A write that failed on a full disk may take long enough to halt its process after room has been made.
    fn on_halt(&mut self, role: Role, why: String) {
        if why.contains("disk is full") && !self.cast.disk(role).is_full() {
            self.restart(role, Leftovers::Everything);
        }
        self.record.halts.push((role, why));
    }

    fn restart(&mut self, role: Role, leftovers: Leftovers) {
        self.cast.leave(role, leftovers).expect("a disk in memory that is not full never fails");
        if let Role::Validator(index) = role {
            self.ordering.restarted(index, leftovers != Leftovers::Everything);
        }
        self.start(role);
    }

    fn on_health(&mut self, node: Role, shortfalls: Vec<Shortfall>) {
        let (now, said) = (self.world.now(), self.record.health.entry(node).or_default());
        if said.last().is_none_or(|(_, last)| *last != shortfalls) {
            said.push((now, shortfalls));
        }
        let are_healthy = self.record.health.values().flat_map(|said| said.last()).all(|(_, last)| last.is_empty());
        let ms = self.record.ms(now);
        if let Some(seat) = self.record.plan.new_disks.iter().next().filter(|_| are_healthy && ms > 0) {
            let fault = Fault { ms: ms..ms + 1, role: Role::Node(seat), harm: Harm::Kill(Leftovers::Nothing) };
            self.strike(&fault);
            self.heal(&fault);
            // A process that has said nothing yet is not healthy.
            self.record.health.entry(fault.role).or_default().push((now, vec![Shortfall::KeysOrState]));
            self.record.plan.new_disks.remove(seat);
            self.record.plan.faults.push(fault);
        }
    }

    fn price_work(&mut self) {
        if let Some(costs) = self.record.plan.costs.filter(|_| self.record.ledger.schedule().is_some()) {
            costs.price(&self.record.ledger, &mut self.world.load);
            self.ordering.hop = Duration::from_millis(costs.hop_ms);
        }
    }

    fn brief_adversaries(&mut self) {
        let mut loot = self.cast.loot.lock().unwrap_or_else(PoisonError::into_inner);
        loot.jobs.extend(self.record.ledger.jobs().map(|work| (work.job.id, work.job.clone())));
        loot.jobs.extend(self.record.ledger.booking().map(|it| (it.attempt.job, it.attempt.as_job())));
        loot.spares.clone_from(&self.record.spares);
        self.record.lies.append(&mut loot.lies);
    }

    /// Runs until something happens, or until `end`.
    fn step(&mut self, end: Time) {
        for happening in self.world.run_until(end.min(self.ordering.wake_at())) {
            match happening {
                Happening::Sent(machine, message) => {
                    let whole = match &*message {
                        Message::Ledger(LedgerMessage::Abridged(abridged)) => self.ordering.whole(abridged),
                        _ => None,
                    };
                    let whole = whole.map(|block| Message::Ledger(LedgerMessage::Block(block)));
                    let from = self.cast.roles()[machine.0];
                    let is_tampered = self.cast.tampered.contains_key(&from);
                    self.record.overhear(from, is_tampered, whole.as_ref().unwrap_or(&message));
                    self.wire.see(&self.record, from, &message);
                    for opened in self.taps.pass(machine.0, &message).unwrap_or_default() {
                        self.record.overhear(from, is_tampered, &opened);
                        self.wire.see(&self.record, from, &opened);
                    }
                }
                Happening::Halt(machine, why) => self.on_halt(self.cast.roles()[machine.0], why),
                Happening::Report(machine, note) => match (self.cast.roles()[machine.0], note) {
                    (Role::Validator(index), note) => {
                        if let Ok(qm_validator::Note::Reply(reply)) = note.downcast().map(|note| *note)
                            && let Some(block) = self.ordering.hear(&mut self.world, index, reply)
                        {
                            self.record.apply(&block);
                            self.price_work();
                            self.brief_adversaries();
                        }
                    }
                    (role @ (Role::Node(_) | Role::Newcomer(_)), note) => {
                        if let Ok(qm_node::Note::Status(status)) = note.downcast().map(|note| *note) {
                            self.record.loads.push((status.jobs, status.reckoned_bytes));
                            self.on_health(role, status.shortfalls);
                        }
                    }
                    (role @ Role::Standby(seat), note) if self.record.plan.standbys.contains(seat) => {
                        if let Ok(qm_node::Note::Status(status)) = note.downcast().map(|note| *note) {
                            self.on_health(role, status.shortfalls);
                        }
                    }
                    (role, note) => {
                        if let Ok(qm_client::Note::Report(report)) = note.downcast().map(|note| *note) {
                            self.answer(role, &report);
                            self.record.reports.entry(role).or_default().push((self.world.now(), report));
                        }
                    }
                },
            }
        }
        self.ordering.tick(&mut self.world);
    }
}
