//! The notices that were running when a venue ended. Each goes on at the successor for the time that it had left.
//!
//! Another custodian ends them all, as it does by a decree: they may be a thief's.

use std::collections::{BTreeMap, BTreeSet};

use qm_market::{Asset, MakerId, Slot};

use crate::{Catalog, Floor, Genesis, Measures, SHORT_NOTICE_SLOTS};

impl Genesis {
    fn keeps_notices(&self) -> bool {
        self.predecessor.as_deref().is_some_and(|estate| estate.venue.custodian == self.custodian)
    }

    /// The slot at which a notice ends that was to end at this one of the predecessor's. Slots may have another length.
    fn notice_end(&self, end: Slot) -> Slot {
        let first = self.first_slot();
        let Some(estate) = self.predecessor.as_deref().filter(|_| first < end) else { return end };
        let left_ms = (end.0 - first.0).saturating_mul(estate.venue.slot_ms.into());
        let left = left_ms.div_ceil(self.terms.slot_ms.max(1).into());
        Slot(first.0.saturating_add(left))
    }

    /// The same for what daemons start from this file with, so that they must first hear of the change again.
    fn heard_by(&self, end: Slot) -> Slot {
        self.notice_end(end).max(Slot(self.first_slot().0.saturating_add(SHORT_NOTICE_SLOTS)))
    }

    /// The measures that it starts with.
    pub fn inherited_measures(&self) -> Measures {
        let Some(estate) = self.predecessor.as_deref() else { return Measures::default() };
        let Measures { halted, frozen, mut notices, rekeyed } = estate.since_format_1.measures.clone();
        notices.retain(|_, _| self.keeps_notices());
        notices.values_mut().for_each(|(ends, _)| *ends = self.notice_end(*ends));
        Measures { halted, frozen, notices, rekeyed }
    }

    /// The catalog that it starts with. What the predecessor had listed is among its own symbols.
    pub fn inherited_catalog(&self) -> Catalog {
        let delisted = self.predecessor.iter().flat_map(|estate| &estate.since_format_3.delisted);
        let delisted = delisted.filter(|&(_, &from)| from <= self.first_slot() || self.keeps_notices());
        let delisted = delisted.map(|(&asset, &from)| (asset, self.notice_end(from))).collect();
        Catalog { listed: Vec::new(), delisted, panels: self.inherited_panels() }
    }

    /// A successor that gives an asset another panel takes the place of any notice for it.
    fn inherited_panels(&self) -> BTreeMap<(Asset, Slot), BTreeSet<MakerId>> {
        let in_force = self.predecessor.as_deref().filter(|_| self.keeps_notices()).and_then(|it| it.in_force.as_ref());
        let Some(in_force) = in_force.filter(|_| self.limits.panel.is_some()) else { return BTreeMap::new() };
        let kept = in_force.coming_panels.iter().filter(|((asset, _), _)| self.panels.agree(&in_force.panels, *asset));
        kept.map(|(&(asset, from), panel)| ((asset, self.heard_by(from)), panel.clone())).collect()
    }

    /// The change of the floor that had been announced, unless it names another floor than the one in force.
    pub fn inherited_floor(&self) -> Option<Floor> {
        let end = &self.predecessor.as_deref().filter(|_| self.keeps_notices())?.end;
        let (from, traders) = end.coming_floor.filter(|_| self.terms.floor_traders == end.floor)?;
        Some(Floor { from: self.heard_by(from), traders })
    }
}
