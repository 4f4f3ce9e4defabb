//! Working out, from stored blocks, what a relay would have sent a client.
//!
//! The ledger has every packet, outcome and nonce, and a proof has the fingerprints. A block may also hold transactions
//! that the ledger skipped, so each piece is taken only if it matches a root in a bulletin, or the committee's keys.
//! No ledger is run. The client checks it all again.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qm_market::Slot;
use qm_mpc::{Collector, Purpose};
use qm_primitives::{Digest, Pages, Signed, Words};
use qm_protocol::{Bulletin, Certificate, Epoch, FinalBlock, Notice, Openings, RECALL_SLOTS, Recall, Says, Subject};
use qm_protocol::{RECALL_BYTES, ToClient, Transaction, Venue, Verdict, outcome_pages};
use qm_record::Record;

/// No more slots are begun once this much has been read for one answer, and none is waited for after twice as much.
const READ_BYTES: usize = 256 << 20;
const CACHE_BYTES: usize = 512 << 20;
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
}

impl Cache {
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
    let mut slots = cache.run(&request.slots);
    if slots.is_empty() {
        slots = Scan::new(venue, record, request.slots.clone()).run(cache)?;
    }
    let (mut answer, mut bytes, mut epochs) = (Vec::new(), 0, BTreeSet::new());
    for (slot, past) in slots {
        let before = answer.len();
        if let Some(epoch) = past.epoch.filter(|&epoch| epochs.insert(epoch)) {
            answer.extend(record.committee(epoch)?.map(|certificate| ToClient::Certificate(Arc::new(certificate))));
        }
        // One certificate may refuse a whole run of slots.
        let is_repeat = past.epoch.is_none() && answer.ends_with(&past.common);
        answer.extend(past.common.iter().filter(|_| !is_repeat).cloned());
        let cut = |(subject, pages): &(_, Arc<Pages>)| {
            ToClient::Openings(Openings::cut(venue, slot, *subject, pages, request.accounts.iter().copied()))
        };
        answer.extend(past.trees.iter().map(cut));
        bytes += borsh::object_length(&answer[before..])?;
        if bytes >= RECALL_BYTES {
            break;
        }
    }
    Ok(answer)
}

/// One pass over the blocks, from the seal of the first slot that is wanted.
struct Scan<'a> {
    venue: &'a Venue,
    record: &'a Record,
    /// The slots that may still be begun.
    wanted: Range<Slot>,
    slots: BTreeMap<Slot, Gathered>,
    keys: BTreeMap<Epoch, Option<Certificate>>,
    bytes_read: usize,
    /// How many results it has passed. A halt counts as no end of them.
    results: u64,
}

#[derive(Default)]
struct Gathered {
    past: Past,
    /// The outcomes of each result in a block so far. The verdict says which counts.
    candidates: Vec<(Digest, Words)>,
    /// How many results the scan had passed at its verdict.
    decided: Option<u64>,
    /// Until all the nonces have come.
    nonces: Option<Collector>,
    /// Its fingerprints are in, or never will be.
    is_proved: bool,
}

impl Gathered {
    fn is_settled(&self) -> bool {
        self.decided.is_some() && self.nonces.is_none()
    }

    fn is_whole(&self) -> bool {
        self.is_settled() && (self.is_proved || self.past.epoch.is_none())
    }
}

impl<'a> Scan<'a> {
    fn new(venue: &'a Venue, record: &'a Record, wanted: Range<Slot>) -> Self {
        Self { venue, record, wanted, slots: BTreeMap::new(), keys: BTreeMap::new(), bytes_read: 0, results: 0 }
    }

    fn run(mut self, cache: &Cache) -> io::Result<Vec<(Slot, Arc<Past>)>> {
        let proofs_through = self.record.manifest()?.proofs_through_height;
        let mut next = self.record.segment_of(self.wanted.start)?.map_or(1, |entry| entry.first);
        'blocks: for entry in self.record.segments_from(next)? {
            let segment = self.record.segment(entry?)?;
            self.bytes_read += borsh::object_length(&segment)?;
            for block in &segment.blocks {
                let height = block.certificate.header.height;
                if height >= next {
                    if height > next {
                        self.slots.retain(|_, gathered| gathered.is_settled());
                    }
                    self.read(block, height <= proofs_through)?;
                    next = height + 1;
                }
                if self.wanted.is_empty() && self.slots.values().all(Gathered::is_whole) {
                    break 'blocks;
                }
            }
            if self.bytes_read >= READ_BYTES && !self.slots.is_empty() {
                self.wanted.end = self.wanted.start;
            }
            if self.bytes_read >= 2 * READ_BYTES {
                break;
            }
        }

        let patience = PROOF_PATIENCE_BACKLOGS * u64::from(self.venue.genesis.terms.backlog_slots);
        let mut found = Vec::new();
        for (slot, gathered) in self.slots {
            let is_overdue =
                gathered.is_settled() && gathered.decided.is_some_and(|before| self.results - before > patience);
            let (is_whole, past) = (gathered.is_whole(), Arc::new(gathered.past));
            if is_whole {
                cache.keep(slot, &past);
            }
            found.extend((is_whole || is_overdue).then_some((slot, past)));
        }
        Ok(found)
    }

    /// The slot's entry, which is made if it is the next that is wanted or a later one.
    fn begin(&mut self, slot: Slot) -> Option<&mut Gathered> {
        if slot >= self.wanted.start {
            if slot < self.wanted.end {
                self.slots.insert(slot, Gathered::default());
            }
            let is_full = self.slots.len() as u64 >= RECALL_SLOTS;
            self.wanted.start = if is_full { self.wanted.end } else { slot.next().min(self.wanted.end) };
        }
        self.slots.get_mut(&slot)
    }

    fn read(&mut self, block: &FinalBlock, proofs_are_in: bool) -> io::Result<()> {
        let (transactions, certificate) = (&block.block.transactions, Arc::new(block.certificate.clone()));
        for transaction in transactions {
            if let Transaction::Result(result) = transaction
                && let Some(gathered) = self.slots.get_mut(&result.claim.slot)
            {
                gathered.candidates.push((result.claim.outcomes, result.outcomes.clone()));
            }
        }
        for bulletin in &certificate.header.bulletins {
            match *bulletin {
                Bulletin::Sealed { slot, packets, .. } => {
                    if let Some(gathered) = self.begin(slot) {
                        gathered.past.read_seal(slot, packets, transactions);
                    }
                }
                Bulletin::Skipped(ref skipped) => {
                    let results = self.results;
                    for slot in (skipped.start.max(self.wanted.start).0..skipped.end.0).map(Slot) {
                        let Some(gathered) = self.begin(slot) else { break };
                        gathered.decided = Some(results);
                        gathered.past.common.push(ToClient::Certificate(certificate.clone()));
                    }
                }
                Bulletin::Verdict(slot, ref verdict) => {
                    self.results = self.results.saturating_add(matches!(verdict, Verdict::Result { .. }).into());
                    self.read_verdict(slot, verdict, &certificate)?;
                }
                Bulletin::Halted(_) => self.results = u64::MAX,
                Bulletin::Proved { slot, proof, ref commitments, .. } => {
                    let Some(gathered) = self.slots.get_mut(&slot) else { continue };
                    let proof = self.record.proof(&proof)?;
                    self.bytes_read += proof.as_ref().map_or(0, |proof| proof.len());
                    gathered.is_proved = proof.is_some() || proofs_are_in;
                    if let Some(pages) = proof.and_then(|proof| qm_proof::fingerprints(&proof, commitments).ok()) {
                        gathered.past.common.push(ToClient::Certificate(certificate.clone()));
                        gathered.past.trees.push((Subject::Fingerprints, Arc::new(pages)));
                    }
                }
                _ => {}
            }
        }
        for transaction in transactions {
            if let Transaction::Notice(Signed { body: Notice { says: Says::Release(slot, reveal), .. }, .. }) =
                transaction
                && let Some(gathered) = self.slots.get_mut(slot)
                && let Some(collector) = &mut gathered.nonces
                && collector.add(reveal).is_ok()
                && let Some(nonces) = collector.pack()
            {
                gathered.past.common.push(ToClient::Nonces(*slot, nonces));
                gathered.nonces = None;
            }
        }
        Ok(())
    }

    fn read_verdict(&mut self, slot: Slot, verdict: &Verdict, certificate: &Arc<Certificate>) -> io::Result<()> {
        let Some(gathered) = self.slots.get_mut(&slot) else { return Ok(()) };
        gathered.decided = Some(self.results);
        gathered.past.common.push(ToClient::Certificate(certificate.clone()));
        let &Verdict::Result { epoch, tape, outcomes, .. } = verdict else { return Ok(()) };
        gathered.past.epoch = Some(epoch);

        let candidates = std::mem::take(&mut gathered.candidates).into_iter().filter(|(root, _)| *root == outcomes);
        let pages = candidates.map(|(_, words)| outcome_pages(&words)).find(|pages| pages.root() == outcomes);
        gathered.past.trees.extend(pages.map(|pages| (Subject::Outcomes, Arc::new(pages))));

        let announced = match self.keys.entry(epoch) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => unknown.insert(self.record.committee(epoch)?),
        };
        let keys = announced.iter().flat_map(|it| &it.header.bulletins).find_map(|bulletin| match bulletin {
            Bulletin::Committee(committee) if committee.epoch == epoch => Some(&committee.keys),
            _ => None,
        });
        let keys = keys.ok_or_else(|| io::Error::other(format!("the committee of epoch {} is missing", epoch.0)))?;
        gathered.nonces = Some(Collector::new(keys, Purpose::Nonce(tape)));
        Ok(())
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
