//! The runs of slots in which this life was out of touch with the venue, as it was paused or cut off.
//!
//! A standby may have run meanwhile. So until such slots have been read, they count as those from before the start do.
//!
//! A dead link seems up for a while, so a link is not enough. A life is **present** in a slot if its client would have put an
//! order in it, which takes the seal of the slot before last, or if a timely verdict has just come. A ledger that is down looks
//! like a dead link. A venue whose results are late does not.

use std::ops::Range;

use qm_client::{Declined, Gaps, Report};
use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::ANNOUNCED_AHEAD;

use super::Line;

/// The shortest absence. No life can begin, and have a fill, in fewer slots.
pub const AWAY_SLOTS: u64 = 3;

#[derive(Default)]
pub(super) struct Absences {
    ended: Vec<Range<Slot>>,
    last_present: Option<Slot>,
    /// The last slot whose packet was held back for want of recent seals, or for another life's packet in them.
    last_unwatched: Option<Slot>,
}

impl Absences {
    /// With the one that is going on, if it has lasted until this slot.
    fn until(&self, end: Slot) -> impl Iterator<Item = Range<Slot>> {
        let present = self.last_present.filter(|last| end.0 > last.0 + AWAY_SLOTS);
        self.ended.iter().cloned().chain(present.map(|last| last.next()..end))
    }
}

impl Line {
    pub(super) fn note_presence(&mut self, report: &Report) {
        let Some(sent) = self.status.sent.map(Slot) else { return };
        let is_present = match report {
            Report::HeldBack(slot, why) if !matches!(why, Declined::Unreserved(_) | Declined::Unanswered(_)) => {
                self.absences.last_unwatched = Some(*slot);
                false
            }
            Report::Sent(_) => {
                let is_watched = !self.links.is_empty() && self.absences.last_unwatched != Some(sent);
                is_watched || self.absences.last_present.is_none()
            }
            // A refusal may come only at its deadline.
            Report::Settled(settled) if settled.verdict.refusal().is_some() => !self.is_behind,
            Report::Settled(settled) => settled.slot.0 + ANNOUNCED_AHEAD > sent.0,
            _ => false,
        };
        if is_present {
            let ended = self.absences.until(sent).filter(|slots| self.unread(slots.clone()).count() > 0).collect();
            (self.absences.ended, self.absences.last_present) = (ended, Some(sent));
        }
    }

    /// Doubts those slots of a new gap in which this life was away.
    pub(super) fn doubt_absences(&mut self, gap: Range<Slot>, now: Time) {
        for away in self.absences.until(self.first_unfrozen(now).unwrap_or_default()) {
            self.mark.doubts.insert(gap.start.max(away.start)..gap.end.min(away.end));
        }
    }

    /// How many slots from `first` on it was away in, and has yet to read.
    pub fn unread_absence(&self, first: Slot, now: Time) -> u64 {
        self.unread_absences(first..self.first_unfrozen(now).unwrap_or_default()).count()
    }

    /// Those of these slots that it was away in, and has yet to read.
    pub fn unread_absences(&self, slots: Range<Slot>) -> Gaps {
        let mut all = Gaps::default();
        for away in self.absences.until(slots.end) {
            let unread = self.unread(away.start.max(slots.start)..away.end.min(slots.end));
            unread.ranges().iter().for_each(|slots| all.insert(slots.clone()));
        }
        all
    }

    /// Whether a standby can have begun, and traded, in the slots before this one that the relays have yet to supply.
    pub(crate) fn is_out_of_touch(&self, slot: Slot) -> bool {
        self.unread_absences(self.mark.next.unwrap_or_default()..slot).count() >= AWAY_SLOTS
    }

    /// Whether a slot from `first` on may hold another life's order, and is among these `gaps` or has yet to come.
    pub fn may_lack_an_order(&self, first: Slot, gaps: &Gaps) -> bool {
        let Some(start) = self.alone_from().or(self.mark.void_from) else { return true };
        let mut others = self.absences.until(self.mark.next.unwrap_or_default()).chain([Slot(0)..start]);
        others.any(|slots| {
            let slots = slots.start.max(first)..self.mark.void_from.map_or(slots.end, |void| void.min(slots.end));
            !slots.is_empty() && (self.mark.next < Some(slots.end) || gaps.meets(&slots))
        })
    }
}
