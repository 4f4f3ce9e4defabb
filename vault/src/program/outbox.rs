//! A member's daemon and its commands send with one key, and a chain node keeps one transaction for each nonce.
//!
//! The daemon replaces only what it sent itself. It notes those in `brought.json`, so that it still can after a restart. If
//! that is lost, it only waits for them. A pause or a veto takes the place of the first of them, so no payment goes before it.

use std::time::{Duration, Instant};

use alloy::primitives::B256;
use alloy::providers::Provider;
use alloy::rpc::types::{TransactionReceipt, TransactionRequest};
use alloy::signers::local::PrivateKeySigner;
use qm_vault::chain::{ChainError, MINED_WITHIN, Node};
use serde::{Deserialize, Serialize};

use crate::folder::{Folder, read};

const FILE: &str = "brought.json";
/// So often an urgent transaction is looked for, and sent again if the node has dropped it.
const LOOK_EVERY: Duration = Duration::from_secs(5);

pub struct Outbox {
    folder: Folder,
    key: PrivateKeySigner,
    brought: Vec<Brought>,
}

#[derive(Serialize, Deserialize)]
struct Brought {
    nonce: u64,
    hash: B256,
    /// Of the going fee.
    percent: u128,
}

/// What the node has under a nonce.
enum Place {
    Free,
    Daemons { percent: u128 },
    Anothers,
}

impl Outbox {
    pub fn open(folder: Folder, key: PrivateKeySigner) -> Self {
        Self { brought: read(&folder.0.join(FILE)).unwrap_or_default(), folder, key }
    }

    /// The first nonce that is not in a block.
    pub async fn first_unmined(&mut self, node: &Node) -> Result<u64, ChainError> {
        let first = node.provider().get_transaction_count(self.key.address()).latest().await?;
        self.brought.retain(|it| it.nonce >= first);
        Ok(first)
    }

    /// The first that is not in the node's pool either.
    pub async fn first_free(&self, node: &Node) -> Result<u64, ChainError> {
        Ok(node.provider().get_transaction_count(self.key.address()).pending().await?)
    }

    async fn place(&self, node: &Node, nonce: u64) -> Result<Place, ChainError> {
        if nonce >= self.first_free(node).await? {
            return Ok(Place::Free);
        }
        for it in self.brought.iter().rev().filter(|it| it.nonce == nonce) {
            if node.knows(it.hash).await? {
                return Ok(Place::Daemons { percent: it.percent });
            }
        }
        Ok(Place::Anothers)
    }

    /// For the daemon. It replaces its own with this percentage of the going fee, and gives `None` if the nonce is another's.
    pub async fn submit(
        &mut self,
        node: &Node,
        request: TransactionRequest,
        nonce: u64,
        to_replace: u128,
    ) -> Result<Option<B256>, ChainError> {
        let percent = match self.place(node, nonce).await? {
            Place::Free => 100,
            Place::Daemons { percent } => percent.max(to_replace),
            Place::Anothers => return Ok(None),
        };
        let hash = node.submit(&self.key, request, nonce, percent).await?;
        self.brought.push(Brought { nonce, hash, percent });
        // A full disk stops no payment.
        _ = self.folder.replace(FILE, &self.brought);
        Ok(Some(hash))
    }

    /// For a command that must go before the daemon's payments.
    pub async fn hurry(&mut self, node: &Node, request: TransactionRequest) -> Result<TransactionReceipt, ChainError> {
        let (began, mut hash) = (Instant::now(), self.submit_first(node, &request).await?);
        loop {
            match node.mined(hash, LOOK_EVERY).await {
                Err(ChainError::InDoubt(_)) if began.elapsed() < MINED_WITHIN => {}
                done => return done,
            }
            if let Ok(false) = node.knows(hash).await {
                hash = self.submit_first(node, &request).await?;
            }
        }
    }

    /// Twice the fee outbids whatever the daemon sends in the same moment.
    async fn submit_first(&mut self, node: &Node, request: &TransactionRequest) -> Result<B256, ChainError> {
        self.brought = read(&self.folder.0.join(FILE)).unwrap_or_default();
        let mut nonce = self.first_unmined(node).await?;
        let percent = loop {
            match self.place(node, nonce).await? {
                Place::Free => break 100,
                Place::Daemons { percent } => break percent,
                Place::Anothers => nonce += 1,
            }
        };
        match node.submit(&self.key, request.clone(), nonce, 2 * percent).await {
            // The key cannot afford that, or the nonce has been mined meanwhile.
            Err(ChainError::Node(_)) => {
                node.submit(&self.key, request.clone(), self.first_free(node).await?, 100).await
            }
            submitted => submitted,
        }
    }
}
