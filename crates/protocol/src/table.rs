//! One slot's packets, and the Merkle tree over them.
//!
//! A table is rows of three words: three for each trader, and then a run of them for each maker. Each packet's last row
//! is no part of the circuit's input. Corrupt nodes can sign for only some rows of a packet, and that is no packet.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, MakerId, TraderId};
use qm_primitives::{Digest, Pages, Paging, merkle};

use crate::{PacketWords, TRADER_ROWS, TraderRows, is_packet, is_row};

/// Rows that share a leaf. Packets are masked, so it costs nothing to show a party its neighbours'.
const ROWS_PER_LEAF: usize = 16;

/// A row's words in little-endian order, or [`ABSENT`].
type Entry = [u8; size_of::<PacketWords>()];

const LEAF_BYTES: usize = ROWS_PER_LEAF * size_of::<Entry>();

/// No row of a packet looks like this.
const ABSENT: Entry = [0xff; _];

/// Whose each row of a table is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableLayout {
    /// The traders that there is room for.
    pub traders: u32,
    /// The makers that there is room for.
    pub makers: u16,
    /// The rows that each of those has, with its last.
    pub maker_rows: u16,
}

/// A place in a table. A trader stands for its first row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Row(pub u32);

impl From<TraderId> for Row {
    fn from(trader: TraderId) -> Self {
        Self(trader.0.saturating_mul(TRADER_ROWS as u32))
    }
}

impl TableLayout {
    /// How many rows are somebody's.
    pub fn rows(self) -> usize {
        self.traders_rows() + usize::from(self.makers) * usize::from(self.maker_rows)
    }

    /// How many accounts there is room for.
    pub fn accounts(self) -> usize {
        self.traders as usize + usize::from(self.makers)
    }

    /// An account's place among those, with the traders first, if there is room for it.
    pub fn place_of(self, account: Account) -> Option<usize> {
        match account {
            Account::Trader(TraderId(id)) => (id < self.traders).then_some(id as usize),
            Account::Maker(MakerId(id)) => (id < self.makers).then_some(self.traders as usize + usize::from(id)),
        }
    }

    /// Whose a place is.
    pub fn account_at(self, place: usize) -> Account {
        match place.checked_sub(self.traders as usize) {
            None => Account::Trader(TraderId(place as u32)),
            Some(id) => Account::Maker(MakerId(id as u16)),
        }
    }

    fn traders_rows(self) -> usize {
        TRADER_ROWS * self.traders as usize
    }

    /// Where an account's packet is in a table's pages, if there is room for that account.
    pub fn stretch(self, account: Account) -> Option<Range<usize>> {
        self.rows_of(account).map(|rows| rows.start * size_of::<Entry>()..rows.end * size_of::<Entry>())
    }

    /// How a table's [pages](PacketTable::pages) are cut.
    pub fn paging(self) -> Paging {
        Paging { page_bytes: LEAF_BYTES, total_bytes: self.entries() * size_of::<Entry>() }
    }

    /// Whether there is such a row, and it can hold this.
    pub(crate) fn fits(self, row: Row, words: Option<PacketWords>) -> bool {
        let holds = |rows: Range<usize>, words| is_row(words, row.0 as usize - rows.start, rows.len());
        self.packet_at(row).is_some_and(|rows| words.is_none_or(|words| holds(rows, words)))
    }

    /// All the rows of the account that has this one.
    pub(crate) fn packet_at(self, row: Row) -> Option<Range<usize>> {
        let row = Some(row.0 as usize).filter(|&row| row < self.rows())?;
        let (first, len) = match row.checked_sub(self.traders_rows()) {
            None => (row - row % TRADER_ROWS, TRADER_ROWS),
            Some(nth) => (row - nth % usize::from(self.maker_rows), self.maker_rows.into()),
        };
        Some(first..first + len)
    }

    /// An account's rows, if there is room for it.
    pub fn rows_of(self, account: Account) -> Option<Range<usize>> {
        let (has_room, before, id, len) = match account {
            Account::Trader(TraderId(id)) => (id < self.traders, 0, id as usize, TRADER_ROWS),
            Account::Maker(MakerId(id)) => (id < self.makers, self.traders_rows(), id.into(), self.maker_rows.into()),
        };
        has_room.then_some(before + id * len..before + (id + 1) * len)
    }

    /// A whole number of leaves.
    fn entries(self) -> usize {
        self.rows().max(1).next_multiple_of(ROWS_PER_LEAF)
    }
}

/// At most one packet for each account. Its size depends only on the venue's capacity.
#[derive(Clone)]
pub struct PacketTable {
    layout: TableLayout,
    /// Those past the layout's rows are absent.
    entries: Vec<Entry>,
    pages: OnceLock<Arc<Pages>>,
}

impl PacketTable {
    /// An empty table.
    pub fn new(layout: TableLayout) -> Self {
        Self { layout, entries: vec![ABSENT; layout.entries()], pages: OnceLock::new() }
    }

    /// Whether this is a table of this layout.
    pub fn is_for(&self, layout: TableLayout) -> bool {
        self.layout == layout
    }

    /// Whose each of its rows is.
    pub fn layout(&self) -> TableLayout {
        self.layout
    }

    /// All of a trader's packet.
    pub fn trader_rows(&self, trader: TraderId) -> Option<TraderRows> {
        Self::read_trader(self.entries[self.layout.rows_of(Account::Trader(trader))?].as_flattened())
    }

    /// Its first row, which has its order or cover.
    pub fn get(&self, trader: TraderId) -> Option<PacketWords> {
        Some(ends(&self.entries[self.layout.rows_of(Account::Trader(trader))?])?[0])
    }

    /// What the circuit reads of a maker's.
    pub fn quotes(&self, maker: MakerId) -> Option<Vec<PacketWords>> {
        Self::read_quotes(self.entries[self.layout.rows_of(Account::Maker(maker))?].as_flattened())
    }

    /// Whether it holds a packet of the account's.
    pub fn has(&self, account: Account) -> bool {
        self.layout.rows_of(account).is_some_and(|rows| self.entries[rows.start] != ABSENT)
    }

    /// Keeps a trader's first packet, and says whether this was it. A word that is too large makes no packet.
    pub fn insert(&mut self, trader: TraderId, words: TraderRows) -> bool {
        self.insert_rows(Account::Trader(trader), &words)
    }

    /// The same for a maker, whose packet must have all its rows.
    pub fn insert_quotes(&mut self, maker: MakerId, words: &[PacketWords]) -> bool {
        self.insert_rows(Account::Maker(maker), words)
    }

    fn insert_rows(&mut self, account: Account, words: &[PacketWords]) -> bool {
        let Some(rows) = self.layout.rows_of(account) else { return false };
        let entries = &mut self.entries[rows];
        let is_kept = entries.len() == words.len() && entries.iter().all(|entry| *entry == ABSENT) && is_packet(words);
        if is_kept {
            entries.iter_mut().zip(words).for_each(|(entry, &words)| *entry = write(Some(words)));
            self.pages.take();
        }
        is_kept
    }

    /// One row, whoever's it is.
    pub fn row(&self, row: Row) -> Option<PacketWords> {
        self.entries.get(row.0 as usize).and_then(read)
    }

    /// Replaces or removes a row. False, and no change, if the row or a word is out of range.
    pub fn set(&mut self, row: impl Into<Row>, words: Option<PacketWords>) -> bool {
        let row = row.into();
        let is_sound = self.layout.fits(row, words);
        if is_sound {
            self.entries[row.0 as usize] = write(words);
            self.pages.take();
        }
        is_sound
    }

    /// The first rows of the traders' packets that are present, in order of trader.
    pub fn packets(&self) -> impl Iterator<Item = (TraderId, PacketWords)> {
        self.traders_ends().map(|(trader, [first, _])| (trader, first))
    }

    fn traders_ends(&self) -> impl Iterator<Item = (TraderId, [PacketWords; 2])> {
        let packets = (0..self.layout.traders).zip(self.entries.as_chunks::<TRADER_ROWS>().0);
        packets.filter_map(|(trader, rows)| Some((TraderId(trader), ends(rows)?)))
    }

    /// The first and the last row of every packet that is present.
    pub fn ends(&self) -> impl Iterator<Item = (Account, [PacketWords; 2])> {
        let makers = (0..self.layout.makers).map(|maker| Account::Maker(MakerId(maker)));
        let of_makers = makers.filter_map(|maker| Some((maker, ends(&self.entries[self.layout.rows_of(maker)?])?)));
        self.traders_ends().map(|(trader, rows)| (Account::Trader(trader), rows)).chain(of_makers)
    }

    /// How many traders' packets are present.
    pub fn count(&self) -> usize {
        self.packets().count()
    }

    /// The Merkle root. The tree is built once, and kept until the table changes.
    pub fn root(&self) -> Digest {
        self.pages().root()
    }

    /// The table under its tree, out of which each account is shown its packet or its absence.
    pub fn pages(&self) -> Arc<Pages> {
        let build = || Pages::new(self.entries.as_flattened().to_vec(), LEAF_BYTES).into();
        self.pages.get_or_init(build).clone()
    }

    /// The first and the last row of the packet in an account's stretch of the pages, if it is all there.
    pub fn read(stretch: &[u8]) -> Option<[PacketWords; 2]> {
        ends(stretch.as_chunks().0)
    }

    /// The packet in a trader's stretch, if it is all there.
    pub fn read_trader(stretch: &[u8]) -> Option<TraderRows> {
        let [first, second, last] = stretch.as_chunks().0 else { return None };
        Some([read(first)?, read(second)?, read(last)?])
    }

    /// What the circuit reads of the packet in a maker's stretch, if it is all there.
    pub fn read_quotes(stretch: &[u8]) -> Option<Vec<PacketWords>> {
        let (last, rows) = stretch.as_chunks().0.split_last()?;
        read(last).and_then(|_| rows.iter().map(read).collect())
    }

    /// Some of its rows, which must be in its layout.
    pub(crate) fn rows(&self, rows: Range<usize>) -> impl Iterator<Item = Option<PacketWords>> {
        self.entries[rows].iter().map(read)
    }

    /// What must be changed in this table to get `other`, in order of row.
    pub(crate) fn changes_to(&self, other: &Self) -> Vec<(Row, Option<PacketWords>)> {
        let pairs = (0..).zip(self.entries.iter().zip(&other.entries));
        pairs.filter(|(_, (old, new))| old != new).map(|(row, (_, new))| (Row(row), read(new))).collect()
    }

    /// The root that this table would have after `changes`, which are in order of row. Only the leaves that they
    /// touch are hashed.
    pub(crate) fn root_after(&self, changes: &[(Row, Option<PacketWords>)]) -> Option<Digest> {
        let leaf_of = |row: Row| row.0 as usize / ROWS_PER_LEAF;
        let changed = changes.chunk_by(|a, b| leaf_of(a.0) == leaf_of(b.0)).map(|run| {
            let index = leaf_of(run[0].0);
            let mut leaf = *self.leaves().get(index)?;
            for &(row, packet) in run {
                leaf[row.0 as usize % ROWS_PER_LEAF] = write(packet);
            }
            Some((index, merkle::leaf(leaf.as_flattened())))
        });
        Some(self.pages().tree().root_after(changed.collect::<Option<_>>()?))
    }

    fn leaves(&self) -> &[[Entry; ROWS_PER_LEAF]] {
        self.entries.as_chunks().0
    }
}

fn ends(rows: &[Entry]) -> Option<[PacketWords; 2]> {
    let [first, between @ .., last] = rows else { return None };
    (!between.contains(&ABSENT)).then_some([read(first)?, read(last)?])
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
        self.layout == other.layout && self.entries == other.entries
    }
}

impl Eq for PacketTable {}

impl fmt::Debug for PacketTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{} packets]", self.count())
    }
}

/// The bytes of a trader's rows that an encoding leaves out: the zeros after its reach.
const UNWRITTEN: Range<usize> = size_of::<Entry>() + size_of::<u32>()..2 * size_of::<Entry>();

impl BorshSerialize for PacketTable {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (traders, rest) = self.entries.split_at(self.layout.traders_rows());
        let mut bytes = Vec::with_capacity(size_of_val(&self.entries[..]));
        for rows in traders.as_flattened().as_chunks::<{ size_of::<TraderRows>() }>().0 {
            bytes.extend_from_slice(&rows[..UNWRITTEN.start]);
            bytes.extend_from_slice(&rows[UNWRITTEN.end..]);
        }
        bytes.extend_from_slice(rest.as_flattened());
        (self.layout, bytes).serialize(writer)
    }
}

impl BorshDeserialize for PacketTable {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (layout, written) = <(TableLayout, Vec<u8>)>::deserialize_reader(reader)?;
        let (traders, _) = written.as_chunks::<{ size_of::<TraderRows>() - (UNWRITTEN.end - UNWRITTEN.start) }>();
        let (traders, mut bytes) = (&traders[..traders.len().min(layout.traders as usize)], Vec::new());
        for (before, after) in traders.iter().map(|rows| rows.split_at(UNWRITTEN.start)) {
            let spare = if before.ends_with(&ABSENT[..size_of::<u32>()]) { ABSENT } else { [0; _] };
            [before, &spare[..UNWRITTEN.len()], after].iter().for_each(|part| bytes.extend_from_slice(part));
        }
        bytes.extend_from_slice(&written[size_of_val(traders)..]);
        let entries: &[Entry] = bytes.as_chunks().0;
        if bytes.len() != layout.paging().total_bytes || entries[layout.rows()..].iter().any(|entry| *entry != ABSENT) {
            return Err(io::Error::other("a packet table does not have the rows of its layout"));
        }
        if !(0..).zip(&entries[..layout.rows()]).all(|(row, entry)| layout.fits(Row(row), read(entry))) {
            return Err(io::Error::other("a packet's word is not below the modulus"));
        }
        Ok(Self { layout, entries: entries.to_vec(), pages: OnceLock::new() })
    }
}

#[cfg(test)]
mod tests {
    use qm_primitives::{MODULUS, encode};

    use super::*;

    const LAYOUT: TableLayout = TableLayout { traders: 40, makers: 2, maker_rows: 8 };

    #[test]
    fn an_opening_shows_a_packet_or_its_absence_under_its_own_root_only() {
        let mut table = PacketTable::new(LAYOUT);
        let empty = table.root();
        assert!(table.insert(TraderId(17), [[1, 2, 3], [0; 3], [4, 5, u32::MAX]]));
        let mut opening = Vec::new();
        let stretch_of = |trader| LAYOUT.stretch(Account::Trader(TraderId(trader))).unwrap();
        table.pages().open(&stretch_of(17), &mut opening);
        let shown = |root: Digest, trader| {
            let (stretch, mut entry) = (stretch_of(trader), [0; size_of::<TraderRows>()]);
            LAYOUT.paging().check(&root, &stretch, &opening, &mut entry).then(|| PacketTable::read(&entry))
        };
        assert_eq!(shown(table.root(), 17), Some(Some([[1, 2, 3], [4, 5, u32::MAX]])));
        assert_eq!(shown(table.root(), 18), Some(None));
        assert_eq!(shown(table.root(), 1), None);
        assert_eq!(shown(empty, 17), None);
    }

    #[test]
    fn only_a_traders_first_well_formed_packet_is_kept() {
        let mut table = PacketTable::new(LAYOUT);
        assert!(!table.insert(TraderId(40), [[0; 3]; 3]));
        assert!(!table.insert(TraderId(0), [[0, MODULUS, 0], [0; 3], [0; 3]]));
        assert!(!table.insert(TraderId(0), [[0; 3], [0; 3], [u32::MAX; 3]]));
        assert!(!table.insert(TraderId(0), [[4; 3]; 3]) && !table.insert(TraderId(0), [[MODULUS, 0, 0]; 3]));
        assert!(table.insert(TraderId(0), [[4; 3], [4, 0, 0], [4; 3]]));
        assert!(!table.insert(TraderId(0), [[5, 0, 0]; 3]));
        assert_eq!(table.packets().collect::<Vec<_>>(), [(TraderId(0), [4; 3])]);
    }

    #[test]
    fn only_a_makers_first_whole_packet_is_kept_and_it_counts_as_no_traders() {
        let mut table = PacketTable::new(LAYOUT);
        assert!(!table.insert_quotes(MakerId(2), &[[1; 3]; 8]));
        assert!(!table.insert_quotes(MakerId(0), &[[1; 3]; 7]) && !table.insert_quotes(MakerId(0), &[[1; 3]; 9]));
        assert!(!table.insert_quotes(MakerId(0), &[[MODULUS; 3]; 8]));
        assert!(table.insert_quotes(MakerId(0), &[[2; 3]; 8]) && !table.insert_quotes(MakerId(0), &[[3; 3]; 8]));
        assert_eq!([0, 1].map(|maker| table.quotes(MakerId(maker))), [Some(vec![[2; 3]; 7]), None]);
        assert_eq!((table.count(), table.packets().count(), table.get(TraderId(40))), (0, 0, None));
        assert!(table.set(Row(127), None));
        assert_eq!(table.quotes(MakerId(0)), None);
    }

    #[test]
    fn only_a_packets_first_row_can_be_idle_and_the_root_shows_it() {
        for words in [[0; 3], [MODULUS - 1; 3]] {
            let (idle, mut table, mut plain) =
                (crate::mark_idle(words), PacketTable::new(LAYOUT), PacketTable::new(LAYOUT));
            assert!(crate::is_idle(idle) && !crate::is_idle(words));
            assert!(
                table.insert(TraderId(39), [idle, [7, 0, 0], words])
                    && plain.insert(TraderId(39), [words, [7, 0, 0], words])
            );
            assert!(!table.insert_quotes(MakerId(0), &[idle; 8]) && !table.set(Row(121), Some(idle)));
            assert!(table.clone().set(Row(120), Some(idle)));
            assert_ne!(table.root(), plain.root());
            let read = borsh::from_slice::<PacketTable>(&encode(&table)).unwrap();
            assert!(read == table && read.get(TraderId(39)) == Some(idle));
        }
    }

    #[test]
    fn a_malformed_table_does_not_decode() {
        let mut bytes = encode(&PacketTable::new(LAYOUT));
        assert!(borsh::from_slice::<PacketTable>(&bytes).is_ok());
        bytes[12] = 0;
        assert!(borsh::from_slice::<PacketTable>(&bytes).is_err());
        assert!(borsh::from_slice::<PacketTable>(&encode(&(LAYOUT, vec![0u8; 12]))).is_err());
        assert!(borsh::from_slice::<PacketTable>(&encode(&(LAYOUT, vec![0u8; 144 * 12 - 40 * 8]))).is_err());
    }
}
