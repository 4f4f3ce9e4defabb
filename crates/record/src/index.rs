//! Finding segments and snapshots by their names alone, so that there is no index to keep in step with them.
//!
//! Names sort by height, and so by slot. They are grouped into **shards** of under an hour of blocks each, so a search
//! of years of history lists about fifteen shards.

use std::io;

use qm_market::Slot;

use crate::store::Store;

const SHARD_BLOCKS: u64 = 1 << 16;

/// What the name of a segment or a snapshot says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// The height of its first block.
    pub first: u64,
    /// The height of its last block. A snapshot has only one.
    pub last: u64,
    /// The next slot to be sealed: before a segment, or at a snapshot.
    pub slot: Slot,
}

impl Entry {
    /// Reads the last part of such a name.
    pub fn parse(name: &str) -> Option<Self> {
        let numbers: Vec<u64> = name.split('-').map(|number| number.parse().ok()).collect::<Option<_>>()?;
        let [first, last, slot] = numbers.try_into().ok()?;
        Some(Self { first, last, slot: Slot(slot) })
    }
}

/// The objects of one kind.
#[derive(Clone, Debug)]
pub(crate) struct Index {
    pub store: Store,
    pub folder: &'static str,
}

impl Index {
    pub fn name(&self, Entry { first, last, slot }: Entry) -> String {
        format!("{}/{:08}/{first:012}-{last:012}-{:012}", self.folder, first / SHARD_BLOCKS, slot.0)
    }

    /// The last entry that passes `test`. All before it must pass too.
    pub fn last_where(&self, test: impl Fn(&Entry) -> bool) -> io::Result<Option<Entry>> {
        let (mut shards, mut found) = (self.shards()?, None);
        while !shards.is_empty() {
            let middle = shards.len() / 2;
            let entries = self.entries(shards[middle])?;
            let passing = entries.partition_point(&test);
            found = entries[..passing].last().copied().or(found);
            match passing {
                _ if entries.is_empty() => drop(shards.remove(middle)),
                0 => shards.truncate(middle),
                _ if passing == entries.len() => drop(shards.drain(..=middle)),
                _ => break,
            }
        }
        Ok(found)
    }

    /// The entries that reach `height` or lie beyond it, in order. Shards are listed as they are reached.
    pub fn reaching(&self, height: u64) -> io::Result<impl Iterator<Item = io::Result<Entry>> + use<>> {
        // A segment is filed under its first block, and is shorter than a shard.
        let first_shard = (height / SHARD_BLOCKS).saturating_sub(1);
        let (index, shards) = (self.clone(), self.shards()?.into_iter().filter(move |&shard| shard >= first_shard));
        Ok(shards.flat_map(move |shard| match index.entries(shard) {
            Ok(entries) => entries.into_iter().filter(|entry| entry.last >= height).map(Ok).collect(),
            Err(error) => vec![Err(error)],
        }))
    }

    fn shards(&self) -> io::Result<Vec<u64>> {
        self.store.numbers(self.folder)
    }

    fn entries(&self, shard: u64) -> io::Result<Vec<Entry>> {
        Ok(self.store.list(&format!("{}/{shard:08}", self.folder))?.iter().filter_map(|it| Entry::parse(it)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_height_and_slot_is_found_across_shards_and_holes() {
        let index = Index { store: Store::in_memory(), folder: "blocks" };
        let entry = |nth: u64| Entry { first: 1 + 20_000 * nth, last: 20_000 * (nth + 1), slot: Slot(900 * nth) };
        let entries = Vec::from_iter((1..12).chain(25..40).map(entry));
        entries.iter().for_each(|&entry| index.store.put(&index.name(entry), Vec::new()).unwrap());
        for slot in (0..37_000).step_by(450).map(Slot) {
            let expected = entries.iter().rfind(|entry| entry.slot <= slot).copied();
            assert_eq!(index.last_where(|entry| entry.slot <= slot).unwrap(), expected);
        }
        for height in (0..820_000).step_by(5_000) {
            let expected = Vec::from_iter(entries.iter().filter(|entry| entry.last >= height).copied());
            assert_eq!(Vec::from_iter(index.reaching(height).unwrap().map(Result::unwrap)), expected);
        }
    }
}
