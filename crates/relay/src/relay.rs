//! The relay's core: who may say what to it, and what it does once in every slot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qm_ledger::Follower;
use qm_market::Slot;
use qm_primitives::{ClockStep, NODES, NodeId, NodeSet, Time, VerifyingKey};
use qm_protocol::{Action, Certificate, Core, Epoch, Event, Grievance, Mark, Message, Peer, ToClient};
use qm_protocol::{Shelf, Urgency, ValidatorId, Venue};

use crate::archive::{Archive, Item};
use crate::guests::{Guests, tell};
use crate::history::History;
use crate::intake::Intake;
use crate::mandates::{CHECKER, Checker};
use crate::offers::Offers;
use crate::passing::Passing;
use crate::proofs::Proofs;
use crate::rounds::Rounds;
use crate::signatures::Signatures;
use crate::writes::Held;
use crate::{Config, Note, Out, Status};

/// The relay's core.
pub struct Relay {
    pub(crate) venue: Arc<Venue>,
    pub(crate) config: Config,
    pub(crate) follower: Follower,
    pub(crate) shelf: Shelf,
    pub(crate) signatures: Signatures,
    pub(crate) guests: Guests,
    linked: NodeSet,
    pub(crate) calls_rolls: bool,
    /// There is one once the venue has opened.
    pub(crate) intake: Option<Intake>,
    pub(crate) archive: Archive,
    pub(crate) history: History,
    pub(crate) proofs: Proofs,
    pub(crate) passing: Passing,
    /// The first slot of each committee that serves a slot which is kept, and a certificate that announces it.
    pub(crate) committees: BTreeMap<Epoch, (Slot, Arc<Certificate>)>,
    /// The certificate of the last block.
    pub(crate) latest: Option<Arc<Certificate>>,
    /// The slots that count towards the retention.
    pub(crate) retained: BTreeSet<Slot>,
    /// Whom the relay knows as the holder of each seat.
    pub(crate) seats: [Option<VerifyingKey>; NODES],
    pub(crate) allowance: Allowance,
    pub(crate) held: Held,
    pub(crate) rounds: Rounds,
    pub(crate) offers: Offers,
    /// The certificate that sealed each slot with no verdict, and when to publish it.
    pub(crate) seals: BTreeMap<Slot, (Time, Item)>,
    /// The last verdict came after its seal was due.
    pub(crate) are_verdicts_late: bool,
    quiet_at: Time,
    started: Time,
}

/// What all guests together may still make the relay do in this slot.
pub(crate) struct Allowance {
    /// In accounts times slots.
    pub catching_up: usize,
    pub proofs: u32,
    pub evidence: u32,
}

impl Allowance {
    fn new(venue: &Venue) -> Self {
        Self { catching_up: 2 * venue.trader_capacity() + 4096, proofs: 32, evidence: 2 }
    }
}

/// Takes one from an allowance.
pub(crate) fn spend(left: &mut u32) -> Result<(), Grievance> {
    *left = left.checked_sub(1).ok_or(Grievance::TooMuch)?;
    Ok(())
}

impl Relay {
    /// A relay that knows only the genesis file.
    pub fn new(venue: Arc<Venue>, config: Config) -> Self {
        let config = Config { retention_slots: venue.genesis.terms.stretched(config.retention_slots) };
        let dissent = venue.genesis.validators.len() - venue.quorum();
        Self {
            follower: Follower::of_validators(venue.clone(), 0).starting_late(dissent),
            shelf: Shelf::of_relay(),
            signatures: Signatures::default(),
            guests: Guests::new(&venue.genesis.terms),
            linked: NodeSet::EMPTY,
            calls_rolls: venue.table_layout().has_rolls(),
            intake: None,
            archive: Archive::new(venue.first_slot()),
            history: History::default(),
            proofs: Proofs::default(),
            passing: Passing::default(),
            committees: BTreeMap::new(),
            latest: None,
            retained: BTreeSet::new(),
            seats: [None; NODES],
            allowance: Allowance::new(&venue),
            held: Held::default(),
            rounds: Rounds::default(),
            offers: Offers::default(),
            seals: BTreeMap::new(),
            are_verdicts_late: false,
            quiet_at: Time(0),
            started: Time(0),
            venue,
            config,
        }
    }

    /// The same relay, which sends rolls however small the venue is. It is for the simulator.
    #[must_use]
    pub fn always_calling_rolls(self) -> Self {
        Self { calls_rolls: true, ..self }
    }

    /// The mark of a moment. Setting the clock does not change it.
    pub(crate) fn mark(&self, at: Time) -> Mark {
        Mark(at.0.saturating_sub(self.started.0))
    }

    fn start(&mut self, now: Time, out: &mut Out) {
        self.started = now;
        for (id, endpoint) in (0..).zip(&self.venue.genesis.validators) {
            out.push(Action::Know { peer: Peer::Validator(ValidatorId(id)), endpoint: endpoint.clone(), dial: true });
        }
        self.know_nodes(out);
        out.push(Action::Spawn(CHECKER, Urgency::Background, Box::new(Checker(self.venue.clone()))));
    }

    /// Keeps a link to whoever now holds each seat.
    pub(crate) fn know_nodes(&mut self, out: &mut Out) {
        for node in NodeId::all() {
            let endpoint = self.follower.ledger().endpoint_of(node);
            if self.seats[node.index()].replace(endpoint.key) != Some(endpoint.key) {
                out.push(Action::Know { peer: Peer::Node(node), endpoint: endpoint.clone(), dial: true });
            }
        }
    }

    fn hear_guest(&mut self, now: Time, link: u64, message: Message, out: &mut Out) {
        if self.guests.get(link).is_none() {
            return;
        }
        let taken = match message {
            Message::ToRelay(message) => self.serve(now, link, message, out),
            Message::Ledger(message) => self.pass_on(now, link, message, out),
            Message::Fetch(proof) => self.fetch(link, proof, out),
            _ => Err(Grievance::Unexpected),
        };
        if let Err(grievance) = taken {
            self.guests.complain(link, grievance, out);
        }
    }

    fn clock_set(&mut self, now: Time, step: ClockStep, out: &mut Out) {
        self.intake.iter_mut().for_each(|intake| intake.clock_set(now));
        self.follower.clock_set(step);
        self.shelf.clock_set(step);
        self.passing.clock_set(step);
        self.archive.clock_set(step);
        self.history.clock_set(step);
        self.rounds.clock_set(step);
        self.held.release(out);
        self.offers.clock_set(step);
        step.shift([&mut self.quiet_at, &mut self.started]);
        step.shift(self.seals.values_mut().map(|(at, _)| at));
    }

    fn tick(&mut self, now: Time, out: &mut Out) {
        self.intake.iter_mut().for_each(|intake| intake.tick(now, &self.guests, out));
        if self.follower.wake_at().is_some_and(|at| at <= now) {
            for followed in self.follower.tick(now, out) {
                self.read(now, followed, out);
            }
        }
        if self.held.until.is_some_and(|at| at <= now) {
            self.held.release(out);
        }
        self.make_offers(now, out);
        self.publish_late_seals(now, out);
        self.go_round(now, out);
        self.shelf.ask(now, out);
        self.feed_followers(now, out);
        self.ask_for_history(now, out);
        if self.quiet_at <= now {
            self.quiet(now, out);
        }
    }

    /// Does what can wait, at the point of the slot where it delays nobody.
    fn quiet(&mut self, now: Time, out: &mut Out) {
        let length = self.venue.genesis.terms.span(1);
        self.quiet_at = self.follower.ledger().schedule().map_or(now + length, |schedule| {
            let this = schedule.quiet_time(schedule.open_slot(now));
            if this > now { this.min(now + length) } else { this + length }
        });
        self.allowance = Allowance::new(&self.venue);
        self.guests.renew_allowances();
        self.passing.renew_allowances();
        self.passing.rotate_followers(&self.guests);

        self.publish_proofs(now, out);
        self.proofs.chase(out);
        // A margin goes by itself if the packets were late, or nothing has been sent for a slot.
        let open = self.follower.ledger().schedule().map_or(0, |schedule| schedule.open_slot(now).0);
        let is_due = |&(slot, micros): &(Slot, i32)| micros < 0 || slot.0 + 1 < open;
        self.guests.tell_margins(|guest| guest.margins.iter().any(is_due), out);
        let (links, accounts) = self.guests.counts();
        out.push(Action::Report(Note::Status(Status {
            height: self.follower.ledger().height(),
            behind: now.since(self.follower.ledger().time()),
            links,
            accounts,
            nodes: self.linked.len(),
            archive_bytes: self.archive.bytes(),
        })));
    }
}

impl Core for Relay {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Out) {
        match event {
            Event::Start => self.start(now, out),
            Event::Tick => self.tick(now, out),
            Event::ClockSet(step) => self.clock_set(now, step, out),
            Event::Connected { peer: Peer::Guest(link), key } => {
                self.guests.connect(link, key);
                // A client measures later marks against one that had nothing before it, on this link or its other.
                out.push(tell(link, ToClient::Mark(self.mark(now))));
            }
            Event::Connected { peer: Peer::Node(node), .. } => self.linked.insert(node),
            Event::Disconnected(Peer::Node(node)) => {
                self.linked.remove(node);
                self.intake.iter_mut().for_each(|intake| intake.transits.forget(node));
            }
            Event::Connected { peer, .. } => {
                self.history.link(peer, true);
                self.follower.connected(now, peer, out);
            }
            Event::Disconnected(Peer::Guest(link)) => self.guests.disconnect(link),
            Event::Disconnected(peer) => {
                self.history.link(peer, false);
                self.follower.disconnected(now, peer, out);
            }
            Event::Message(Peer::Guest(link), message) => self.hear_guest(now, link, message, out),
            Event::Message(Peer::Node(node), message) => {
                for (node, message) in self.shelf.take(now, &self.venue, node, message) {
                    self.hear_node(now, node, message, out);
                }
            }
            Event::Message(peer, Message::Ledger(message)) => self.hear_validator(now, peer, message, out),
            Event::Note(Note::Internal(mandates)) => self.checked(now, mandates, out),
            Event::Note(Note::Past(note)) => self.read_history(now, note, out),
            Event::Message(..) | Event::Note(Note::Status(_)) => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        let wakes = [self.intake.as_ref().map(Intake::wake_at), self.follower.wake_at(), self.passing.wake_at()];
        let more = [self.shelf.wake_at(), self.held.until, self.offers.wake_at(), Some(self.quiet_at)];
        let seals = self.seals.values().map(|&(at, _)| at);
        let later = [self.rounds.wake_at(), self.history.wake_at()];
        wakes.into_iter().chain(more).chain(later).flatten().chain(seals).min()
    }
}
