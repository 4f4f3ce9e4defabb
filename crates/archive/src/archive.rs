//! The archive's core, and its workers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_primitives::{Digest, NODES, NodeId, Time, VerifyingKey};
use qm_protocol::{
    Action, Core, Event, FromArchive, Holdings, Hole, Message, Peer, Progress, RelayId, ToArchive, Urgency, Venue,
    Watermark, WorkerId,
};
use qm_record::Record;

use crate::copier::Copier;
use crate::expiry::Expiry;
use crate::fetching::{Need, WRITERS};
use crate::proofs::Proofs;
use crate::recall::Cache;
use crate::serving::{Reader, SERVERS, Serving};
use crate::stocktaking::Stocktaking;
use crate::{Config, Note, Out, Status};

const EXPIRY: WorkerId = WorkerId(0);
const STOCKTAKING: WorkerId = WorkerId(9);
const STATUS_EVERY: Duration = Duration::from_secs(2);

/// What passes between the core and its workers.
#[derive(Debug)]
pub enum Errand {
    /// A proof to store, which matches its hash.
    Store(Digest, Arc<Vec<u8>>),
    /// That proof is in the record.
    Stored(Digest),
    /// A guest's request.
    Serve(Peer, Box<Message>),
    /// This worker has answered one.
    Served(WorkerId),
    /// No proof is awaited for the blocks up to this height. Then the ledger's steady time, and its number of seals.
    Expire(u64, Time, u64),
}

/// The core of `quillmark archive`.
pub struct Archive {
    venue: Arc<Venue>,
    record: Record,
    config: Config,
    copier: Copier,
    proofs: Proofs,
    serving: Serving,
    /// Whom it knows as the holder of each seat.
    seats: [Option<VerifyingKey>; NODES],
    /// The edition of the relays that it knows.
    relays_known: u64,
    status_at: Time,
    /// As of the last status.
    holdings: Holdings,
    /// The checkpoint that its last life jumped to, until a later block is stored.
    hole_shows_after: Option<u64>,
}

impl Archive {
    /// Goes on from whatever `record` holds, which it reads back to its last checkpoint.
    pub fn new(venue: Arc<Venue>, record: Record, config: Config) -> io::Result<Self> {
        // A hostile validator must not be able to hold it back by feeding it slowly. What it jumps is filled later.
        let dissent = venue.genesis.validators.len() - venue.quorum() + config.peers.len();
        let copier = Copier::open(venue.clone(), record.clone(), config.clone(), (u64::MAX, u64::MAX), dissent)?;
        Ok(Self {
            proofs: Proofs::open(record.clone(), config.keep_proofs)?,
            serving: Serving::default(),
            relays_known: 0,
            seats: [None; NODES],
            status_at: Time(0),
            holdings: Holdings::default(),
            hole_shows_after: None,
            venue,
            record,
            config,
            copier,
        })
    }

    fn start(&self, out: &mut Out) {
        for (id, endpoint) in (0..).zip(&self.venue.genesis.relays).take(2) {
            out.push(Action::Know { peer: Peer::Relay(RelayId(id)), endpoint: endpoint.clone(), dial: true });
        }
        let expiry = Expiry::new(self.record.clone(), self.config.keep_proofs, self.venue.genesis.terms.span(1));
        out.push(Action::Spawn(EXPIRY, Urgency::Now, Box::new(expiry)));
        let (venue, record, last) = (self.venue.clone(), self.record.clone(), self.copier.stored.0);
        out.push(Action::Spawn(STOCKTAKING, Urgency::Background, Box::new(Stocktaking { venue, record, last })));
        out.extend(WRITERS.map(|id| Action::Spawn(id, Urgency::Now, Box::new(ProofWriter(self.record.clone())))));
        let cache = Cache::default();
        for id in SERVERS {
            let reader = Reader { id, venue: self.venue.clone(), record: self.record.clone(), cache: cache.clone() };
            out.push(Action::Spawn(id, Urgency::Background, Box::new(reader)));
        }
    }

    /// Keeps a link to whoever now holds each seat.
    fn know_nodes(&mut self, out: &mut Out) {
        for (node, operator) in NodeId::all().zip(&self.copier.ledger().latest_epoch().nodes) {
            if self.seats[node.index()].replace(operator.endpoint.key) != Some(operator.endpoint.key) {
                out.push(Action::Know { peer: Peer::Node(node), endpoint: operator.endpoint.clone(), dial: true });
            }
        }
    }

    fn progress(&self) -> Progress {
        let blocks = self.copier.stored.1;
        Progress { blocks, proofs: self.proofs.awaited_since(blocks) }
    }

    fn review_holdings(&mut self) -> io::Result<()> {
        let blocks = Watermark { height: self.copier.stored.0, time: self.copier.stored.1 };
        let whole = self.holdings.holes.first().map_or(self.holdings.blocks.height, |hole| hole.heights.start - 1);
        let mut holes = Vec::new();
        for heights in self.record.holes_after(whole)? {
            let after = self.record.segments_from(heights.end)?.next().transpose()?;
            let end = after.map_or(self.copier.ledger().next_seal(), |entry| entry.slot).next();
            holes.push(Hole { heights, slots: self.venue.first_slot()..end });
        }
        self.holdings = Holdings::new(blocks, holes, self.proofs.watermarks(blocks));
        Ok(())
    }

    fn step(&mut self, now: Time, event: Event<Note>, out: &mut Out) -> io::Result<()> {
        match &event {
            Event::Start => {
                self.start(out);
                // Its last life ended between a jump and the blocks after it, so the hole does not show yet.
                let last = self.record.last_segment()?.map_or(0, |entry| entry.last);
                self.hole_shows_after = Some(self.copier.height()).filter(|&height| last < height);
            }
            Event::ClockSet(step) => {
                self.proofs.clock_set(*step);
                step.shift([&mut self.status_at]);
            }
            Event::Connected { peer, .. } => self.proofs.fetching.connected(*peer),
            Event::Disconnected(peer) => {
                self.proofs.fetching.disconnected(*peer);
                self.serving.forget(*peer);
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
            Event::Message(peer, message) if Serving::is_request(&message) => self.serving.ask(peer, message, out),
            Event::Message(peer, Message::Fetched(digest, bytes)) => {
                self.proofs.fetching.fetched(peer, digest, bytes, out)
            }
            Event::Note(Note::Internal(Errand::Stored(digest))) => self.proofs.stored(digest)?,
            Event::Note(Note::Internal(Errand::Served(worker))) => self.serving.served(worker, out),
            event => self.copier.handle(now, event, out)?,
        }
        if self.hole_shows_after.take_if(|height| *height < self.copier.stored.0).is_some() {
            out.push(Action::Report(Note::Jumped));
        }
        self.proofs.follow(self.copier.ledger());
        self.copier.lists.drain(..).for_each(|list| self.proofs.want(now, list));
        self.copier.stock_changes.drain(..).for_each(|change| self.proofs.stock_has_changed(now, &change));
        self.know_nodes(out);
        self.copier.ledger().posts().relays.introduce(&mut self.relays_known, true, out);
        self.proofs.advance(now, out)?;
        if self.status_at <= now {
            self.status_at = now + STATUS_EVERY;
            let (height, ledger) = (self.copier.stored.0, self.copier.ledger());
            let expire = Errand::Expire(self.proofs.through(height), ledger.steady_time(), ledger.seals());
            out.push(Action::Tell(EXPIRY, Note::Internal(expire)));
            let (proofs_wanted, proofs_missing) =
                (self.proofs.fetching.count(Need::Awaited), self.proofs.fetching.count(Need::Missing) as u64);
            self.review_holdings()?;
            let status = Status { height, progress: self.progress(), proofs_wanted, proofs_missing };
            out.push(Action::Report(Note::Status(status)));
        }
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
        [self.copier.wake_at(), self.proofs.wake_at()].into_iter().flatten().chain([self.status_at]).min()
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
