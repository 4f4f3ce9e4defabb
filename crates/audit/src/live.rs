//! A running venue, as a [`Source`].
//!
//! Blocks are streamed from one archive, relay or validator at a time, and the stream is paused while the auditor is busy. A
//! checkpoint in place of blocks is taken only when nobody has them, so one hostile server cannot cause a gap. Proofs
//! are asked of the relays in turn, then of the nodes, and then of the validators, which keep a triple's. Archives come
//! last, or first if the auditor is far behind. Only the relays need be reachable, until there is a false proof
//! to bring to the validators. If none is, it also reads the newest headers, which say where the relays have gone.
//!
//! An archive may be the last to have something, and may be slow or restarting. So the others are asked meanwhile, but
//! nothing counts as lost until the archive has said so, or has had [`ARCHIVE_PATIENCE`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use qm_primitives::{ClockStep, Digest, NodeId, Time};
use qm_protocol::{
    Action, ArchiveId, Bulletin, Core, Endpoint, Epoch, Event, FinalBlock, LedgerMessage, Message, Peer,
};
use qm_protocol::{Committee, FalseProof, RelayId, Snapshot, Transaction, ValidatorId, Venue, proof_digest};

use crate::{Accuser, Fetched, Next, Source};

/// How often the network side looks at what the auditor wants.
const POLL: Duration = Duration::from_millis(20);
const BUFFERED_BLOCKS: u64 = 512;
/// A server that has sent no new block for this long loses its turn.
const SILENCE: Duration = Duration::from_secs(1);
/// So does one that has had this long, unless its blocks are no older than this.
const TURN: Duration = Duration::from_secs(5);
/// An archive sends a batch at each asking. One that sends so many in its turn has another.
const FULL_TURN_BLOCKS: u64 = 256;
/// With blocks this old, it asks its archives for proofs first.
const FAR_BEHIND: Duration = Duration::from_secs(60);
/// A server has this long to answer before the next is asked as well.
const PATIENCE: Duration = Duration::from_millis(1500);
/// An archive's silence is taken for a denial after this long, so that it cannot stop the audit.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(20);
/// A relay answers a guest sixteen times in a slot.
const FETCHES_PER_SLOT: usize = 12;
/// A proof that the auditor has not asked about for this long is dropped.
const KEPT: Duration = Duration::from_secs(5);
/// A height that no block has, so following from it stops a stream.
const PAUSE: u64 = u64::MAX;
/// Following from here gives the newest blocks.
const NEWEST: u64 = 0;
/// The ledger names its relays more than once in so many slots.
const SCOUTED_SLOTS: u32 = 32;

type Out = Vec<Action<Infallible>>;

/// One clone is run as a [`Core`], on the network, and the auditor reads another.
#[derive(Clone, Debug)]
pub struct Live(Arc<Mutex<Feed>>);

#[derive(Debug)]
struct Feed {
    venue: Arc<Venue>,
    archives: Vec<Endpoint>,
    now: Time,
    connected: BTreeSet<Peer>,
    /// The archives whose links have gone down, and when.
    unlinked: BTreeMap<Peer, Time>,
    /// Those that have outlasted its patience for a proof, and have sent nothing since.
    given_up: BTreeSet<Peer>,
    /// The latest epoch whose nodes it dials.
    epoch: Option<Epoch>,
    /// The edition of the relays that it knows.
    relays_known: u64,
    /// The height that the auditor wants, once it has asked.
    wanted: Option<u64>,
    /// Certified blocks from that height on, with no hole.
    blocks: VecDeque<FinalBlock>,
    /// The time of the last block that came.
    latest: Time,
    stream: Option<Stream>,
    /// Whose newest blocks it is reading meanwhile, and since when.
    scout: Option<(Peer, Time)>,
    last_streamer: Option<Peer>,
    keeps_turn: bool,
    offer: Option<Offer>,
    fetches: BTreeMap<Digest, Fetch>,
    /// The fetches of the last slot's length, oldest first.
    sent: VecDeque<(Time, Peer)>,
    accuser: Accuser,
    /// What goes to the validators at the next event.
    to_submit: Vec<Transaction>,
}

#[derive(Debug)]
struct Stream {
    peer: Peer,
    began: Time,
    heard: Time,
    blocks: u64,
}

/// The earliest checkpoint that has been offered in place of the next block.
#[derive(Debug)]
struct Offer {
    checkpoint: Arc<Snapshot>,
    since: Time,
    /// The servers that have had a turn since and sent no block, and the archives that have offered a checkpoint too.
    tried: BTreeSet<Peer>,
}

#[derive(Debug, Default)]
struct Fetch {
    body: Option<Arc<Vec<u8>>>,
    asked: BTreeSet<Peer>,
    /// When it first asked.
    began: Option<Time>,
    answered: BTreeSet<Peer>,
    /// Who was asked last, and until when it is waited for.
    awaited: Option<(Peer, Time)>,
    is_missing: bool,
    polled: Time,
}

impl Live {
    /// Knows only the genesis file.
    pub fn new(venue: Arc<Venue>) -> Self {
        Self(Arc::new(Mutex::new(Feed {
            accuser: Accuser::new(venue.clone()),
            to_submit: Vec::new(),
            archives: Vec::new(),
            venue,
            now: Time::default(),
            connected: BTreeSet::new(),
            unlinked: BTreeMap::new(),
            given_up: BTreeSet::new(),
            relays_known: 0,
            epoch: None,
            wanted: None,
            blocks: VecDeque::new(),
            latest: Time::default(),
            stream: None,
            scout: None,
            last_streamer: None,
            keeps_turn: false,
            offer: None,
            fetches: BTreeMap::new(),
            sent: VecDeque::new(),
        })))
    }

    /// Has it ask these too, for what the servers no longer keep.
    #[must_use]
    pub fn with_archives(self, archives: Vec<Endpoint>) -> Self {
        self.feed().archives = archives;
        self
    }

    fn feed(&self) -> MutexGuard<'_, Feed> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Source for Live {
    fn next(&mut self, height: u64) -> io::Result<Next> {
        let mut feed = self.feed();
        if feed.wanted != Some(height) {
            (feed.wanted, feed.offer) = (Some(height), None);
            feed.blocks.clear();
            feed.stream.iter_mut().for_each(|stream| stream.heard = Time::default());
        }
        if let Some(block) = feed.blocks.pop_front() {
            feed.wanted = Some(height + 1);
            return Ok(Next::Block(block));
        }
        // Links may still be coming up when the first offer is made.
        let is_best = |offer: &&Offer| {
            let is_tried = |peer| offer.tried.contains(&peer);
            feed.now.since(offer.since) >= TURN
                && feed.streamers().filter(|peer| !is_archive(peer)).all(is_tried)
                && (feed.now.since(offer.since) >= ARCHIVE_PATIENCE || feed.hoped_for().all(is_tried))
        };
        Ok(feed.offer.as_ref().filter(is_best).map_or(Next::Wait, |offer| Next::Checkpoint(offer.checkpoint.clone())))
    }

    fn proof(&mut self, digest: &Digest) -> io::Result<Fetched> {
        let feed = &mut *self.feed();
        let fetch = feed.fetches.entry(*digest).or_default();
        fetch.polled = feed.now;
        if let Some(body) = &fetch.body {
            return Ok(Fetched::Found(body.clone()));
        }
        if !fetch.is_missing {
            return Ok(Fetched::Wait);
        }
        feed.fetches.remove(digest);
        Ok(Fetched::Missing)
    }

    fn accuse(&mut self, false_proof: FalseProof) {
        self.feed().accuser.bring(false_proof);
    }

    fn submit(&mut self, transaction: Transaction) {
        self.feed().to_submit.push(transaction);
    }

    fn is_accusing(&self) -> bool {
        !self.feed().accuser.is_done()
    }
}

impl Core for Live {
    type Note = Infallible;

    fn handle(&mut self, now: Time, event: Event<Infallible>, out: &mut Out) {
        let mut feed = self.feed();
        feed.now = now;
        feed.accuser.handle(now, &event, out);
        if let Event::Message(peer, _) = &event {
            feed.given_up.remove(peer);
        }
        match event {
            Event::Start => feed.start(out),
            Event::ClockSet(step) => feed.clock_set(step),
            Event::Connected { peer, .. } => {
                feed.connected.insert(peer);
                feed.unlinked.remove(&peer);
            }
            Event::Disconnected(peer) => {
                if feed.connected.remove(&peer) && is_archive(&peer) {
                    feed.unlinked.insert(peer, now);
                }
            }
            Event::Message(peer, Message::Ledger(LedgerMessage::Block(block))) => feed.take_block(peer, block, out),
            Event::Message(peer, Message::Ledger(LedgerMessage::Snapshot(it))) => feed.take_checkpoint(peer, it),
            Event::Message(peer, Message::Fetched(digest, body)) => feed.take_proof(peer, digest, body),
            Event::Message(..) | Event::Tick | Event::Note(_) => {}
        }
        feed.submit(out);
        feed.ask_for_blocks(out);
        feed.ask_for_proofs(out);
    }

    fn wake_at(&self) -> Option<Time> {
        Some(self.feed().now + POLL)
    }
}

fn dial(peer: Peer, endpoint: &Endpoint) -> Action<Infallible> {
    Action::Know { peer, endpoint: endpoint.clone(), dial: true }
}

fn is_archive(peer: &Peer) -> bool {
    matches!(peer, Peer::Archive(_))
}

fn follow(peer: Peer, height: u64) -> Action<Infallible> {
    Action::Send(vec![peer], Message::Ledger(LedgerMessage::Follow(height)))
}

impl Feed {
    fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.sent.iter_mut().map(|(at, _)| at));
        step.shift(self.stream.iter_mut().flat_map(|stream| [&mut stream.began, &mut stream.heard]));
        step.shift(self.scout.as_mut().map(|(_, since)| since));
        step.shift(self.offer.as_mut().map(|offer| &mut offer.since));
        step.shift(self.unlinked.values_mut());
        for Fetch { began, awaited, polled, .. } in self.fetches.values_mut() {
            step.shift(awaited.iter_mut().map(|(_, until)| until).chain(began).chain([polled]));
        }
    }

    fn start(&self, out: &mut Out) {
        let genesis = &self.venue.genesis;
        out.extend((0..).zip(&genesis.relays).map(|(id, relay)| dial(Peer::Relay(RelayId(id)), relay)));
        out.extend((0..).zip(&genesis.validators).map(|(id, it)| dial(Peer::Validator(ValidatorId(id)), it)));
        out.extend((0..).zip(&self.archives).map(|(id, it)| dial(Peer::Archive(ArchiveId(id)), it)));
        out.extend(NodeId::all().zip(&genesis.nodes).map(|(id, node)| dial(Peer::Node(id), &node.endpoint)));
    }

    /// The relays pass it on, as the validators may be out of reach.
    fn submit(&mut self, out: &mut Out) {
        let servers = Vec::from_iter(self.streamers().filter(|peer| !is_archive(peer)));
        for transaction in self.to_submit.drain(..) {
            out.push(Action::Send(servers.clone(), Message::Ledger(LedgerMessage::Submit(transaction))));
        }
    }

    /// Those that have blocks: archives, relays and validators, in that order. Archives only serve one that is behind.
    fn streamers(&self) -> impl Iterator<Item = Peer> {
        let is_behind = self.now.since(self.latest) > TURN || self.offer.is_some();
        self.connected
            .iter()
            .rev()
            .copied()
            .filter(move |peer| !matches!(peer, Peer::Node(_)) && (is_behind || !is_archive(peer)))
    }

    /// The archives that may yet answer: those that are linked, or were a moment ago.
    fn hoped_for(&self) -> impl Iterator<Item = Peer> {
        let lately = self.unlinked.iter().filter(|(_, at)| self.now.since(**at) < ARCHIVE_PATIENCE);
        let archives = self.connected.iter().copied().filter(is_archive).chain(lately.map(|(&peer, _)| peer));
        archives.filter(|peer| !self.given_up.contains(peer))
    }

    /// The first height that it does not hold.
    fn lacked(&self) -> Option<u64> {
        Some(self.wanted? + self.blocks.len() as u64)
    }

    fn take_block(&mut self, peer: Peer, block: FinalBlock, out: &mut Out) {
        let header = &block.certificate.header;
        let is_full = self.blocks.len() as u64 >= BUFFERED_BLOCKS;
        let is_next = !is_full && Some(header.height) == self.lacked();
        let moves_relays =
            |it: &Bulletin| matches!(it, Bulletin::Standing(it) if it.relays.edition > self.relays_known);
        if !(is_next || header.bulletins.iter().any(moves_relays)) || block.verify(&self.venue).is_err() {
            return;
        }
        for bulletin in &header.bulletins {
            match bulletin {
                Bulletin::Committee(committee) if is_next => self.know_nodes(committee, out),
                Bulletin::Standing(standing) => standing.relays.introduce(&mut self.relays_known, true, out),
                _ => {}
            }
        }
        if !is_next {
            return;
        }
        if let Some(stream) = self.stream.as_mut().filter(|stream| stream.peer == peer) {
            (stream.heard, stream.blocks) = (self.now, stream.blocks + 1);
        }
        (self.latest, self.offer) = (header.time, None);
        self.blocks.push_back(block);
    }

    fn know_nodes(&mut self, committee: &Committee, out: &mut Out) {
        if self.epoch < Some(committee.epoch) {
            self.epoch = Some(committee.epoch);
            out.extend(NodeId::all().zip(&committee.nodes).map(|(id, node)| dial(Peer::Node(id), &node.endpoint)));
        }
    }

    fn take_checkpoint(&mut self, peer: Peer, checkpoint: Arc<Snapshot>) {
        let height = checkpoint.certificate.header.height;
        if self.lacked().is_none_or(|lacked| height < lacked) || checkpoint.verify(&self.venue).is_err() {
            return;
        }
        let first = || Offer { checkpoint: checkpoint.clone(), since: self.now, tried: BTreeSet::new() };
        let offer = self.offer.get_or_insert_with(first);
        offer.tried.insert(peer);
        if height < offer.checkpoint.certificate.header.height {
            offer.checkpoint = checkpoint;
        }
    }

    fn ask_for_blocks(&mut self, out: &mut Out) {
        let (now, buffered) = (self.now, self.blocks.len() as u64);
        let is_over = |stream: &mut Stream| {
            let is_slow = now.since(stream.began) > TURN && now.since(self.latest) > TURN;
            is_slow || now.since(stream.heard) > SILENCE || buffered >= BUFFERED_BLOCKS
        };
        if let Some(Stream { peer, blocks, .. }) = self.stream.take_if(is_over) {
            self.keeps_turn = is_archive(&peer) && blocks >= FULL_TURN_BLOCKS;
            // An archive has no stream to stop, and its batch is as good when it comes late.
            if !is_archive(&peer) {
                out.push(follow(peer, PAUSE));
                self.offer.iter_mut().for_each(|offer| _ = offer.tried.insert(peer));
            }
        }
        let is_paused = buffered > BUFFERED_BLOCKS / 2;
        let is_lost = is_paused && !self.connected.iter().any(|peer| matches!(peer, Peer::Relay(_)));
        let turn = self.venue.genesis.terms.span(SCOUTED_SLOTS);
        if let Some((peer, _)) = self.scout.take_if(|(_, since)| !is_lost || now.since(*since) > turn) {
            out.push(follow(peer, PAUSE));
        }
        if self.stream.is_some() || self.scout.is_some() {
            return;
        }
        // An archive cannot be asked for the newest blocks.
        let candidates = Vec::from_iter(self.streamers().filter(|peer| !(is_lost && is_archive(peer))));
        let is_later =
            |peer: &&Peer| self.last_streamer.is_none_or(|last| **peer < last || (self.keeps_turn && **peer == last));
        let next = candidates.iter().find(is_later).or(candidates.first()).copied();
        if let Some(peer) = next.filter(|_| is_lost) {
            out.push(follow(peer, NEWEST));
            (self.scout, self.last_streamer) = (Some((peer, now)), Some(peer));
        } else if let Some((peer, height)) = next.zip(self.lacked()).filter(|_| !is_paused) {
            out.push(follow(peer, height));
            (self.stream, self.last_streamer) = (Some(Stream { peer, began: now, heard: now, blocks: 0 }), Some(peer));
        }
    }

    fn take_proof(&mut self, peer: Peer, digest: Digest, body: Option<Arc<Vec<u8>>>) {
        let Some(fetch) = self.fetches.get_mut(&digest).filter(|it| it.body.is_none()) else { return };
        fetch.body = body.filter(|body| proof_digest(body) == digest);
        fetch.answered.insert(peer);
        fetch.awaited.take_if(|(awaited, _)| *awaited == peer);
    }

    fn ask_for_proofs(&mut self, out: &mut Out) {
        let (now, slot) = (self.now, self.venue.genesis.terms.span(1));
        self.sent.retain(|(at, _)| now.since(*at) < slot);
        self.fetches.retain(|_, fetch| now.since(fetch.polled) < KEPT);
        let archives = Vec::from_iter(self.hoped_for());
        let rank = |peer| match peer {
            Peer::Archive(_) if now.since(self.latest) > FAR_BEHIND => 0,
            Peer::Relay(_) => 1,
            Peer::Node(_) => 2,
            Peer::Validator(_) => 3,
            Peer::Archive(_) | Peer::Guest(_) => 4,
        };
        let is_due = |fetch: &Fetch| fetch.body.is_none() && fetch.awaited.is_none_or(|(_, until)| until <= now);
        for (digest, fetch) in self.fetches.iter_mut().filter(|(_, fetch)| is_due(fetch)) {
            let unasked = self.connected.iter().copied().filter(|peer| !fetch.asked.contains(peer));
            fetch.is_missing = !fetch.asked.is_empty() && unasked.clone().next().is_none();
            let silent = archives.iter().find(|archive| fetch.is_missing && !fetch.answered.contains(archive));
            if let Some(&silent) = silent {
                if fetch.began.is_some_and(|began| now.since(began) >= ARCHIVE_PATIENCE) {
                    self.given_up.insert(silent);
                } else {
                    // All are asked again: a request may have been dropped, and a server may have the proof by then.
                    (fetch.is_missing, fetch.awaited) = (false, Some((silent, now + PATIENCE)));
                    fetch.asked.clear();
                    continue;
                }
            }
            let load = |peer: Peer| self.sent.iter().filter(|(_, to)| *to == peer).count();
            let free = unasked.filter(|&peer| load(peer) < FETCHES_PER_SLOT);
            if let Some(peer) = free.min_by_key(|&peer| (rank(peer), load(peer))) {
                out.push(Action::Send(vec![peer], Message::Fetch(*digest)));
                fetch.asked.insert(peer);
                fetch.began.get_or_insert(now);
                fetch.awaited = Some((peer, now + PATIENCE));
                self.sent.push_back((now, peer));
            }
        }
    }
}
