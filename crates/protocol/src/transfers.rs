//! The custodian's transfers, as the ledger, its books and an estate record them.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Slot, Transfer};
use serde::{Deserialize, Serialize};

/// A transfer, and the number of the instruction that ordered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Instructed {
    /// The instruction's number.
    pub sequence: u64,
    /// What it ordered.
    pub transfer: Transfer,
    /// The custodian's own [reference](crate::Memo::reference).
    pub reference: u64,
}

/// What became of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SettledTransfer {
    /// What was ordered.
    pub instructed: Instructed,
    /// The slot whose run applied it.
    pub slot: Slot,
    /// False for a withdrawal that the balance did not cover.
    pub took_effect: bool,
}
