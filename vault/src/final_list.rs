//! The Merkle tree of what a closed vault owes, as OpenZeppelin's `MerkleProof` checks it.

use alloy::primitives::{B256, keccak256};
use alloy::sol_types::SolValue;
use serde::{Deserialize, Serialize};

use crate::contract::Payment;

/// All that anybody needs to have one entry paid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    /// The entry.
    pub payment: Payment,
    /// Its path to the root.
    pub proof: Vec<B256>,
}

/// The same payments give the same root, in any order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalList {
    payments: Vec<Payment>,
    /// From the leaves up. A node with no sibling moves up as it is.
    levels: Vec<Vec<B256>>,
}

impl FinalList {
    /// The tree of payments whose ids differ.
    pub fn new(mut payments: Vec<Payment>) -> Self {
        payments.sort_by_key(|it| it.id);
        let join = |a: B256, b: B256| keccak256([a.min(b), a.max(b)].concat());
        let mut levels = vec![Vec::from_iter(payments.iter().map(|it| keccak256(keccak256(it.abi_encode()))))];
        while let Some(top) = levels.last().filter(|top| top.len() > 1) {
            levels.push(top.chunks(2).filter_map(|pair| pair.iter().copied().reduce(join)).collect());
        }
        Self { payments, levels }
    }

    /// That of an empty list is not zero, which to the contract means that there is no list.
    pub fn root(&self) -> B256 {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or(keccak256([]))
    }

    /// One for each entry.
    pub fn claims(&self) -> impl Iterator<Item = Claim> {
        self.payments.iter().enumerate().map(|(place, payment)| {
            let siblings = self.levels.iter().enumerate().filter_map(|(up, level)| level.get((place >> up) ^ 1));
            Claim { payment: payment.clone(), proof: siblings.copied().collect() }
        })
    }
}
