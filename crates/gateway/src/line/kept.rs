//! Whether the venue's own record shows the brakes as they are now.
//!
//! A snapshot of the whole file system that is rolled back takes any brake off that came after it. The daemon finds that out
//! only from a result that holds a packet of a later edition. So a brake is **kept** once a result has.

use std::collections::BTreeSet;

use qm_client::Report;
use qm_market::Account;

use super::Line;
use crate::maker::{LastingStops, Stops};

/// A maker makes an edition with each streamed rule, and no more than this are looked for.
const MOST_EDITIONS: usize = 4096;

/// Whether a maker is halted, its other lasting stops, and how many tokens it has revoked.
type MakersBrakes = (bool, LastingStops, u64);

#[derive(Default)]
pub(super) struct Shown {
    /// The edition in the latest of this life's packets that a result has held.
    latest: Option<u32>,
    /// A maker's brakes as they are on disk, and its editions that have just those.
    stored: (MakersBrakes, BTreeSet<u32>),
}

fn brakes(stops: &Stops, revocations: u64) -> MakersBrakes {
    (stops.halted.is_some(), LastingStops::of(stops), revocations)
}

impl Line {
    pub(super) fn note_shown(&mut self, report: &Report) {
        let named = match report {
            Report::CoverEdition(edition) => Some(u32::from(*edition)),
            Report::Settled(settled) if !self.precedes_this_life(settled.slot) => {
                settled.makers.first().and_then(|own| own.edition)
            }
            _ => None,
        };
        self.shown.latest = named.or(self.shown.latest);
    }

    pub(super) fn note_stored_edition(&mut self) {
        let (stops, (known, editions)) = (&self.stored.stops, &mut self.shown.stored);
        if std::mem::replace(known, brakes(stops, stops.revocations)) != *known || editions.len() >= MOST_EDITIONS {
            editions.clear();
        }
        editions.insert(stops.edition());
    }

    pub(super) fn are_brakes_kept(&self) -> bool {
        let (known, editions) = &self.shown.stored;
        self.shown.latest.is_some_and(|latest| match self.account {
            Account::Trader(_) => latest == u32::from(self.hold.number()),
            Account::Maker(_) => {
                editions.contains(&latest) && *known == brakes(&self.mark.stops, self.hold.revocations())
            }
        })
    }
}
