//! What a signer knows: its own replay and audit of the ledger, and its own chain node's final state.
//!
//! A holding is 0 for cash, and one more than its asset otherwise. An account is the 32 bytes that deposits name.

use std::collections::BTreeMap;

use alloy::primitives::{Address, B256, keccak256};
use alloy::sol_types::SolValue;
use serde::{Deserialize, Serialize};

use crate::contract::Arrival;

/// A ledger, as one signer has replayed and audited it. It must never come from another party.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerView {
    /// The venue's id.
    pub venue: B256,
    /// Those of all the venues that it succeeds.
    pub predecessors: Vec<B256>,
    /// The slots before this one are theirs.
    pub first_slot: u64,
    /// The signer's own auditor vouches for every result before this slot.
    pub vouched_before: u64,
    /// By holding: every deposit, queued or not, less the withdrawals that have been debited.
    pub totals: Vec<u64>,
    /// The arrivals that the ledger has taken, by number.
    pub arrivals: Vec<Taken>,
    /// Each account's address, from its admission.
    pub payees: BTreeMap<B256, Address>,
    /// Those that the ledger has not forgotten. It forgets one only when that is audited, and paid in a final block, and
    /// none once it is winding up.
    pub withdrawals: Vec<Withdrawal>,
    /// Every bond that was accepted, by its arrival's number.
    pub bonds: BTreeMap<u64, Bond>,
    /// Set once the venue is over, and is to have no successor.
    pub winding_up: Option<WindingUp>,
}

/// An arrival, as the ledger has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Taken {
    /// What the witnesses said.
    pub arrival: Arrival,
    /// If not, it goes back.
    pub is_accepted: bool,
}

/// A withdrawal that its owner has consented to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Withdrawal {
    /// All 32 bytes of its voucher's id.
    pub id: B256,
    /// Whose it is.
    pub account: B256,
    /// Which balance it comes from.
    pub holding: u8,
    /// How much.
    pub amount: u64,
    /// The slot that debited it. `None` if it is queued, was not covered, or has been voided.
    pub debited: Option<u64>,
}

/// An operator's bond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bond {
    /// What is left of it.
    pub left: u64,
    /// Whether that may go back.
    pub is_released: bool,
}

/// The accounts of a venue that is over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WindingUp {
    /// The results before this slot stand.
    pub end_slot: u64,
    /// What those left in each account, with its deposits that are still queued.
    pub balances: Vec<FinalBalance>,
}

/// One account's last balance of one holding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FinalBalance {
    /// Whose it is.
    pub account: B256,
    /// Of what.
    pub holding: u8,
    /// How much.
    pub amount: u64,
}

/// The vault in one final block. Read it after the ledger, so that it has every arrival that the ledger has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VaultView {
    /// The venue that it serves.
    pub venue: B256,
    /// Whether it has been closed.
    pub is_closed: bool,
    /// The root of its final list, if it has one.
    pub final_list: Option<B256>,
    /// Customers' tokens, by holding.
    pub held: Vec<u128>,
    /// By number.
    pub arrivals: Vec<Arrival>,
    /// How much has gone out under each of the [ledger's ids](LedgerView::ids).
    pub sent: BTreeMap<B256, u64>,
    /// What is left of each bond, by its arrival's number.
    pub bonds: BTreeMap<u64, u64>,
}

/// The id under which the contract refunds this arrival.
pub fn refund_id(arrival: u64) -> B256 {
    keccak256((B256::right_padding_from(b"refunds"), arrival).abi_encode())
}

impl LedgerView {
    /// Every id that may have been paid before the vault was settled.
    pub fn ids(&self) -> Vec<B256> {
        let refunds = (0..).zip(&self.arrivals).filter(|(_, it)| !it.is_accepted).map(|(number, _)| refund_id(number));
        self.withdrawals.iter().map(|it| it.id).chain(refunds).collect()
    }
}

impl VaultView {
    pub(crate) fn sent_under(&self, id: B256) -> u64 {
        self.sent.get(&id).copied().unwrap_or(0)
    }
}
