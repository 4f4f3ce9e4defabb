//! Following the ledger into the record.
//!
//! Every block is verified and executed before it is stored, so a record holds only what the validators certified and
//! the rules bear out.

use std::collections::btree_map::{BTreeMap, Entry};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_audit::Clerk;
use qm_ledger::{Followed, Follower, Ledger, WINDOW_TOLERANCES};
use qm_market::Slot;
use qm_primitives::{Digest, Time};
use qm_protocol::{
    Action, ArchiveId, Bulletin, Event, FinalBlock, LedgerMessage, Message, Peer, Snapshot, ValidatorId, Venue,
};
use qm_record::{Expired, Record, Wanted, Writer, if_sound, proofs_of, proved_in};

use crate::stock::{Change, Fate, Stock};
use crate::{Config, Note, Out};

/// Blocks wait this long for more to join their segment.
const FLUSH_AFTER: Duration = Duration::from_secs(2);
/// One checkpoint is stored in this many slots. A reader executes at most so many to get to the slot that it wants.
pub(crate) const SNAPSHOT_SLOTS: u64 = 300;
/// The evidence of a silence is drawn from earlier headers, which are read again after a restart. They are counted in
/// blocks, as an outage takes slots and makes none. Blocks come about half as often as this.
const BLOCK_EVERY: Duration = Duration::from_millis(25);
/// Neighbouring results stand on the same tape, whose proofs are asked for once. A result that comes more slots later
/// than this asks again, as the first may expire long before it.
pub(crate) const RECENT_SEALS: u64 = 4;

pub(crate) struct Copier {
    record: Record,
    config: Config,
    follower: Follower,
    clerk: Clerk,
    writer: Writer,
    /// The last block that it is to copy.
    until: u64,
    /// The next slot to be sealed, at the last checkpoint that was stored.
    snapshot_slot: Slot,
    /// What the blocks in the writer name. Each has its own list, as each expires in its own time.
    wanted: Vec<Wanted>,
    /// Each with the seals of the block that asked for it.
    recent_proofs: BTreeMap<Digest, u64>,
    flush_at: Option<Time>,
    /// By the last block that the record had at its start. Only a hole can have blocks that old.
    expired: Expired,
    /// The height and time of the last block in the writer, and of the last in the record.
    taken: (u64, Time),
    pub stored: (u64, Time),
    /// It has itself stored every block after this one.
    pub jumped_to: u64,
    /// The lists of proofs that it has stored, for its owner to take.
    pub lists: Vec<Wanted>,
    /// A block with a silence that its clerk has seen only a part of, for stocktaking to draw up.
    pub unfiled: Option<u64>,
    pub stock: Stock,
    /// For its owner to take.
    pub stock_changes: Vec<Change>,
    /// The proofs of the stock that the blocks in the writer have left unused.
    lapsed: Vec<Digest>,
}

impl Copier {
    /// Goes on from the last sound block that the record has up to `from`, as far as `until`. It jumps to a checkpoint once all
    /// but `dissent` of its sources say that they lack the next block.
    pub fn open(
        venue: Arc<Venue>,
        record: Record,
        config: Config,
        (from, until): (u64, u64),
        dissent: usize,
    ) -> io::Result<Self> {
        let mut ledger = Ledger::new(venue.clone());
        record.jump(&mut ledger, from.saturating_add(1))?;
        let (snapshot_slot, mut clerk) = (ledger.next_seal(), Clerk::new(&venue));
        record.execute(&mut ledger, from, |_, _| Ok(()))?;
        for block in record.blocks_from(ledger.height().saturating_sub(look_back(&venue)))? {
            match if_sound(block)? {
                Some(block) if block.certificate.header.height > ledger.height() => break,
                Some(block) => _ = clerk.observe(&block),
                None => {}
            }
        }

        // Without a sound tip, every proof is wanted.
        let tip = if_sound(record.tip())?.flatten();
        let seals = tip.and_then(|tip| Some(tip.verify(&venue).ok()?.seals)).unwrap_or(0);
        let expired = Expired::at(seals, config.keep_proofs, &venue);
        let sources = Vec::from_iter(sources(&venue, &config).map(|(peer, _)| peer));
        let (writer, reached) = (Writer::new(record.clone(), &ledger), (ledger.height(), ledger.time()));
        let mut stock = Stock::default();
        Ok(Self {
            stock_changes: stock.jump(&ledger),
            stock,
            unfiled: None,
            lapsed: Vec::new(),
            follower: Follower::new(ledger, sources).keeping_history(dissent),
            record,
            config,
            clerk,
            writer,
            until,
            snapshot_slot,
            wanted: Vec::new(),
            recent_proofs: BTreeMap::new(),
            flush_at: None,
            expired,
            taken: reached,
            stored: reached,
            jumped_to: reached.0,
            lists: Vec::new(),
        })
    }

    /// Whether it has got to the last block that it was to copy, or has had to jump past it.
    pub fn is_done(&self) -> bool {
        self.height() >= self.until
    }

    /// The ledger after the last block that it has executed.
    pub fn ledger(&self) -> &Ledger {
        self.follower.ledger()
    }

    /// That block's height.
    pub fn height(&self) -> u64 {
        self.follower.ledger().height()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.follower.wake_at().into_iter().chain(self.flush_at).min()
    }

    /// Takes any event. Those that are not about its sources change nothing.
    pub fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Out) -> io::Result<()> {
        let mut followed = Vec::new();
        match event {
            Event::Start => {
                let sources = sources(self.follower.ledger().venue(), &self.config);
                out.extend(sources.map(|(peer, endpoint)| Action::Know {
                    peer,
                    endpoint: endpoint.clone(),
                    dial: true,
                }));
            }
            Event::Tick => followed = self.follower.tick(now, out),
            Event::ClockSet(step) => {
                self.follower.clock_set(step);
                step.shift(&mut self.flush_at);
            }
            Event::Connected { peer, .. } => self.follower.connected(now, peer, out),
            Event::Disconnected(peer) => self.follower.disconnected(now, peer, out),
            // It has none of the hole. Taking its checkpoint would end the wait for a slower source that has.
            Event::Message(peer, Message::Ledger(LedgerMessage::Snapshot(offer)))
                if offer.certificate.header.height >= self.until =>
            {
                out.push(Action::Send(vec![peer], Message::Ledger(LedgerMessage::Follow(u64::MAX))));
                self.follower.disconnected(now, peer, out);
            }
            Event::Message(peer, Message::Ledger(message)) => {
                followed.extend(self.follower.receive(now, peer, message))
            }
            Event::Message(..) | Event::Note(_) => {}
        }
        loop {
            for step in followed {
                match step {
                    Followed::Block(block) => self.take_block(now, block)?,
                    Followed::Restored(snapshot) => self.take_jump(&snapshot)?,
                    Followed::Ended(..) => {}
                }
            }
            followed = if self.is_done() { Vec::new() } else { self.follower.advance(now, out) };
            if followed.is_empty() {
                break;
            }
        }
        if self.is_done() || self.flush_at.is_some_and(|at| at <= now) {
            self.flush()?;
        }
        Ok(())
    }

    fn take_block(&mut self, now: Time, block: FinalBlock) -> io::Result<()> {
        let (ledger, header) = (self.follower.ledger(), &block.certificate.header);
        for dossier in self.clerk.observe(&block) {
            if dossier.is_whole(ledger.venue()) {
                self.record.put_evidence(&Record::evidence_name(header, &dossier.slashing), dossier.to_bytes())?;
            } else {
                self.unfiled = Some(header.height);
            }
        }
        let (height, time, seals, mut proofs) = (header.height, header.time, header.seals, Vec::new());
        self.recent_proofs.retain(|_, asked| *asked + RECENT_SEALS >= seals);
        let used = Vec::from_iter(proved_in(header).flat_map(|slot| proofs_of(ledger, slot)));
        if !self.expired.has(seals) {
            for &proof in &used {
                if let Entry::Vacant(unasked) = self.recent_proofs.entry(proof) {
                    unasked.insert(seals);
                    proofs.push(proof);
                }
            }
        }
        let stock_changes = self.stock.advance(ledger, &used);
        self.wanted.extend((!proofs.is_empty()).then_some(Wanted { height, time, seals, proofs }));
        let is_snapshot_due =
            header.checkpoint.is_some() && ledger.next_seal().0 >= self.snapshot_slot.0 + SNAPSHOT_SLOTS;
        self.taken = (header.height, header.time);
        self.flush_at.get_or_insert(now + FLUSH_AFTER);
        self.writer.add(block, ledger)?;
        self.take_stock_changes(stock_changes);
        if is_snapshot_due || self.writer.is_full() {
            self.flush()?;
        }
        match self.follower.checkpoint().cloned() {
            Some(snapshot) if is_snapshot_due => self.put_snapshot(&snapshot),
            _ => Ok(()),
        }
    }

    fn take_jump(&mut self, snapshot: &Snapshot) -> io::Result<()> {
        self.flush()?;
        tracing::warn!(
            from = self.stored.0 + 1,
            to = self.height(),
            "nobody supplied these blocks: going on after them"
        );
        // A committee's only header may be among those, and this one repeats it.
        for bulletin in &snapshot.certificate.header.bulletins {
            if let Bulletin::Committee(committee) = bulletin {
                self.record.put_committee(committee.epoch, &snapshot.certificate)?;
            }
        }
        self.put_snapshot(snapshot)?;
        self.taken = (self.height(), self.ledger().time());
        self.stored = self.taken;
        self.writer = Writer::new(self.record.clone(), self.follower.ledger());
        let stock_changes = self.stock.jump(self.follower.ledger());
        self.take_stock_changes(stock_changes);
        self.jumped_to = self.height();
        Ok(())
    }

    fn take_stock_changes(&mut self, changes: Vec<Change>) {
        for change in &changes {
            match *change {
                Change::Gone(proof, Fate::Unused) => self.lapsed.push(proof),
                Change::Gone(proof, Fate::Unknown) => self.writer.let_expire(proof),
                Change::Gone(_, Fate::Used) | Change::Made(_) => {}
            }
        }
        self.stock_changes.extend(changes);
    }

    fn put_snapshot(&mut self, snapshot: &Snapshot) -> io::Result<()> {
        self.snapshot_slot = self.follower.ledger().next_seal();
        self.record.put_snapshot(self.snapshot_slot, snapshot)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        for wanted in self.wanted.drain(..) {
            self.record.put_wanted(&wanted)?;
            self.lists.push(wanted);
        }
        self.lapsed.drain(..).try_for_each(|proof| self.record.remove_proof(&proof))?;
        self.writer.flush()?;
        (self.stored, self.flush_at) = (self.taken, None);
        Ok(())
    }
}

/// How many blocks back the evidence of a silence reaches, while the venue runs.
pub(crate) fn look_back(venue: &Venue) -> u64 {
    let terms = &venue.genesis.terms;
    (terms.span(terms.tolerance_slots) * WINDOW_TOLERANCES).div_duration_f64(BLOCK_EVERY) as u64
}

/// The validators come first, as they have a block seconds before another archive does.
fn sources<'a>(venue: &'a Venue, config: &'a Config) -> impl Iterator<Item = (Peer, &'a qm_protocol::Endpoint)> {
    let validators = (0..=u8::MAX).map(|id| Peer::Validator(ValidatorId(id))).zip(&venue.genesis.validators);
    validators.chain((0..=u8::MAX).map(|id| Peer::Archive(ArchiveId(id))).zip(&config.peers))
}
