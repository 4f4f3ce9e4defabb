//! Blocks without their [bodies](Body), for the nodes and relays that hold those already.
//!
//! Where receipts differ, the sealed table may be nobody's. So a block goes with what was sealed in the rows in which they
//! differ, and the table behind any one receipt is enough.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Digest, Words};

use crate::{Block, Body, FinalBlock, PacketTable, PacketWords, Row, Seal, SealedReceipt, TableLayout, Transaction};

/// What a block's seal holds in the rows in which a [near](is_near) receipt differs from it, in order.
pub type Disputed = Vec<(Row, Option<PacketWords>)>;

/// A final block whose seals have a blank table, and whose results are bare.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Abridged(pub FinalBlock, pub Disputed);

impl Abridged {
    /// The most bytes of one that every validator sends ahead of its certificate.
    pub const SHORT_BYTES: usize = 128 << 10;

    /// `None` if there is nothing to leave out.
    pub fn of(whole: &FinalBlock) -> Option<Self> {
        let (block, disputed) = abridge(&whole.block)?;
        Some(Self(FinalBlock { block, certificate: whole.certificate.clone() }, disputed))
    }

    /// Puts back the bodies, if `held` has them all. The block is still to be [verified](FinalBlock::verify).
    pub fn restore(self, held: impl Fn(&Digest) -> Option<Body>) -> Option<FinalBlock> {
        let Self(FinalBlock { certificate, block }, disputed) = self;
        Some(FinalBlock { block: restore(block, &disputed, held)?, certificate })
    }
}

/// A validator's word to the nodes that it has voted to finalise a block. It is not signed, as it goes no further.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    /// The view of the vote. Votes from different views do not add up, as each of those may be skipped.
    pub view: u64,
    /// The hash of the header before the block's.
    pub parent: Digest,
    /// The hash of the whole block.
    pub digest: Digest,
    /// The block, without its bodies.
    pub abridged: Arc<Block>,
    /// What makes its seal's table out of a receipt's.
    pub disputed: Disputed,
}

impl Pledge {
    /// `None` unless the block has a seal or a result.
    pub fn of(view: u64, parent: Digest, block: &Block) -> Option<Self> {
        let (abridged, disputed) = abridge(block)?;
        Some(Self { view, parent, digest: block.digest(), abridged, disputed })
    }

    /// The block that it names, if `held` has its bodies.
    pub fn restore(&self, held: impl Fn(&Digest) -> Option<Body>) -> Option<Arc<Block>> {
        restore(self.abridged.clone(), &self.disputed, held).filter(|block| block.digest() == self.digest)
    }
}

/// One node that has few of the packets must not lengthen what everybody is sent. It asks for the whole block instead.
fn is_near(sealed: &SealedReceipt, layout: TableLayout) -> bool {
    4 * sealed.differences.len() <= layout.rows()
}

fn abridge(block: &Block) -> Option<(Arc<Block>, Disputed)> {
    let has_body = |it: &Transaction| matches!(it, Transaction::Seal(_) | Transaction::Result(_));
    let (mut abridged, mut disputed) = (block.transactions.iter().any(has_body).then(|| block.clone())?, Vec::new());
    for transaction in &mut abridged.transactions {
        match transaction {
            Transaction::Seal(seal) => {
                let table = std::mem::replace(&mut seal.packets, Arc::new(PacketTable::new(TableLayout::default())));
                let near = seal.receipts.iter().filter(|sealed| is_near(sealed, table.layout()));
                let rows = BTreeSet::from_iter(near.flat_map(|sealed| &sealed.differences).map(|&(row, _)| row));
                disputed = rows.into_iter().map(|row| (row, table.row(row))).collect();
            }
            Transaction::Result(result) => result.outcomes = Words::default(),
            _ => {}
        }
    }
    Some((abridged.into(), disputed))
}

/// The block will be hashed. So it may have only one seal and one result, as a final block does, or a few bytes would cost
/// gigabytes.
fn restore(mut block: Arc<Block>, disputed: &Disputed, held: impl Fn(&Digest) -> Option<Body>) -> Option<Arc<Block>> {
    let mut kinds = Vec::new();
    for transaction in &mut Arc::make_mut(&mut block).transactions {
        let kind = std::mem::discriminant(transaction);
        match transaction {
            _ if kinds.contains(&kind) => return None,
            Transaction::Seal(seal) => seal.packets = sealed_table(seal, disputed, &held)?,
            Transaction::Result(result) => {
                let Body::Outcomes(outcomes) = held(&result.claim.outcomes)? else { return None };
                result.outcomes = outcomes;
            }
            _ => continue,
        }
        kinds.push(kind);
    }
    Some(block)
}

/// Starts from the nearest table that is `held`, which as a rule is the answer, tree and all.
fn sealed_table(seal: &Seal, disputed: &Disputed, held: impl Fn(&Digest) -> Option<Body>) -> Option<Arc<PacketTable>> {
    let tables = seal.receipts.iter().filter_map(|sealed| match held(&sealed.receipt.body.root)? {
        Body::Table(table) if is_near(sealed, table.layout()) => Some((sealed.differences.len(), table)),
        _ => None,
    });
    let (_, mut table) = tables.min_by_key(|&(differences, _)| differences)?;
    for &(row, words) in disputed {
        if table.row(row) != words {
            Arc::make_mut(&mut table).set(row, words).then_some(())?;
        }
    }
    Some(table)
}
