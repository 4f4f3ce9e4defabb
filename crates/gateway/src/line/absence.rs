//! The runs of slots in which this life reached no relay, as it was paused or cut off.
//!
//! A standby may have run meanwhile. So until such slots have been read, they count as those from before the start do.

use std::ops::Range;

use qm_client::Gaps;
use qm_market::Slot;
use qm_primitives::Time;

use super::Line;

/// No life can begin, and send an order, within this many slots.
pub(crate) const AWAY_SLOTS: u64 = 3;

#[derive(Default)]
pub(super) struct Absences {
    ended: Vec<Range<Slot>>,
    /// The last slot that this life has sent for over a link.
    last_present: Option<Slot>,
}

impl Absences {
    /// With the one that is going on, if it has lasted until this slot.
    fn until(&self, end: Slot) -> impl Iterator<Item = Range<Slot>> {
        let present = self.last_present.filter(|last| end.0 > last.0 + AWAY_SLOTS);
        self.ended.iter().cloned().chain(present.map(|last| last.next()..end))
    }
}

impl Line {
    pub(super) fn note_presence(&mut self, slot: Slot) {
        let ended = self.absences.until(slot).filter(|slots| self.unread(slots.clone()).count() > 0).collect();
        self.absences = Absences { ended, last_present: Some(slot) };
    }

    /// Doubts those slots of a new gap in which this life was away.
    pub(super) fn doubt_absences(&mut self, gap: Range<Slot>, now: Time) {
        for away in self.absences.until(self.first_unfrozen(now).unwrap_or_default()) {
            self.mark.doubts.insert(gap.start.max(away.start)..gap.end.min(away.end));
        }
    }

    /// How many slots from `first` on it was away in, and has yet to read.
    pub(crate) fn unread_absence(&self, first: Slot, now: Time) -> u64 {
        let all = self.absences.until(self.first_unfrozen(now).unwrap_or_default());
        all.map(|away| self.unread(away.start.max(first)..away.end).count()).sum()
    }

    /// Whether a slot from `first` on may hold another life's order, and is among these `gaps` or has yet to come.
    pub(crate) fn may_lack_an_order(&self, first: Slot, gaps: &Gaps) -> bool {
        let Some(start) = self.alone_from().or(self.mark.void_from) else { return true };
        let mut others = self.absences.until(self.mark.next.unwrap_or_default()).chain([Slot(0)..start]);
        others.any(|slots| {
            let slots = slots.start.max(first)..self.mark.void_from.map_or(slots.end, |void| void.min(slots.end));
            !slots.is_empty() && (self.mark.next < Some(slots.end) || gaps.meets(&slots))
        })
    }
}
