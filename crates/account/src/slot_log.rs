//! What the export of trades needs to know of a slot: its references, and its proof.
//!
//! It goes into the records with the mark that counts the slot as read, so no crash and no copy has one without the other.
//! A slot is kept only if it has a fill, or may be needed for a fill's mark-out.

mod format2;

use std::collections::BTreeMap;

use qm_api::Proof;
use qm_client::{Checked, Report, Settled};
use qm_market::{Asset, MAX_ASSETS, Price, ReferencePrices, Slot};
use qm_protocol::Service;
use qm_store::{Change, Shelf, StoreError};
use serde::{Deserialize, Serialize};

pub use self::format2::take_over_file;
use crate::mark::Store;

/// A fill's price is compared with the references of so many slots later.
pub const MARKOUT_SLOTS: [u64; 3] = [1, 10, 60];
/// By slot.
pub const SLOTS: Shelf<KeptSlot> = Shelf::new("slots");

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptSlot {
    has_fill: bool,
    /// By asset.
    references: BTreeMap<u8, Price>,
    /// Only if it has a fill, or its proof does not fit.
    pub proof: Option<Proof>,
    /// When it closed, if format 2 read it. The records' calendar may not go back so far.
    pub close_us: Option<u64>,
}

impl KeptSlot {
    pub fn reference(&self, asset: Asset) -> Option<Price> {
        self.references.get(&asset.0).copied()
    }
}

/// What has been heard since the last commit.
#[derive(Default)]
pub struct SlotLog(BTreeMap<Slot, KeptSlot>);

impl SlotLog {
    pub fn note(&mut self, report: &Report) {
        match report {
            Report::Settled(settled) => self.note_result(settled),
            // It will have no result to give them.
            Report::References(announced) if announced.turn.service == Service::Paused => {
                self.note_references(announced.slot, &announced.prices);
            }
            Report::Proved(slot) => self.note_proof(*slot, Proof::Proved),
            Report::Mismatch(slot, _) => self.note_proof(*slot, Proof::Mismatch),
            Report::Recovered(recovered) => {
                for recalled in &recovered.slots {
                    let slot = recalled.settled.slot;
                    self.note_result(&recalled.settled);
                    match recalled.proof {
                        Some(Checked::Proved) => self.note_proof(slot, Proof::Proved),
                        Some(Checked::Mismatch(_)) => self.note_proof(slot, Proof::Mismatch),
                        Some(Checked::Unchecked) => self.note_proof(slot, Proof::Unchecked),
                        Some(Checked::Pending) | None => {}
                    }
                }
            }
            _ => {}
        }
    }

    fn note_result(&mut self, settled: &Settled) {
        let Some(references) = settled.verdict.references() else { return };
        let cleared = settled.makers.iter().map(|own| &own.cleared).find(|cleared| !cleared.lines.is_empty());
        let has_fill = cleared.is_some() || settled.traders.iter().any(|own| own.outcome.fill.is_some());
        // A maker's fill has the prices of the slot in which it was made, and needs the proofs of both.
        let made_in = cleared.and_then(|cleared| Some((cleared.slot?, &cleared.references)));
        for (slot, references) in [(settled.slot, references)].into_iter().chain(made_in) {
            self.note_references(slot, references).has_fill |= has_fill;
        }
    }

    fn note_references(&mut self, slot: Slot, references: &ReferencePrices) -> &mut KeptSlot {
        let heard = self.0.entry(slot).or_default();
        heard.references =
            (0..).take(MAX_ASSETS).filter_map(|asset| Some((asset, references.get(Asset(asset))?))).collect();
        heard
    }

    fn note_proof(&mut self, slot: Slot, proof: Proof) {
        self.0.entry(slot).or_default().proof = Some(proof);
    }

    /// What the records are to keep of it, if they still lack these slots.
    pub fn into_changes(self, store: &Store, is_lacked: impl Fn(Slot) -> bool) -> Result<Vec<Change>, StoreError> {
        let kept = |slot: Slot| SLOTS.get(store, "", slot.0).map(Option::unwrap_or_default);
        let has_fill = |slot| kept(slot).map(|kept| kept.has_fill || self.0.get(&slot).is_some_and(|it| it.has_fill));
        let mut changes = Vec::new();
        for (&slot, heard) in &self.0 {
            let old = kept(slot)?;
            let mut new = KeptSlot { has_fill: old.has_fill || heard.has_fill, ..old.clone() };
            let mut is_needed = new.has_fill;
            for earlier in MARKOUT_SLOTS.into_iter().filter_map(|slots| slot.0.checked_sub(slots)).map(Slot) {
                is_needed |= is_lacked(earlier) || has_fill(earlier)?;
            }
            if is_needed {
                new.references.extend(&heard.references);
            }
            // A maker may yet be told of a fill in it. And one copy may lack a proof that another has shown.
            if new.has_fill || heard.proof == Some(Proof::Mismatch) {
                new.proof = heard.proof.filter(|&it| it != Proof::Unchecked).or(old.proof).or(heard.proof);
            }
            if new != old {
                changes.push(SLOTS.put("", slot.0, &new));
            }
        }
        Ok(changes)
    }
}
