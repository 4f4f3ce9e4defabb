//! When nodes that [marks](super::crews) keep out of the makings get another chance, though the stock is not full.
//!
//! Three nodes can use only what all three have made, and lost stock takes minutes to make up. If five made all of that, some
//! three would have nothing by the end. But a chance that fails costs stock, which a search for a sound crew may yet need.
//! So it is paid for first, in one of two ways.
//!
//! - **By the search.** The usual stock outlasts a whole one, and one more failure. Each of the first two crews that has
//!   failed shortens it.
//! - **By what has been made up.** The least stock since it was last full was enough for the rest of the search. A chance
//!   is given once there is its price more. That doubles each time, so the stock is still full before the marks fade.

use borsh::{BorshDeserialize, BorshSerialize};

use super::View;

/// The slots of stock that a crew costs by failing.
const FAILURE_SLOTS: usize = 5;
/// That, for a crew whose members wait twice as long.
const CHANCE_SLOTS: usize = 8;

/// Since the stock was last full.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Dip {
    /// The most slots that it has lacked.
    deepest: u32,
    /// Whether a chance had been earned at the last seal.
    is_earned: bool,
    /// How many chances have ended as the stock fell again.
    lost: u8,
}

impl View<'_> {
    /// By how many slots the working stock is short, if the makings that are counted on deliver.
    fn slots_short(self) -> usize {
        let (cx, safety) = (self.cx, self.safety);
        let (full, next) = (cx.terms().working_slots() as usize, safety.next_seal().0);
        let epochs = Vec::from_iter(safety.epochs_in_use(cx).map(|it| it.epoch));
        let sheets = Vec::from_iter(epochs.iter().map(|&epoch| (epoch, self.sheets_in_sight(epoch))));
        let tapes: usize = epochs.iter().map(|&epoch| self.tapes_in_sight(epoch)).sum();
        let has_sheet =
            |slot| sheets.iter().any(|(epoch, it)| cx.registry.epoch_of(slot).epoch == *epoch && it.contains(&slot));
        let mut ahead = cx.served(next..next + full as u64).enumerate();
        let lacking = ahead.find(|&(nth, slot)| nth + safety.waiting().count() >= tapes || !has_sheet(slot));
        lacking.map_or(0, |(_, slot)| full - (slot.0 - next) as usize)
    }

    fn has_earned_chance(self, short: usize) -> bool {
        let Dip { deepest, lost, .. } = self.own.dip;
        short + (self.widened(CHANCE_SLOTS) << lost) <= deepest as usize
    }

    /// Whether the stock would outlast the rest of a search, though another crew failed first.
    pub(super) fn can_afford_chance(self) -> bool {
        if !self.has_ample_stock() || self.own.marks.is_empty() || self.is_far_behind_with_proofs() {
            return false;
        }
        let (short, failed) = (self.slots_short(), self.own.marks.failed_crews());
        short <= self.widened(FAILURE_SLOTS) * failed.clamp(1, 2) || self.has_earned_chance(short)
    }

    /// As it stands at a seal.
    pub(super) fn dip(self) -> Dip {
        let (short, last) = (if self.has_ample_stock() { self.slots_short() } else { 0 }, self.own.dip);
        // The slot that is being sealed has yet to get its share.
        if short <= 1 {
            return Dip::default();
        }
        let is_earned = self.has_earned_chance(short.saturating_sub(last.is_earned.into()));
        Dip {
            deepest: last.deepest.max(short as u32),
            is_earned,
            lost: last.lost + u8::from(last.is_earned && !is_earned),
        }
    }
}
