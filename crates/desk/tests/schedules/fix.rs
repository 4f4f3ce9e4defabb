//! The same schedules, with every order sent over FIX.
//!
//! Each trader has two engines. The standby sends some of the main one's orders again, at times before they have come.
//! Their lines are cut, go half-open and lose what is in flight. A third of the traders also hear of a halt, which in
//! each later life comes before, among or after the slots that it undoes. The ledger itself goes on.

use std::collections::{BTreeMap, BTreeSet};

use qm_account::line::Line;
use qm_client::Report;
use qm_desk::Blotter;
use qm_fix::engine::{Engine, Habit, show};
use qm_fix::{Conversation, Decoder, Logon, Message as Fix, Next, Visitor, timestamp};
use qm_protocol::{Halt, Schedule};

use super::*;

/// How often a conversation that has nothing to read gets a turn.
const TICK_STEPS: u64 = 5;
const COPY: &str = "COPY";
const HABITS: [Habit; 3] = [Habit::Asks, Habit::Expects, Habit::Resets];
const HEARTBEAT: &str = "108=3";

/// The daemon's end of a line.
pub struct Connection {
    logon: Option<Logon>,
    conversation: Option<Conversation>,
    inbox: Vec<u8>,
    /// What the last turn gave, until that is on disk.
    unwritten: Option<Vec<u8>>,
    written: Vec<u8>,
    next: Next,
    awaits_a_turn: bool,
}

impl Connection {
    pub fn turn(&mut self, blotter: &mut Blotter, line: &mut Line, clock: Time) {
        if let Some(logon) = self.logon.take() {
            let mut visitor = Visitor::default();
            if logon.client == COPY {
                visitor.user.role = qm_account::Role::Read;
            }
            self.conversation = Some(Conversation::open(line, logon, visitor, Decoder::default(), clock).unwrap());
        }
        let conversation = self.conversation.as_mut().unwrap();
        conversation.feed(&std::mem::take(&mut self.inbox));
        let (bytes, next) = conversation.turn(blotter, line, clock).unwrap();
        (self.unwritten, self.next) = (Some(bytes), next);
    }

    pub fn write(&mut self) {
        if let Some(bytes) = self.unwritten.take() {
            self.written.extend(bytes);
            self.awaits_a_turn = false;
        }
    }
}

/// An engine, and its end of a line.
struct Caller {
    engine: Engine,
    is_connected: bool,
    /// Until this step it reads nothing. It then hangs up, and what was on the way is lost.
    deaf_until: Option<u64>,
    calls_at: u64,
    /// It has yet to ask after its open orders on this connection.
    is_new: bool,
    /// That of its next Logon, if it changes.
    next_habit: Option<Habit>,
}

impl Caller {
    fn new(name: &str, dice: &mut ChaCha8Rng) -> Self {
        let engine = Engine::new(name, *HABITS.choose(dice).unwrap());
        Self { engine, is_connected: false, deaf_until: None, calls_at: 0, is_new: false, next_habit: None }
    }
}

struct Firm {
    trader: Trader,
    dice: ChaCha8Rng,
    callers: Vec<Caller>,
    /// The ClOrdIDs.
    sent: Vec<String>,
    /// Each message that is held up, with its step and its sender.
    later: Vec<(u64, usize, String)>,
    /// The step from which there is a halt.
    halts_at: u64,
    halt: Option<Halt>,
}

impl Firm {
    fn new(venue: &mut Venue, id: u32) -> Self {
        let trader = Trader::new(venue, id, Duration::from_millis(if id.is_multiple_of(4) { 40 } else { 0 }));
        let mut dice = ChaCha8Rng::seed_from_u64(venue.dice.random());
        let callers = ["MAIN", "STANDBY"].map(|name| Caller::new(name, &mut dice)).into();
        let halts_at = dice.random_range(TROUBLED_SLOTS / 2..TROUBLED_SLOTS) * STEPS_IN_A_SLOT;
        let halts_at = if dice.random_ratio(1, 3) { halts_at } else { u64::MAX };
        Self { trader, dice, callers, sent: Vec::new(), later: Vec::new(), halts_at, halt: None }
    }

    fn once_in(&mut self, slots: u64) -> bool {
        self.dice.random_range(0..slots * STEPS_IN_A_SLOT) == 0
    }

    fn order(&mut self, step: u64, now: Time, listing: &Listing) {
        let (dice, number) = (&mut self.dice, self.sent.len() as u64);
        let trader = self.trader.daemon.trader.0;
        // As over HTTP, a third of the traders give all their ids one short label.
        let is_apt = |id: &String| !trader.is_multiple_of(3) || Label::of(id).short() == Label::default();
        let id = (0..).map(|nth| format!("order-{number}-{nth}")).find(is_apt).unwrap();
        let limit = listing.cash(if dice.random_bool(0.8) { 1100 } else { 500 } + number / 2);
        let order = format!("D|11={id}|55={}|54=1|38=5|40=2|44={limit}|59=4|60={}", listing.symbols[0], timestamp(now));
        self.later.push((step, 0, order.clone()));
        if dice.random_bool(0.4) {
            self.later.push((
                step + dice.random_range(0..3 * STEPS_IN_A_SLOT) / dice.random_range(1..50),
                1,
                order + "|97=Y",
            ));
        }
        self.sent.push(id);
    }

    /// Sends an order, with a drop copy listening. Each engine then resets its numbers at its Logons, or keeps them.
    fn order_among_resets(&mut self, step: u64, now: Time, listing: &Listing) {
        match self.callers.iter().find(|caller| caller.engine.name == COPY) {
            None => self.callers.push(Caller::new(COPY, &mut self.dice)),
            // The copies begin once the session has been taken.
            Some(copy) if self.sent.is_empty() && copy.engine.next_in < 4 => {}
            Some(_) => self.order(step, now, listing),
        }
        for caller in &mut self.callers {
            caller.next_habit = HABITS.choose(&mut self.dice).copied();
        }
    }

    /// Sends an order that rests, and soon after cancels it, replaces it, or cancels all.
    fn manage(&mut self, step: u64, now: Time, listing: &Listing) {
        let (dice, number) = (&mut self.dice, self.sent.len() as u64);
        let until = timestamp(now + Duration::from_secs(8));
        let [terms, other_terms] = [0, 1].map(|more| {
            let limit = listing.cash(if dice.random() { 1100 } else { 500 } + 2 * number + more);
            format!("55={}|54=1|38=5|40=2|44={limit}|59=6|126={until}", listing.symbols[0])
        });
        let (id, later) = (format!("order-{number}"), step + dice.random_range(0..3 * STEPS_IN_A_SLOT));
        let change = match dice.random_range(0..6) {
            0 => format!("q|11=all-{number}|530=7"),
            1 | 2 => format!("F|11=cancel-{number}|41={id}"),
            _ => format!("G|11=new-{number}|41={id}|{other_terms}"),
        };
        self.later
            .extend([(step, 0, format!("D|11={id}|{terms}")), (later, usize::from(dice.random_ratio(1, 4)), change)]);
        self.sent.push(id);
    }

    fn trouble(&mut self, step: u64) {
        for index in 0..self.callers.len() {
            if self.once_in(10) && self.callers[index].is_connected {
                let slots = *[0, 1, 3].choose(&mut self.dice).unwrap();
                self.callers[index].deaf_until.get_or_insert(step + slots * STEPS_IN_A_SLOT);
            }
        }
    }

    fn tell_of_a_halt(&mut self, step: u64, open_slot: Slot) {
        if step == self.halts_at {
            self.halt = Some(Halt { void_from: Slot(open_slot.0 - self.dice.random_range(0..25)) });
        }
        if let (Some(halt), Some(office)) = (self.halt, &mut self.trader.daemon.office)
            && office.line.mark.void_from.is_none()
            && self.dice.random_ratio(1, 6)
        {
            office.inputs.push_back(Input::Report(Report::Halted(halt)));
        }
    }

    /// Carries bytes both ways, and does what the acceptor would.
    fn converse(&mut self, step: u64, now: Time, symbol: &str) {
        let daemon = &mut self.trader.daemon;
        for (_, sender, text) in self.later.extract_if(.., |&mut (at, ..)| at <= step) {
            self.callers[sender].engine.send(&text, now);
        }
        let told = Vec::from_iter(self.callers.iter().flat_map(|caller| &caller.engine.told));
        let is_open = |id: &&String| !told.iter().any(|it| it.get(11) == Some(id) && ending(it).is_some());
        let is_wanted = self.callers[0].is_new && self.callers[0].engine.is_on;
        // Half of the engines never ask, as a stock one does not.
        let is_wanted = is_wanted && daemon.trader.0.is_multiple_of(2);
        let open = if is_wanted { Vec::from_iter(self.sent.iter().filter(is_open)) } else { Vec::new() };
        self.callers[0].is_new &= !is_wanted;
        open.into_iter().for_each(|id| self.callers[0].engine.send(&format!("H|11={id}|55={symbol}|54=1"), now));

        for caller in &mut self.callers {
            let engine = &mut caller.engine;
            let Some(office) = &mut daemon.office else {
                (caller.is_connected, engine.is_on) = (false, false);
                continue;
            };
            let Some(connection) = office.connections.get_mut(&engine.name) else {
                (caller.is_connected, engine.is_on) = (false, false);
                if step >= caller.calls_at {
                    caller.calls_at = step + self.dice.random_range(5..2 * STEPS_IN_A_SLOT);
                    engine.habit = caller.next_habit.unwrap_or(engine.habit);
                    let clock = Time(now.0.saturating_add_signed(daemon.skew_us));
                    let Ok(logon) = Logon::read(&engine.log_on(HEARTBEAT, now), "QUILLMARK", clock) else { continue };
                    let (conversation, inbox, unwritten, written, awaits_a_turn) = Default::default();
                    let (logon, next) = (Some(logon), Next::Turn);
                    let connection = Connection { logon, conversation, inbox, unwritten, written, next, awaits_a_turn };
                    office.connections.insert(engine.name.clone(), connection);
                    (caller.is_connected, caller.deaf_until, caller.is_new) = (true, None, true);
                }
                continue;
            };
            let written = std::mem::take(&mut connection.written);
            if caller.is_connected {
                if caller.deaf_until.is_none() {
                    engine.read(&written, now);
                }
                if engine.is_on && step.is_multiple_of(2 * STEPS_IN_A_SLOT) {
                    engine.send("0", now);
                }
                connection.inbox.append(&mut engine.outbox);
                if engine.hangs_up || caller.deaf_until.is_some_and(|end| step >= end) {
                    (caller.is_connected, engine.is_on) = (false, false);
                    // Otherwise the line is half-open, and the daemon must notice by itself.
                    if !engine.hangs_up && self.dice.random() {
                        connection.inbox.clear();
                        connection.next = Next::Close;
                    }
                }
            } else if step >= caller.calls_at {
                // The seat is taken, so this Logon only uses up a number.
                caller.calls_at = step + 2 * STEPS_IN_A_SLOT;
                engine.log_on(HEARTBEAT, now);
            }
            let is_due =
                connection.next == Next::Turn || !connection.inbox.is_empty() || step.is_multiple_of(TICK_STEPS);
            if connection.next == Next::Close && !connection.awaits_a_turn {
                office.connections.remove(&engine.name);
            } else if is_due && !connection.awaits_a_turn {
                connection.awaits_a_turn = true;
                office.inputs.push_back(Input::Turn(engine.name.clone()));
            }
        }
    }

    fn is_at_rest(&self) -> bool {
        let daemon = &self.trader.daemon;
        let is_halted = || {
            let status = daemon.office.as_ref().unwrap().line.status();
            status.halted.is_some() && status.missing_slots == 0 && daemon.history().values().all(|ticket| ticket.done)
        };
        self.callers.iter().all(|caller| caller.engine.is_on) && (daemon.is_at_rest() || is_halted())
    }

    /// Holds all that the engines were told against what the ledger settled. It gives the first broken promise.
    fn check(&self, rig: &Rig, schedule: Schedule, seen: &mut BTreeMap<&'static str, usize>) -> Result<(), String> {
        let (daemon, listing) = (&self.trader.daemon, Listing::of(&rig.venue.genesis));
        let backstage = rig.backstage();
        let mut fills = BTreeMap::new();
        for (&(trader, slot), (order, outcome)) in &backstage.nodes.served {
            let is_settled = backstage.verdict(slot).is_some_and(|verdict| verdict.refusal().is_none());
            if let Some(fill) = outcome.fill.filter(|_| trader == daemon.trader && is_settled) {
                let (.., id) = daemon.words.given.iter().find(|(at, held, _)| (*at, held) == (slot, order)).unwrap();
                fills.insert(slot, (id.as_str(), listing.cash(fill.price.0)));
            }
        }
        let is_void = |slot: Slot| self.halt.is_some_and(|halt| halt.void_from <= slot);
        let standing = Vec::from_iter(fills.iter().filter(|(slot, _)| !is_void(**slot)).map(|(_, (id, _))| *id));
        require!(BTreeSet::from_iter(&standing).len() == standing.len(), "one of {standing:?} filled twice");

        let (mut names, mut finders) = (BTreeMap::new(), BTreeMap::new());
        for Caller { engine, .. } in &self.callers {
            for answer in &engine.told {
                let dead = match (answer.get(150), answer.get(434), answer.get(102)) {
                    (Some("4" | "5"), ..) => answer.get(41),
                    (_, Some("2"), reason) if reason != Some("6") => answer.get(11),
                    _ => None,
                };
                require!(
                    dead.is_none_or(|id| !standing.contains(&id)),
                    "{}, and it filled",
                    show(answer, &[11, 41, 150, 58])
                );
                *seen.entry("replaced").or_default() += usize::from(answer.get(150) == Some("5"));
                *seen.entry("too late").or_default() += usize::from(answer.get(102) == Some("0"));
            }
            for report in engine.told.iter().filter(|it| it.kind == "8") {
                let (id, name) = (report.get(11).unwrap(), report.get(17).unwrap());
                let said = || {
                    format!("{} ({:?}) was told {}", engine.name, engine.habit, show(report, &[11, 17, 150, 39, 58]))
                };
                require!(ending(report) != Some(false) || !standing.contains(&id), "{}, and it filled", said());
                *seen.entry("rejections").or_default() += usize::from(report.get(150) == Some("8"));
                if report.get(150) != Some("F") {
                    continue;
                }
                let slot = Slot(report.get(58).unwrap()["slot ".len()..].split(':').next().unwrap().parse().unwrap());
                let (filled, price) = fills.get(&slot).ok_or(format!("{}, and nothing filled", said()))?;
                require!((id == *filled || id.starts_with("found:")) && report.get(31) == Some(price), "{}", said());
                let time = timestamp(schedule.close(slot)).to_string();
                require!(report.get(60) == Some(&time), "{}, and it traded at {time}", said());
                require!(*names.entry(slot).or_insert(name) == name, "{}, which has another ExecID too", said());
                let is_a_traders_find = id != *filled && engine.name != COPY;
                let finder = is_a_traders_find.then(|| *finders.entry(slot).or_insert(&engine.name));
                require!(finder.is_none_or(|finder| *finder == engine.name), "{}, and so was {finder:?}", said());
                let is_undone = engine.told.iter().any(|it| it.get(150) == Some("H") && it.get(19) == Some(name));
                require!(is_undone == is_void(slot), "{}, with a Trade Cancel: {is_undone}", said());
                let copies = engine.told.iter().filter(|it| it.get(17) == Some(name));
                require!(copies.skip(1).all(|it| it.get(97).is_some()), "{} twice, with no PossResend", said());
                for (what, holds) in [
                    ("fills", true),
                    ("void", is_undone),
                    ("found", id != *filled),
                    ("again", report.get(97).is_some()),
                ] {
                    *seen.entry(what).or_default() += usize::from(holds);
                }
            }
        }
        require!(BTreeSet::from_iter(names.values()).len() == names.len(), "two fills share an ExecID: {names:?}");
        for (slot, (id, _)) in &fills {
            require!(is_void(*slot) || names.contains_key(slot), "no engine was told that {id} filled in slot {slot}");
            for Caller { engine, .. } in self.callers.iter().filter(|it| it.engine.name == COPY && !is_void(*slot)) {
                let is_told = engine.told.iter().any(|report| report.get(17) == Some(names[slot]));
                require!(is_told, "the drop copy was not told that {id} filled in slot {slot}");
            }
        }
        drop(backstage);
        if self.halt.is_none() { checks::check(rig, schedule, daemon) } else { Ok(()) }
    }
}

/// Whether a report says that its order has traded, if it says that it has ended.
fn ending(report: &Fix) -> Option<bool> {
    match (report.get(39)?, report.get(103)) {
        ("2", _) => Some(true),
        // An order that is unknown may be on its way.
        ("4" | "8", reason) if reason != Some("5") => Some(false),
        _ => None,
    }
}

/// The promises that were broken in one venue, and how often each thing happened that the checks are about.
fn play(seed: u64, order: fn(&mut Firm, u64, Time, &Listing)) -> (Vec<String>, BTreeMap<&'static str, usize>) {
    let mut venue = Venue::new(seed);
    let (schedule, listing) = (venue.rig.schedule(), Listing::of(&venue.rig.venue.genesis));
    let mut firms = Vec::from_iter((rig::TRADERS..rig::TRADERS + DAEMONS).map(|id| Firm::new(&mut venue, id)));
    firms.iter_mut().for_each(|firm| firm.trader.start(&mut venue));
    let (peace, mut at_rest) = (TROUBLED_SLOTS * STEPS_IN_A_SLOT, 0);
    for step in 0..peace + PEACEFUL_SLOTS * STEPS_IN_A_SLOT {
        let now = venue.rig.world.now();
        venue.step = step;
        if step == peace {
            venue.make_peace();
        } else if step < peace && step % STEPS_IN_A_SLOT == 0 {
            venue.trouble();
        }
        for firm in &mut firms {
            firm.trader.heal(&mut venue, if step < peace { step } else { u64::MAX });
            if step < peace {
                firm.trader.trouble(&mut venue);
                firm.trouble(step);
                if firm.once_in(3) {
                    order(firm, step, now, &listing);
                }
            } else if step == peace && !firm.trader.daemon.has_archives {
                let archives = venue.endpoints();
                firm.trader.daemon.start(&mut venue.rig, archives);
            }
            firm.tell_of_a_halt(step, schedule.open_slot(now));
            firm.converse(step, now, &listing.symbols[0]);
            firm.trader.daemon.work(&mut venue.rig);
        }
        if step >= peace + WATCHED_SLOTS * STEPS_IN_A_SLOT && step % STEPS_IN_A_SLOT == 0 {
            at_rest += u64::from(firms.iter().all(Firm::is_at_rest));
            if at_rest == 3 {
                break;
            }
        }
        venue.rig.reports.remove(&venue.rig.crowd);
        venue.rig.run_for(STEP_MS + 1);
    }
    let mut seen = BTreeMap::new();
    let broken = firms.iter().filter_map(|firm| {
        let why = firm.check(&venue.rig, schedule, &mut seen).err()?;
        Some(format!("venue {seed}, trader {}: {why}", firm.trader.daemon.trader.0))
    });
    (broken.collect(), seen)
}

#[test]
fn every_word_that_a_fix_engine_is_given_is_what_the_ledger_settled() {
    play_all("0..4", Firm::order, &["fills", "rejections", "void", "found", "again"]);
}

#[test]
fn every_answer_to_a_fix_cancel_or_replace_is_what_the_ledger_settled() {
    play_all("0..2", Firm::manage, &["fills", "replaced", "too late"]);
}

#[test]
fn engines_and_a_drop_copy_that_reset_now_and_then_book_each_fill_once() {
    play_all("0..4", Firm::order_among_resets, &["fills", "void", "found", "again"]);
}

fn play_all(usually: &str, order: fn(&mut Firm, u64, Time, &Listing), wanted: &[&str]) {
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let (broken, seen): (Vec<_>, Vec<_>) = pool.install(|| {
        Vec::from_iter(venues(usually)).into_par_iter().with_max_len(1).map(|seed| play(seed, order)).unzip()
    });
    println!("{seen:?}");
    assert!(broken.iter().all(Vec::is_empty), "{:#?}", broken.concat());
    for what in wanted {
        assert!(seen.iter().filter_map(|counts| counts.get(what)).sum::<usize>() > 0, "no {what}: {seen:?}");
    }
}
