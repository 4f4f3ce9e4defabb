//! Following the ledger from outside consensus.
//!
//! A follower trusts nobody that it talks to. It checks each block's certificate, applies the block to its own ledger,
//! and compares the header that it gets with the certified one. So a source can only withhold, and it asks several:
//! two at a time, and the next in turn in place of one that falls silent or behind. That one is told to stop.
//!
//! A source that lacks the next block offers a checkpoint instead. A follower that needs only the state takes it. One
//! that [keeps history](Follower::keeping_history) asks the others first, so that no one source can make a hole in it.
//!
//! It also sees its owner's transactions onto the ledger. Each goes to every source, and again now and then, until
//! the follower's own ledger shows that it has been applied or never can be.
//!
//! While the ledger's time is old it tells the validators its own, as they let that leap only on others' word.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use qm_primitives::{ClockStep, Digest, Time};
use qm_protocol::{Abridged, Block, Body, Certificate, Header};
use qm_protocol::{Action, FinalBlock, LedgerMessage, Message, Peer, Snapshot, Transaction, ValidatorId, Venue};

use crate::{Applied, Ledger, Rejection};

/// Blocks are asked of this many sources at once, so that losing one costs no time.
const STREAMS: usize = 2;
/// A source that has sent no recent block for this long is replaced. Blocks come far more often.
const SILENCE: Duration = Duration::from_millis(500);
/// The longest that it is given, when no source sends anything. A snapshot may be on its way.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);
/// A follower that keeps history takes an offered checkpoint, whoever has yet to answer, after this long without a block.
const OFFER_PATIENCE: Duration = Duration::from_secs(3);
/// Once enough have offered one, the rest have this long to supply all the blocks, however many they are sending.
const DISSENT_PATIENCE: Duration = Duration::from_secs(1);
const RESEND: Duration = Duration::from_millis(300);
/// A follower whose last block is older than this is catching up.
const FRESH: Duration = Duration::from_secs(1);
/// A ledger is old once its time is this far behind, and the validators are then told the time this often.
const OLD: Duration = Duration::from_secs(2);
const TELL_EVERY: Duration = Duration::from_secs(1);
/// Blocks that have overtaken others are kept up to this far ahead.
const REORDER_BLOCKS: u64 = 64;
const MAX_PENDING: usize = 1024;

/// A ledger, and the means of keeping it up to date. It has no I/O: its owner passes events in, and its actions on.
#[derive(Debug)]
pub struct Follower {
    ledger: Ledger,
    /// The latest that it has been sent, or has passed.
    checkpoint: Option<Arc<Snapshot>>,
    /// The latest certificate that is short enough to show to a validator, whose disk may be an old one.
    seen: Option<Certificate>,
    /// Whether its owner knows it to have been up to date, since it started.
    has_watched: bool,
    sources: Vec<Source>,
    /// Where in `sources` to look next for a replacement.
    turn: usize,
    silence: Duration,
    ahead: BTreeMap<u64, FinalBlock>,
    /// Whether the last block was applied on validators' pledges, and its certificate has yet to come.
    awaits_certificate: bool,
    /// Whether a block has come that was too far ahead to keep, since the last was applied.
    is_overrun: bool,
    pending: Vec<Pending>,
    /// When the last block was applied.
    applied: Option<Time>,
    /// When it first asked, or last changed all its sources.
    asked: Option<Time>,
    /// The height that it asks for while it has no block.
    opening: u64,
    /// If it [starts late](Self::starting_late) and has not yet caught up: how many more sources it asks for their checkpoints.
    starting: Option<usize>,
    /// How many sources must have offered a checkpoint before it jumps to one.
    offers_needed: usize,
    /// How many sources it asks at once.
    streams: usize,
    teller: TimeTeller,
}

/// Tells validators the time, while the ledger's is old or still to come.
#[derive(Debug, Default)]
pub struct TimeTeller {
    /// When it last did.
    told: Option<Time>,
}

impl TimeTeller {
    /// Has it done without a wait, as there is a new link.
    pub fn hurry(&mut self) {
        self.told = None;
    }

    /// Tells the validators among `peers`, if that is due.
    pub fn tell<N>(&mut self, now: Time, ledger: &Ledger, peers: impl Iterator<Item = Peer>, out: &mut Vec<Action<N>>) {
        let is_due = self.told.is_none_or(|told| !(told..told + TELL_EVERY).contains(&now));
        if is_due && ledger.height() > 0 && now.since(ledger.time()).max(ledger.time().since(now)) > OLD {
            self.told = Some(now);
            send(peers.filter(|peer| matches!(peer, Peer::Validator(_))).collect(), LedgerMessage::Clock(now), out);
        }
    }
}

#[derive(Debug)]
struct Source {
    peer: Peer,
    connected: bool,
    /// Whether it has been asked for blocks, and not told to stop.
    is_sending: bool,
    /// If blocks are expected from it: when it was asked, or last sent a recent one.
    heard: Option<Time>,
    /// The checkpoint that it has sent in place of blocks that are still needed, and when.
    offer: Option<(Arc<Snapshot>, Time)>,
}

impl Source {
    fn new(peer: Peer) -> Self {
        Self { peer, connected: false, is_sending: false, heard: None, offer: None }
    }

    fn stop<N>(&mut self, out: &mut Vec<Action<N>>) {
        if std::mem::take(&mut self.is_sending) {
            send(vec![self.peer], LedgerMessage::Follow(u64::MAX), out);
        }
    }
}

#[derive(Debug)]
struct Pending {
    id: Digest,
    transaction: Transaction,
    resend: Time,
}

/// What a follower tells its owner.
#[derive(Clone, Debug)]
pub enum Followed {
    /// This block has been checked and applied.
    Block(FinalBlock),
    /// The ledger has jumped to this checkpoint.
    Restored(Arc<Snapshot>),
    /// The owner's transaction with this id is no longer sent. It was applied, unless there is a rejection.
    Ended(Digest, Option<Rejection>),
}

impl Follower {
    /// Follows the venue's validators, starting with those at `first` and after, so that followers spread out.
    pub fn of_validators(venue: Arc<Venue>, first: usize) -> Self {
        let count = venue.genesis.validators.len();
        let validators = (0..count).map(|i| Peer::Validator(ValidatorId(((first + i) % count) as u8)));
        Self::new(Ledger::new(venue), validators)
    }

    /// Goes on from `ledger`, asking `sources`, which are validators or relays. The owner keeps links to them up.
    pub fn new(ledger: Ledger, sources: impl IntoIterator<Item = Peer>) -> Self {
        Self {
            ledger,
            checkpoint: None,
            seen: None,
            has_watched: false,
            sources: sources.into_iter().map(Source::new).collect(),
            turn: 0,
            silence: SILENCE,
            ahead: BTreeMap::new(),
            awaits_certificate: false,
            is_overrun: false,
            pending: Vec::new(),
            applied: None,
            asked: None,
            opening: 1,
            starting: None,
            offers_needed: 1,
            streams: STREAMS,
            teller: TimeTeller::default(),
        }
    }

    /// Asks to start from a checkpoint, where that saves reading blocks.
    pub fn skipping_history(self) -> Self {
        Self { opening: 0, ..self }
    }

    /// Takes the latest checkpoint that it is offered until it has caught up, and [keeps history](Self::keeping_history) from
    /// then on. Two sources are asked for theirs, so that an old one from either costs nothing.
    pub fn starting_late(self, dissent: usize) -> Self {
        Self { starting: Some(STREAMS), silence: LONGEST_SILENCE, ..self.skipping_history().keeping_history(dissent) }
    }

    /// Jumps over blocks only once all but `dissent` of its sources have said that they lack them, or none supplies them
    /// in time. With no dissent, one source can hold it back by feeding it slowly what the others lack.
    pub fn keeping_history(self, dissent: usize) -> Self {
        Self { offers_needed: self.sources.len().saturating_sub(dissent).max(1), ..self }
    }

    /// Asks so many validators at once that one of them must be honest.
    pub fn hearing_an_honest_one(self) -> Self {
        let venue = self.ledger.venue();
        Self { streams: STREAMS.max(venue.genesis.validators.len() - venue.quorum() + 1), ..self }
    }

    /// Shows the validators a certificate from its owner's last life, until it has a later one.
    pub fn showing(self, seen: Option<Certificate>) -> Self {
        Self { seen, ..self }
    }

    /// Its owner has read a block that is newer than its start. It tells validators so from now on.
    pub fn note_up_to_date(&mut self) {
        self.has_watched = true;
    }

    /// The certificate that it shows.
    pub fn seen(&self) -> Option<&Certificate> {
        self.seen.as_ref()
    }

    /// The ledger after the last block that it has.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The latest checkpoint, for an owner that has followers of its own.
    pub fn checkpoint(&self) -> Option<&Arc<Snapshot>> {
        self.checkpoint.as_ref()
    }

    /// Whether the last block is recent by the owner's clock. That is a hint for scheduling, and never for safety.
    pub fn is_caught_up(&self, now: Time) -> bool {
        self.applied.is_some_and(|at| now.since(at) < FRESH) && now.since(self.ledger.time()) < FRESH
    }

    /// Whether a transaction that was submitted is still being sent.
    pub fn is_pending(&self, id: &Digest) -> bool {
        self.pending.iter().any(|pending| pending.id == *id)
    }

    /// If there is no room for another transaction, gives up the oldest of the `group` that has most, and says which.
    pub fn make_room<G: Ord>(&mut self, group: impl Fn(&Transaction) -> G) -> Option<Digest> {
        if self.pending.len() < MAX_PENDING {
            return None;
        }
        let mut groups = BTreeMap::new();
        for (at, pending) in self.pending.iter().enumerate() {
            groups.entry(group(&pending.transaction)).or_insert((0, Reverse(at))).0 += 1;
        }
        groups.into_values().max().map(|(_, Reverse(oldest))| self.pending.remove(oldest).id)
    }

    /// Sees a transaction onto the ledger, and gives its id. If too many are pending, the oldest is given up. An owner
    /// that would not submit that one again calls [`Follower::make_room`] first.
    pub fn submit<N>(&mut self, now: Time, transaction: Transaction, out: &mut Vec<Action<N>>) -> Digest {
        let id = transaction.id();
        if !self.is_pending(&id) {
            send(self.connected_peers(), LedgerMessage::Submit(transaction.clone()), out);
            self.make_room(|_| ());
            self.pending.push(Pending { id, transaction, resend: now + RESEND });
        }
        id
    }

    /// Takes this peer as a source too, unless it is one.
    pub fn add_source(&mut self, peer: Peer) {
        if self.sources.iter().all(|source| source.peer != peer) {
            self.sources.push(Source::new(peer));
        }
    }

    /// A link is up. It ignores peers that are not its sources.
    pub fn connected<N>(&mut self, now: Time, peer: Peer, out: &mut Vec<Action<N>>) {
        let Some(source) = self.sources.iter_mut().find(|source| source.peer == peer) else { return };
        *source = Source { connected: true, ..Source::new(peer) };
        self.teller.hurry();
        self.tell_time(now, out);
        if let (Peer::Validator(_), Some(seen)) = (peer, &self.seen) {
            let show = if self.has_watched { LedgerMessage::Watched } else { LedgerMessage::Seen };
            send(vec![peer], show(seen.clone()), out);
        }
        self.pending.iter().for_each(|it| send(vec![peer], LedgerMessage::Submit(it.transaction.clone()), out));
        self.ask(now, out);
    }

    /// A link is down.
    pub fn disconnected<N>(&mut self, now: Time, peer: Peer, out: &mut Vec<Action<N>>) {
        let Some(source) = self.sources.iter_mut().find(|source| source.peer == peer) else { return };
        (source.connected, source.is_sending, source.heard) = (false, false, None);
        self.ask(now, out);
    }

    /// The owner's clock has been set.
    pub fn clock_set(&mut self, step: ClockStep) {
        for Source { heard, offer, .. } in &mut self.sources {
            step.shift(heard.iter_mut().chain(offer.as_mut().map(|(_, since)| since)));
        }
        step.shift(self.pending.iter_mut().map(|pending| &mut pending.resend));
        step.shift(self.applied.iter_mut().chain(&mut self.asked));
    }

    /// Takes a message. Call [`Follower::advance`] afterwards.
    pub fn receive(&mut self, now: Time, peer: Peer, message: LedgerMessage) -> Option<Followed> {
        // Jumping costs its owner the history, so no source can make it while blocks are coming in time.
        let may_jump = !self.is_caught_up(now);
        let source = self.sources.iter_mut().find(|source| source.peer == peer)?;
        let height = self.ledger.height();
        match message {
            LedgerMessage::Block(block) => {
                let at = block.certificate.header.height;
                let is_new = (height + 1..=height + REORDER_BLOCKS).contains(&at) && !self.ahead.contains_key(&at);
                if is_new && block.verify(self.ledger.venue()).is_ok() {
                    self.ahead.insert(at, block);
                } else if self.awaits_certificate
                    && at == height
                    && block.certificate.header.digest() == self.ledger.head()
                    && block.certificate.verify(self.ledger.venue()).is_ok()
                {
                    self.awaits_certificate = false;
                    note_seen(&mut self.seen, &block.certificate);
                }
                self.is_overrun |= height > 0 && at > height + REORDER_BLOCKS;
                // The slower of two streams only ever repeats blocks, and is worth keeping as long as it is close.
                if (height.saturating_sub(REORDER_BLOCKS)..=height + 1).contains(&at) {
                    source.heard = source.heard.map(|_| now);
                }
                None
            }
            LedgerMessage::Snapshot(snapshot) if may_jump && snapshot.certificate.header.height > height => {
                snapshot.verify(self.ledger.venue()).ok()?;
                let since = source.offer.as_ref().map_or(now, |&(_, since)| since);
                source.offer = Some((snapshot, since));
                if self.offers_needed == 1 || self.starting.is_some() { self.jump(now) } else { None }
            }
            // A source's word that a transaction is rejected is not taken: it may be hostile, or behind.
            _ => None,
        }
    }

    /// Jumps to the oldest checkpoint on offer.
    fn jump(&mut self, now: Time) -> Option<Followed> {
        let mut offers = Vec::new();
        for source in &mut self.sources {
            if let Some((snapshot, _)) = source.offer.take() {
                offers.push(snapshot);
                source.heard = source.heard.map(|_| now);
            }
        }
        let snapshot = offers.into_iter().min_by_key(|snapshot| snapshot.certificate.header.height)?;
        self.ledger = Ledger::restore(Arc::clone(self.ledger.venue()), &snapshot).ok()?;
        self.ahead = self.ahead.split_off(&(self.ledger.height() + 1));
        (self.applied, self.silence, self.is_overrun) = (Some(now), SILENCE, false);
        self.checkpoint = Some(Arc::clone(&snapshot));
        Some(Followed::Restored(snapshot))
    }

    /// When to give up waiting for the blocks that a checkpoint was offered for.
    fn jump_at(&self) -> Option<Time> {
        let offered = self.sources.iter().filter_map(|source| Some(source.offer.as_ref()?.1));
        let (first, last) = offered.clone().min().zip(offered.clone().max())?;
        let has_dissent = self.sources.iter().any(|source| source.connected && source.offer.is_none());
        Some(match (offered.count() >= self.offers_needed, has_dissent) {
            (true, false) => last,
            (true, true) => last + DISSENT_PATIENCE,
            (false, _) => self.applied.map_or(first, |at| at.max(first)) + OFFER_PATIENCE,
        })
    }

    /// When to turn from a source to the next, if blocks are expected from it.
    fn drop_at(&self, source: &Source) -> Option<Time> {
        let heard = source.heard?;
        Some(source.offer.as_ref().map_or(heard + self.silence, |&(_, since)| since))
    }

    /// Takes a block without its bodies, and asks for the whole unless they are `held`. Call [`Follower::advance`]
    /// afterwards.
    pub fn receive_abridged<N>(
        &mut self,
        now: Time,
        peer: Peer,
        abridged: Abridged,
        held: impl Fn(&Digest) -> Option<Body>,
        out: &mut Vec<Action<N>>,
    ) {
        let (at, height) = (abridged.0.certificate.header.height, self.ledger.height());
        // A source whose checkpoint has not been taken has nothing else that helps.
        if self.sources.iter().any(|source| source.peer == peer && source.offer.is_some()) {
            return;
        }
        let is_lacking = |follower: &Self| at > height && !follower.ahead.contains_key(&at);
        // One that is not needed still shows that its source is alive.
        let block = if is_lacking(self) { abridged.restore(held) } else { Some(abridged.0) };
        block.into_iter().for_each(|block| drop(self.receive(now, peer, LedgerMessage::Block(block))));
        if is_lacking(self) {
            self.sources.iter_mut().filter(|source| source.peer == peer).for_each(|source| source.is_sending = true);
            send(vec![peer], LedgerMessage::Follow(height + 1), out);
        }
    }

    /// Applies the next block, if it has come. The owner calls this until it gives nothing, and can look at the ledger
    /// after each block. The block comes first, and then the owner's transactions that it ended.
    pub fn advance<N>(&mut self, now: Time, out: &mut Vec<Action<N>>) -> Vec<Followed> {
        let Some(next) = self.ahead.remove(&(self.ledger.height() + 1)) else { return Vec::new() };
        let applied = self.ledger.apply(&next.block);
        if applied.header != next.certificate.header {
            let height = applied.header.height;
            out.push(Action::Halt(format!(
                "the validators certified another header for block {height}: check the version"
            )));
            return Vec::new();
        }
        self.awaits_certificate = false;
        note_seen(&mut self.seen, &next.certificate);
        let ended = self.note_applied(now, &next.block, &applied, out);
        if let Some(state) = applied.snapshot {
            self.checkpoint = Some(Arc::new(Snapshot { certificate: next.certificate.clone(), state }));
        }
        [Followed::Block(next)].into_iter().chain(ended).collect()
    }

    /// Whether it has no certificate for its last block.
    pub fn awaits_certificate(&self) -> bool {
        self.awaits_certificate
    }

    /// Applies the next block, which its owner knows to be final though it has no certificate. The next block's vouches for
    /// the header that this gives.
    pub fn apply_pledged<N>(&mut self, now: Time, block: &Block, out: &mut Vec<Action<N>>) -> Header {
        let applied = self.ledger.apply(block);
        self.awaits_certificate = true;
        self.note_applied(now, block, &applied, out);
        applied.header
    }

    /// Gives the owner's transactions that a block has ended.
    fn note_applied<N>(
        &mut self,
        now: Time,
        block: &Block,
        applied: &Applied,
        out: &mut Vec<Action<N>>,
    ) -> Vec<Followed> {
        (self.applied, self.silence, self.is_overrun) = (Some(now), SILENCE, false);
        self.starting = self.starting.filter(|_| !self.is_caught_up(now));
        self.tell_time(now, out);
        for source in &mut self.sources {
            source.offer.take_if(|(snapshot, _)| snapshot.certificate.header.height <= applied.header.height);
            // While no block comes, one that has been replaced may be as good as any.
            if source.heard.is_none() {
                source.stop(out);
            }
        }
        let mut followed = Vec::new();
        for (at, transaction) in block.transactions.iter().enumerate() {
            let rejection = applied.rejected.iter().find(|(place, _)| *place == at).map(|(_, why)| why.clone());
            if rejection.as_ref().is_none_or(Rejection::is_final) {
                let ended = self.pending.extract_if(.., |pending| pending.transaction == *transaction);
                followed.extend(ended.map(|pending| Followed::Ended(pending.id, rejection.clone())));
            }
        }
        followed
    }

    /// When it next wants [`Follower::tick`].
    pub fn wake_at(&self) -> Option<Time> {
        let silences = self.sources.iter().filter_map(|source| self.drop_at(source));
        let stuck = self.stuck_at().into_iter().chain(self.jump_at());
        silences.chain(stuck).chain(self.pending.iter().map(|pending| pending.resend)).min()
    }

    /// Replaces silent sources, and sends pending transactions again.
    pub fn tick<N>(&mut self, now: Time, out: &mut Vec<Action<N>>) -> Vec<Followed> {
        let stuck = self.stuck_at().is_some_and(|at| at <= now);
        for source in &mut self.sources {
            if source.offer.is_some() && source.heard.take().is_some() {
                // It would go on with the blocks after its checkpoint.
                source.stop(out);
            }
            source.heard.take_if(|heard| stuck || *heard + self.silence <= now);
        }
        if stuck {
            // Sources that have run ahead were not slow, so the first that take their place get no longer.
            let factor = if self.is_overrun && self.asked <= self.applied { 1 } else { 2 };
            (self.asked, self.silence) = (Some(now), (factor * self.silence).min(LONGEST_SILENCE));
        }
        let mut followed = Vec::new();
        if self.jump_at().is_some_and(|at| at <= now) {
            self.sources.iter_mut().for_each(|source| source.heard = None);
            followed.extend(self.jump(now));
        }
        self.ask(now, out);
        self.tell_time(now, out);

        // A ledger that is behind may find fault with a transaction that is good at the tip.
        let (peers, caught_up) = (self.connected_peers(), self.is_caught_up(now));
        self.pending.retain_mut(|pending| {
            if pending.resend > now {
                return true;
            }
            match self.ledger.check(&pending.transaction) {
                Err(why) if matches!(why, Rejection::Obsolete(_)) || (why.is_final() && caught_up) => {
                    followed.push(Followed::Ended(pending.id, Some(why)));
                    return false;
                }
                _ => send(peers.clone(), LedgerMessage::Submit(pending.transaction.clone()), out),
            }
            pending.resend = now + RESEND;
            true
        });
        followed
    }

    /// When to conclude that the sources are only repeating old blocks.
    fn stuck_at(&self) -> Option<Time> {
        self.applied.max(self.asked).map(|at| at + self.silence)
    }

    fn ask<N>(&mut self, now: Time, out: &mut Vec<Action<N>>) {
        for _ in 0..self.sources.len() {
            if self.sources.iter().filter(|source| source.heard.is_some()).count() >= self.streams {
                return;
            }
            let at = self.turn;
            self.turn = (at + 1) % self.sources.len();
            let source = &mut self.sources[at];
            if source.connected && source.heard.is_none() && source.offer.is_none() {
                (source.is_sending, source.heard) = (true, Some(now));
                self.asked.get_or_insert(now);
                let is_opening = self.ledger.height() == 0 || self.starting.is_some_and(|left| left > 0);
                self.starting = self.starting.map(|left| left.saturating_sub(1));
                let from = if is_opening { self.opening } else { self.ledger.height() + 1 };
                send(vec![source.peer], LedgerMessage::Follow(from), out);
            }
        }
    }

    fn tell_time<N>(&mut self, now: Time, out: &mut Vec<Action<N>>) {
        let connected = self.sources.iter().filter(|source| source.connected).map(|source| source.peer);
        self.teller.tell(now, &self.ledger, connected, out);
    }

    fn connected_peers(&self) -> Vec<Peer> {
        self.sources.iter().filter(|source| source.connected).map(|source| source.peer).collect()
    }
}

fn note_seen(seen: &mut Option<Certificate>, certificate: &Certificate) {
    if seen.as_ref().is_none_or(|seen| seen.header.height < certificate.header.height) && certificate.is_short() {
        *seen = Some(certificate.clone());
    }
}

fn send<N>(peers: Vec<Peer>, message: LedgerMessage, out: &mut Vec<Action<N>>) {
    if !peers.is_empty() {
        out.push(Action::Send(peers, Message::Ledger(message)));
    }
}
