//! Which slots a day has, and which of them the records lack. A sum or a list of a day's fills is whole only if none.

use std::ops::Range;

use qm_client::Gaps;
use qm_market::Slot;
use qm_primitives::Time;

use super::Line;

pub const DAY_US: u64 = 86_400_000_000;

impl Line {
    /// The first slot that may close at this time or later, here or at a predecessor. Nothing, until the venue has been reached.
    pub fn first_closing_from(&self, time: Time) -> Option<Slot> {
        let own = self.mark.calendar.first_that_may_close_from(time, self.status.slot_ms)?;
        let mut start = Slot(0);
        for venue in &self.mark.earlier {
            match venue.calendar.first_that_may_close_from(time, venue.slot_ms) {
                Some(slot) if slot < venue.end => return Some(slot.max(start)),
                _ => start = venue.end,
            }
        }
        Some(own.max(start))
    }

    /// The slot after the last that may close before this time. It is a later one only around a set-back of the ledger's time.
    pub(crate) fn end_of_those_before(&self, time: Time) -> Option<Slot> {
        let mut end = self.mark.calendar.first_sure_to_close_from(time, self.status.slot_ms)?;
        for venue in self.mark.earlier.iter().rev() {
            if end > venue.end {
                break;
            }
            end = venue.calendar.first_sure_to_close_from(time, venue.slot_ms).unwrap_or_default().min(venue.end);
        }
        // The oldest venue that the records know may have had a predecessor, which can have opened at any time.
        Some(if self.mark.earlier.is_empty() { end } else { end.max(Slot(1)) })
    }

    /// Those of these slots that may hold a fill which the records lack. An earlier key's are among them, and so are a
    /// predecessor's that were never read, whatever doubts a person has waived.
    pub fn unread(&self, slots: Range<Slot>) -> Gaps {
        let mut unread = self.mark.gaps.clone();
        unread.insert(self.mark.next.unwrap_or_default()..slots.end);
        for other in self.voids().chain([Slot(0)..slots.start, slots.end..Slot(u64::MAX)]) {
            unread.remove(&other);
        }
        unread
    }
}
