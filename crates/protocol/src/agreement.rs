//! What nodes tell each other of their receipts, so that a run need not wait for the seal.
//!
//! If all seven have signed for one table, five honest ones have. Any five receipts then include three that list just that
//! table's packets, and at most two that list any other. So a **full** seal, which has five or more, has that table.
//!
//! None of it is signed. A node needs only its honest peers' word, which its links give it.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{LockKey, Locked, Reveal, Token};
use qm_primitives::{Digest, FULL_CREW, NODES};

use crate::Receipt;

/// So many nodes must have signed for one table before a run begins on it.
pub const EQUAL_RECEIPTS: usize = NODES;
/// A seal with so many receipts is full. Late receipts must never count: they have no part in its table.
pub const FULL_SEAL: usize = FULL_CREW;

/// From a node to one peer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Agreeing {
    /// It has just signed its receipt.
    Signed(Box<Showing>),
    /// It knows that every honest node has signed for this [subject](Receipt::subject). These are its lottery values.
    Agreed(Digest, Reveal),
}

/// What a node has signed for, and its part in drawing the lottery if all have signed for the same.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Showing {
    /// Its receipt's [subject](Receipt::subject).
    pub subject: Digest,
    /// Its lottery values.
    pub lottery: Locked,
    /// For each node's lock. One whose key it lacks is blank.
    pub tokens: [Token; NODES],
    /// The receiver's key for its lock in the next slot.
    pub next_key: LockKey,
}

impl Receipt {
    /// What equal receipts have in common.
    pub fn subject(&self, venue: &Digest) -> Digest {
        Digest::of("quillmark receipt subject", &(venue, self.epoch, self.slot, self.root))
    }
}
