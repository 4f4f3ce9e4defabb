//! How large a leg's next slice is, and when it is due.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use qm_account::line::draw;
use qm_market::Lots;
use qm_primitives::Time;
use serde::{Deserialize, Serialize};

/// A slice and its verdict take at most about so many slots.
pub const VERDICT_SLOTS: u64 = 3;
/// This allows for every other slice to miss.
pub const TRIES_FOR_A_SLICE: u64 = 2;
/// A leg is spread over this many slices, unless its largest or smallest slice, or its time, says otherwise.
const USUAL_SLICES: u32 = 10;
/// All of it is due by this part of its time, and the rest is for catching up.
const DUE_BY_PERCENT: u64 = 80;
/// A larger band is tried again after 1, 2, 4 and at most 8 fills.
const MOST_MISSES: u8 = 4;

/// Finds the largest band that makers quote.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Reach {
    /// The largest that the next slice may be.
    pub slice: u32,
    /// Since a slice that had grown last filled.
    #[serde(default)]
    misses: u8,
    /// Since it last shrank or grew.
    #[serde(default)]
    fills: u32,
    #[serde(default)]
    has_grown: bool,
    /// The tops of the bands that have had no quote, and no fill since, nor has a smaller one.
    #[serde(default)]
    unquoted: BTreeSet<u32>,
}

impl Reach {
    pub fn new(largest: u32) -> Self {
        Self { slice: largest, misses: 0, fills: 0, has_grown: false, unquoted: BTreeSet::new() }
    }

    /// A slice of this size found no quote. Makers may quote only the smaller bands. After the smallest it is the price that
    /// is in the way.
    pub fn miss(&mut self, size: u32, bands: &[Lots], sizes: &RangeInclusive<u32>) {
        let mut unquoted = std::mem::take(&mut self.unquoted);
        unquoted.extend(bands.iter().map(|top| top.0).find(|&top| top >= size));
        *self = match bands.iter().map(|top| top.0).rfind(|top| *top < size && sizes.contains(top)) {
            Some(smaller) => Self { misses: MOST_MISSES.min(self.misses + 1), ..Self::new(smaller) },
            None => Self::new(*sizes.end()),
        };
        self.unquoted = unquoted;
    }

    /// One has filled.
    pub fn fill(&mut self, size: u32, bands: &[Lots], sizes: &RangeInclusive<u32>) {
        self.unquoted.retain(|&top| top < size);
        if std::mem::take(&mut self.has_grown) {
            self.misses = 0;
        }
        self.fills += 1;
        if self.fills >= 1 << self.misses.saturating_sub(1) {
            let larger = bands.iter().map(|top| top.0).find(|top| *top > self.slice && sizes.contains(top));
            (self.slice, self.fills, self.has_grown) = (larger.unwrap_or(*sizes.end()), 0, true);
        }
    }

    /// The size of a slice that is to trade the `due` lots of those `left`. If it can, it leaves no fewer than the `smallest`,
    /// and no rest that is too small for the makers.
    pub fn size(&self, due: u32, left: u32, smallest: u32) -> u32 {
        let size = due.max(smallest).min(self.slice).min(left);
        let smallest = self.unquoted.range(..size).next_back().map_or(smallest, |top| smallest.max(top + 1));
        match left - size {
            rest if rest == 0 || rest >= smallest => size,
            _ if left <= self.slice => left,
            _ if left >= 2 * smallest => left - smallest,
            _ => size,
        }
    }
}

/// Cuts a time into equal parts, and makes a share of a leg due at a random moment of each.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    from_us: u64,
    part_us: u64,
    parts: u32,
    /// How many shares are due.
    due: u32,
    /// When the next is.
    next_us: u64,
}

impl Spread {
    /// For a leg of this size, which has this time and so many of the slots in it.
    pub fn new(size: u32, sizes: &RangeInclusive<u32>, time: Range<Time>, slots: u64) -> Self {
        let usual =
            u64::from(USUAL_SLICES.min(size / sizes.start())).min(slots / (VERDICT_SLOTS * TRIES_FOR_A_SLICE)) as u32;
        let parts = size.div_ceil(*sizes.end()).max(usual);
        let part_us = (time.end.0.saturating_sub(time.start.0) * DUE_BY_PERCENT / 100 / u64::from(parts)).max(1);
        Self { from_us: time.start.0, part_us, parts, due: 0, next_us: time.start.0 + draw(0..part_us) }
    }

    /// The slices that it takes if each fills.
    pub fn slices(&self) -> u32 {
        self.parts
    }

    pub fn advance(&mut self, now: Time) {
        while self.due < self.parts && self.next_us <= now.0 {
            let past = ((now.0 - self.from_us) / self.part_us).min(self.parts.into()) as u32;
            self.due = past.max(self.due + 1);
            self.next_us = self.from_us + u64::from(self.due) * self.part_us + draw(0..self.part_us);
        }
    }

    /// How much of a leg of this size is due.
    pub fn due(&self, size: u32) -> u32 {
        (u64::from(size) * u64::from(self.due) / u64::from(self.parts)) as u32
    }
}
