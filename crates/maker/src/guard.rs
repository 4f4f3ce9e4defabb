//! The guard on reference prices. It sees the reference of every slot, announced or read later, with a rule or without.

use qm_account::mark::{Move, ReferenceWindow, Stops};
use qm_market::{Asset, Price, Slot};

use super::rule::Rule;

#[easy_ext::ext(Guard)]
pub(super) impl Stops {
    /// Judges the reference that a packet is about to be priced on, and none after it. So a reset accepts just what the
    /// maker is shown. The references from `unread` on may yet be [read](Self::guard_earlier).
    fn guard(&mut self, asset: Asset, rule: Option<&Rule>, slot: Slot, reference: Price, unread: Slot) {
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
    fn guard_earlier(&mut self, asset: Asset, rule: Option<&Rule>, slot: Slot, reference: Price) {
        let Some(ReferenceWindow(seen)) = self.windows.get(&asset.0) else { return };
        if seen.front().is_some_and(|&(first, _)| first < slot) && seen.iter().all(|&(known, _)| known != slot) {
            self.guard(asset, rule, slot, reference, slot);
        }
    }

    /// The maker has found the latest reference right.
    fn accept_reference(&mut self, asset: Asset) {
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
