//! Which proofs the ledger's stock stands on.
//!
//! A tape may lie in stock for days, and until an archive has its proof only the nodes do. So an archive fetches that as
//! soon as it is made. Most sheets of a quiet venue lapse unused, and their proofs are then deleted at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qm_ledger::{Ledger, Reserve, ReserveChanges, StockItem};
use qm_primitives::Digest;

/// Whether a result stands on a making's proof.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    Unused,
    Used,
    /// It was in stock during blocks that this life has not executed.
    Unknown,
}

pub(crate) enum Change {
    Made(Digest),
    Gone(Digest, Fate),
}

#[derive(Default)]
pub(crate) struct Stock {
    fates: BTreeMap<Digest, Fate>,
    /// As of the last review. The reserve may be long, so only its changes are read.
    working: Vec<Digest>,
    reserve: Arc<Reserve>,
    in_reserve: BTreeSet<Digest>,
}

/// The proofs of these items' makings and joins.
pub(crate) fn proofs<'a>(items: impl Iterator<Item = &'a StockItem>) -> impl Iterator<Item = Digest> {
    items.flat_map(|item| &item.makings).map(|making| making.proof)
}

impl Stock {
    pub fn has(&self, proof: &Digest) -> bool {
        self.fates.contains_key(proof)
    }

    /// Takes a ledger that does not follow from the last.
    pub fn jump(&mut self, ledger: &Ledger) -> Vec<Change> {
        self.fates.values_mut().for_each(|fate| *fate = Fate::Unknown);
        self.review(ledger, Fate::Unknown)
    }

    /// Takes the ledger after the next block, whose results stand on the `used` proofs.
    pub fn advance(&mut self, ledger: &Ledger, used: &[Digest]) -> Vec<Change> {
        let changes = self.review(ledger, Fate::Unused);
        for &proof in used {
            self.fates.entry(proof).and_modify(|fate| *fate = Fate::Used);
        }
        changes
    }

    fn review(&mut self, ledger: &Ledger, fate_of_new: Fate) -> Vec<Change> {
        let working = Vec::from_iter(proofs(ledger.stock()));
        if Arc::ptr_eq(&self.reserve, ledger.reserve()) && working == self.working {
            return Vec::new();
        }
        let earlier = std::mem::replace(&mut self.reserve, ledger.reserve().clone());
        let ReserveChanges { gone, come } = ledger.reserve().since(&earlier);
        let [gone, come] = [gone, come].map(|items| Vec::from_iter(proofs(items.into_iter())));
        gone.iter().for_each(|proof| _ = self.in_reserve.remove(proof));
        self.in_reserve.extend(&come);
        let gone = BTreeSet::from_iter(gone.iter().chain(&self.working));
        let gone = gone.into_iter().filter(|proof| !self.in_reserve.contains(proof) && !working.contains(proof));
        let mut changes = Vec::from_iter(gone.filter_map(|&it| Some(Change::Gone(it, self.fates.remove(&it)?))));
        for &proof in working.iter().chain(&come) {
            self.fates.entry(proof).or_insert_with(|| {
                changes.push(Change::Made(proof));
                fate_of_new
            });
        }
        self.working = working;
        changes
    }
}
