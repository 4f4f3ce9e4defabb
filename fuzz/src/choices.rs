//! The fuzzer's bytes, as a list of decisions.

use std::collections::BTreeMap;

use qm_primitives::Digest;

/// Each decision takes two bytes. After the last, all are zero.
pub struct Choices<'a>(&'a [u8]);

impl<'a> Choices<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn seeds(longest: usize) -> impl Iterator<Item = Vec<u8>> {
        let stream = |seed: usize| (0u64..).flat_map(move |nth| Digest::of("fuzz seed", &(seed as u64, nth)).0);
        (1..=32).map(move |seed| stream(seed).take(longest * seed / 32).collect())
    }

    /// The bytes that no decision has taken.
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    pub fn are_left(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn below(&mut self, bound: usize) -> usize {
        let (two, rest) = self.0.split_first_chunk().unwrap_or((&[0, 0], &[]));
        self.0 = rest;
        usize::from(u16::from_le_bytes(*two)) % bound.max(1)
    }

    pub fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == count - 1
    }

    pub fn among<'b, T>(&mut self, all: &'b [T]) -> &'b T {
        &all[self.below(all.len())]
    }
}

/// Things by kind, so that a rare kind is picked as often as a common one.
pub struct Shelf<T>(Vec<Vec<T>>);

impl<T> Shelf<T> {
    pub fn new<K: Ord>(things: impl IntoIterator<Item = (K, T)>) -> Self {
        let mut kinds = BTreeMap::<K, Vec<T>>::new();
        things.into_iter().for_each(|(kind, thing)| kinds.entry(kind).or_default().push(thing));
        Self(kinds.into_values().collect())
    }

    pub fn pick(&self, choices: &mut Choices) -> &T {
        let kind = choices.among(&self.0);
        choices.among(kind)
    }

    /// The first of each kind.
    pub fn samples(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|kind| &kind[0])
    }
}
