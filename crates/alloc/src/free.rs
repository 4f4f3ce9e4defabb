//! An arena's free pages, with an index by length.
//!
//! A node's stock leaves thousands of short gaps low in an arena, and a search by address would pass them all each time.

use std::collections::BTreeMap;
use std::ops::{Deref, Range};

use rangemap::RangeSet;

/// These trees' own blocks are small, so they never come from an arena.
pub(crate) struct Free {
    all: RangeSet<usize>,
    /// By the logarithm of its length, each stretch's start and end.
    by_length: [BTreeMap<usize, usize>; usize::BITS as usize],
}

impl Default for Free {
    fn default() -> Self {
        Self { all: RangeSet::new(), by_length: [const { BTreeMap::new() }; _] }
    }
}

impl Deref for Free {
    type Target = RangeSet<usize>;

    fn deref(&self) -> &RangeSet<usize> {
        &self.all
    }
}

impl Free {
    /// The start of the lowest stretch that has room for `bytes`, which is not zero.
    pub fn lowest(&self, bytes: usize) -> Option<usize> {
        let (near, longer) = self.by_length[bytes.ilog2() as usize..].split_first()?;
        let sure = longer.iter().filter_map(|stretches| stretches.keys().next().copied()).min();
        let lower = near.range(..sure.unwrap_or(usize::MAX)).find(|&(start, end)| end - start >= bytes);
        lower.map(|(&start, _)| start).or(sure)
    }

    /// Takes in some pages that are not free.
    pub fn insert(&mut self, pages: Range<usize>) {
        self.change(pages, RangeSet::insert);
    }

    /// Gives up some pages of one stretch.
    pub fn remove(&mut self, pages: Range<usize>) {
        self.change(pages, RangeSet::remove);
    }

    fn change(&mut self, pages: Range<usize>, change: fn(&mut RangeSet<usize>, Range<usize>)) {
        let touched = pages.start.saturating_sub(1)..pages.end + 1;
        for stretch in self.all.overlapping(&touched) {
            self.by_length[stretch.len().ilog2() as usize].remove(&stretch.start);
        }
        change(&mut self.all, pages);
        for stretch in self.all.overlapping(&touched) {
            self.by_length[stretch.len().ilog2() as usize].insert(stretch.start, stretch.end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_index_finds_what_a_search_by_address_does() {
        let (mut free, mut taken) = (Free::default(), Vec::<Range<usize>>::new());
        free.insert(1..20_000);
        let mut number = 1u64;
        for _ in 0..20_000 {
            number = number.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let (len, choice) = (1 + ((number >> 56) as usize >> (number >> 53 & 7)), (number >> 33) as usize);
            let start = free.lowest(len);
            assert_eq!(start, free.iter().find(|stretch| stretch.len() >= len).map(|stretch| stretch.start));
            match start {
                Some(start) if choice % 9 < 5 => {
                    free.remove(start..start + len);
                    taken.push(start..start + len);
                }
                _ if taken.is_empty() => {}
                _ => free.insert(taken.swap_remove(choice % taken.len())),
            }
        }
    }
}
