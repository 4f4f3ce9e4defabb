//! Listings, delistings and new panels.
//!
//! A delisting ends a market, and a smaller panel hides its members among fewer. So each needs as much notice as a new floor
//! does. Every change holds from a slot for which no packet has been sent.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use qm_market::{Asset, MakerId, Panels, Slot};
use qm_primitives::Time;
use qm_protocol::{Catalog, Listed, NO_BLANK_PLACE, SHORT_NOTICE_SLOTS, Venue, check_symbol};

use super::Registry;
use super::measures::FREEZE_AFTER_SLOTS;
use crate::Rejection;
use crate::rejection::{Checked, valid_if};

impl Registry {
    pub(super) fn check_listed(&self, venue: &Venue, asset: Asset) -> Checked {
        valid_if(asset < self.catalog.first_blank(&venue.genesis), "that asset is not listed")
    }

    /// It has a name, and no notice of its end.
    pub(super) fn check_staying(&self, venue: &Venue, asset: Asset) -> Checked {
        self.check_listed(venue, asset)?;
        valid_if(!self.catalog.delisted.contains_key(&asset), "that asset has been delisted")
    }

    pub(super) fn check_listing(&self, venue: &Venue, Listed { asset, symbol, .. }: &Listed) -> Checked {
        let (genesis, blank) = (&venue.genesis, self.catalog.first_blank(&venue.genesis));
        check_symbol(symbol).map_err(Rejection::invalid)?;
        valid_if(
            self.catalog.symbols(genesis).all(|taken| taken != symbol),
            "an asset has that symbol, or has had it",
        )?;
        valid_if(blank.0 < genesis.limits.assets, NO_BLANK_PLACE)?;
        valid_if(*asset == blank, &format!("the next blank place is {blank}"))
    }

    pub(super) fn check_panel(&self, venue: &Venue, asset: Asset, makers: &BTreeSet<MakerId>) -> Checked {
        self.check_staying(venue, asset)?;
        let (genesis, admitted) = (&venue.genesis, self.roster(venue).makers);
        valid_if(makers.iter().all(|maker| maker.0 < admitted), "one of those makers has no account")?;
        let panels = Panels([(asset, makers.clone())].into());
        panels.check(&genesis.limits, genesis.shape.makers).map_err(|why| Rejection::invalid(why.to_string()))
    }

    pub(super) fn record_listing(&mut self, open: Slot, listed: &Listed) {
        Arc::make_mut(&mut self.catalog).listed.push((listed.clone(), Slot(open.0 + SHORT_NOTICE_SLOTS)));
    }

    pub(super) fn record_delisting(&mut self, venue: &Venue, open: Slot, asset: Asset) {
        Arc::make_mut(&mut self.catalog).delisted.insert(asset, Slot(open.0 + long_notice(venue)));
    }

    pub(super) fn record_panel(&mut self, venue: &Venue, open: Slot, asset: Asset, makers: &BTreeSet<MakerId>) {
        // Sealed slots may still wait for their attempts.
        let oldest = open.0.saturating_sub(SHORT_NOTICE_SLOTS + u64::from(venue.genesis.terms.deadline_slots));
        let (mut catalog, frozen) = (self.catalog.since(Slot(oldest)), Slot(open.0 + FREEZE_AFTER_SLOTS));
        catalog.panels.retain(|&(other, from), _| other != asset || from <= frozen);
        let before = catalog.panels_in(&venue.genesis, frozen);
        let only_adds = before.0.get(&asset).is_none_or(|before| before.is_subset(makers));
        let notice = if only_adds { SHORT_NOTICE_SLOTS } else { long_notice(venue) };
        catalog.panels.insert((asset, Slot(open.0 + notice)), makers.clone());
        self.catalog = Arc::new(catalog);
    }

    /// Drops the delistings that have not taken effect, and the panels of slots for which no packet has been sent.
    pub(super) fn drop_catalog_notices(&mut self, open: Slot) {
        let Catalog { delisted, panels, .. } = Arc::make_mut(&mut self.catalog);
        delisted.retain(|_, from| *from <= open);
        panels.retain(|(_, from), _| from.0 <= open.0 + FREEZE_AFTER_SLOTS);
    }

    /// Puts off the notices that have not run out by as many slots as are `skipped`.
    pub fn postpone_catalog(&mut self, skipped: Range<Time>) {
        let Some(schedule) = self.schedule else { return };
        let (first, end) = (schedule.open_slot(skipped.start), schedule.open_slot(skipped.end));
        let later = |from: Slot| if from > first { Slot(from.0 + end.0 - first.0) } else { from };
        let Catalog { delisted, panels, .. } = Arc::make_mut(&mut self.catalog);
        delisted.values_mut().for_each(|from| *from = later(*from));
        *panels = std::mem::take(panels).into_iter().map(|((asset, from), it)| ((asset, later(from)), it)).collect();
    }
}

fn long_notice(venue: &Venue) -> u64 {
    SHORT_NOTICE_SLOTS.max(venue.genesis.terms.floor_notice_slots.into())
}
