//! When a proof has expired. An archive and its auditors go by the same rule.

use std::time::Duration;

use qm_protocol::Venue;

/// Which proofs are too old to be kept. That goes by the ledger's seals, as any clock may be wrong.
#[derive(Clone, Copy, Debug, Default)]
pub struct Expired {
    before_seals: u64,
}

impl Expired {
    /// On a ledger with so many seals, where proofs are kept for so long.
    pub fn at(seals: u64, keep: Duration, venue: &Venue) -> Self {
        Self { before_seals: seals.saturating_sub(keep.div_duration_f64(venue.genesis.terms.span(1)) as u64) }
    }

    /// Whether those of a result that was proved in a block with so many seals are.
    pub fn has(self, seals: u64) -> bool {
        seals < self.before_seals
    }
}
