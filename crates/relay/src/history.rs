//! Getting the slots from before the checkpoint at which the relay started, while it serves the later ones.
//!
//! It asks the validators in turn for the blocks before those that it has, with one request open at a time, and
//! [a worker](crate::past) reads them. That goes slowly unless a guest waits for something. The newest slots come first, as it
//! is those that clients lack after an outage. A slot that is still to be read is one whose verdict is late, to a client. It is
//! said to be gone only once it is too old to keep, or no validator supplies it and a quorum say that they cannot.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{ClockStep, Time};
use qm_protocol::{
    Action, Bulletin, Certificate, FinalBlock, LedgerMessage, Message, Peer, ToClient, Urgency, WorkerId,
};

use crate::archive::Item;
use crate::guests::Guest;
use crate::past::{Errand, Finding, Past, PastNote};
use crate::{Out, Relay};

const READER: WorkerId = WorkerId(1);
/// In megabytes a second. A slot of 40,000 traders has about two.
const IDLE_RATE: u64 = 4;
const AWAITED_RATE: u64 = 32;
/// How long a validator has to answer before the next is asked, at first and at most. It doubles when none has.
const PATIENCE: Duration = Duration::from_secs(1);
const LONGEST_PATIENCE: Duration = Duration::from_secs(16);

#[derive(Default)]
pub(crate) struct History {
    /// The records of the slots before this one come from the worker alone.
    pub end: Slot,
    /// The height of the checkpoint, while there is a worker.
    start: Option<u64>,
    reading: Option<Reading>,
    validators: BTreeSet<Peer>,
}

struct Reading {
    /// The lowest height that has been read.
    before: u64,
    /// No slot from here on needs an older block.
    whole_from: Slot,
    step: Step,
    /// Who was asked last.
    source: Option<Peer>,
    /// Those that have supplied nothing since all last had their turn, and those that have said that they cannot.
    failed: BTreeSet<Peer>,
    lacking: BTreeSet<Peer>,
    patience: Duration,
    /// When the last answer came, and its length.
    fed: (Time, u64),
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    AskAt(Time),
    AwaitUntil(Time),
    /// The worker has this validator's answer.
    Check(Peer),
}

impl Reading {
    fn rest(&mut self, megabytes_a_second: u64) {
        self.step = Step::AskAt(self.fed.0 + Duration::from_micros(self.fed.1 / megabytes_a_second));
    }

    /// The next validator in turn that has not failed.
    fn next_source(&self, validators: &BTreeSet<Peer>) -> Option<Peer> {
        let mut sound = validators.difference(&self.failed).copied();
        sound.clone().find(|&peer| Some(peer) > self.source).or_else(|| sound.next())
    }
}

impl History {
    pub fn link(&mut self, validator: Peer, is_up: bool) {
        _ = if is_up { self.validators.insert(validator) } else { self.validators.remove(&validator) };
    }

    pub fn is_reading(&self) -> bool {
        self.reading.is_some()
    }

    /// Whether a slot is still to be read.
    pub fn lacks(&self, slot: Slot) -> bool {
        self.reading.as_ref().is_some_and(|reading| slot < reading.whole_from)
    }

    /// A guest waits for what is still to be read.
    pub fn hurry(&mut self) {
        let resting = self.reading.as_mut().filter(|it| matches!(it.step, Step::AskAt(_)) && it.fed.1 > 0);
        resting.into_iter().for_each(|reading| reading.rest(AWAITED_RATE));
    }

    pub fn wake_at(&self) -> Option<Time> {
        match self.reading.as_ref()?.step {
            Step::AskAt(at) | Step::AwaitUntil(at) => Some(at),
            Step::Check(_) => None,
        }
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        let Some(reading) = &mut self.reading else { return };
        step.shift([&mut reading.fed.0]);
        if let Step::AskAt(at) | Step::AwaitUntil(at) = &mut reading.step {
            step.shift([at]);
        }
    }

    /// Shows the worker a new block, while it has a slot that is not over.
    pub fn pass(&self, block: &FinalBlock, out: &mut Out) {
        if self.start.is_some() {
            self.tell(Errand::Newer(block.clone()), out);
        }
    }

    fn tell(&self, errand: Errand, out: &mut Out) {
        out.extend(self.start.map(|start| Action::Tell(READER, errand.note(start))));
    }
}

impl Guest {
    /// The first slot of which its client lacks something.
    pub fn first_lacked(&self) -> Option<Slot> {
        let position = self.position.as_ref().filter(|_| self.synced && !self.accounts.is_empty())?;
        position.next.into_iter().chain(position.unproved.first().copied()).min()
    }
}

impl Relay {
    /// The ledger has jumped to a checkpoint.
    pub(crate) fn begin_history(&mut self, now: Time, out: &mut Out) {
        let (ledger, history) = (self.follower.ledger(), &mut self.history);
        out.extend(history.start.replace(ledger.height()).map(|_| Action::Stop(READER)));
        out.push(Action::Spawn(READER, Urgency::Background, Box::new(Past::new(ledger))));
        history.end = ledger.next_seal();
        history.reading = Some(Reading {
            before: ledger.height() + 1,
            whole_from: history.end,
            step: Step::AskAt(now),
            source: None,
            failed: BTreeSet::new(),
            lacking: BTreeSet::new(),
            patience: PATIENCE,
            fed: (now, 0),
        });
        self.archive.clear_before(history.end);
        self.retained.clear();
    }

    /// Asks the next validator, or ends the reading, if that is due.
    pub(crate) fn ask_for_history(&mut self, now: Time, out: &mut Out) {
        let is_due = self.history.wake_at().is_some_and(|at| at <= now);
        let Some(reading) = self.history.reading.as_mut().filter(|_| is_due) else { return };
        reading.failed.extend(reading.source.filter(|_| matches!(reading.step, Step::AwaitUntil(_))));
        let source = reading.next_source(&self.history.validators);
        // Guests may follow a young venue from its first block.
        let has_enough =
            reading.whole_from <= self.archive.kept_from && self.archive.kept_from > self.venue.first_slot();
        if reading.before == 1 || has_enough || (source.is_none() && reading.lacking.len() >= self.venue.quorum()) {
            self.archive.forget_before(reading.whole_from);
            self.history.reading = None;
            self.passing.feed_soon();
            self.history.tell(Errand::End(self.archive.kept_from), out);
        } else if let Some(source) = source {
            (reading.source, reading.step) = (Some(source), Step::AwaitUntil(now + reading.patience));
            out.push(Action::Send(vec![source], Message::Ledger(LedgerMessage::Rewind(reading.before))));
        } else {
            reading.failed.clear();
            reading.patience = (2 * reading.patience).min(LONGEST_PATIENCE);
            (reading.step, reading.fed) = (Step::AskAt(now + PATIENCE), (now, 0));
        }
    }

    /// Takes the answer of the validator that was asked last.
    pub(crate) fn hear_history(&mut self, now: Time, from: Peer, before: u64, blocks: Vec<FinalBlock>, out: &mut Out) {
        let is_awaited = |it: &&mut Reading| {
            (it.before, it.source) == (before, Some(from)) && matches!(it.step, Step::AwaitUntil(_))
        };
        let Some(reading) = self.history.reading.as_mut().filter(is_awaited) else { return };
        let bytes = borsh::object_length(&blocks).unwrap_or_default() as u64;
        (reading.step, reading.fed) = (Step::Check(from), (now, bytes));
        self.history.tell(Errand::Older(blocks), out);
    }

    /// Takes the worker's word.
    pub(crate) fn read_history(&mut self, now: Time, PastNote { start, errand }: PastNote, out: &mut Out) {
        match errand {
            _ if self.history.start != Some(start) => {}
            Errand::Found(findings) => findings.into_iter().for_each(|finding| self.file(now, finding, out)),
            Errand::Taken(blocks, whole_from) => self.note_taken(blocks, whole_from),
            Errand::Done => {
                self.history.start = None;
                out.push(Action::Stop(READER));
            }
            Errand::Older(_) | Errand::Newer(_) | Errand::End(_) => {}
        }
    }

    fn note_taken(&mut self, blocks: Vec<FinalBlock>, whole_from: Slot) {
        let Some(reading) = &mut self.history.reading else { return };
        let Step::Check(source) = reading.step else { return };
        match blocks.last() {
            Some(oldest) => {
                (reading.before, reading.whole_from) = (oldest.certificate.header.height, whole_from);
                reading.lacking.clear();
            }
            None => _ = (reading.failed.insert(source), reading.lacking.insert(source)),
        }
        reading.rest(IDLE_RATE);
        self.passing.keep_older(blocks);
        let mut lacked = self.guests.clients().filter_map(|(_, guest)| guest.first_lacked());
        if lacked.any(|slot| self.history.lacks(slot)) {
            self.history.hurry();
        }
    }

    fn file(&mut self, now: Time, finding: Finding, out: &mut Out) {
        match finding {
            Finding::Header(certificate) => self.file_header(&certificate, out),
            Finding::Proof(proof) => self.proofs.name(proof),
            Finding::Outage(slots, item) => {
                self.publish_past(now, slots.clone(), std::slice::from_ref(&item), out);
                self.archive.add_outage(slots, item, now);
            }
            Finding::Slashing(slot, item) => {
                self.publish_past(now, slot..slot.next(), std::slice::from_ref(&item), out);
                self.archive.entry(slot).into_iter().for_each(|record| record.settlement.items.push(item.clone()));
            }
            Finding::Settlement { slot, items, is_empty } if slot >= self.archive.kept_from => {
                self.publish_past(now, slot..slot.next(), &items, out);
                if let Some(record) = self.archive.entry(slot) {
                    record.settlement.items.extend(items);
                    record.settlement.finished = Some(now);
                }
                self.retain(slot, is_empty);
            }
            Finding::Settlement { .. } => {}
        }
    }

    fn file_header(&mut self, certificate: &Arc<Certificate>, out: &mut Out) {
        for bulletin in &certificate.header.bulletins {
            match bulletin {
                Bulletin::Committee(committee) if self.read_committee(committee, certificate) => {
                    let is_behind = |guest: &Guest| guest.first_lacked().is_some_and(|slot| slot < self.history.end);
                    let to = self.guests.clients().filter(|(_, guest)| is_behind(guest));
                    Item::Common(ToClient::Certificate(certificate.clone())).send(
                        &self.venue,
                        Slot::default(),
                        to,
                        out,
                    );
                }
                Bulletin::Proved { slot, proof, commitments, .. } => {
                    self.proofs.proved(*slot, *proof, **commitments, certificate.clone());
                }
                _ => {}
            }
        }
    }

    /// Sends what ends some slots to the links whose windows have one of them. The others draw it later.
    fn publish_past(&self, now: Time, slots: Range<Slot>, items: &[Item], out: &mut Out) {
        let has_room = |guest: &Guest| {
            let next = guest.position.as_ref().and_then(|position| position.next);
            guest.synced && next.is_some_and(|next| next < slots.end) && slots.start < guest.window.end
        };
        let to = Vec::from_iter(self.guests.served().filter(|(_, guest)| has_room(guest)));
        for item in items.iter().chain([&Item::Common(ToClient::Mark(self.mark(now)))]) {
            item.send(&self.venue, slots.start, to.iter().copied(), out);
        }
    }
}
