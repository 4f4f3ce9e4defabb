//! Certified blocks and snapshots on disk, behind a worker so that no write holds up a block.
//!
//! A file holds one snapshot, or a run of consecutive blocks, and is named by its first height. Consensus has each
//! block on disk before it is final and keeps it until it is here, so nobody has to wait for these writes.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use qm_primitives::{Time, encode};
use qm_protocol::{Action, Core, Disk, Event, FinalBlock, Peer, Snapshot, disk_trouble};

use crate::Note;

const BLOCKS: &str = "blocks-";
const SNAPSHOT: &str = "snapshot-";
/// The older one serves if the newer turns out to be damaged.
const KEPT_SNAPSHOTS: usize = 2;

/// Passes between the core and its archive.
#[derive(Debug)]
pub struct ArchiveNote(pub(crate) Errand);

#[derive(Debug)]
pub(crate) enum Errand {
    WriteBlocks(Vec<FinalBlock>),
    WriteSnapshot(Arc<Snapshot>),
    /// All that it takes to get back to this height is on disk.
    Written(u64),
    Read(Peer, u64),
    /// The blocks from that height to the end of their file. There are none if it is gone.
    Found(Peer, u64, Vec<FinalBlock>),
}

impl From<Errand> for Note {
    fn from(errand: Errand) -> Self {
        Self::Archive(ArchiveNote(errand))
    }
}

#[derive(Clone)]
pub(crate) struct Archive {
    disk: Arc<dyn Disk>,
    keep_blocks: Option<u64>,
}

fn name(kind: &str, height: u64) -> String {
    format!("{kind}{height:020}")
}

impl Archive {
    pub fn new(disk: Arc<dyn Disk>, keep_blocks: Option<u64>) -> Self {
        Self { disk, keep_blocks }
    }

    /// Newest first, and not yet checked.
    pub fn snapshots(&self) -> io::Result<impl Iterator<Item = Snapshot>> {
        Ok(self.heights(SNAPSHOT)?.into_iter().rev().filter_map(|height| self.read(SNAPSHOT, height)))
    }

    /// The blocks from `height` to the end of their file, not yet checked.
    pub fn blocks_from(&self, height: u64) -> io::Result<Vec<FinalBlock>> {
        let first = self.heights(BLOCKS)?.into_iter().rfind(|&first| first <= height);
        let mut blocks: Vec<FinalBlock> = first.and_then(|first| self.read(BLOCKS, first)).unwrap_or_default();
        blocks.retain(|block| block.certificate.header.height >= height);
        Ok(blocks)
    }

    /// Removes what lies beyond a damaged file, which would hide the files that take its place.
    pub fn forget_after(&self, height: u64) -> io::Result<()> {
        for kind in [BLOCKS, SNAPSHOT] {
            for later in self.heights(kind)?.into_iter().filter(|&first| first > height) {
                self.disk.remove(&name(kind, later))?;
            }
        }
        Ok(())
    }

    fn heights(&self, kind: &str) -> io::Result<Vec<u64>> {
        Ok(self.disk.list(kind)?.iter().filter_map(|name| name.strip_prefix(kind)?.parse().ok()).collect())
    }

    /// A file that cannot be read is as good as absent: peers have the same.
    fn read<T: BorshDeserialize>(&self, kind: &str, height: u64) -> Option<T> {
        T::try_from_slice(&self.disk.read(&name(kind, height)).ok()??).ok()
    }

    /// Drops old snapshots, and the blocks that neither a restart nor the retention needs.
    fn prune(&self, height: u64) -> io::Result<()> {
        let snapshots = self.heights(SNAPSHOT)?;
        let (old, kept) = snapshots.split_at(snapshots.len().saturating_sub(KEPT_SNAPSHOTS));
        old.iter().try_for_each(|&old| self.disk.remove(&name(SNAPSHOT, old)))?;
        let (Some(keep), Some(&oldest_snapshot)) = (self.keep_blocks, kept.first()) else { return Ok(()) };
        let last_unneeded = oldest_snapshot.min(height.saturating_sub(keep));
        let files = self.heights(BLOCKS)?;
        let mut unneeded = files.windows(2).take_while(|pair| pair[1] <= last_unneeded + 1);
        unneeded.try_for_each(|pair| self.disk.remove(&name(BLOCKS, pair[0])))
    }

    fn run(&self, errand: Errand) -> io::Result<Option<Errand>> {
        Ok(match errand {
            Errand::WriteBlocks(blocks) => {
                let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(None) };
                self.disk.write(&name(BLOCKS, first.certificate.header.height), &encode(&blocks))?;
                Some(Errand::Written(last.certificate.header.height))
            }
            Errand::WriteSnapshot(snapshot) => {
                let height = snapshot.certificate.header.height;
                self.disk.write(&name(SNAPSHOT, height), &encode(&*snapshot))?;
                self.prune(height)?;
                Some(Errand::Written(height))
            }
            Errand::Read(peer, height) => Some(Errand::Found(peer, height, self.blocks_from(height)?)),
            Errand::Written(_) | Errand::Found(..) => None,
        })
    }
}

impl Core for Archive {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        let Event::Note(Note::Archive(ArchiveNote(errand))) = event else { return };
        match self.run(errand) {
            Ok(answer) => out.extend(answer.map(|answer| Action::Report(answer.into()))),
            Err(error) => {
                let cause = disk_trouble(&error);
                out.push(Action::Halt(format!("cannot keep the ledger's blocks on disk: {error} ({cause})")));
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}
