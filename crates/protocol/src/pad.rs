//! Which pad a slot's packets are under.
//!
//! A slot has its own, unless the ledger has given it a **spare** sheet. A packet's tags cover its pad, so no honest node
//! takes one from a sender that has not heard of that.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::JobId;

use crate::Roster;

/// No slot has so high a number.
const FIRST_SPARE: u64 = 1 << 63;

/// The number from which every party derives one pad.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Pad(pub u64);

impl From<Slot> for Pad {
    fn from(slot: Slot) -> Self {
        Self(slot.0)
    }
}

impl Pad {
    /// That of the spare sheet which this job makes. No two jobs have one id.
    pub fn spare(sheet: JobId) -> Self {
        Self(FIRST_SPARE | sheet.0)
    }

    /// That of a slot, given its spare sheet if it has one.
    pub fn of(slot: Slot, spare: Option<&Spare>) -> Self {
        spare.map_or(slot.into(), |spare| Self::spare(spare.sheet))
    }

    /// Whether it is no slot's own.
    pub fn is_spare(self) -> bool {
        self.0 >= FIRST_SPARE
    }
}

/// The ledger's word that a spare sheet serves one slot, and no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spare {
    /// The slot.
    pub slot: Slot,
    /// The job that made the sheet.
    pub sheet: JobId,
    /// The accounts that are sure to take part. The reserve may be older than the rest.
    pub roster: Roster,
}
