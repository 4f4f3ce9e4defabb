//! Relays that probe as well as listen. Both collude, send only true messages but for their margins, and time what comes back.
//!
//! They hold back the opening that a daemon needs to finish a slot, so that they choose the moment at which all its work
//! on the slot's outcome begins. Then they try one of the [`Probe`]s, each in a third of the slots.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use qm_client::Timetable;
use qm_market::{Account, Slot};
use qm_primitives::{Digest, Time, VerifyingKey};
use qm_protocol::{Action, Core, Event, Message, Peer, Schedule, Subject, ToClient, ToRelay};
use qm_relay::{Note, Relay};

use super::battery::Series;

/// A slot with no result has no nonces, and its openings are let go this many slots after they were first held.
const LONGEST_HOLD_SLOTS: u32 = 3;
/// Long enough for a daemon to have started a sync.
const MOMENT: Duration = Duration::from_millis(3);

const STAGGER_MICROS: i32 = 10_000;

/// What the relays do once they have all that ends a slot.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Probe {
    /// The first delivers the opening, and a moment later the nonces and a request for the daemon's mandate. How soon
    /// is that answered?
    Ask,
    /// They deliver it in the last twentieth of a slot before the daemon's send point. How late does it send?
    Ambush,
    /// They deliver it, and the second hangs up. How soon does the daemon call again, and greet it?
    HangUp,
}

impl Probe {
    fn of(slot: Slot) -> Self {
        [Self::Ask, Self::Ambush, Self::HangUp][(slot.0 % 3) as usize]
    }
}

/// What the relays share.
#[derive(Clone, Default)]
pub struct Notebook(Arc<Mutex<Notes>>);

#[derive(Default)]
struct Notes {
    /// Each daemon's send lead, if it is fixed.
    targets: BTreeMap<Account, Option<Duration>>,
    /// Each other's, as its last packet showed it.
    leads: BTreeMap<Account, Duration>,
    schedule: Option<Schedule>,
    micros: BTreeMap<(Account, &'static str), BTreeMap<Slot, u64>>,
}

impl Notebook {
    pub fn target(&self, account: Account, lead: Option<Duration>) {
        self.lock().targets.insert(account, lead);
    }

    /// Until this the relays are honest.
    pub fn begin(&self, schedule: Schedule) {
        self.lock().schedule = Some(schedule);
    }

    /// All that was measured of one daemon.
    pub fn series(&self, account: Account, stream: &str) -> Vec<Series> {
        let notes = self.lock();
        let own = notes.micros.iter().filter(|((of, _), _)| *of == account);
        own.map(|(&(_, measure), values)| Series { stream: stream.into(), measure, values: values.clone() }).collect()
    }

    pub fn timetable(&self, account: Account) -> Option<Timetable> {
        let notes = self.lock();
        Some(Timetable::new(notes.schedule?, notes.targets.get(&account)?.or(notes.leads.get(&account).copied())))
    }

    /// Tells a daemon's lead from when its packet came.
    fn note_lead(&self, account: Account, slot: Slot, now: Time) {
        let Some(timetable) = self.timetable(account) else { return };
        let (left, step) = (timetable.schedule.close(slot).since(now), timetable.lead_step());
        self.lock().leads.insert(account, step * left.as_micros().div_ceil(step.as_micros()) as u32);
    }

    fn note(&self, account: Account, measure: &'static str, slot: Slot, wait: Duration) {
        self.lock().micros.entry((account, measure)).or_default().entry(slot).or_insert(wait.as_micros() as u64);
    }

    fn lock(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One daemon, as one relay knows it.
#[derive(Default)]
struct Target {
    link: u64,
    key: Option<VerifyingKey>,
    /// By slot: when to deliver, and what.
    held: BTreeMap<Slot, (Time, Vec<Message>)>,
    delivered: BTreeSet<Slot>,
    /// By slot: when to deliver the nonces, and those.
    nonces: BTreeMap<Slot, (Time, Message)>,
    /// Each probe that awaits its answer: its slot, and the moment that the answer is timed from.
    asked: Option<(Slot, Time)>,
    ambushed: Option<(Slot, Time)>,
    hung_up: Option<(Slot, Time)>,
}

/// An honest relay inside a probing one.
pub struct Prober {
    relay: Relay,
    is_first: bool,
    notebook: Notebook,
    keys: BTreeMap<u64, VerifyingKey>,
    targets: BTreeMap<Account, Target>,
}

impl Prober {
    pub fn new(relay: Relay, is_first: bool, notebook: Notebook) -> Self {
        Self { relay, is_first, notebook, keys: BTreeMap::new(), targets: BTreeMap::new() }
    }

    fn observe(&mut self, now: Time, event: &Event<Note>) {
        match event {
            &Event::Connected { peer: Peer::Guest(link), key } => {
                self.keys.insert(link, key);
                for (&account, target) in self.targets.iter().filter(|(_, target)| target.key == Some(key)) {
                    if let Some((slot, since)) = target.hung_up {
                        self.notebook.note(account, "call after a hang-up", slot, now.since(since));
                    }
                }
            }
            &Event::Disconnected(Peer::Guest(link)) => _ = self.keys.remove(&link),
            Event::Message(Peer::Guest(link), Message::ToRelay(message)) => self.hear(now, *link, message),
            _ => {}
        }
    }

    fn hear(&mut self, now: Time, link: u64, message: &ToRelay) {
        if let ToRelay::Carry(named) = message
            && let [(account, _)] = named[..]
        {
            let target = self.targets.entry(account).or_default();
            (target.link, target.key) = (link, self.keys.get(&link).copied());
            let answered =
                [("answer to a request", target.asked.take()), ("greeting after a hang-up", target.hung_up.take())];
            for (measure, (slot, since)) in answered.into_iter().filter_map(|(measure, probe)| Some((measure, probe?)))
            {
                self.notebook.note(account, measure, slot, now.since(since));
            }
        }
        let Some((&account, target)) = self.targets.iter_mut().find(|(_, target)| target.link == link) else { return };
        if let (ToRelay::Packets(packets), true) = (message, self.is_first) {
            packets.iter().for_each(|packet| self.notebook.note_lead(account, packet.slot, now));
        }
        if let (ToRelay::Position(_), Some(timetable), true) =
            (message, self.notebook.timetable(account), self.is_first)
        {
            let open = timetable.schedule.open_slot(now);
            self.notebook.note(account, "lateness", open, now.since(timetable.send_time(open)));
            if let Some((slot, send_time)) = target.ambushed.take_if(|(_, send_time)| *send_time <= now) {
                self.notebook.note(account, "lateness after an ambush", slot, now.since(send_time));
            }
        }
    }

    /// Gives each account's margins as if its path were of a length of its own. On loopback all would find the same lead,
    /// and processes that wake together blur each other's times.
    fn stagger(&self, peers: &[Peer], message: &mut Message) {
        let account = self.targets.iter().find(|(_, target)| peers == [Peer::Guest(target.link)]).map(|(&it, _)| it);
        if let (Message::ToClient(ToClient::Margin(_, micros)), Some(account)) = (message, account) {
            *micros -= STAGGER_MICROS * self.targets.range(..account).count() as i32;
        }
    }

    /// Whether a message for this peer is kept back.
    fn intercept(&mut self, now: Time, peer: Peer, message: &Message) -> bool {
        let mut targets = self.targets.iter_mut();
        let Some((&account, target)) = targets.find(|(_, target)| Peer::Guest(target.link) == peer) else {
            return false;
        };
        let (Some(timetable), Message::ToClient(said)) = (self.notebook.timetable(account), message) else {
            return false;
        };
        let length = timetable.schedule.slot_length();
        // A trader's packet path also places its order, so two steps fall together.
        let subject = if matches!(account, Account::Trader(_)) { Subject::Packets } else { Subject::Outcomes };
        match said {
            ToClient::Openings(openings)
                if openings.subject == subject && !target.delivered.contains(&openings.slot) =>
            {
                let unfinished = (now + length * LONGEST_HOLD_SLOTS, Vec::new());
                target.held.entry(openings.slot).or_insert(unfinished).1.push(message.clone());
                return true;
            }
            &ToClient::Nonces(slot, _) => {
                let early = length / 20 * u32::from(Digest::of("quillmark capture ambush", &slot).0[0]) / 255;
                let ambush = next_send_time(timetable, now + early) - early;
                let Some((at, _)) = target.held.get_mut(&slot) else { return false };
                match Probe::of(slot) {
                    Probe::Ask => {
                        *at = if self.is_first { now } else { now + length / 4 }.min(*at);
                        target.nonces.insert(slot, (*at + MOMENT, message.clone()));
                        return true;
                    }
                    Probe::Ambush => *at = ambush.min(*at),
                    Probe::HangUp => *at = now,
                }
            }
            _ => {}
        }
        false
    }

    fn deliver(&mut self, now: Time, out: &mut Vec<Action<Note>>) {
        for (&account, target) in &mut self.targets {
            let peer = Peer::Guest(target.link);
            for (slot, (_, messages)) in target.held.extract_if(.., |_, (at, _)| *at <= now) {
                target.delivered.insert(slot);
                out.extend(messages.into_iter().map(|message| Action::Send(vec![peer], message)));
                match (Probe::of(slot), self.is_first) {
                    (Probe::Ambush, true) => {
                        target.ambushed = self.notebook.timetable(account).map(|it| (slot, next_send_time(it, now)));
                    }
                    (Probe::HangUp, false) => {
                        target.hung_up = Some((slot, Time::now()));
                        out.push(Action::Hangup(peer));
                    }
                    _ => {}
                }
            }
            for (slot, (_, nonces)) in target.nonces.extract_if(.., |_, (at, _)| *at <= now) {
                out.push(Action::Send(vec![peer], nonces));
                if self.is_first {
                    target.asked = Some((slot, Time::now()));
                    out.push(Action::Send(vec![peer], Message::ToClient(ToClient::CarryAgain)));
                }
            }
        }
    }
}

fn next_send_time(timetable: Timetable, now: Time) -> Time {
    let open = timetable.schedule.open_slot(now);
    timetable.send_time(if now <= timetable.send_time(open) { open } else { open.next() })
}

impl Core for Prober {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        self.observe(now, &event);
        let mut honest = Vec::new();
        self.relay.handle(now, event, &mut honest);
        for mut action in honest {
            if let Action::Send(peers, message) = &mut action {
                self.stagger(peers, message);
                peers.retain(|&peer| !self.intercept(now, peer, message));
            }
            out.push(action);
        }
        self.deliver(now, out);
    }

    fn wake_at(&self) -> Option<Time> {
        let deliveries = self.targets.values().flat_map(|target| target.held.values()).map(|&(at, _)| at);
        let nonces = self.targets.values().flat_map(|target| target.nonces.values()).map(|&(at, _)| at);
        deliveries.chain(nonces).chain(self.relay.wake_at()).min()
    }
}
