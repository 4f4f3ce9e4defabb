//! The sizes that decide how strong, how long and how costly a proof is.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The parameters of all of a venue's proofs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Params {
    /// A row has 2 to this power coefficients.
    pub log_row: u8,
    /// A row is encoded as 2 to this power times as many columns.
    pub log_blowup: u8,
    /// The sumcheck over the products stops when 2 to this power entries are left.
    pub log_tile: u8,
    /// The columns that one proof opens.
    pub queries: u16,
    /// The proofs that may open one commitment before its padding is used up.
    pub openings: u8,
}

impl Params {
    /// As cheap as can be, and worthless against a real attacker. For unit tests and the simulator only.
    pub fn toy() -> Self {
        Self { log_row: 9, log_blowup: 1, log_tile: 6, queries: 4, openings: 8 }
    }

    /// Whether a real process may use these parameters.
    pub fn is_secure(&self) -> bool {
        self.log_blowup >= 2 && self.queries >= 150
    }

    /// How many times the ledger may let one tape or sheet be opened, its own proof included.
    pub fn openings(&self) -> usize {
        self.openings.into()
    }
}
