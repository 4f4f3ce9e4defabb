//! The certified chain: what is in memory, what is on its way to disk, and who is reading it.
//!
//! A follower at the tip gets each block the moment that it is certified: abridged if it is a relay, or a node that is
//! in the last seal. One that is behind is fed whole blocks at a fixed rate, which all guests share, so no number of
//! requests can crowd out the live blocks. Guests at the tip share a rate too, the oldest link first: see [`Feeds`]. One that
//! cannot keep up with what it is sent loses its link to the shell's bound on its queue.
//!
//! A node that misses a seal may lack a body, and may be on a slow link. Were it left to ask for the whole block, its
//! next receipt would be late by twice the link's delay. So it is sent whole blocks unasked, from its last seal on.
//!
//! Such a node also asks again for blocks that are still on their way. Sending them all again each time would make its
//! link slower yet, without end. So repeats have a small budget, beyond which the request is ignored.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshSerialize;
use qm_primitives::{ClockStep, NodeSet, Time};
use qm_protocol::{Abridged, Action, Bulletin, FinalBlock, LedgerMessage, Message, Peer, Snapshot, Verdict, WorkerId};

use crate::archive::{Errand, slots_between};
use crate::feeds::Feeds;
use crate::trail::Trail;
use crate::{Note, Out, Reply};

pub(crate) const ARCHIVE: WorkerId = WorkerId(0);

/// Blocks go to disk this long after the first of them, or once they fill a file or bring a result. A validator that
/// is started alone can serve only what is written, as it cannot have a block certified again.
const WRITE_AFTER: Duration = Duration::from_millis(500);
const FILE_BLOCKS: usize = 64;
const FILE_BYTES: usize = 4 << 20;
const MAX_WRITES_WAITING: usize = 64;
const RECENT_BYTES: usize = 32 << 20;
const LATEST_BLOCKS: usize = 8;
/// What a block is counted as, at least, in memory and in a file.
const LEAST_BLOCK_BYTES: usize = 16 << 10;
/// The budget for sending a node or relay what it has been sent before, and how much of it may be saved or owed.
const REPEAT_BYTES_PER_MS: u64 = 250;
const REPEAT_CREDIT: Duration = Duration::from_secs(4);
/// A node or validator needs only the state. If the snapshot saves it this many blocks, it gets that.
pub(crate) const SNAPSHOT_SAVES_BLOCKS: u64 = 256;

pub(crate) struct History {
    /// The last certified block.
    height: u64,
    /// The blocks up to `height`, and their lengths.
    recent: VecDeque<(FinalBlock, usize)>,
    recent_bytes: usize,
    snapshot: Option<Arc<Snapshot>>,
    slot_length: Duration,
    pub trail: Trail,
    unwritten: Vec<FinalBlock>,
    unwritten_bytes: usize,
    write_at: Option<Time>,
    writes_waiting: usize,
    followers: BTreeMap<Peer, Follower>,
    /// Those that have asked for the blocks before a height, and wait for their feeds.
    rewinding: BTreeMap<Peer, u64>,
    /// The block that each colleague last asked for.
    asked_for: BTreeMap<Peer, u64>,
    /// The height of the last seal, and the nodes in it.
    last_seal: (u64, NodeSet),
    feeds: Feeds,
    /// Those that have been shown the latest certificate on their links.
    shown: BTreeSet<Peer>,
}

#[derive(Default)]
struct Follower {
    next: u64,
    /// It has no use for blocks that a snapshot can stand in for.
    wants_state: bool,
    /// It has turned to other validators. What it has been sent is remembered, in case it turns back.
    is_stopped: bool,
    /// The heights that it has been sent on this link, and the latest of those that it has had only abridged.
    sent: Range<u64>,
    abridged: BTreeSet<u64>,
    /// When it will have paid for its repeats.
    repeats_until: Time,
}

impl Follower {
    fn note_sent(&mut self, height: u64) {
        let first = if self.sent.is_empty() { height } else { self.sent.start.min(height) };
        (self.next, self.sent) = (height + 1, first..self.sent.end.max(height + 1));
    }

    fn awaits(&self, height: u64) -> bool {
        self.next == height && !self.is_stopped
    }

    /// Whether a block is one that it has been sent whole, and those after it are still coming.
    fn is_on_its_way(&self, height: u64) -> bool {
        self.sent.contains(&height) && !self.abridged.contains(&height) && self.next <= self.sent.end
    }
}

fn is_result(bulletin: &Bulletin) -> bool {
    matches!(bulletin, Bulletin::Verdict(_, Verdict::Result { .. }))
}

fn length(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).unwrap_or_default()
}

impl History {
    /// All up to `height` is on disk.
    pub fn new(height: u64, snapshot: Option<Arc<Snapshot>>, trail: Trail, slot_length: Duration) -> Self {
        Self {
            height,
            recent: VecDeque::new(),
            recent_bytes: 0,
            snapshot,
            slot_length,
            trail,
            unwritten: Vec::new(),
            unwritten_bytes: 0,
            write_at: None,
            writes_waiting: 0,
            followers: BTreeMap::new(),
            rewinding: BTreeMap::new(),
            asked_for: BTreeMap::new(),
            last_seal: (height + 1, NodeSet::ALL),
            feeds: Feeds::default(),
            shown: BTreeSet::new(),
        }
    }

    pub fn height(&self) -> u64 {
        self.height
    }

    /// Whether the disk is too far behind for more blocks to be fetched.
    pub fn is_backed_up(&self) -> bool {
        self.writes_waiting >= MAX_WRITES_WAITING
    }

    /// Adds the next block.
    pub fn push(&mut self, now: Time, block: FinalBlock, out: &mut Out) {
        self.height += 1;
        self.trail.extend(&block.certificate.header);
        for bulletin in &block.certificate.header.bulletins {
            if let Bulletin::Sealed { receipts, .. } = *bulletin {
                self.note_seal(receipts);
                let absent = (NodeSet::ALL - receipts).iter().map(Peer::Node);
                let absent = Vec::from_iter(absent.filter(|node| self.followers.contains_key(node)));
                out.extend(
                    (!absent.is_empty()).then(|| Action::Send(absent, Message::Missed(block.certificate.clone()))),
                );
            }
        }
        let bytes = length(&block);
        let at_tip = self.followers.iter_mut().filter(|(_, follower)| follower.awaits(self.height));
        let mut at_tip: Vec<Peer> = at_tip
            .filter(|(peer, _)| self.feeds.afford_at_tip(now, **peer, bytes))
            .map(|(&peer, follower)| {
                follower.note_sent(self.height);
                peer
            })
            .collect();
        if let Some(abridged) = Abridged::of(&block) {
            let holds_bodies = |peer: &mut Peer| match *peer {
                Peer::Node(node) => self.last_seal.1.contains(node),
                peer => matches!(peer, Peer::Relay(_)),
            };
            let holders = Vec::from_iter(at_tip.extract_if(.., holds_bodies));
            for (_, follower) in self.followers.iter_mut().filter(|(peer, _)| holders.contains(peer)) {
                follower.abridged.retain(|&height| height + SNAPSHOT_SAVES_BLOCKS > self.height);
                follower.abridged.insert(self.height);
            }
            out.push(Action::Send(holders, Message::Ledger(LedgerMessage::Abridged(abridged))));
        }
        if !at_tip.is_empty() {
            out.push(Action::Send(at_tip, Message::Ledger(LedgerMessage::Block(block.clone()))));
        }

        self.recent.push_back((block.clone(), bytes));
        let bytes = bytes.max(LEAST_BLOCK_BYTES);
        self.recent_bytes += bytes;
        let has_result = block.certificate.header.bulletins.iter().any(is_result);
        self.unwritten.push(block);
        self.unwritten_bytes += bytes;
        self.write_at.get_or_insert(now + WRITE_AFTER);
        if has_result || self.unwritten.len() >= FILE_BLOCKS || self.unwritten_bytes >= FILE_BYTES {
            self.write_blocks(out);
        }
        while self.recent_bytes > RECENT_BYTES
            && let Some((_, bytes)) = self.recent.pop_front()
        {
            self.recent_bytes -= bytes.max(LEAST_BLOCK_BYTES);
        }
    }

    fn note_seal(&mut self, receipts: NodeSet) {
        let (height, earlier) = std::mem::replace(&mut self.last_seal, (self.height, receipts));
        for node in (earlier - receipts).iter() {
            self.followers.entry(Peer::Node(node)).and_modify(|follower| follower.next = follower.next.min(height));
        }
    }

    /// Keeps a snapshot of the last block, or jumps to that of a later one.
    pub fn push_snapshot(&mut self, snapshot: Arc<Snapshot>, out: &mut Out) {
        self.write_blocks(out);
        let height = snapshot.certificate.header.height;
        if height > self.height {
            (self.height, self.recent, self.recent_bytes) = (height, VecDeque::new(), 0);
            self.last_seal.0 = height + 1;
        }
        let pages = self.trail.take_unwritten();
        let slots = self.snapshot.as_ref().map_or(0, |last| slots_between(last, &snapshot, self.slot_length));
        self.write(Errand::WriteSnapshot(snapshot.clone(), slots, pages), out);
        self.snapshot = Some(snapshot);
    }

    pub fn follow(&mut self, now: Time, peer: Peer, from: u64) {
        if self.trail.has_parted(peer) {
            return;
        }
        // A node is given a checkpoint whether it asks for one or not.
        let from = if matches!(peer, Peer::Node(_)) { from.max(1) } else { from };
        let follower = self.followers.entry(peer).or_default();
        if matches!(peer, Peer::Node(_) | Peer::Relay(_)) {
            follower.is_stopped = from == u64::MAX;
            if follower.is_stopped || (follower.is_on_its_way(from) && now < follower.repeats_until) {
                return;
            }
        }
        // A guest asks again while it has no block. What it asked for is on its way, and a checkpoint can be long.
        if matches!(peer, Peer::Guest(_) | Peer::Archive(_)) && from == 0 && follower.wants_state {
            return;
        }
        follower.next = from.max(1);
        // A colleague takes no snapshot on one word alone. If it asks again it has had no second, and needs the blocks.
        let is_new_to_colleague = matches!(peer, Peer::Validator(_)) && self.asked_for.insert(peer, from) != Some(from);
        follower.wants_state = from == 0 || matches!(peer, Peer::Node(_)) || is_new_to_colleague;
    }

    pub fn rewind(&mut self, peer: Peer, before: u64) {
        if !self.trail.has_parted(peer) {
            self.rewinding.insert(peer, before);
        }
    }

    /// Sends the latest certificate that is short enough, of the last few. That is far longer than the question, so a link
    /// gets one answer.
    pub fn show_latest(&mut self, peer: Peer, out: &mut Out) {
        let mut latest = self.recent.iter().rev().take(LATEST_BLOCKS).map(|(block, _)| &block.certificate);
        let fits = latest.find(|it| it.is_short()).filter(|_| self.shown.insert(peer));
        out.extend(fits.map(|it| Action::Send(vec![peer], Message::Ledger(LedgerMessage::Seen(it.clone())))));
    }

    pub fn forget(&mut self, peer: Peer) {
        self.followers.remove(&peer);
        self.rewinding.remove(&peer);
        self.asked_for.remove(&peer);
        self.shown.remove(&peer);
    }

    /// Takes the archive's answer.
    pub fn errand_done(&mut self, now: Time, errand: Errand, out: &mut Out) {
        match errand {
            Errand::Written(height) => {
                self.writes_waiting -= 1;
                out.push(Action::Report(Note::Reply(Reply::Stored(height))));
            }
            Errand::Found(peer, height, blocks) if self.end_read(now, peer, height, &blocks) => {
                blocks.into_iter().for_each(|block| self.send_block(now, peer, length(&block), block, out));
            }
            Errand::Rewound(peer, before, blocks) => {
                self.feeds.end_read(peer);
                self.feeds.charge(now, peer, length(&blocks));
                out.push(Action::Send(vec![peer], Message::Ledger(LedgerMessage::Rewound(before, blocks))));
            }
            Errand::Instead(peer, height, oldest) if self.end_read(now, peer, height, &oldest) => {
                let wants_state = self.followers.get(&peer).is_some_and(|follower| follower.wants_state);
                if !self.send_snapshot(now, peer, if wants_state { self.snapshot.clone() } else { oldest }, 0, out) {
                    // A file is damaged. The follower will turn to another validator.
                    self.feeds.charge(now, peer, FILE_BYTES);
                    self.forget(peer);
                }
            }
            Errand::Offer(peer, height, snapshot, beyond)
                if self.end_read(now, peer, height, &(&snapshot, &beyond)) =>
            {
                if let Some(block) = beyond {
                    self.feeds.charge(now, peer, length(&block));
                    out.push(Action::Send(vec![peer], Message::Ledger(LedgerMessage::Block(block))));
                }
                if !self.send_snapshot(now, peer, Some(snapshot), 0, out) {
                    self.forget(peer);
                }
            }
            _ => {}
        }
    }

    /// Says whether a follower still wants what was `found`. One that has left, or has asked for something else, pays all the same.
    fn end_read(&mut self, now: Time, peer: Peer, height: u64, found: &impl BorshSerialize) -> bool {
        self.feeds.end_read(peer);
        let is_awaited = self.followers.get(&peer).is_some_and(|follower| follower.awaits(height));
        if !is_awaited {
            self.feeds.charge(now, peer, length(found));
        }
        is_awaited
    }

    /// Does whatever is due.
    pub fn advance(&mut self, now: Time, out: &mut Out) {
        for (peer, answer) in self.trail.compare(self.height) {
            if answer == LedgerMessage::OtherHistory {
                tracing::warn!(%peer, "a node says that it has seen another history, and is given nothing of this one");
                self.forget(peer);
            }
            out.push(Action::Send(vec![peer], Message::Ledger(answer)));
        }
        if self.write_at.is_some_and(|at| at <= now) {
            self.write_blocks(out);
        }
        // Of the guests, the one that is least behind goes first, so that a greedy one starves only its like.
        let checkpoint = self.snapshot.as_ref().map_or(0, |snapshot| snapshot.certificate.header.height);
        let rank =
            |follower: &Follower| if follower.wants_state { follower.next.max(checkpoint) } else { follower.next };
        while let Some((peer, follower, _)) =
            self.hungry().filter(|&(.., at)| at <= now).max_by_key(|(_, follower, _)| rank(follower))
        {
            self.feed(now, peer, follower.next, out);
        }
        // Those that are behind come first.
        let next_due = |history: &Self| history.rewinders().find(|&(.., at)| at <= now);
        while let Some((peer, before, _)) = next_due(self) {
            self.rewinding.remove(&peer);
            self.feeds.begin_read(now, peer);
            out.push(Action::Tell(ARCHIVE, Errand::Rewind(peer, before).into()));
        }
        // A validator gets new blocks from consensus, so it is fed only up to the tip.
        self.followers.retain(|peer, follower| !matches!(peer, Peer::Validator(_)) || follower.next <= self.height);
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        self.feeds.clock_set(step);
        step.shift(&mut self.write_at);
        step.shift(self.followers.values_mut().map(|follower| &mut follower.repeats_until));
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.hungry().map(|(.., at)| at).chain(self.rewinders().map(|(.., at)| at)).chain(self.write_at).min()
    }

    /// Who has asked for the blocks before a height, and when those may be read.
    fn rewinders(&self) -> impl Iterator<Item = (Peer, u64, Time)> {
        self.rewinding.iter().filter_map(|(&peer, &before)| Some((peer, before, self.feeds.next_turn(peer)?)))
    }

    /// The followers that are behind, and when each may be fed.
    fn hungry(&self) -> impl Iterator<Item = (Peer, &Follower, Time)> {
        let behind = self.followers.iter().filter(|(_, follower)| follower.next <= self.height && !follower.is_stopped);
        behind.filter_map(|(&peer, follower)| Some((peer, follower, self.feeds.next_turn(peer)?)))
    }

    fn feed(&mut self, now: Time, peer: Peer, next: u64, out: &mut Out) {
        let is_colleague = matches!(peer, Peer::Validator(_));
        if self.followers.get(&peer).is_some_and(|follower| follower.wants_state && !is_colleague)
            && self.send_snapshot(now, peer, self.snapshot.clone(), SNAPSHOT_SAVES_BLOCKS, out)
        {
            return;
        }
        let Some(follower) = self.followers.get_mut(&peer) else { return };
        if is_colleague && std::mem::take(&mut follower.wants_state) && self.height - next >= SNAPSHOT_SAVES_BLOCKS {
            self.feeds.begin_read(now, peer);
            return out.push(Action::Tell(ARCHIVE, Errand::Skip(peer, next, self.height).into()));
        }
        let index = self.recent.len().checked_sub((self.height - next) as usize + 1);
        if let Some((block, bytes)) = index.and_then(|index| self.recent.get(index)).cloned() {
            self.send_block(now, peer, bytes, block, out);
        } else {
            self.feeds.begin_read(now, peer);
            out.push(Action::Tell(ARCHIVE, Errand::Read(peer, next).into()));
        }
    }

    fn send_block(&mut self, now: Time, peer: Peer, bytes: usize, block: FinalBlock, out: &mut Out) {
        self.send(now, peer, block.certificate.header.height, bytes, LedgerMessage::Block(block), out);
    }

    /// Sends a snapshot, if it is at least `saving` blocks beyond the one that `peer` needs.
    fn send_snapshot(
        &mut self,
        now: Time,
        peer: Peer,
        snapshot: Option<Arc<Snapshot>>,
        saving: u64,
        out: &mut Out,
    ) -> bool {
        let (Some(snapshot), Some(follower)) = (snapshot, self.followers.get(&peer)) else { return false };
        let height = snapshot.certificate.header.height;
        let helps = height >= follower.next + saving;
        if helps {
            let bytes = snapshot.state.bytes();
            self.send(now, peer, height, bytes, LedgerMessage::Snapshot(snapshot), out);
        }
        helps
    }

    fn send(&mut self, now: Time, peer: Peer, height: u64, bytes: usize, message: LedgerMessage, out: &mut Out) {
        if let Some(follower) = self.followers.get_mut(&peer) {
            if !follower.abridged.remove(&height) && follower.sent.contains(&height) {
                let length = borsh::object_length(&message).unwrap_or(bytes) as u64;
                let paid = follower.repeats_until.max(now - REPEAT_CREDIT)
                    + Duration::from_micros(length * 1000 / REPEAT_BYTES_PER_MS);
                follower.repeats_until = paid.min(now + REPEAT_CREDIT * 4);
            }
            follower.note_sent(height);
        }
        self.feeds.charge(now, peer, bytes);
        out.push(Action::Send(vec![peer], Message::Ledger(message)));
    }

    fn write_blocks(&mut self, out: &mut Out) {
        if self.write_at.take().is_some() {
            self.unwritten_bytes = 0;
            let blocks = std::mem::take(&mut self.unwritten);
            self.write(Errand::WriteBlocks(blocks), out);
        }
    }

    fn write(&mut self, errand: Errand, out: &mut Out) {
        self.writes_waiting += 1;
        out.push(Action::Tell(ARCHIVE, errand.into()));
    }
}
