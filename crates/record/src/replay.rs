//! The ledger as a record has it. Unlike the rest of this crate, this checks all that it reads.

use std::io;

use qm_ledger::Ledger;
use qm_protocol::Header;

use crate::Record;

impl Record {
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
            let snapshot = unless_damaged(self.snapshot(Some(entry)))?.flatten();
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
            for block in unless_damaged(self.segment(entry))?.unwrap_or_default().blocks {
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

fn unless_damaged<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        read => read.map(Some),
    }
}
