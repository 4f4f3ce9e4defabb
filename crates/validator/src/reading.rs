//! Reads the disk of a validator that is not running.

use std::io;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_protocol::{Disk, Venue};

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
