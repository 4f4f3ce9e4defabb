//! The ledger as a record has it. Unlike the rest of this crate, this checks all that it reads.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use qm_ledger::Ledger;
use qm_primitives::Digest;
use qm_protocol::{Header, Snapshot, Venue};

use crate::objects::{damaged, if_sound};
use crate::{Entry, Record, Segment};

/// A day and a half of segments, in about 3 MB.
const MOST_VERIFIED: usize = 1 << 16;

/// The hashes of segments that have passed. Signatures are most of the work of checking a small one again.
#[derive(Clone, Debug, Default)]
pub(crate) struct Verified(Arc<Mutex<BTreeSet<Digest>>>);

impl Verified {
    fn hashes(&self) -> MutexGuard<'_, BTreeSet<Digest>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn insert(&self, hash: Digest) {
        let mut hashes = self.hashes();
        if hashes.len() >= MOST_VERIFIED {
            hashes.clear();
        }
        hashes.insert(hash);
    }
}

impl Record {
    /// A segment whose blocks are certified, and are those that its name gives. An error names it.
    pub fn sound_segment(&self, venue: &Venue, entry: Entry) -> io::Result<Segment> {
        let (segment, name) = (self.segment(entry)?, self.segment_name(entry));
        let hash = Digest::of("quillmark verified segment", &(venue.id, &segment.blocks));
        if !self.verified.hashes().contains(&hash) {
            for block in &segment.blocks {
                block.verify(venue).map_err(|why| damaged(&name, why))?;
            }
            self.verified.insert(hash);
        }
        let is_named_so =
            segment.blocks.iter().map(|block| block.certificate.header.height).eq(entry.first..=entry.last);
        if is_named_so { Ok(segment) } else { Err(damaged(&name, "it holds other blocks")) }
    }

    /// The same for a checkpoint.
    pub fn sound_snapshot(&self, venue: &Venue, entry: Entry) -> io::Result<Snapshot> {
        let name = self.snapshots().name(entry);
        let snapshot: Snapshot = self.read_listed(&name)?;
        let height = snapshot.verify(venue).map_err(|why| damaged(&name, why))?.height;
        if height == entry.first { Ok(snapshot) } else { Err(damaged(&name, "it is of another block")) }
    }

    /// The height of its last block or checkpoint, by their names alone.
    pub fn last_height(&self) -> io::Result<u64> {
        let ends = [self.last_segment()?, self.snapshots().last_where(|_| true)?];
        Ok(ends.iter().flatten().map(|entry| entry.last).max().unwrap_or(0))
    }

    /// Takes a ledger to the last sound checkpoint, if that is later, and then through the certified blocks that follow.
    /// It stops before one that is missing, damaged or forged.
    pub fn advance(&self, ledger: &mut Ledger) -> io::Result<()> {
        self.jump(ledger, u64::MAX)?;
        self.execute(ledger, u64::MAX, |_, _| Ok(()))
    }

    /// Takes a ledger to the last sound checkpoint below a height, if that is later.
    pub fn jump(&self, ledger: &mut Ledger, mut below: u64) -> io::Result<()> {
        let venue = ledger.venue().clone();
        while let Some(entry) = self.snapshots().last_where(|it| it.first < below)?
            && entry.first > ledger.height()
        {
            below = entry.first;
            let snapshot = if_sound(self.snapshot(Some(entry)))?.flatten();
            let restored = snapshot.and_then(|it| Ledger::restore(venue.clone(), &it).ok());
            if let Some(restored) = restored.filter(|it| it.height() > ledger.height()) {
                *ledger = restored;
            }
        }
        Ok(())
    }

    /// Takes a ledger through the certified blocks that follow, up to `last` at most, and shows it after each.
    pub fn execute(
        &self,
        ledger: &mut Ledger,
        last: u64,
        mut show: impl FnMut(&Ledger, &Header) -> io::Result<()>,
    ) -> io::Result<()> {
        // Segments may overlap, so a later one can have what is damaged in this one.
        for entry in self.segments_from(ledger.height() + 1)? {
            let entry = entry?;
            if entry.first > last.min(ledger.height() + 1) {
                break;
            }
            for block in if_sound(self.segment(entry))?.unwrap_or_default().blocks {
                let header = &block.certificate.header;
                if header.height > last || header.parent != ledger.head() || block.verify(ledger.venue()).is_err() {
                    continue;
                }
                if ledger.apply(&block.block).header != *header {
                    return Err(io::Error::other(format!(
                        "a quorum certified another header for block {} than this program makes: check its version",
                        header.height
                    )));
                }
                show(ledger, header)?;
            }
        }
        Ok(())
    }
}
