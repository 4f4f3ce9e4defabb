//! How an account is shown its own part of a slot: its packet, its outcome and its fingerprint.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Slot};
use qm_primitives::Digest;

/// A string in which each account has a stretch, and whose Merkle root is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// A [`PacketTable`](crate::PacketTable). Its root is in a receipt, or in the verdict.
    Packets,
    /// The masked outcomes. Their root is in the verdict.
    Outcomes,
    /// The fingerprints. Their root is in the proof's bulletin.
    Fingerprints,
}

/// Some accounts' stretches of one string, each with its own path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Openings {
    /// The slot.
    pub slot: Slot,
    /// What is shown.
    pub subject: Subject,
    /// Where the paths lead. It means nothing until a signature is seen on it.
    pub root: Digest,
    /// In order.
    pub accounts: Vec<Account>,
    /// Their openings, end to end.
    pub bytes: Vec<u8>,
}
