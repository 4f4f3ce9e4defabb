//! The slots that a client has had to go past.

use std::ops::Range;

use qm_market::Slot;
use serde::{Deserialize, Serialize};

/// A set of slots, as ranges that are in order and do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps(Vec<Range<Slot>>);

impl Gaps {
    /// The ranges.
    pub fn ranges(&self) -> &[Range<Slot>] {
        &self.0
    }

    /// How many slots there are.
    pub fn count(&self) -> u64 {
        self.0.iter().map(|gap| gap.end.0 - gap.start.0).sum()
    }

    /// Whether a slot is among them.
    pub fn contains(&self, slot: Slot) -> bool {
        self.0.iter().any(|gap| gap.contains(&slot))
    }

    /// Whether any of these is.
    pub fn meets(&self, slots: &Range<Slot>) -> bool {
        self.0.iter().any(|gap| gap.start.max(slots.start) < gap.end.min(slots.end))
    }

    /// Adds some slots.
    pub fn insert(&mut self, mut slots: Range<Slot>) {
        if slots.is_empty() {
            return;
        }
        let Range { start, end } = slots;
        for touching in self.0.extract_if(.., |gap| gap.start <= end && start <= gap.end) {
            slots = slots.start.min(touching.start)..slots.end.max(touching.end);
        }
        self.0.insert(self.0.partition_point(|gap| gap.end < start), slots);
    }

    /// Takes out some slots, and gives those of them that it had.
    pub fn remove(&mut self, slots: &Range<Slot>) -> Vec<Range<Slot>> {
        let common = self.0.iter().map(|gap| gap.start.max(slots.start)..gap.end.min(slots.end));
        let removed = Vec::from_iter(common.filter(|range| !range.is_empty()));
        if !removed.is_empty() {
            let around = |gap: &Range<Slot>| [gap.start..gap.end.min(slots.start), gap.start.max(slots.end)..gap.end];
            self.0 = self.0.iter().flat_map(around).filter(|range| !range.is_empty()).collect();
        }
        removed
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use qm_primitives::Digest;

    use super::*;

    #[test]
    fn gaps_are_the_set_of_slots_that_they_stand_for() {
        let (mut gaps, mut set) = (Gaps::default(), BTreeSet::new());
        for step in 0..2000 {
            let [start, length, action, ..] = Digest::of("step", &step).0;
            let slots = u64::from(start % 50)..u64::from(start % 50 + length % 8);
            let range = Slot(slots.start)..Slot(slots.end);
            if action % 2 == 0 {
                gaps.insert(range);
                set.extend(slots);
            } else {
                let removed = gaps.remove(&range).into_iter().flat_map(|range| range.start.0..range.end.0);
                assert!(removed.eq(slots.filter(|slot| set.remove(slot))));
            }
            assert!((0..60).all(|slot| gaps.contains(Slot(slot)) == set.contains(&slot)));
            assert!(gaps.count() == set.len() as u64 && gaps.ranges().is_sorted_by(|a, b| a.end < b.start));
        }
    }
}
