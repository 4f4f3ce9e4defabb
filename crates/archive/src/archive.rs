//! The archive's core, and its workers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_primitives::{Digest, NODES, NodeId, Time, VerifyingKey};
use qm_protocol::{
    Action, ArchiveId, Core, EarlierRequest, Event, FromArchive, Holdings, Hole, Message, Peer, Progress, ToArchive,
    Urgency, Venue, Watermark, WorkerId,
};
use qm_record::{Expired, Record};

use crate::copier::Copier;
use crate::earlier::Earlier;
use crate::expiry::Expiry;
use crate::fetching::{Need, WRITERS};
use crate::proofs::Proofs;
use crate::queues::{Queues, SERVERS};
use crate::recall::Cache;
use crate::serving::Reader;
use crate::states::{Chore, KEEPER, Keeper, States};
use crate::stock::Change;
use crate::stocktaking::{Findings, Stocktaking, Tip};
use crate::walk::Step;
use crate::{Config, Loss, Note, Out, Status};

const EXPIRY: WorkerId = WorkerId(0);
const STOCKTAKING: WorkerId = WorkerId(9);
const EARLIER: WorkerId = WorkerId(10);
const STATUS_EVERY: Duration = Duration::from_secs(2);

/// What passes between the core and its workers.
#[derive(Debug)]
pub enum Errand {
    /// A proof to store, which matches its hash.
    Store(Digest, Arc<Vec<u8>>),
    /// That proof is in the record.
    Stored(Digest),
    /// What to do with a state that awaits an auditor.
    Keep(Chore),
    /// Whether the record has that state.
    Kept(Digest, bool),
    /// A guest's request.
    Serve(Peer, Box<Message>),
    /// This worker has answered one.
    Served(WorkerId),
    /// No proof is awaited for the blocks up to this height. Then the ledger's steady time, and its number of seals.
    Expire(u64, Time, u64),
    /// The record should be whole up to here.
    TakeStock(Tip),
    /// Stocktaking has checked some blocks.
    Walked(Box<Step>),
    /// All that it now knows.
    Found(Findings),
    /// The latest loss in the predecessors' records.
    FoundEarlier(Option<Loss>),
    /// Another archive's answer about one of those.
    Supplied(ArchiveId, EarlierRequest, Option<Vec<u8>>),
}

/// The core of `quillmark archive`.
pub struct Archive {
    venue: Arc<Venue>,
    record: Record,
    config: Config,
    copier: Copier,
    proofs: Proofs,
    states: States,
    queues: Queues,
    cache: Cache,
    /// Whom it knows as the holder of each seat.
    seats: [Option<VerifyingKey>; NODES],
    /// The edition of the relays that it knows.
    relays_known: u64,
    status_at: Time,
    /// As of the last status.
    holdings: Holdings,
    findings: Findings,
    /// `None` until the predecessors' records have been looked at.
    earlier_loss: Option<Option<Loss>>,
}

impl Archive {
    /// Goes on from whatever `record` holds, which it reads back to its last checkpoint.
    pub fn new(venue: Arc<Venue>, record: Record, config: Config) -> io::Result<Self> {
        // A hostile validator must not be able to hold it back by feeding it slowly. What it jumps is filled later.
        let dissent = venue.genesis.validators.len() - venue.quorum() + config.peers.len();
        let copier = Copier::open(venue.clone(), record.clone(), config.clone(), (u64::MAX, u64::MAX), dissent)?;
        Ok(Self {
            proofs: Proofs::open(record.clone(), config.keep_proofs)?,
            states: States::default(),
            queues: Queues::default(),
            cache: Cache::default(),
            relays_known: 0,
            seats: [None; NODES],
            status_at: Time(0),
            holdings: Holdings::default(),
            findings: Findings::default(),
            earlier_loss: venue.predecessor().is_none().then_some(None),
            venue,
            record,
            config,
            copier,
        })
    }

    /// It calls the first two that have not been retired.
    fn know_relays(&self, out: &mut Out) {
        let (genesis, relays) = (&self.venue.genesis, &self.copier.ledger().posts().relays);
        let called = Vec::from_iter(relays.staying(genesis).take(2));
        let others = relays.places(genesis).filter(|place| called.iter().all(|(id, _)| id != place));
        out.extend(others.map(|id| Action::Forget(Peer::Relay(id))));
        for (id, endpoint) in called {
            out.push(Action::Know { peer: Peer::Relay(id), endpoint: endpoint.clone(), dial: true });
        }
    }

    fn start(&self, out: &mut Out) {
        self.know_relays(out);
        let (venue, record, cache) = (&self.venue, &self.record, &self.cache);
        let expiry = Expiry::new(venue.clone(), record.clone(), self.config.keep_proofs);
        out.push(Action::Spawn(EXPIRY, Urgency::Now, Box::new(expiry)));
        let stocktaking = Stocktaking::new(venue.clone(), record.clone(), cache.clone());
        out.push(Action::Spawn(STOCKTAKING, Urgency::Background, Box::new(stocktaking)));
        if venue.predecessor().is_some() {
            let earlier = Earlier::new(venue.clone(), record.clone(), self.config.clone());
            out.push(Action::Spawn(EARLIER, Urgency::Background, Box::new(earlier)));
        }
        out.push(Action::Spawn(KEEPER, Urgency::Background, Box::new(Keeper(record.clone()))));
        out.extend(WRITERS.map(|id| Action::Spawn(id, Urgency::Now, Box::new(ProofWriter(self.record.clone())))));
        for id in SERVERS.into_iter().flatten() {
            let reader = Reader { id, venue: self.venue.clone(), record: self.record.clone(), cache: cache.clone() };
            out.push(Action::Spawn(id, Urgency::Background, Box::new(reader)));
        }
    }

    /// Keeps a link to whoever now holds each seat.
    fn know_nodes(&mut self, out: &mut Out) {
        for node in NodeId::all() {
            let endpoint = self.copier.ledger().endpoint_of(node);
            if self.seats[node.index()].replace(endpoint.key) != Some(endpoint.key) {
                out.push(Action::Know { peer: Peer::Node(node), endpoint: endpoint.clone(), dial: true });
            }
        }
    }

    fn progress(&self) -> Progress {
        let blocks = self.copier.stored.1;
        Progress { blocks, proofs: self.proofs.awaited_since(blocks) }
    }

    fn current_holdings(&self) -> Holdings {
        // Servers delete on this word, and its store may be a copy that lacks something.
        let states_before = self.states.held_before();
        if !self.findings.has_checked_recent {
            return Holdings { states_before, ..Holdings::default() };
        }
        let blocks = Watermark { height: self.copier.stored.0, time: self.copier.stored.1 };
        let (mut holes, listed) = (self.findings.holes.clone(), self.findings.listed);
        // A server may keep more than that.
        if let Some(unchecked) = &self.findings.unchecked {
            holes.retain(|hole| hole.heights.end > unchecked.heights.end);
            holes.insert(0, unchecked.clone());
        }
        if listed.height < self.copier.jumped_to {
            // Until stocktaking has listed these, any of them may be lacking.
            let slots = listed.next_seal..self.copier.ledger().next_seal().next();
            holes.push(Hole { heights: listed.height + 1..self.copier.jumped_to + 1, slots });
        }
        Holdings { states_before, ..Holdings::new(blocks, holes, self.proofs.watermarks(blocks)) }
    }

    fn last_missing_proof(&self) -> io::Result<Option<Loss>> {
        let Some((height, proof)) = self.proofs.last_missing() else { return Ok(None) };
        let mut segments = self.record.segments_from(height)?;
        let after = segments.find(|entry| !entry.as_ref().is_ok_and(|entry| entry.first <= height)).transpose()?;
        let before = after.map_or(self.copier.ledger().next_seal(), |entry| entry.slot);
        Ok(Some(Loss::of(&self.record, Record::proof_name(&proof), before)))
    }

    fn status(&self) -> io::Result<Status> {
        let findings = &self.findings;
        let is_listed = findings.listed.height >= self.copier.jumped_to && self.earlier_loss.is_some();
        Ok(Status {
            height: self.copier.stored.0,
            progress: self.progress(),
            proofs_wanted: self.proofs.fetching.count(Need::Awaited),
            proofs_missing: self.proofs.fetching.count(Need::Missing) as u64,
            states_lacking: self.states.lacking().count() as u64,
            holes: findings.holes.iter().map(|hole| hole.heights.clone()).collect(),
            loss: findings.loss.clone().max(self.earlier_loss.clone().flatten()).max(self.last_missing_proof()?),
            has_checked_recent: findings.has_checked_recent && is_listed,
            blocks_unchecked: findings.unchecked.as_ref().map_or(0, |blocks| blocks.heights.end - 1),
        })
    }

    /// Tells the workers where the record now ends.
    fn brief_workers(&self, out: &mut Out) {
        let (height, ledger) = (self.copier.stored.0, self.copier.ledger());
        let expire = Errand::Expire(self.proofs.through(height), ledger.steady_time(), ledger.seals());
        out.push(Action::Tell(EXPIRY, Note::Internal(expire)));
        // Expiry deletes a proof in the last seal of its time.
        let expired = Expired::at(ledger.seals() + 1, self.config.keep_proofs, &self.venue);
        let tip = Tip { height, next_seal: ledger.next_seal(), expired };
        let workers = [STOCKTAKING].into_iter().chain(self.venue.predecessor().map(|_| EARLIER));
        out.extend(workers.map(|worker| Action::Tell(worker, Note::Internal(Errand::TakeStock(tip)))));
    }

    fn take_walk(&mut self, now: Time, step: Step) -> io::Result<()> {
        for &proof in step.lacking_stock.iter().filter(|proof| self.copier.stock.has(proof)) {
            self.proofs.stock_has_changed(now, &Change::Made(proof));
        }
        self.proofs.reconcile(now, step)
    }

    fn take_findings(&mut self, findings: Findings) {
        if findings.holes != self.findings.holes {
            // Nodes keep a hole's proofs. Once it is filled, only the filler's lists make them.
            self.proofs.look_again();
        }
        self.findings = findings;
    }

    fn step(&mut self, now: Time, event: Event<Note>, out: &mut Out) -> io::Result<()> {
        match &event {
            Event::Start => self.start(out),
            Event::ClockSet(step) => {
                self.proofs.clock_set(*step);
                self.states.clock_set(*step);
                step.shift([&mut self.status_at]);
            }
            Event::Connected { peer, .. } => {
                self.proofs.fetching.connected(*peer);
                self.states.connected(*peer);
            }
            Event::Disconnected(peer) => {
                self.proofs.fetching.disconnected(*peer);
                self.states.disconnected(*peer);
                self.queues.forget(*peer);
            }
            _ => {}
        }
        match event {
            Event::Message(peer, Message::ToArchive(ToArchive::Progress)) => {
                out.push(Action::Send(vec![peer], Message::FromArchive(FromArchive::Progress(self.progress()))));
            }
            Event::Message(peer, Message::ToArchive(ToArchive::Holdings)) => {
                out.push(Action::Send(
                    vec![peer],
                    Message::FromArchive(FromArchive::Holdings(self.holdings.clone().into())),
                ));
            }
            Event::Message(peer, message) if Queues::is_request(&message) => self.queues.ask(peer, message, out),
            Event::Message(peer, Message::Fetched(digest, bytes)) if self.states.seeks(&digest) => {
                self.states.fetched(now, peer, bytes, out)
            }
            Event::Note(Note::Internal(Errand::Kept(digest, is_sound))) => self.states.checked(now, digest, is_sound),
            Event::Message(peer, Message::Fetched(digest, bytes)) => {
                self.proofs.fetching.fetched(peer, digest, bytes, out)
            }
            Event::Note(Note::Internal(Errand::Stored(digest))) => self.proofs.stored(digest)?,
            Event::Note(Note::Internal(Errand::Served(worker))) => self.queues.served(worker, out),
            Event::Note(Note::Internal(Errand::Walked(step))) => self.take_walk(now, *step)?,
            Event::Note(Note::Internal(Errand::Found(findings))) => self.take_findings(findings),
            Event::Note(Note::Internal(Errand::FoundEarlier(loss))) => self.earlier_loss = Some(loss),
            Event::Message(Peer::Archive(peer), Message::FromArchive(FromArchive::Earlier(request, bytes)))
                if self.venue.predecessor().is_some() =>
            {
                out.push(Action::Tell(EARLIER, Note::Internal(Errand::Supplied(peer, request, bytes))));
            }
            event => self.copier.handle(now, event, out)?,
        }
        self.proofs.follow(self.copier.ledger());
        self.copier.lists.drain(..).for_each(|list| self.proofs.want(now, list));
        self.copier.stock_changes.drain(..).for_each(|change| self.proofs.stock_has_changed(now, &change));
        self.know_nodes(out);
        let edition = self.copier.ledger().posts().relays.edition;
        if std::mem::replace(&mut self.relays_known, edition) != edition {
            self.know_relays(out);
        }
        self.proofs.advance(now, out)?;
        if self.status_at <= now {
            self.status_at = now + STATUS_EVERY;
            self.brief_workers(out);
            if let Some(height) = self.copier.unfiled.take_if(|height| *height <= self.findings.listed.height) {
                self.cache.suspect(height);
            }
            self.states.review(now, self.copier.ledger());
            self.states.sweep(now, self.copier.ledger(), out);
            self.holdings = self.current_holdings();
            out.push(Action::Report(Note::Status(self.status()?)));
        }
        self.states.advance(now, out);
        Ok(())
    }
}

impl Core for Archive {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Out) {
        if let Err(error) = self.step(now, event, out) {
            out.push(halt(&error));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        [self.copier.wake_at(), self.proofs.wake_at(), self.states.wake_at()]
            .into_iter()
            .flatten()
            .chain([self.status_at])
            .min()
    }
}

pub(crate) fn halt(error: &io::Error) -> Action<Note> {
    Action::Halt(format!("cannot keep the record: {error}"))
}

struct ProofWriter(Record);

impl Core for ProofWriter {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        if let Event::Note(Note::Internal(Errand::Store(digest, bytes))) = event {
            out.push(match self.0.put_proof(&digest, Arc::unwrap_or_clone(bytes)) {
                Ok(()) => Action::Report(Note::Internal(Errand::Stored(digest))),
                Err(error) => halt(&error),
            });
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn name(&self) -> &'static str {
        "proofs"
    }
}

#[cfg(test)]
mod tests {
    use qm_market::Slot;
    use qm_record::Segment;

    use super::*;

    #[test]
    fn it_lets_no_server_delete_what_it_has_listed_and_has_yet_to_check() {
        let stage = qm_ledger::testing::Stage::opened();
        let (record, height) = (Record::in_memory(&stage.venue).unwrap(), stage.ledger.height());
        let segment = Segment { blocks: stage.blocks.clone(), ..Segment::default() };
        record.put_segment(Slot(0), &segment).unwrap();
        let config = Config { keep_proofs: Duration::from_hours(200), peers: Vec::new() };
        let mut archive = Archive::new(stage.venue.clone(), record, config).unwrap();
        for has_checked_recent in [false, true] {
            let listed = Tip { height, ..Tip::default() };
            archive.take_findings(Findings { listed, has_checked_recent, ..Findings::default() });
            let told = qm_protocol::Archived { holdings: vec![archive.current_holdings()], ..Default::default() };
            assert_eq!(told.has_blocks(&(1..=height), told.room), has_checked_recent);
        }
    }

    #[test]
    fn it_lets_no_server_delete_what_is_older_than_the_hour_that_it_has_checked() {
        let mut stage = qm_ledger::testing::Stage::opened();
        stage.slots(6);
        let (record, height) = (Record::in_memory(&stage.venue).unwrap(), stage.ledger.height());
        record.put_segment(Slot(0), &Segment { blocks: stage.blocks.clone(), ..Segment::default() }).unwrap();
        let config = Config { keep_proofs: Duration::from_hours(200), peers: Vec::new() };
        let mut archive = Archive::new(stage.venue.clone(), record, config).unwrap();
        let (listed, node) = (Tip { height, ..Tip::default() }, qm_ledger::testing::node(0));
        for unchecked in [Some(Hole { heights: 1..11, slots: Slot(0)..Slot(2) }), None] {
            let is_done = unchecked.is_none();
            archive.take_findings(Findings { listed, has_checked_recent: true, unchecked, ..Findings::default() });
            let mut holdings = archive.current_holdings();
            holdings.proofs[0] = holdings.blocks;
            let told = qm_protocol::Archived { holdings: vec![holdings], ..Default::default() };
            assert_eq!([told.has_blocks(&(1..=10), told.room), told.has_proof(node, Slot(1), 10)], [is_done; 2]);
            assert!(told.has_blocks(&(11..=height), told.room) && told.has_proof(node, Slot(2), height));
        }
    }
}
