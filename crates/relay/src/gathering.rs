//! One slot, from its first receipt to its nonces: what nodes and the ledger say, and what is published of it.
//!
//! | when | published |
//! | --- | --- |
//! | three receipts have one root | those receipts, and each account's path |
//! | the seal is final | nothing, if it bears those out. Otherwise the other receipts, paths in the sealed table, and paths in a node's own table to the traders that still lack three receipts |
//! | three nodes vote for one set of outcomes | each party's path, which is cut while consensus is still at work |
//! | the verdict is late, or a refusal | the seal's certificate |
//! | the verdict is final | the certificate, which waits a moment for the nonces |
//! | three nodes have released | the nonces |
//!
//! In a healthy slot that is the same number of messages and bytes whichever nodes come first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qm_market::{Slot, TraderId};
use qm_mpc::{Collector, PairKeys, Purpose, Reveal};
use qm_primitives::{Digest, NodeId, SMALL_CREW, Signed, Words};
use qm_protocol::{FullReceipt, PacketTable, Receipt, Seal, Subject, TableLayout, ToClient, outcome_pages};

use crate::archive::Item;

/// Paths are sent ahead for no more of a slot's attempts than this.
const MAX_EARLY_OUTCOMES: usize = 3;

#[derive(Default)]
pub(crate) struct Gathering {
    /// Each node's first receipt, whose signature has been checked.
    receipts: BTreeMap<NodeId, Signed<Receipt>>,
    /// The receipts that have been published.
    told: BTreeSet<NodeId>,
    /// The roots of the tables in which every trader has been sent its path.
    tables: BTreeSet<Digest>,
    sealed: bool,
    /// The root of the outcomes that each node last voted for.
    votes: BTreeMap<NodeId, Digest>,
    /// The roots of the outcomes that have been published.
    outcomes: BTreeSet<Digest>,
    nonces: Nonces,
}

enum Nonces {
    /// Nodes may see the verdict before the relay does.
    Early(BTreeMap<NodeId, Reveal>),
    Collecting(Box<Collector>),
    Done,
}

impl Default for Nonces {
    fn default() -> Self {
        Self::Early(BTreeMap::new())
    }
}

impl Gathering {
    pub fn has(&self, receipt: &Signed<Receipt>) -> bool {
        self.receipts.get(&receipt.body.node).is_some_and(|held| held.body == receipt.body)
    }

    /// Keeps a receipt whose signature has been checked. Returns an earlier one of that node's that it conflicts with.
    pub fn note(&mut self, receipt: &Signed<Receipt>) -> Option<Signed<Receipt>> {
        let held = self.receipts.entry(receipt.body.node).or_insert_with(|| receipt.clone());
        (held.body != receipt.body).then(|| held.clone())
    }

    /// Publishes the first three receipts that agree, if `full`, which has been noted, is one of them.
    pub fn receipt(&mut self, full: &FullReceipt, layout: TableLayout) -> Vec<Item> {
        let Receipt { slot, root, .. } = full.receipt.body;
        let agreeing = Vec::from_iter(self.receipts.values().filter(|it| it.body.root == root).cloned());
        if self.sealed || !self.tables.is_empty() || agreeing.len() < SMALL_CREW || !full.is_consistent(layout) {
            return Vec::new();
        }
        self.told.extend(agreeing.iter().map(|receipt| receipt.body.node));
        [Item::Common(ToClient::Receipts(slot, agreeing))].into_iter().chain(self.table(&full.table)).collect()
    }

    /// The paths in a table, unless they have been published.
    pub fn table(&mut self, table: &PacketTable) -> Option<Item> {
        self.tables.insert(table.root()).then(|| Item::Tree(Subject::Packets, table.pages()))
    }

    pub fn seal(&mut self, seal: &Seal) -> Vec<Item> {
        if std::mem::replace(&mut self.sealed, true) {
            return Vec::new();
        }
        let receipts = seal.receipts.iter().map(|sealed| &sealed.receipt);
        // A node that was sealed with another receipt than the one published has both shown.
        let is_told = |receipt: &&Signed<Receipt>| self.told.contains(&receipt.body.node) && self.has(receipt);
        let untold = Vec::from_iter(receipts.clone().filter(|it| !is_told(it)).cloned());
        let root = seal.packets.root();
        let has_enough = self.told.iter().any(|node| self.receipts[node].body.root == root);
        let adds_nothing = |it: &Signed<Receipt>| it.body.root == root && !self.told.contains(&it.body.node);
        let publish = if has_enough && untold.iter().all(adds_nothing) { Item::Spare } else { Item::Common };
        let mut items = Vec::from_iter((!untold.is_empty()).then(|| publish(ToClient::Receipts(seal.slot, untold))));
        items.extend(self.table(&seal.packets));

        let mut signers = BTreeMap::<Digest, Vec<NodeId>>::new();
        receipts.for_each(|receipt| signers.entry(receipt.body.root).or_default().push(receipt.body.node));
        let agreeing = signers.remove(&root).map_or(0, |nodes| nodes.len());
        if agreeing >= SMALL_CREW {
            return items;
        }
        let mut tables = Vec::from_iter(signers);
        tables.sort_by_key(|(root, nodes)| Reverse((self.tables.contains(root), nodes.len())));
        let mut listed = vec![agreeing; seal.packets.layout().traders as usize];
        for (root, nodes) in tables {
            let Some(table) = seal.table_of(nodes[0]) else { continue };
            let needs = |(trader, listed): (u32, &mut usize)| {
                let packet = seal.packets.get(TraderId(trader));
                let needs = *listed < SMALL_CREW && packet.is_some() && packet == table.get(TraderId(trader));
                *listed += usize::from(needs) * nodes.len();
                needs
            };
            let only: Arc<[bool]> = (0..).zip(&mut listed).map(needs).collect();
            if !self.tables.contains(&root) && only.contains(&true) {
                items.push(Item::Table(table.pages(), only));
            }
        }
        items
    }

    /// Masked outcomes show nothing without the nonces, so their paths need not wait for the verdict.
    pub fn vote(&mut self, node: NodeId, root: Digest, outcomes: &Words, total_bytes: usize) -> Option<Item> {
        self.votes.insert(node, root);
        let agreed = self.votes.values().filter(|&&vote| vote == root).count() >= SMALL_CREW;
        let early = matches!(self.nonces, Nonces::Early(_)) && self.outcomes.len() < MAX_EARLY_OUTCOMES;
        (agreed && early && size_of_val(&outcomes[..]) == total_bytes).then(|| self.outcomes(root, outcomes))?
    }

    /// The paths under `root`, unless they have been published or these are not its outcomes.
    pub fn outcomes(&mut self, root: Digest, outcomes: &Words) -> Option<Item> {
        let pages = (!self.outcomes.contains(&root)).then(|| outcome_pages(outcomes)).filter(|it| it.root() == root)?;
        self.outcomes.insert(root);
        Some(Item::Tree(Subject::Outcomes, pages.into()))
    }

    /// Starts to collect the nonces of a final result.
    pub fn result(&mut self, slot: Slot, keys: &PairKeys, purpose: Purpose) -> Option<Item> {
        let collecting = Nonces::Collecting(Box::new(Collector::new(keys, purpose)));
        let Nonces::Early(early) = std::mem::replace(&mut self.nonces, collecting) else { return None };
        early.into_iter().find_map(|(node, reveal)| self.release(slot, node, reveal))
    }

    /// A refused slot has no nonces to wait for.
    pub fn refuse(&mut self) {
        self.nonces = Nonces::Done;
    }

    /// Whether all has been published.
    pub fn is_over(&self) -> bool {
        matches!(self.nonces, Nonces::Done)
    }

    /// Takes one node's nonces, and gives all 21 once it has them.
    pub fn release(&mut self, slot: Slot, node: NodeId, reveal: Reveal) -> Option<Item> {
        match &mut self.nonces {
            Nonces::Early(early) => drop(early.insert(node, reveal)),
            Nonces::Collecting(collector) => {
                collector.add(&reveal).ok()?;
                let reveals = collector.pack()?;
                self.nonces = Nonces::Done;
                return Some(Item::Common(ToClient::Nonces(slot, reveals)));
            }
            Nonces::Done => {}
        }
        None
    }
}
