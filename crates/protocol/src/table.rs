//! One slot's packets, and the Merkle tree over them.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::TraderId;
use qm_primitives::{Digest, MODULUS, Pages, Paging, merkle};

use crate::PacketWords;

/// Traders who share a leaf. Packets are masked, so it costs nothing to show a trader its neighbours'.
pub const TRADERS_PER_LEAF: usize = 16;

/// A packet's words in little-endian order, or [`ABSENT`].
type Entry = [u8; size_of::<PacketWords>()];

const LEAF_BYTES: usize = TRADERS_PER_LEAF * size_of::<Entry>();

/// No packet looks like this, as its words are below the modulus.
const ABSENT: Entry = [0xff; _];

/// At most one packet for each trader. Its size depends only on the venue's capacity.
#[derive(Clone)]
pub struct PacketTable {
    /// A whole number of leaves.
    entries: Vec<Entry>,
    pages: OnceLock<Arc<Pages>>,
}

impl PacketTable {
    /// An empty table for a venue with room for this many traders.
    pub fn new(traders: usize) -> Self {
        Self { entries: vec![ABSENT; traders.max(1).next_multiple_of(TRADERS_PER_LEAF)], pages: OnceLock::new() }
    }

    /// Whether this is a table for a venue with room for this many traders.
    pub fn is_for(&self, traders: usize) -> bool {
        self.entries.len() == traders.max(1).next_multiple_of(TRADERS_PER_LEAF)
            && self.entries[traders..].iter().all(|entry| *entry == ABSENT)
    }

    /// A trader's packet.
    pub fn get(&self, trader: TraderId) -> Option<PacketWords> {
        self.entries.get(trader.0 as usize).and_then(read)
    }

    /// Keeps a trader's first packet, and says whether this was it. A word that is too large makes no packet.
    pub fn insert(&mut self, trader: TraderId, words: PacketWords) -> bool {
        self.get(trader).is_none() && self.set(trader, Some(words))
    }

    /// Replaces or removes a trader's packet. False, and no change, if the trader or a word is out of range.
    pub fn set(&mut self, trader: TraderId, packet: Option<PacketWords>) -> bool {
        let in_field = packet.iter().flatten().all(|&word| word < MODULUS);
        let Some(entry) = self.entries.get_mut(trader.0 as usize).filter(|_| in_field) else { return false };
        *entry = write(packet);
        self.pages.take();
        true
    }

    /// The packets that are present, in order of trader.
    pub fn packets(&self) -> impl Iterator<Item = (TraderId, PacketWords)> {
        (0..).zip(&self.entries).filter_map(|(trader, entry)| Some((TraderId(trader), read(entry)?)))
    }

    /// How many packets are present.
    pub fn count(&self) -> usize {
        self.entries.iter().filter(|&entry| *entry != ABSENT).count()
    }

    /// The Merkle root. The tree is built once, and kept until the table changes.
    pub fn root(&self) -> Digest {
        self.pages().root()
    }

    /// The table under its tree, out of which each trader is shown its packet or its absence.
    pub fn pages(&self) -> Arc<Pages> {
        let build = || Pages::new(self.entries.as_flattened().to_vec(), LEAF_BYTES).into();
        self.pages.get_or_init(build).clone()
    }

    /// How [`PacketTable::pages`] is cut, at a venue with room for this many traders.
    pub fn paging(traders: usize) -> Paging {
        Paging { page_bytes: LEAF_BYTES, total_bytes: traders.max(1).div_ceil(TRADERS_PER_LEAF) * LEAF_BYTES }
    }

    /// Where a trader's entry is in the pages.
    pub fn stretch(trader: TraderId) -> Range<usize> {
        let start = trader.0 as usize * size_of::<Entry>();
        start..start + size_of::<Entry>()
    }

    /// The packet in a trader's stretch of the pages, if there is one.
    pub fn read(stretch: &[u8]) -> Option<PacketWords> {
        read(stretch.try_into().ok()?)
    }

    /// What must be changed in this table to get `other`, in order of trader.
    pub(crate) fn changes_to(&self, other: &Self) -> Vec<(TraderId, Option<PacketWords>)> {
        let pairs = (0..).zip(self.entries.iter().zip(&other.entries));
        pairs.filter(|(_, (old, new))| old != new).map(|(trader, (_, new))| (TraderId(trader), read(new))).collect()
    }

    /// The root that this table would have after `changes`, which are in order of trader. Only the leaves that they
    /// touch are hashed.
    pub(crate) fn root_after(&self, changes: &[(TraderId, Option<PacketWords>)]) -> Option<Digest> {
        let leaf_of = |trader: TraderId| trader.0 as usize / TRADERS_PER_LEAF;
        let changed = changes.chunk_by(|a, b| leaf_of(a.0) == leaf_of(b.0)).map(|run| {
            let index = leaf_of(run[0].0);
            let mut leaf = *self.leaves().get(index)?;
            for &(trader, packet) in run {
                leaf[trader.0 as usize % TRADERS_PER_LEAF] = write(packet);
            }
            Some((index, merkle::leaf(leaf.as_flattened())))
        });
        Some(self.pages().tree().root_after(changed.collect::<Option<_>>()?))
    }

    fn leaves(&self) -> &[[Entry; TRADERS_PER_LEAF]] {
        self.entries.as_chunks().0
    }
}

fn read(entry: &Entry) -> Option<PacketWords> {
    (*entry != ABSENT).then(|| std::array::from_fn(|i| u32::from_le_bytes(entry.as_chunks().0[i])))
}

fn write(packet: Option<PacketWords>) -> Entry {
    let mut entry = ABSENT;
    for (bytes, word) in entry.as_chunks_mut().0.iter_mut().zip(packet.iter().flatten()) {
        *bytes = word.to_le_bytes();
    }
    entry
}

impl PartialEq for PacketTable {
    fn eq(&self, other: &Self) -> bool {
        self.entries == other.entries
    }
}

impl Eq for PacketTable {}

impl fmt::Debug for PacketTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{} packets]", self.count())
    }
}

impl BorshSerialize for PacketTable {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.entries.as_flattened().serialize(writer)
    }
}

impl BorshDeserialize for PacketTable {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        if bytes.is_empty() || bytes.len() % LEAF_BYTES != 0 {
            return Err(io::Error::other("a packet table is not a whole number of leaves"));
        }
        let entries = bytes.as_chunks().0;
        if entries.iter().filter_map(read).flatten().any(|word| word >= MODULUS) {
            return Err(io::Error::other("a packet's word is not below the modulus"));
        }
        Ok(Self { entries: entries.to_vec(), pages: OnceLock::new() })
    }
}

#[cfg(test)]
mod tests {
    use qm_primitives::encode;

    use super::*;

    #[test]
    fn an_opening_shows_a_packet_or_its_absence_under_its_own_root_only() {
        let mut table = PacketTable::new(40);
        let empty = table.root();
        assert!(table.insert(TraderId(17), [1, 2, 3]));
        let mut opening = Vec::new();
        table.pages().open(&PacketTable::stretch(TraderId(17)), &mut opening);
        let shown = |root: Digest, trader| {
            let (stretch, mut entry) = (PacketTable::stretch(TraderId(trader)), ABSENT);
            PacketTable::paging(40).check(&root, &stretch, &opening, &mut entry).then(|| PacketTable::read(&entry))
        };
        assert_eq!(shown(table.root(), 17), Some(Some([1, 2, 3])));
        assert_eq!(shown(table.root(), 18), Some(None));
        assert_eq!(shown(table.root(), 1), None);
        assert_eq!(shown(empty, 17), None);
    }

    #[test]
    fn only_a_traders_first_well_formed_packet_is_kept() {
        let mut table = PacketTable::new(16);
        assert!(!table.insert(TraderId(16), [0; 3]));
        assert!(!table.insert(TraderId(0), [0, MODULUS, 0]));
        assert!(table.insert(TraderId(0), [4; 3]));
        assert!(!table.insert(TraderId(0), [5; 3]));
        assert_eq!(table.packets().collect::<Vec<_>>(), [(TraderId(0), [4; 3])]);
    }

    #[test]
    fn a_malformed_table_does_not_decode() {
        let mut bytes = encode(&PacketTable::new(16));
        assert!(borsh::from_slice::<PacketTable>(&bytes).is_ok());
        bytes[4] = 0;
        assert!(borsh::from_slice::<PacketTable>(&bytes).is_err());
        assert!(borsh::from_slice::<PacketTable>(&encode(&vec![0u8; 12])).is_err());
    }
}
