//! The versions of some state that the ledger's [word](super::word) may name.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A word has room only for a version's **tag**, of this many bits. No tag has all its bits alike.
///
/// Versions are counted, so a copy that is only behind never has a later version's tag. Each life first skips a drawn number of
/// them, so two that go on from one copy seldom come to the same.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Versions<const BITS: u32> {
    /// Oldest first.
    runs: Vec<Range<u64>>,
    #[serde(skip)]
    has_own_run: bool,
}

impl<const BITS: u32> PartialEq for Versions<BITS> {
    fn eq(&self, other: &Self) -> bool {
        self.runs == other.runs
    }
}

impl<const BITS: u32> Versions<BITS> {
    const TAGS: u64 = (1 << BITS) - 2;

    pub fn tag(version: u64) -> u32 {
        (1 + version % Self::TAGS) as u32
    }

    /// Zero, if there is none.
    pub fn latest(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.end - 1)
    }

    /// The latest that has this tag.
    pub fn find(&self, tag: u32) -> Option<u64> {
        self.runs.iter().rev().find_map(|run| {
            let back = (u64::from(Self::tag(run.end - 1)) + Self::TAGS - u64::from(tag)) % Self::TAGS;
            (back < run.end - run.start).then(|| run.end - 1 - back)
        })
    }

    /// Adds those of a copy, and says whether that had a later one. Call it before this life has made any.
    pub fn take_over(&mut self, other: &Self) -> bool {
        let is_new = other.latest() > 0 && self.runs.iter().all(|run| !run.contains(&other.latest()));
        if is_new {
            self.runs.extend(other.runs.iter().cloned());
            self.runs.sort_by_key(|run| run.end);
        }
        is_new
    }

    /// Makes a new one, and forgets those before one that the ledger is known to have had.
    pub fn advance(&mut self, sealed: u64) {
        let latest = self.latest();
        match self.runs.last_mut().filter(|_| self.has_own_run) {
            Some(run) => run.end += 1,
            None => {
                let first = latest + draw(1..Self::TAGS);
                self.runs.push(first..first + 1);
            }
        }
        self.has_own_run = true;
        self.runs.retain(|run| run.end > sealed);
        self.runs.iter_mut().for_each(|run| run.start = run.start.max(sealed));
    }
}

/// A secret random number, unless a test has seeded them.
pub fn draw(range: Range<u64>) -> u64 {
    #[cfg(feature = "testing")]
    if let Some(drawn) = crate::testing::draw_seeded(range.clone()) {
        return drawn;
    }
    rand::random_range(range)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_version_since_the_last_sealed_one_is_known_and_no_other_of_the_run() {
        let mut versions = Versions::<10>::default();
        versions.advance(0);
        let first = versions.latest();
        (0..900).for_each(|_| versions.advance(0));
        versions.advance(first + 100);
        for version in first..first + 1022 {
            let is_known = (first + 100..=first + 901).contains(&version);
            assert_eq!(versions.find(Versions::<10>::tag(version)), is_known.then_some(version));
        }
    }
}
