//! Looks on the chain for a payment into the vault, by its transaction's data.

use alloy::consensus::Transaction;
use alloy::network::TransactionResponse;
use alloy::primitives::{Address, B256, Bytes};
use alloy::providers::Provider;
use alloy::rpc::types::{Filter, Log};
use alloy::sol_types::{SolEvent, SolEventInterface};
use anyhow::{Context, Result, ensure};
use qm_vault::chain::{ChainError, OnChain};
use qm_vault::contract::Arrival;
use qm_vault::contract::Vault::{self, VaultEvents};

/// In one read of the logs. Nodes limit that.
const BLOCKS: u64 = 1_000;
const PRUNED: &str =
    "the chain node lacks the vault's older blocks, so it cannot show whether that was paid: use one that has them";

pub struct Search {
    payer: Address,
    data: Bytes,
    /// Unless it is a `pay-in`.
    arrival: Option<Arrival>,
    /// The blocks before this one were final when they were searched.
    from: u64,
}

impl Search {
    pub fn new(payer: Address, data: Bytes, arrival: Option<Arrival>) -> Self {
        Self { payer, data, arrival, from: 0 }
    }

    /// The transaction that has made it, if one has. It reads backwards, as far as the first arrival with its terms, or else the
    /// vault's deployment.
    pub async fn find(&mut self, vault: &OnChain) -> Result<Option<B256>> {
        let node = vault.node().provider();
        let last_final = node.get_block_by_number(alloy::eips::BlockNumberOrTag::Finalized).await;
        let last_final = last_final.map_err(ChainError::from)?.map_or(0, |block| block.header.number);
        let latest = node.get_block_number().await.map_err(ChainError::from)?;
        let (from, mut first_alike) = (std::mem::replace(&mut self.from, last_final), None);
        if let Some(arrival) = &self.arrival {
            let all = vault.arrivals(0..vault.read(Vault::arrivedCall, latest.into()).await?, latest.into()).await?;
            let Some(number) = all.iter().position(|it| it == arrival) else { return Ok(None) };
            first_alike = Some(number as u64);
        }
        let paid = if self.arrival.is_some() { Vault::Arrived::SIGNATURE_HASH } else { Vault::PaidIn::SIGNATURE_HASH };
        let filter =
            Filter::new().address(vault.id().address).event_signature(vec![paid, Vault::Succeeded::SIGNATURE_HASH]);
        for last in (from..=latest).rev().step_by(BLOCKS as usize) {
            let blocks = filter.clone().select(last.saturating_sub(BLOCKS - 1).max(from)..=last);
            for log in node.get_logs(&blocks).await.map_err(ChainError::from)?.iter().rev() {
                let (may_be_it, is_last) = match VaultEvents::decode_log(&log.inner)?.data {
                    VaultEvents::Arrived(it) => (Some(it.arrival) == self.arrival, Some(it.number) == first_alike),
                    VaultEvents::Succeeded(it) => (false, it.venue.is_zero() && first_alike.is_none()),
                    _ => (true, false),
                };
                if may_be_it && self.is_from(vault, log).await? {
                    return Ok(log.transaction_hash);
                } else if is_last {
                    return Ok(None);
                }
            }
        }
        ensure!(from > 0, PRUNED);
        Ok(None)
    }

    /// A node may have forgotten the hash of a transaction whose block it keeps.
    async fn is_from(&self, vault: &OnChain, log: &Log) -> Result<bool> {
        let (block, place) = log.block_hash.zip(log.transaction_index).context(PRUNED)?;
        let sent = vault.node().provider().get_transaction_by_block_hash_and_index(block, place as usize).await;
        let sent = sent.map_err(ChainError::from)?.context(PRUNED)?;
        Ok(sent.from() == self.payer && *sent.input() == self.data)
    }
}
