//! The guard on reference prices. It sees the reference of every slot, announced or read later, with a rule or without.

use std::collections::VecDeque;

use qm_market::{Asset, Price, Slot};
use serde::{Deserialize, Serialize};

use super::protection::Stops;
use super::rule::Rule;

/// A reference is compared with all that stood in this many slots, so that it cannot creep past the guard in small steps.
const WINDOW_SLOTS: u64 = 60;

/// From one reference to a later one.
type Move = [u32; 2];

/// One asset's recent references, by slot. Each stands until the next, so a gap hides no jump.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ReferenceWindow(VecDeque<(Slot, Price)>);

impl ReferenceWindow {
    /// Gives its place.
    fn insert(&mut self, slot: Slot, price: Price) -> usize {
        self.0.iter().position(|&known| known == (slot, price)).unwrap_or_else(|| {
            let place = self.0.partition_point(|&(known, _)| known <= slot);
            self.0.insert(place, (slot, price));
            place
        })
    }

    /// Whether the reference in this place stood within the window that ends with `slot`.
    fn counts_in(&self, place: usize, slot: Slot) -> bool {
        self.0.get(place + 1).is_none_or(|&(next, _)| slot.0 < next.0 + WINDOW_SLOTS)
    }

    fn forget_before(&mut self, slot: Slot) {
        while !self.counts_in(0, slot) {
            self.0.pop_front();
        }
    }

    /// The moves to and from the reference in this place.
    fn moves(&self, place: usize) -> impl Iterator<Item = Move> {
        let pairs = (0..self.0.len()).map(move |other| (other.min(place), other.max(place)));
        let near = pairs.filter(|&(earlier, later)| self.counts_in(earlier, self.0[later].0));
        near.map(|(earlier, later)| [self.0[earlier].1.0, self.0[later].1.0])
    }
}

impl Stops {
    /// Judges the reference that a packet is about to be priced on, and none after it. So a reset accepts just what the
    /// maker is shown. The references from `unread` on may yet be [read](Self::guard_earlier).
    pub(super) fn guard(&mut self, asset: Asset, rule: Option<&Rule>, slot: Slot, reference: Price, unread: Slot) {
        let window = self.windows.entry(asset.0).or_default();
        let place = window.insert(slot, reference);
        let widest = self.unjudged.remove(&asset.0).into_iter().chain(window.moves(place)).max_by_key(millionths);
        window.forget_before(slot.min(unread));
        let Some(widest @ [from, to]) = widest else { return };
        match rule {
            Some(Rule { max_jump: Some(most), .. }) if is_far(Price(from), Price(to), *most) => {
                self.jumps.entry(asset.0).or_insert(widest);
            }
            Some(rule) if rule.has_fills() => {}
            _ => _ = self.unjudged.insert(asset.0, widest),
        }
    }

    /// Judges the reference in a verdict, unless it was seen when it was announced, or a later one has been accepted.
    pub(super) fn guard_earlier(&mut self, asset: Asset, rule: Option<&Rule>, slot: Slot, reference: Price) {
        let Some(ReferenceWindow(seen)) = self.windows.get(&asset.0) else { return };
        if seen.front().is_some_and(|&(first, _)| first < slot) && seen.iter().all(|&(known, _)| known != slot) {
            self.guard(asset, rule, slot, reference, slot);
        }
    }

    /// The maker has found the latest reference right.
    pub(super) fn accept_reference(&mut self, asset: Asset) {
        self.jumps.remove(&asset.0);
        self.unjudged.remove(&asset.0);
        let ReferenceWindow(seen) = self.windows.entry(asset.0).or_default();
        seen.drain(..seen.len().saturating_sub(1));
    }
}

/// Rounded up, so that the widest of some moves is far if any is.
fn millionths(&[from, to]: &Move) -> u64 {
    (1_000_000 * u64::from(from.abs_diff(to))).div_ceil(from.max(1).into())
}

/// Whether `to` is more than this many millionths away.
pub(super) fn is_far(Price(from): Price, Price(to): Price, most: i64) -> bool {
    millionths(&[from, to]) as i64 > most
}
