//! A venue's last blocks, if it died before any validator had stored their certificates.
//!
//! They are final, and the estate includes them. That names the hash of its last header, which a quorum has endorsed. So they
//! are good just if they lead from the certified blocks to that hash.

use std::io;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_primitives::{Digest, encode};
use qm_protocol::{Block, Certificate, FinalBlock, Venue};

use crate::Record;

/// The folder that has them, each named after its height.
pub const UNCERTIFIED: &str = "uncertified";

fn name(height: u64) -> String {
    format!("{UNCERTIFIED}/{height:012}")
}

impl Record {
    /// Files one.
    pub fn put_uncertified(&self, height: u64, block: &Block) -> io::Result<()> {
        self.put_object(&name(height), encode(block))
    }

    /// Those that lead to the header with this hash, with no signatures, and the ledger after them. `None` unless it has such.
    pub fn uncertified_to(&self, venue: &Arc<Venue>, head: Digest) -> io::Result<Option<(Vec<FinalBlock>, Ledger)>> {
        if self.list(UNCERTIFIED)?.is_empty() {
            return Ok(None);
        }
        let (mut blocks, mut ledger) = (Vec::new(), Ledger::new(venue.clone()));
        self.advance(&mut ledger)?;
        while ledger.head() != head {
            let stored = self.object(&name(ledger.height() + 1))?;
            let Some(block) = stored.and_then(|bytes| borsh::from_slice::<Block>(&bytes).ok()) else { return Ok(None) };
            let certificate = Certificate { header: ledger.apply(&block).header, signatures: Vec::new() };
            blocks.push(FinalBlock { certificate, block: block.into() });
        }
        Ok(Some((blocks, ledger)))
    }
}
