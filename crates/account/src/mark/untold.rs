//! The results in which the maker quoted, and whose trades it has not been told.
//!
//! A result's trades are in the report of the next one. Any number of refused slots may lie between the two, and an archive
//! may supply either long after the other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qm_client::Gaps;
use qm_market::{Asset, Slot};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Untold {
    /// The latest result that has been read, unless that told of its own trades, as those of formats 1 to 3 did.
    latest: Option<Slot>,
    /// The assets that each of them quoted.
    quoted: BTreeMap<Slot, BTreeSet<u8>>,
    /// The results that have been told of, and not read.
    told_first: BTreeSet<Slot>,
}

impl Untold {
    /// Takes in the result of `slot`, which told of the trades in `made_in`. The records lack the slots in `gaps`.
    pub fn read(&mut self, slot: Slot, made_in: Option<Slot>, quoted: BTreeSet<u8>, gaps: &Gaps) {
        if made_in == Some(slot) {
            return;
        }
        if let Some(made_in) = made_in {
            self.quoted.remove(&made_in);
            self.told_first.extend(gaps.contains(made_in).then_some(made_in));
        }
        if !self.told_first.remove(&slot) && !quoted.is_empty() {
            self.quoted.insert(slot, quoted);
        }
        self.latest = self.latest.max(Some(slot));
    }

    /// The latest result. The next one will tell of its trades.
    pub fn latest(&self) -> Option<Slot> {
        self.latest
    }

    /// Whether the latest result had a quote in this asset.
    pub fn has_quoted(&self, asset: Asset) -> bool {
        self.latest.and_then(|slot| self.quoted.get(&slot)).is_some_and(|assets| assets.contains(&asset.0))
    }

    /// The first of these slots that may have trades of which no result that stands has told.
    pub fn first_in(&self, slots: Range<Slot>, voids: &[Range<Slot>]) -> Option<Slot> {
        let void_with = |slot: Slot| voids.iter().find(|void| void.contains(&slot));
        // A halt voids what its first result told of the slot before, and a successor tells that again.
        let retold = self.latest.and_then(void_with).and_then(|void| void.start.0.checked_sub(1)).map(Slot);
        let standing = self.quoted.keys().copied().filter(|&slot| void_with(slot).is_none());
        standing.chain(retold).filter(|slot| slots.contains(slot)).min()
    }
}
