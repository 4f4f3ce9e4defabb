//! The seal, which fixes a slot's packets.
//!
//! A packet is in the slot if three of the sealed receipts list it, so at least one honest node has checked its tag.
//! If an account got two packets listed by three each, as when a standby runs beside it, the one with the lower hash
//! is in, with all its rows.
//!
//! A seal carries the slot's table once, and each receipt's table as its difference from that. So seven receipts that
//! differ by a few late packets cost little more to send, or to check, than one.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{Digest, NodeId, NodeSet, SMALL_CREW, Signed};

use crate::{FullReceipt, PacketTable, PacketWords, Receipt, Row, TableLayout};

/// Fixes a slot's packets.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    /// The slot.
    pub slot: Slot,
    /// The packets that are in it.
    pub packets: Arc<PacketTable>,
    /// In order of node.
    pub receipts: Vec<SealedReceipt>,
}

/// One node's part in a seal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedReceipt {
    /// What the node signed.
    pub receipt: Signed<Receipt>,
    /// Where its table differs from the slot's, in order of row.
    pub differences: Vec<(Row, Option<PacketWords>)>,
}

/// What is wrong with a seal, signatures aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SealError {
    #[error("its table is not of this venue's size")]
    Size,
    #[error("its receipts are not for its slot, one for each node, in order")]
    Receipts,
    #[error("the packets given for {0} are not those that it signed for")]
    Root(NodeId),
    #[error("its packets are not those that three receipts list")]
    Merge,
}

impl Seal {
    /// Seals `slot` with these receipts, for tables of this layout. Each must have passed
    /// [`FullReceipt::is_consistent`]. Of two by one node, the last is used.
    pub fn new<'a>(slot: Slot, layout: TableLayout, receipts: impl IntoIterator<Item = &'a FullReceipt>) -> Self {
        let by_node: BTreeMap<_, _> = receipts.into_iter().map(|full| (full.receipt.body.node, full)).collect();
        let packets = merge(layout, &by_node.values().copied().collect::<Vec<_>>());
        let sealed = |full: &FullReceipt| SealedReceipt {
            receipt: full.receipt.clone(),
            differences: if full.table == packets { Vec::new() } else { packets.changes_to(&full.table) },
        };
        Self { slot, receipts: by_node.into_values().map(sealed).collect(), packets }
    }

    /// The nodes whose receipts it has.
    pub fn nodes(&self) -> NodeSet {
        self.receipts.iter().map(|sealed| sealed.receipt.body.node).collect()
    }

    /// The table behind one node's receipt.
    pub fn table_of(&self, node: NodeId) -> Option<Arc<PacketTable>> {
        let sealed = self.receipts.iter().find(|sealed| sealed.receipt.body.node == node)?;
        let mut table = Arc::clone(&self.packets);
        for &(row, packet) in &sealed.differences {
            Arc::make_mut(&mut table).set(row, packet);
        }
        Some(table)
    }

    /// Checks all but the receipts' epochs and signatures, for tables of this layout.
    pub fn check(&self, layout: TableLayout) -> Result<(), SealError> {
        if !self.packets.is_for(layout) {
            return Err(SealError::Size);
        }
        let bodies = self.receipts.iter().map(|sealed| &sealed.receipt.body);
        if bodies.clone().any(|body| body.slot != self.slot) || !bodies.is_sorted_by(|a, b| a.node < b.node) {
            return Err(SealError::Receipts);
        }
        for SealedReceipt { receipt, differences } in &self.receipts {
            let in_range = |&(row, packet): &(Row, Option<PacketWords>)| layout.fits(row, packet);
            let well_formed = differences.is_sorted_by(|a, b| a.0 < b.0) && differences.iter().all(in_range);
            if !well_formed || self.packets.root_after(differences) != Some(receipt.body.root) {
                return Err(SealError::Root(receipt.body.node));
            }
        }
        if self.is_merged() { Ok(()) } else { Err(SealError::Merge) }
    }

    /// Where no receipt differs, all list what the slot holds. So only the differences need be looked at.
    fn is_merged(&self) -> bool {
        if self.receipts.len() < SMALL_CREW {
            return *self.packets == PacketTable::new(self.packets.layout());
        }
        let mut rests: Vec<_> = self.receipts.iter().map(|sealed| sealed.differences.iter().peekable()).collect();
        let mut listed = Vec::new();
        while let Some(row) = rests.iter_mut().filter_map(|rest| Some(rest.peek()?.0)).min() {
            let Some(rows) = self.packets.layout().packet_at(row) else { return false };
            listed.clear();
            for rest in &mut rests {
                let own = rows.clone().zip(self.packets.rows(rows.clone()));
                listed.extend(own.map(|(row, held)| rest.next_if(|it| it.0.0 as usize == row).map_or(held, |it| it.1)));
            }
            if !winner(&listed, rows.len()).eq(self.packets.rows(rows)) {
                return false;
            }
        }
        true
    }
}

/// Starts from the commonest table, which in a healthy slot is the answer, tree and all.
fn merge(layout: TableLayout, receipts: &[&FullReceipt]) -> Arc<PacketTable> {
    let copies =
        |full: &FullReceipt| receipts.iter().filter(|it| it.receipt.body.root == full.receipt.body.root).count();
    let Some(base) = receipts.iter().max_by_key(|full| copies(full)).filter(|_| receipts.len() >= SMALL_CREW) else {
        return Arc::new(PacketTable::new(layout));
    };
    let others = receipts.iter().filter(|full| full.receipt.body.root != base.receipt.body.root);
    let changed = others.flat_map(|full| base.table.changes_to(&full.table));
    let disputed: BTreeMap<_, _> = changed.filter_map(|it| layout.packet_at(it.0)).map(|it| (it.start, it)).collect();
    let mut merged = Arc::clone(&base.table);
    for rows in disputed.into_values() {
        let listed = Vec::from_iter(receipts.iter().flat_map(|full| full.table.rows(rows.clone())));
        for (words, row) in winner(&listed, rows.len()).zip((rows.start as u32..).map(Row)) {
            if words != merged.row(row) {
                Arc::make_mut(&mut merged).set(row, words);
            }
        }
    }
    merged
}

/// What the slot holds in one account's `rows`, given what each receipt in turn lists in them.
fn winner(listed: &[Option<PacketWords>], rows: usize) -> impl Iterator<Item = Option<PacketWords>> {
    let packets = listed.chunks(rows).filter(|packet| packet.iter().any(Option::is_some));
    let enough = packets.clone().filter(|&packet| packets.clone().filter(|&it| it == packet).count() >= SMALL_CREW);
    let hash = |packet: &[Option<PacketWords>]| Digest::of("quillmark packet", packet);
    let best = enough.reduce(|best, packet| if packet != best && hash(packet) < hash(best) { packet } else { best });
    (0..rows).map(move |nth| best?[nth])
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use qm_market::TraderId;
    use qm_primitives::{SigningKey, encode};

    use super::*;
    use crate::Epoch;

    const TRADERS: usize = 40;

    fn layout(traders: usize) -> TableLayout {
        TableLayout { traders: traders as u32, ..TableLayout::default() }
    }

    fn put(table: &mut PacketTable, trader: u32, word: Option<u32>) {
        (0..3).for_each(|nth| {
            assert!(table.set(Row(3 * trader + nth), word.map(|word| if nth == 1 { [word, 0, 0] } else { [word; 3] })))
        });
    }

    fn receipts(tables: &[Vec<Option<u32>>]) -> Vec<FullReceipt> {
        let key = SigningKey::from_seed(&[0; 32]);
        let sign = |(node, packets): (NodeId, &Vec<Option<u32>>)| {
            let mut table = PacketTable::new(layout(packets.len()));
            for (trader, packet) in (0..).zip(packets) {
                put(&mut table, trader, *packet);
            }
            FullReceipt::sign(&Digest::default(), &key, Epoch(0), Slot(4), node, Arc::new(table))
        };
        NodeId::all().zip(tables).map(sign).collect()
    }

    proptest! {
        #[test]
        fn the_only_table_that_passes_has_the_packets_that_three_receipts_list(
            tables in prop::collection::vec(prop::collection::vec(prop::option::weighted(0.8, 0..2u32), TRADERS), 0..=7),
            victim in 0..TRADERS as u32,
            swapped in prop::option::of(0..3u32),
        ) {
            let receipts = receipts(&tables);
            let seal = Seal::new(Slot(4), layout(TRADERS), &receipts);
            prop_assert_eq!(seal.check(layout(TRADERS)), Ok(()));
            for trader in 0..TRADERS {
                let listed = |word: &u32| tables.iter().filter(|table| table[trader] == Some(*word)).count() >= 3;
                let expected = (0..2).filter(listed).map(|word| [word; 3]).min_by_key(|it| Digest::of("quillmark packet", &[*it, [it[0], 0, 0], *it].map(Some)[..]));
                prop_assert_eq!(seal.packets.get(TraderId(trader as u32)), expected);
            }

            let mut packets = PacketTable::clone(&seal.packets);
            put(&mut packets, victim, swapped);
            prop_assume!(packets != *seal.packets);
            let mut forged = Seal { packets: Arc::new(packets), ..seal.clone() };
            prop_assert!(forged.check(layout(TRADERS)).is_err());
            for (sealed, full) in forged.receipts.iter_mut().zip(&receipts) {
                prop_assert_eq!(seal.table_of(full.receipt.body.node), Some(full.table.clone()));
                sealed.differences = forged.packets.changes_to(&full.table);
            }
            prop_assert_eq!(forged.check(layout(TRADERS)), Err(SealError::Merge));
        }
    }

    #[test]
    fn of_two_packets_that_three_receipts_list_each_one_is_in_whole() {
        let (layout, key) = (TableLayout { traders: 1, makers: 1, maker_rows: 8 }, SigningKey::from_seed(&[0; 32]));
        let mut winners = std::collections::BTreeSet::new();
        for draw in 0..32 {
            let receipt = |node: NodeId| {
                let (mut table, row) = (PacketTable::new(layout), |nth| [draw, nth, node.index() as u32 % 2]);
                assert!(table.insert(TraderId(0), [row(8), [row(9)[2], 0, 0], row(10)]));
                assert!(table.insert_quotes(qm_market::MakerId(0), &Vec::from_iter((0..8).map(row))));
                FullReceipt::sign(&Digest::default(), &key, Epoch(0), Slot(4), node, Arc::new(table))
            };
            let receipts = Vec::from_iter(NodeId::all().map(receipt));
            let seal = Seal::new(Slot(4), layout, &receipts);
            assert_eq!(seal.check(layout), Ok(()));
            let sender = |row| seal.packets.row(Row(row)).unwrap()[if row == 1 { 0 } else { 2 }];
            assert!((0..11).all(|row| sender(row) == sender(if row < 3 { 0 } else { 3 })));
            winners.insert([sender(0), sender(3)]);

            for row in (0..11).map(Row) {
                let mut spliced = seal.clone();
                Arc::make_mut(&mut spliced.packets).set(row, receipts[1 - sender(row.0) as usize].table.row(row));
                for (sealed, full) in spliced.receipts.iter_mut().zip(&receipts) {
                    sealed.differences = spliced.packets.changes_to(&full.table);
                }
                assert_eq!(spliced.check(layout), Err(SealError::Merge));
            }
        }
        assert_eq!(winners.len(), 4);
    }

    #[test]
    fn a_seal_with_too_few_receipts_holds_no_makers_packet() {
        let layout = TableLayout { traders: 1, makers: 1, maker_rows: 8 };
        let mut seal = Seal::new(Slot(4), layout, []);
        assert_eq!(seal.check(layout), Ok(()));
        Arc::make_mut(&mut seal.packets).insert_quotes(qm_market::MakerId(0), &[[1; 3]; 8]);
        assert_eq!(seal.check(layout), Err(SealError::Merge));
    }

    #[test]
    fn a_receipt_cannot_be_counted_twice() {
        let mut seal = Seal::new(Slot(4), layout(1), &receipts(&vec![vec![Some(1)]; 3]));
        seal.receipts[1] = seal.receipts[0].clone();
        assert_eq!(seal.check(layout(1)), Err(SealError::Receipts));
    }

    #[test]
    fn tables_that_differ_slightly_cost_little_more_than_one() {
        let tables: Vec<_> = (0..7).map(|node| (0..4000).map(|i| (i != node).then_some(i)).collect()).collect();
        let seal = Seal::new(Slot(4), layout(4000), &receipts(&tables));
        assert!(encode(&seal).len() < encode(&seal.packets).len() + 1000);
    }
}
