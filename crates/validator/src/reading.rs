//! Reads the disk of a validator that is not running.

use std::io;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_protocol::{Disk, FinalBlock, Snapshot, Venue};

use crate::Config;
use crate::archive::Archive;
use crate::chain::reload;

/// The ledger after the last certified block on a validator's disk.
pub fn certified_ledger(venue: &Arc<Venue>, disk: Arc<dyn Disk>) -> io::Result<Ledger> {
    reload(venue, &Archive::open(disk, Config::default())?, |_| {}).map(|(ledger, _)| ledger)
}

/// A height up to which that validator had certified blocks, by its files' names. A damaged disk's ledger ends before it.
pub fn certified_height(disk: Arc<dyn Disk>) -> io::Result<u64> {
    Archive::open(disk, Config::default()).map(|archive| archive.last_named())
}

/// The blocks and checkpoints on a validator's disk. None has been checked.
pub struct StoredHistory(Archive);

impl StoredHistory {
    /// Reads only the names of its files.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        Archive::open(disk, Config::default()).map(Self)
    }

    /// The checkpoints at `height` and after, oldest first.
    pub fn snapshots_from(&self, height: u64) -> impl DoubleEndedIterator<Item = Snapshot> {
        self.0.snapshots_from(height)
    }

    /// The blocks from `height` to the end of their file.
    pub fn blocks_from(&self, height: u64) -> Vec<FinalBlock> {
        self.0.blocks_from(height)
    }
}
