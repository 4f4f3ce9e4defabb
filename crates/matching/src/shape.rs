//! The sizes that fix the circuit.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A venue's capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Shape {
    /// The most traders.
    pub traders: u32,
    /// The most makers.
    pub makers: u16,
    /// The most orders that one slot serves.
    pub lanes: u32,
    /// The most transfers in one slot.
    pub transfers: u32,
}
