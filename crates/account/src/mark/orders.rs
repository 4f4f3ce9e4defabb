//! What a trader's records keep in their mark.

use std::collections::BTreeMap;
use std::ops::Range;

use qm_api::Proof;
use qm_market::Slot;
use serde::{Deserialize, Serialize};

use super::claim::{Claim, Fact};

/// The desk's part of the records' mark.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Pending {
    pub claims: Vec<Claim>,
    pub facts: Vec<Fact>,
    /// The fills from this slot on have been made void.
    pub void_from: Option<Slot>,
}

impl Pending {
    /// The slots that the open orders may yet turn out to be in.
    pub fn claimed(&self) -> impl Iterator<Item = Range<Slot>> {
        self.claims.iter().map(Claim::slots)
    }

    /// The numbers of the open orders.
    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.claims.iter().map(|claim| claim.number)
    }

    /// The slot and the value of each fill that no order has taken in yet, and so is in no entry.
    pub fn loose_fills(&self) -> impl Iterator<Item = (Slot, u64)> {
        self.facts.iter().filter_map(|it| Some((it.slot, u64::from(it.price?.0) * u64::from(it.order?.size.0))))
    }

    /// The venue has ended before the slot `end`, so no order goes on and no proof will come. If it was halted, the next tick goes
    /// through the history.
    pub fn outlive(&mut self, end: Slot, void_from: Option<Slot>) {
        self.claims.iter_mut().for_each(|claim| claim.end_before(end));
        let facts = self.claims.iter_mut().map(|claim| &mut claim.ending).chain(&mut self.facts);
        facts.filter(|fact| fact.proof == Some(Proof::Pending)).for_each(|fact| fact.proof = Some(Proof::Unchecked));
        self.void_from = void_from.or(self.void_from);
    }

    /// A copy of that venue's record had this slot's proof after all.
    pub fn take_late_proof(&mut self, slot: Slot, proof: Proof) {
        let facts = self.claims.iter_mut().map(|claim| &mut claim.ending).chain(&mut self.facts);
        let unchecked = facts.filter(|fact| fact.slot == slot && fact.proof == Some(Proof::Unchecked));
        unchecked.for_each(|fact| fact.proof = Some(proof));
    }
}

/// The value of the fills of the last few trading days, by their starts in microseconds since 1970. Formats 2 to 4 had the
/// numbers of days of UTC.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Traded(pub BTreeMap<u64, u64>);
