//! Which slots a day has, and which of them the records lack. A sum or a list of a day's fills is whole only if none.

use std::ops::Range;

use qm_client::Gaps;
use qm_market::Slot;
use qm_primitives::Time;

use super::Line;

pub(crate) const DAY_US: u64 = 86_400_000_000;
/// No venue gets this far, and its time still fits in a word.
const END_SLOT: u64 = 1 << 36;

impl Line {
    /// The first slot that closes at this time or later, here or at a predecessor. Nothing, until the venue has been reached.
    pub(crate) fn first_closing_from(&self, time: Time) -> Option<Slot> {
        let opened = self.close(self.first_slot)?;
        let (mut low, mut high) = (0, END_SLOT);
        while low < high {
            let middle = low.midpoint(high);
            if self.close(Slot(middle)).unwrap_or(opened) < time { low = middle + 1 } else { high = middle }
        }
        Some(Slot(low))
    }

    /// Those of these slots that may hold a fill which the records lack. An earlier key's are among them, and so are a
    /// predecessor's that were never read, whatever doubts a person has waived.
    pub(crate) fn unread(&self, slots: Range<Slot>) -> Gaps {
        let mut unread = self.mark.gaps.clone();
        unread.insert(self.mark.next.unwrap_or_default()..slots.end);
        for other in self.voids().chain([Slot(0)..slots.start, slots.end..Slot(u64::MAX)]) {
            unread.remove(&other);
        }
        unread
    }
}
