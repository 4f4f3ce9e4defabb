//! Working out, from stored blocks, what a relay would have sent a client.
//!
//! The ledger has every packet, outcome and nonce, and a proof has the fingerprints. A block may also hold transactions
//! that the ledger skipped, so each piece is taken only if it matches a root in a bulletin, or the committee's keys.
//! No ledger is run. The client checks it all again.
//!
//! A few segments are read at a time, and each slot that is under way takes its pieces from them on a thread of its own.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qm_market::{Account, Slot};
use qm_mpc::{Collector, PairKeys, Purpose};
use qm_primitives::{Digest, Pages, Signed, Words};
use qm_proof::Fingerprint;
use qm_protocol::{Block, RECALL_BYTES, ToClient, Transaction, Venue, Verdict, outcome_pages};
use qm_protocol::{Bulletin, Certificate, Epoch, FinalBlock, Notice, Openings, RECALL_SLOTS, Recall, Says, Subject};
use qm_record::{Record, if_sound};
use rayon::prelude::*;

/// No more slots are begun once this much has been read for one answer, and none is waited for after twice as much.
/// It is enough for [`RECALL_SLOTS`] at 40,000 traders.
const READ_BYTES: usize = 640 << 20;
/// Room for two such answers, as a client fills a gap from both ends.
const CACHE_BYTES: usize = 2304 << 20;
const SEGMENTS_AT_ONCE: usize = 8;
/// A result that is still unproved after so many backlogs of later results, or in a venue that has halted, is given out
/// without its fingerprints. Time would not do, as no proof can come during an outage.
const PROOF_PATIENCE_BACKLOGS: u64 = 4;

/// All that is published of one slot.
#[derive(Default)]
struct Past {
    /// The committee that ran it, if it has a result.
    epoch: Option<Epoch>,
    /// The same for every client.
    common: Vec<ToClient>,
    trees: Vec<(Subject, Arc<Pages>)>,
}

/// The slots that were worked out last. Clients that were cut off together ask for the same ones.
#[derive(Clone, Default)]
pub struct Cache(Arc<Mutex<Cached>>);

#[derive(Default)]
struct Cached {
    slots: BTreeMap<Slot, Arc<Past>>,
    /// Oldest first, each with its size.
    order: VecDeque<(Slot, usize)>,
    bytes: usize,
    suspect: Option<u64>,
}

impl Cache {
    /// Forgets every slot, as the record has been mended.
    pub(crate) fn clear(&self) {
        let mut cached = self.0.lock();
        *cached = Cached { suspect: cached.suspect, ..Cached::default() };
    }

    /// Has stocktaking look soon at a block, where something is absent or damaged.
    pub(crate) fn suspect(&self, height: u64) {
        self.0.lock().suspect = Some(height);
    }

    pub(crate) fn take_suspect(&self) -> Option<u64> {
        self.0.lock().suspect.take()
    }

    /// The first of `slots`, as far as it has them all.
    fn run(&self, slots: &Range<Slot>) -> Vec<(Slot, Arc<Past>)> {
        let cached = self.0.lock();
        let slots = (slots.start.0..slots.end.0).take(RECALL_SLOTS as usize).map(Slot);
        slots.map_while(|slot| Some((slot, cached.slots.get(&slot)?.clone()))).collect()
    }

    fn keep(&self, slot: Slot, past: &Arc<Past>) {
        let mut cached = self.0.lock();
        if cached.slots.insert(slot, past.clone()).is_none() {
            // A tree's hashes are about as long as its pages.
            let trees: usize = past.trees.iter().map(|(_, pages)| 2 * pages.bytes().len()).sum();
            let bytes = trees + borsh::object_length(&past.common).unwrap_or_default();
            cached.order.push_back((slot, bytes));
            cached.bytes += bytes;
        }
        while cached.bytes > CACHE_BYTES
            && let Some((oldest, bytes)) = cached.order.pop_front()
        {
            cached.slots.remove(&oldest);
            cached.bytes -= bytes;
        }
    }
}

/// The answer to a request: the first of its slots that the record has whole.
pub fn recall(venue: &Venue, record: &Record, cache: &Cache, request: &Recall) -> io::Result<Vec<ToClient>> {
    if !request.accounts.is_sorted_by(|a, b| a < b) {
        return Ok(Vec::new());
    }
    let (mut answer, cached) = (Answer::new(venue, &request.accounts), cache.run(&request.slots));
    if cached.is_empty() {
        Scan::new(venue, record, cache, request.slots.clone())?.run(&mut answer)?;
    }
    cached.iter().for_each(|(slot, past)| answer.add(*slot, past));
    answer.into_messages(record)
}

/// Some accounts' parts of each slot. They are cut as the slots come, since a whole slot is megabytes.
struct Answer<'a> {
    venue: &'a Venue,
    accounts: &'a [Account],
    slots: BTreeMap<Slot, (Option<Epoch>, Vec<ToClient>)>,
    bytes: usize,
}

impl<'a> Answer<'a> {
    fn new(venue: &'a Venue, accounts: &'a [Account]) -> Self {
        Self { venue, accounts, slots: BTreeMap::new(), bytes: 0 }
    }

    /// Whether it has no room for this slot, or for any later one.
    fn ends_before(&self, slot: Slot) -> bool {
        self.bytes >= RECALL_BYTES && self.slots.range(slot..).next().is_none()
    }

    fn add(&mut self, slot: Slot, past: &Past) {
        if self.ends_before(slot) {
            return;
        }
        let cut = |(subject, pages): &(_, Arc<Pages>)| {
            ToClient::Openings(Openings::cut(self.venue, slot, *subject, pages, self.accounts.iter().copied()))
        };
        let messages = Vec::from_iter(past.common.iter().cloned().chain(past.trees.iter().map(cut)));
        self.bytes += borsh::object_length(&messages).unwrap_or_default();
        self.slots.insert(slot, (past.epoch, messages));
    }

    fn into_messages(self, record: &Record) -> io::Result<Vec<ToClient>> {
        let (mut answer, mut bytes, mut epochs) = (Vec::new(), 0, BTreeSet::new());
        for (epoch, messages) in self.slots.into_values() {
            let before = answer.len();
            if let Some(epoch) = epoch.filter(|&epoch| epochs.insert(epoch)) {
                answer.extend(record.committee(epoch)?.map(|certificate| ToClient::Certificate(Arc::new(certificate))));
            }
            // One certificate may refuse a whole run of slots.
            if epoch.is_some() || !answer.ends_with(&messages) {
                answer.extend(messages);
            }
            bytes += borsh::object_length(&answer[before..])?;
            if bytes >= RECALL_BYTES {
                break;
            }
        }
        Ok(answer)
    }
}

/// One pass over the blocks, from the seal of the first slot that is wanted.
struct Scan<'a> {
    venue: &'a Venue,
    record: &'a Record,
    cache: &'a Cache,
    /// The proofs that later blocks announce may still be on their way.
    proofs_through: u64,
    /// The slots that may still be begun.
    wanted: Range<Slot>,
    begun: u64,
    /// The height of the next block.
    next: u64,
    keys: BTreeMap<Epoch, Option<Certificate>>,
    bytes_read: usize,
    /// How many results it has passed. A halt counts as no end of them.
    results: u64,
}

/// The slots that are under way.
type Open = BTreeMap<Slot, Gathered>;

/// A block, and what the scan knew when it came to it.
struct Passed {
    block: Arc<Block>,
    certificate: Arc<Certificate>,
    follows_hole: bool,
    results_before: u64,
}

#[derive(Default)]
struct Gathered {
    past: Past,
    /// The block in which it was sealed or skipped.
    first_height: u64,
    /// The outcomes of each result in a block so far. The verdict says which counts.
    candidates: Vec<(Digest, Words)>,
    /// How many results the scan had passed at its verdict.
    decided: Option<u64>,
    /// Until all the nonces have come.
    nonces: Option<Collector>,
    /// Its fingerprints are in, or never will be.
    is_proved: bool,
    /// The record has a hole where it was settled, or lacks its committee.
    is_lost: bool,
}

impl<'a> Scan<'a> {
    fn new(venue: &'a Venue, record: &'a Record, cache: &'a Cache, wanted: Range<Slot>) -> io::Result<Self> {
        let proofs_through = record.manifest()?.proofs_through_height;
        let next = record.segment_of(wanted.start)?.map_or(1, |entry| entry.first);
        let (begun, keys, bytes_read, results) = Default::default();
        Ok(Self { venue, record, cache, proofs_through, wanted, begun, next, keys, bytes_read, results })
    }

    fn run(mut self, answer: &mut Answer) -> io::Result<()> {
        let (mut entries, mut open) = (self.record.segments_from(self.next)?, Open::new());
        // A segment that cannot be read matters only if it turns out to be needed. A damaged one is a hole.
        let mut unread = Ok(());
        while !(self.wanted.is_empty() && open.is_empty()) && self.bytes_read < 2 * READ_BYTES {
            unread?;
            let entries = Vec::from_iter(entries.by_ref().take(SEGMENTS_AT_ONCE));
            if entries.is_empty() {
                break;
            }
            let segments = Vec::from_par_iter(entries.into_par_iter().map(|entry| self.read_segment(entry?)));
            let mut blocks = Vec::new();
            unread = segments.into_iter().try_for_each(|segment| -> io::Result<()> {
                for block in segment? {
                    blocks.extend(self.pass(block, &mut open)?);
                }
                Ok(())
            });
            Vec::from_iter(&mut open).into_par_iter().with_max_len(1).try_for_each(|(&slot, gathered)| {
                blocks.iter().try_for_each(|passed| gathered.read(slot, passed, &self))
            })?;
            open.retain(|_, gathered| !gathered.is_lost);
            for (slot, gathered) in open.extract_if(.., |_, gathered| gathered.is_whole()) {
                answer.add(slot, &gathered.past);
                self.cache.keep(slot, &Arc::new(gathered.past));
            }
            let has_any = !(open.is_empty() && answer.slots.is_empty());
            if self.bytes_read >= READ_BYTES && has_any || answer.ends_before(self.wanted.start) {
                self.wanted.end = self.wanted.start;
            }
        }

        let patience = PROOF_PATIENCE_BACKLOGS * u64::from(self.venue.genesis.terms.backlog_slots);
        open.retain(|_, it| it.is_settled() && it.decided.is_some_and(|before| self.results - before > patience));
        open.iter().for_each(|(&slot, overdue)| answer.add(slot, &overdue.past));
        Ok(())
    }

    fn read_segment(&self, entry: qm_record::Entry) -> io::Result<Vec<FinalBlock>> {
        let blocks = if_sound(self.record.segment(entry))?.unwrap_or_default().blocks;
        if blocks.iter().map(|block| block.certificate.header.height).eq(entry.first..=entry.last) {
            return Ok(blocks);
        }
        self.cache.suspect(entry.first);
        Ok(Vec::new())
    }

    /// Opens a slot, if it is the next that is wanted or a later one.
    fn begin(&mut self, slot: Slot, first_height: u64, open: &mut Open) {
        if slot >= self.wanted.start {
            if slot < self.wanted.end {
                open.insert(slot, Gathered { first_height, ..Gathered::default() });
                // The start of its proof will be read too.
                self.bytes_read += self.head_bytes();
                self.begun += 1;
            }
            let is_full = self.begun >= RECALL_SLOTS;
            self.wanted.start = if is_full { self.wanted.end } else { slot.next().min(self.wanted.end) };
        }
    }

    /// Does the little that must be done in order of block, unless it has passed this one already.
    fn pass(&mut self, block: FinalBlock, open: &mut Open) -> io::Result<Option<Passed>> {
        self.bytes_read += borsh::object_length(&block)?;
        let (height, results_before) = (block.certificate.header.height, self.results);
        if height < self.next {
            return Ok(None);
        }
        let follows_hole = std::mem::replace(&mut self.next, height + 1) < height;
        for bulletin in &block.certificate.header.bulletins {
            match *bulletin {
                Bulletin::Sealed { slot, .. } => self.begin(slot, height, open),
                Bulletin::Skipped(ref skipped) => {
                    while !self.wanted.is_empty() && skipped.start.max(self.wanted.start) < skipped.end {
                        self.begin(skipped.start.max(self.wanted.start), height, open);
                    }
                }
                Bulletin::Verdict(slot, Verdict::Result { epoch, .. }) => {
                    self.results = self.results.saturating_add(1);
                    if let (true, Entry::Vacant(unknown)) = (open.contains_key(&slot), self.keys.entry(epoch)) {
                        let stored = if_sound(self.record.committee(epoch))?.flatten();
                        unknown.insert(stored.filter(|certificate| certificate.verify(self.venue).is_ok()));
                    }
                }
                Bulletin::Halted(_) => self.results = u64::MAX,
                _ => {}
            }
        }
        Ok(Some(Passed { block: block.block, certificate: Arc::new(block.certificate), follows_hole, results_before }))
    }

    /// Whether a block's proofs may still come. Those of a hole are wanted for a moment before the manifest says so.
    fn awaits_proofs(&self, height: u64) -> io::Result<bool> {
        Ok(height > self.proofs_through || self.record.is_wanted(height)?)
    }

    /// How much of a proof is its fingerprints.
    fn head_bytes(&self) -> usize {
        Fingerprint::head_bytes(self.venue.matching.parties())
    }

    fn keys_of(&self, epoch: Epoch) -> Option<&PairKeys> {
        let mut bulletins = self.keys.get(&epoch).into_iter().flatten().flat_map(|it| &it.header.bulletins);
        bulletins.find_map(|bulletin| match bulletin {
            Bulletin::Committee(committee) if committee.epoch == epoch => Some(&committee.keys),
            _ => None,
        })
    }
}

impl Gathered {
    fn is_settled(&self) -> bool {
        self.decided.is_some() && self.nonces.is_none()
    }

    fn is_whole(&self) -> bool {
        self.is_settled() && (self.is_proved || self.past.epoch.is_none())
    }

    /// Takes what a block has of its slot.
    fn read(&mut self, slot: Slot, passed: &Passed, scan: &Scan) -> io::Result<()> {
        let Passed { block, certificate, follows_hole, results_before } = passed;
        let height = certificate.header.height;
        self.is_lost |= *follows_hole && height > self.first_height && !self.is_settled();
        if height < self.first_height || self.is_lost {
            return Ok(());
        }
        for transaction in &block.transactions {
            if let Transaction::Result(result) = transaction
                && result.claim.slot == slot
            {
                self.candidates.push((result.claim.outcomes, result.outcomes.clone()));
            }
        }
        for bulletin in &certificate.header.bulletins {
            match *bulletin {
                Bulletin::Sealed { slot: sealed, packets, .. } if sealed == slot => {
                    self.past.read_seal(slot, packets, &block.transactions);
                }
                Bulletin::Skipped(ref skipped) if skipped.contains(&slot) => self.decide(*results_before, certificate),
                Bulletin::Verdict(of, Verdict::Refused(_)) if of == slot => self.decide(*results_before, certificate),
                Bulletin::Verdict(of, Verdict::Result { epoch, tape, outcomes, .. }) if of == slot => {
                    self.decide(results_before.saturating_add(1), certificate);
                    self.take_outcomes(outcomes);
                    self.past.epoch = Some(epoch);
                    let Some(keys) = scan.keys_of(epoch) else {
                        scan.cache.suspect(height);
                        self.is_lost = true;
                        return Ok(());
                    };
                    self.nonces = Some(Collector::new(keys, Purpose::Nonce(tape)));
                }
                Bulletin::Proved { slot: proved, proof, ref commitments, .. } if proved == slot => {
                    let head = scan.record.proof_start(&proof, scan.head_bytes())?;
                    self.is_proved = head.is_some() || !scan.awaits_proofs(height)?;
                    if let Some(pages) = head.and_then(|head| qm_proof::fingerprints(&head, commitments).ok()) {
                        self.past.common.push(ToClient::Certificate(certificate.clone()));
                        self.past.trees.push((Subject::Fingerprints, Arc::new(pages)));
                    }
                }
                _ => {}
            }
        }
        for transaction in &block.transactions {
            if let Transaction::Notice(Signed { body: Notice { says: Says::Release(of, reveal), .. }, .. }) =
                transaction
                && *of == slot
                && let Some(collector) = &mut self.nonces
                && collector.add(reveal).is_ok()
                && let Some(nonces) = collector.pack()
            {
                self.past.common.push(ToClient::Nonces(slot, nonces));
                self.nonces = None;
            }
        }
        Ok(())
    }

    fn decide(&mut self, results: u64, certificate: &Arc<Certificate>) {
        self.decided = Some(results);
        self.past.common.push(ToClient::Certificate(certificate.clone()));
    }

    fn take_outcomes(&mut self, root: Digest) {
        let candidates = std::mem::take(&mut self.candidates).into_iter().filter(|(claimed, _)| *claimed == root);
        let pages = candidates.map(|(_, words)| outcome_pages(&words)).find(|pages| pages.root() == root);
        self.past.trees.extend(pages.map(|pages| (Subject::Outcomes, Arc::new(pages))));
    }
}

impl Past {
    /// Takes the sealed table, and the receipts for just that table.
    fn read_seal(&mut self, slot: Slot, root: Digest, transactions: &[Transaction]) {
        let seal = transactions.iter().find_map(|transaction| match transaction {
            Transaction::Seal(seal) if seal.slot == slot && seal.packets.root() == root => Some(seal),
            _ => None,
        });
        let Some(seal) = seal else { return };
        let receipts = seal.receipts.iter().map(|sealed| &sealed.receipt).filter(|receipt| receipt.body.root == root);
        self.common.push(ToClient::Receipts(slot, receipts.cloned().collect()));
        self.trees.push((Subject::Packets, seal.packets.pages()));
    }
}
