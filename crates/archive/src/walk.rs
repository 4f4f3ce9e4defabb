//! Checking some blocks of a record, and every object that they imply.
//!
//! This is the one list of what a record should have. Nothing is believed for being there: each object is held to a
//! certificate or a hash.
//!
//! | object | if it is absent or damaged |
//! | --- | --- |
//! | checkpoint, committee, evidence | it is made again from the blocks |
//! | segment | any damaged one is set aside, which leaves a hole to be filled |
//! | proof | any damaged one is set aside, and it is reported as lacking |

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use qm_audit::{Clerk, Dossier};
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_primitives::Digest;
use qm_protocol::{Bulletin, Certificate, Epoch, FinalBlock, Ground, Header, Snapshot, Venue, proof_digest};
use qm_record::{Entry, Expired, Manifest, Record, Segment, Wanted, expiring_with, if_sound, proofs_of, proved_in};

use crate::copier::{SNAPSHOT_SLOTS, look_back};
use crate::{Loss, stock};

/// A step ends once it has read this much.
pub(crate) const STEP_BYTES: usize = 64 << 20;
/// What a block is counted as, at least, for the work of checking it.
const LEAST_BLOCK_BYTES: usize = 32 << 10;
/// Checks that are in no hurry read at this rate.
const BYTES_A_SECOND: f64 = 32e6;

/// For how long to rest after reading so much.
pub(crate) fn rest_after(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND)
}

/// One pass from a checkpoint to some later block.
pub(crate) struct Walk {
    venue: Arc<Venue>,
    record: Record,
    /// The height of that checkpoint, and the next slot to be sealed there.
    pub start: (u64, Slot),
    pub last: u64,
    /// The next block, and the last segment that it has read. Segments may overlap.
    next: u64,
    after: Option<Entry>,
    /// Before that block. After a hole there is none until the next checkpoint.
    ledger: Option<Ledger>,
    /// The next slot to be sealed at the last checkpoint in the record.
    checkpoint_slot: Slot,
    committees_checked: BTreeSet<Epoch>,
    /// The first block that must be gone through again, once what it lacks has come.
    pub first_fault: Option<u64>,
    /// The latest evidence that it could not make again.
    pub loss: Option<Loss>,
}

/// What came of one step.
#[derive(Debug, Default)]
pub struct Step {
    /// The promised proofs that the record lacks.
    pub(crate) lacking: Vec<Wanted>,
    /// One of them, of the earliest slot.
    pub(crate) first_lacking: Option<(Slot, Digest)>,
    /// The blocks for which those are all.
    pub(crate) executed: Range<u64>,
    /// At the end of a walk, what it lacks of the proofs of the stock.
    pub(crate) lacking_stock: Vec<Digest>,
    pub(crate) bytes_read: usize,
    pub(crate) has_changed_record: bool,
    pub(crate) is_last: bool,
    /// Whether each proof that it has looked for is there.
    proofs: BTreeMap<Digest, bool>,
    /// As it was when the step began, if it was sound.
    manifest: Option<Manifest>,
}

impl Walk {
    /// A walk through the blocks from `first` to `last`, and through those before them since a sound checkpoint.
    pub fn new(venue: Arc<Venue>, record: Record, first: u64, last: u64) -> io::Result<Self> {
        let mut ledger = Ledger::new(venue.clone());
        record.jump(&mut ledger, first)?;
        Ok(Self {
            venue,
            record,
            start: (ledger.height(), ledger.next_seal()),
            last,
            next: ledger.height() + 1,
            after: None,
            checkpoint_slot: ledger.next_seal(),
            ledger: Some(ledger),
            committees_checked: BTreeSet::new(),
            first_fault: None,
            loss: None,
        })
    }

    /// Goes through the next few segments.
    pub fn step(&mut self, expired: Expired) -> io::Result<Step> {
        let manifest = if_sound(self.record.manifest())?;
        let mut step = Step { executed: self.next..self.next, manifest, ..Step::default() };
        let checkpoints = self.record.snapshot_entries(self.next - 1..=self.last)?;
        for entry in self.record.segments_from(self.after.map_or(self.next, |entry| entry.first))? {
            let entry = entry?;
            if entry.first > self.last {
                break;
            } else if step.bytes_read >= STEP_BYTES {
                return Ok(step);
            } else if Some(entry) > self.after {
                self.after = Some(entry);
                self.check_segment(entry, &checkpoints, expired, &mut step)?;
            }
        }
        self.skip_to(self.last + 1);
        Ok(Step { is_last: true, ..step })
    }

    /// Looks for the proofs of the stock, as it was at the walk's end.
    pub fn check_stock(&self, step: &mut Step) -> io::Result<()> {
        let Some(ledger) = &self.ledger else { return Ok(()) };
        for proof in stock::proofs(ledger.stock().chain(ledger.reserve().items())) {
            if !self.has_proof(proof, step)? {
                step.lacking_stock.push(proof);
            }
        }
        Ok(())
    }

    fn skip_to(&mut self, height: u64) {
        if self.next < height {
            self.first_fault.get_or_insert(self.next);
            (self.next, self.ledger) = (height, None);
        }
    }

    fn check_segment(
        &mut self,
        entry: Entry,
        checkpoints: &[Entry],
        expired: Expired,
        step: &mut Step,
    ) -> io::Result<()> {
        let Some(mut segment) = if_sound(self.record.sound_segment(&self.venue, entry))? else {
            return self.set_aside(&self.record.segment_name(entry), step);
        };
        let checkpoint_at =
            |height| checkpoints.binary_search_by_key(&height, |it| it.first).ok().map(|at| checkpoints[at]);
        let listed = segment.expiring.len();
        for block in &segment.blocks {
            let header = &block.certificate.header;
            step.bytes_read += borsh::object_length(block)?.max(LEAST_BLOCK_BYTES);
            if !(self.next..=self.last).contains(&header.height) {
                continue;
            }
            self.skip_to(header.height);
            if self.ledger.is_none() {
                step.executed = header.height..header.height;
                checkpoint_at(header.height - 1).map_or(Ok(()), |entry| self.resume_at(entry, step))?;
            }
            self.execute(block, checkpoint_at(header.height), step)?;
            for proof in self.ledger.iter().flat_map(|ledger| expiring_with(ledger, header)) {
                if !segment.expiring.contains(&proof) {
                    segment.expiring.push(proof);
                }
            }
            self.check_committees(&block.certificate, step)?;
            self.check_evidence(block, step)?;
            if !expired.has(header.seals) {
                self.check_proofs(header, step)?;
            }
        }
        if segment.expiring.len() > listed {
            self.record.put_segment(entry.slot, &segment)?;
            self.note_mended(&self.record.segment_name(entry), step);
        }
        self.delete_overlooked(&segment, step)
    }

    /// Expiry passes each height once, so it has overlooked the proofs of any blocks that were a hole then.
    fn delete_overlooked(&self, segment: &Segment, step: &Step) -> io::Result<()> {
        let Some(manifest) = &step.manifest else { return Ok(()) };
        let is_past = |header: &Header| {
            header.height <= manifest.expired_through_height
                && proved_in(header).all(|slot| slot.0 < manifest.proofs_from_slot)
        };
        if segment.blocks.iter().all(|block| is_past(&block.certificate.header)) {
            segment.expiring.iter().try_for_each(|proof| self.record.remove_proof(proof))?;
        }
        Ok(())
    }

    /// A damaged checkpoint is left for when the hole before it has been filled.
    fn resume_at(&mut self, entry: Entry, step: &mut Step) -> io::Result<()> {
        let Some(checkpoint) = if_sound(self.record.sound_snapshot(&self.venue, entry))? else { return Ok(()) };
        (self.ledger, self.checkpoint_slot) = (Ledger::restore(self.venue.clone(), &checkpoint).ok(), entry.slot);
        self.check_committees(&checkpoint.certificate, step)
    }

    /// Applies the next block, and checks the checkpoint that is `stored` there, or should be.
    fn execute(&mut self, block: &FinalBlock, stored: Option<Entry>, step: &mut Step) -> io::Result<()> {
        self.next += 1;
        let Some(ledger) = &mut self.ledger else { return Ok(()) };
        let (applied, height, slot) = (ledger.apply(&block.block), ledger.height(), ledger.next_seal());
        if applied.header != block.certificate.header {
            return Err(io::Error::other(format!(
                "block {height} is certified, and does not follow from the one before"
            )));
        }
        step.executed.end = self.next;
        let is_due = stored.is_some() || slot.0 >= self.checkpoint_slot.0 + SNAPSHOT_SLOTS;
        if is_due && let Some(state) = applied.snapshot {
            self.checkpoint_slot = slot;
            let read = stored.map(|entry| self.record.sound_snapshot(&self.venue, entry)).transpose();
            if if_sound(read)?.flatten().is_none() {
                self.record.put_snapshot(slot, &Snapshot { certificate: block.certificate.clone(), state })?;
                self.note_mended(&format!("the checkpoint at block {height}"), step);
            }
        }
        Ok(())
    }

    fn check_committees(&mut self, certificate: &Certificate, step: &mut Step) -> io::Result<()> {
        for epoch in epochs_announced(&certificate.header) {
            if !self.committees_checked.insert(epoch) {
                continue;
            }
            let stored = if_sound(self.record.committee(epoch))?.flatten();
            let header = stored.as_ref().and_then(|stored| stored.verify(&self.venue).ok());
            if !header.into_iter().flat_map(epochs_announced).any(|announced| announced == epoch) {
                self.record.put_committee(epoch, certificate)?;
                self.note_mended(&format!("the committee of epoch {}", epoch.0), step);
            }
        }
        Ok(())
    }

    fn check_evidence(&mut self, block: &FinalBlock, step: &mut Step) -> io::Result<()> {
        let header = &block.certificate.header;
        for (nth, mut dossier) in Clerk::new(&self.venue).observe(block).into_iter().enumerate() {
            let name = Record::evidence_name(header, &dossier.slashing);
            let stored = self.record.evidence(&name)?.and_then(|bytes| Dossier::from_bytes(&bytes).ok());
            // Verifying a false proof takes seconds, and most files are just what the block gives.
            if stored.is_some_and(|it| {
                (it == dossier && it.is_whole(&self.venue)) || it.verify(&self.venue).ok() == Some(&dossier.slashing)
            }) {
                continue;
            }
            // Blocks go on while too few nodes are up for a silence to count, so it may have begun any number of them ago.
            let (mut first, mut blocks_back) = (header.height, look_back(&self.venue));
            while !dossier.is_whole(&self.venue) && self.may_begin_before(&dossier, first)? {
                first = header.height.saturating_sub(blocks_back);
                blocks_back = blocks_back.saturating_mul(4).max(1);
                dossier = self.clerk_of(first..header.height, step)?.observe(block).swap_remove(nth);
            }
            if dossier.is_whole(&self.venue) {
                self.record.put_evidence(&name, dossier.to_bytes())?;
                self.note_mended(&name, step);
            } else {
                self.first_fault.get_or_insert(header.height);
                self.loss = Some(Loss::of(&self.record, name, dossier.slashing.slot.next()));
            }
        }
        Ok(())
    }

    /// Whether reading blocks before this one could show more of a silence.
    fn may_begin_before(&self, dossier: &Dossier, height: u64) -> io::Result<bool> {
        let earliest = match dossier.slashing.ground {
            Ground::Gap(from) | Ground::Absences(from) => self.record.segment_of(from)?.map_or(1, |entry| entry.first),
            _ => 1,
        };
        let read = height..dossier.certificate.header.height;
        Ok(earliest < height && self.record.holes(read, dossier.slashing.slot)?.is_empty())
    }

    /// A clerk that has seen these blocks. It does not check them, but a dossier does.
    fn clerk_of(&self, heights: Range<u64>, step: &mut Step) -> io::Result<Clerk> {
        let mut clerk = Clerk::new(&self.venue);
        for block in self.record.blocks_from(heights.start)? {
            let Some(block) = if_sound(block)? else { continue };
            if block.certificate.header.height >= heights.end {
                break;
            }
            step.bytes_read += borsh::object_length(&block)?;
            clerk.observe(&block);
        }
        Ok(clerk)
    }

    fn check_proofs(&self, header: &Header, step: &mut Step) -> io::Result<()> {
        let mut proofs = Vec::new();
        for bulletin in &header.bulletins {
            let Bulletin::Proved { slot, proof: own, .. } = *bulletin else { continue };
            for proof in self.ledger.as_ref().map_or(vec![own], |ledger| proofs_of(ledger, slot)) {
                // The manifest is read afterwards, as it stops promising a proof before that is deleted.
                if !self.has_proof(proof, step)?
                    && if_sound(self.record.manifest())?.is_none_or(|manifest| slot.0 >= manifest.proofs_from_slot)
                {
                    proofs.push(proof);
                    step.first_lacking = step.first_lacking.into_iter().chain([(slot, proof)]).min();
                }
            }
        }
        if !proofs.is_empty() {
            step.lacking.push(Wanted { height: header.height, time: header.time, seals: header.seals, proofs });
        }
        Ok(())
    }

    fn has_proof(&self, proof: Digest, step: &mut Step) -> io::Result<bool> {
        if let Some(&is_there) = step.proofs.get(&proof) {
            return Ok(is_there);
        }
        let mut is_there = false;
        if let Some(bytes) = self.record.proof(&proof)? {
            step.bytes_read += bytes.len();
            is_there = proof_digest(&bytes) == proof;
            if !is_there {
                self.set_aside(&Record::proof_name(&proof), step)?;
            }
        }
        step.proofs.insert(proof, is_there);
        Ok(is_there)
    }

    fn set_aside(&self, name: &str, step: &mut Step) -> io::Result<()> {
        step.has_changed_record = true;
        set_aside(&self.record, name)
    }

    fn note_mended(&self, object: &str, step: &mut Step) {
        tracing::warn!(record = %self.record, object, "this was absent or damaged, and has been made again");
        step.has_changed_record = true;
    }
}

/// Sets a damaged object aside, and says so.
pub(crate) fn set_aside(record: &Record, object: &str) -> io::Result<()> {
    tracing::warn!(%record, object, "this is damaged: moving it to damaged/, and fetching it again");
    record.set_aside(object)
}

fn epochs_announced(header: &Header) -> impl Iterator<Item = Epoch> {
    header.bulletins.iter().filter_map(|it| if let Bulletin::Committee(it) = it { Some(it.epoch) } else { None })
}
