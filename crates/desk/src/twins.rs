//! Where the claims of this life's finished orders end, as a twin's must begin there.
//!
//! An older copy of the records may still have such an order open. They are kept only in memory: a later life's orders are told from
//! this one's by its [`Life`](qm_client::Life).

use std::collections::{BTreeMap, BTreeSet};

use qm_account::label;
use qm_account::mark::claim::Claim;
use qm_client::Label;
use qm_market::{Order, Slot};

/// See the module.
#[derive(Default)]
pub struct Twins {
    /// By the short label, the end and the order's number.
    claims: BTreeMap<(u64, Slot, u64), (Order, Label)>,
    /// The same keys, by the end.
    ends: BTreeSet<(Slot, u64, u64)>,
}

impl Twins {
    pub fn add(&mut self, claim: &Claim) {
        let (short, end) = (claim.label.short().bits(), claim.slots().end);
        self.claims.insert((short, end, claim.number), (claim.order, claim.label));
        self.ends.insert((end, short, claim.number));
    }

    /// Forgets those that end by this slot.
    pub fn pass(&mut self, slot: Slot) {
        while let Some(&(end, short, number)) = self.ends.first().filter(|(end, ..)| *end <= slot) {
            self.ends.pop_first();
            self.claims.remove(&(short, end, number));
        }
    }

    /// The end of the last whose packets would be like such an order's.
    pub fn end(&self, order: Order, label: Label) -> Slot {
        let short = label.short().bits();
        let mut alike = self.claims.range((short, Slot(0), 0)..(short + 1, Slot(0), 0));
        let last = alike.rfind(|&(_, &(terms, held))| terms == order && label::agree(held, label));
        last.map_or(Slot(0), |(&(_, end, _), _)| end)
    }
}
