//! Adding blocks to a record, as a ledger applies them.

use std::io;

use qm_ledger::Ledger;
use qm_market::Slot;
use qm_primitives::Digest;
use qm_protocol::{Bulletin, Epoch, FinalBlock, Header};

use crate::{Record, Segment};

const SEGMENT_BYTES: usize = 8 << 20;
const SEGMENT_BLOCKS: usize = 1024;

/// Gathers blocks into segments. What has not been [flushed](Self::flush) is lost with it.
#[derive(Debug)]
pub struct Writer {
    record: Record,
    segment: Segment,
    bytes: usize,
    /// The next slot to be sealed before `segment`, and after it.
    next_seal: (Slot, Slot),
    /// The latest committee that it has filed.
    committee: Option<Epoch>,
}

impl Writer {
    /// A writer of the blocks that come after `ledger`.
    pub fn new(record: Record, ledger: &Ledger) -> Self {
        let next_seal = (ledger.next_seal(), ledger.next_seal());
        Self { record, segment: Segment::default(), bytes: 0, next_seal, committee: None }
    }

    /// Adds the next block, which `ledger` has just applied. A full segment is written at once.
    pub fn push(&mut self, block: FinalBlock, ledger: &Ledger) -> io::Result<()> {
        self.add(block, ledger)?;
        if self.is_full() { self.flush() } else { Ok(()) }
    }

    /// The same, for a caller that has something to store before each segment, and so flushes by itself.
    pub fn add(&mut self, block: FinalBlock, ledger: &Ledger) -> io::Result<()> {
        for bulletin in &block.certificate.header.bulletins {
            if let Bulletin::Committee(committee) = bulletin
                && self.committee < Some(committee.epoch)
            {
                self.record.put_committee(committee.epoch, &block.certificate)?;
                self.committee = Some(committee.epoch);
            }
        }
        self.segment.expiring.extend(expiring_with(ledger, &block.certificate.header));
        self.bytes += borsh::object_length(&block)?;
        self.segment.blocks.push(block);
        self.next_seal.1 = ledger.next_seal();
        Ok(())
    }

    /// Has a proof expire with the next block, though no result in that stands on it.
    pub fn let_expire(&mut self, proof: Digest) {
        self.segment.expiring.push(proof);
    }

    /// Whether the blocks that it holds are enough for a segment.
    pub fn is_full(&self) -> bool {
        self.bytes >= SEGMENT_BYTES || self.segment.blocks.len() >= SEGMENT_BLOCKS
    }

    /// Writes the blocks that it holds.
    pub fn flush(&mut self) -> io::Result<()> {
        self.record.put_segment(self.next_seal.0, &self.segment)?;
        (self.segment, self.bytes, self.next_seal.0) = (Segment::default(), 0, self.next_seal.1);
        Ok(())
    }
}

/// The hashes of the proofs that a result stands on: its own, and those of its tape, its sheet and its parent's tape.
/// `ledger` has just applied the block in which it is announced as proved.
pub fn proofs_of(ledger: &Ledger, slot: Slot) -> Vec<Digest> {
    let Some(record) = ledger.slot(slot) else { return Vec::new() };
    let stock = record.attempt.iter().flat_map(|attempt| attempt.stock()).filter_map(|item| ledger.stock_item(item));
    let makings = stock.flat_map(|item| &item.makings).map(|making| making.proof);
    record.proof.iter().map(|proof| proof.digest).chain(makings).collect()
}

/// The slots whose results a header announces as proved.
pub fn proved_in(header: &Header) -> impl Iterator<Item = Slot> {
    header.bulletins.iter().filter_map(|it| if let Bulletin::Proved { slot, .. } = *it { Some(slot) } else { None })
}

/// The proofs that expire with a block, which `ledger` has just applied.
pub fn expiring_with(ledger: &Ledger, header: &Header) -> Vec<Digest> {
    let mut proofs = Vec::new();
    for slot in proved_in(header) {
        // The next result starts from the state on this one's tape, and stands on its proofs too.
        let tape = ledger.slot(slot).and_then(|record| ledger.stock_item(record.attempt.as_ref()?.tape));
        let is_of_tape = |proof: &Digest| tape.is_some_and(|it| it.makings.iter().any(|it| it.proof == *proof));
        proofs.extend(proofs_of(ledger, slot).into_iter().filter(|proof| !is_of_tape(proof)));
    }
    proofs
}
