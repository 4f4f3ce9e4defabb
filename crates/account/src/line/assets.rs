//! Following the venue's listings, delistings and panels.
//!
//! A daemon that was away may be told of a fill before it hears what that asset is called, and in which lots. So reports
//! wait from the first that has a price for a place which it knows as blank. That is public, whatever the account did.

use qm_api::{Code, Event, Problem};
use qm_client::Report;
use qm_market::{Account, Asset, Panels, Slot};
use qm_primitives::Time;
use qm_protocol::{Catalog, Venue};
use tracing::info;

use super::Line;
use super::hearing::verdicts;
use crate::Keeper;
use crate::listings::write_listing;

/// What the line knows of assets, beside its listing.
pub(super) struct Assets {
    first_panels: Panels,
    /// As the venue last stated it.
    catalog: Catalog,
    waiting: Vec<Report>,
}

impl Assets {
    pub fn new(venue: &Venue) -> Self {
        Self { first_panels: venue.genesis.panels.clone(), catalog: Catalog::default(), waiting: Vec::new() }
    }
}

impl Line {
    /// Hands a report on to the line and its keeper, in its turn.
    pub fn take_in(&mut self, keeper: &mut impl Keeper, now: Time, report: &Report) {
        if let Report::Standing(standing) = report {
            self.take_catalog(now, &standing.catalog);
            for waited in std::mem::take(&mut self.assets.waiting) {
                self.take_if_named(keeper, now, &waited);
            }
        }
        self.take_if_named(keeper, now, report);
    }

    fn take_if_named(&mut self, keeper: &mut impl Keeper, now: Time, report: &Report) {
        let blanks = (self.listing.symbols.len() as u8..self.listing.limits.assets).map(Asset);
        let prices = verdicts(report).into_iter().flat_map(|settled| {
            settled.verdict.references().into_iter().chain(settled.makers.iter().map(|own| &own.cleared.references))
        });
        let is_unnamed = prices.into_iter().any(|prices| blanks.clone().any(|asset| prices.get(asset).is_some()));
        if is_unnamed || !self.assets.waiting.is_empty() {
            self.assets.waiting.push(report.clone());
        } else {
            self.take_named(keeper, now, report);
        }
    }

    fn take_catalog(&mut self, now: Time, catalog: &Catalog) {
        let is_new = self.assets.catalog.listed != catalog.listed;
        self.assets.catalog.clone_from(catalog);
        if !is_new {
            return;
        }
        if let Err(error) = write_listing(&self.folder, self.new_relays.0, catalog) {
            self.trouble(now, format!("cannot note the listed assets for the next start: {error}"));
        }
        if self.mark.listed.last().map(|it| it.asset) < catalog.listed.last().map(|(it, _)| it.asset) {
            self.mark.listed = catalog.listed.iter().map(|(listed, _)| listed.clone()).collect();
        }
        self.listing = self.listing.clone().with(&self.mark.listed);
        self.shared_listing.set(&self.listing);
        if self.status.symbols != self.listing.symbols {
            info!(symbols = ?self.listing.symbols[self.status.symbols.len()..], "the venue has listed assets");
            (self.status.symbols, self.status.lot_sizes) = (self.listing.symbols.clone(), self.listing.lot_sizes());
            self.events.push(Event::Status(self.status()));
        }
    }

    /// Fails if an asset trades no more from this slot on, as far as it has heard.
    pub fn check_not_delisted(&self, asset: Asset, slot: Slot) -> Result<(), Problem> {
        let Some(from) = self.assets.catalog.delisted.get(&asset).filter(|&&from| from <= slot) else { return Ok(()) };
        let symbol = self.listing.symbol(asset);
        Err(Code::UnknownSymbol.because(format!("{symbol} is delisted from slot {from}, and can only be withdrawn")))
    }

    /// Whether the venue reads this account's quotes in an asset, as far as it has heard.
    pub fn is_on_panel(&self, asset: Asset, slot: Slot) -> bool {
        let Account::Maker(maker) = self.account else { return false };
        match self.assets.catalog.panels.range((asset, Slot(0))..=(asset, slot)).next_back() {
            Some((_, panel)) => panel.contains(&maker),
            None => self.assets.first_panels.admits(&self.listing.limits, asset, maker),
        }
    }
}
