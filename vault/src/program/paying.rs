//! `deposit`, `bond` and `pay-in`, which pay once however often they are repeated.
//!
//! Each payment has a name: its reference, or else its terms. Its transaction's hash is in `payments.jsonl` before the chain
//! node has it, so a repeat asks the node what became of that, and pays only if it failed or was dropped.
//!
//! Another copy of the wallet has another file, so each is also looked for on the chain. A deposit or bond with no reference is any
//! arrival with its terms. The rest are known by their transactions' data, in which a reference is a [mark](Party::mark) after the
//! call's arguments. The contract passes over that.

use std::fs::File;
use std::io::{Read, Write};

use alloy::eips::BlockId;
use alloy::primitives::{Address, B256, Bytes, U256};
use alloy::providers::Provider;
use alloy::rpc::types::TransactionReceipt;
use alloy::sol_types::SolCall;
use anyhow::{Context, Result, bail, ensure};
use qm_vault::chain::{ChainError, MINED_WITHIN, Node, request};
use qm_vault::contract::{Arrival, Token, Vault};
use qm_vault::{VaultId, refund_id};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::folder::Folder;
use crate::search::Search;
use crate::tokens::{Catalog, Listed};
use crate::{Party, print, receipt_as_told};

const FILE: &str = "payments.jsonl";
const TO_PAY_AGAIN: &str = "To pay as much again, give a --reference of its own";

#[derive(Clone, Copy)]
pub enum Purpose {
    Deposit { account: B256 },
    Bond { operator: B256 },
    Backing,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Name {
    Reference(String),
    /// `after` so many with the same terms have gone back to the payer.
    Terms {
        call: Bytes,
        after: usize,
    },
}

/// One line of the file.
#[derive(Clone, Serialize, Deserialize)]
struct Attempt {
    vault: VaultId,
    payer: Address,
    name: Name,
    call: Bytes,
    nonce: u64,
    transaction: B256,
    /// The command has said that it was mined.
    was_told: bool,
}

/// The file, locked.
struct Journal(File);

impl Journal {
    fn open(folder: &Folder) -> Result<(Self, Vec<Attempt>)> {
        let mut file = File::options().create(true).read(true).append(true).open(folder.0.join(FILE))?;
        let mut text = String::new();
        file.lock().and_then(|()| file.read_to_string(&mut text)).and_then(|_| File::open(&folder.0)?.sync_all())?;
        let mut attempts = Vec::new();
        for (line, number) in text.lines().zip(1..) {
            match serde_json::from_str(line) {
                Ok(attempt) => attempts.push(attempt),
                // A crash cut it short, so its transaction was never sent.
                Err(error) if error.is_eof() => {}
                Err(_) => bail!("line {number} is damaged: look its payment up on the chain, and take it out"),
            }
        }
        Ok((Self(file), attempts))
    }

    fn add(&mut self, attempt: &Attempt) -> Result<()> {
        let line = format!("\n{}", serde_json::to_string(attempt)?);
        let written = self.0.write_all(line.as_bytes()).and_then(|()| self.0.sync_data());
        written.with_context(|| format!("cannot write {FILE}"))
    }

    fn tell(&mut self, attempt: &Attempt, receipt: &TransactionReceipt, state: &str) -> Result<()> {
        let mut told = receipt_as_told(receipt);
        told["state"] = state.into();
        print(&told)?;
        // The tokens have moved, and a repeat finds that out with no such mark.
        _ = self.add(&Attempt { was_told: true, ..attempt.clone() });
        Ok(())
    }
}

impl Party {
    pub async fn pay(&self, token: &Listed, amount: u64, purpose: Purpose, reference: Option<String>) -> Result<()> {
        let (node, vault, payer, holding) = (self.vault.node(), self.vault.id(), self.key.address(), token.holding);
        let arrival = |is_bond, beneficiary| Some(Arrival { payer, holding, isBond: is_bond, amount, beneficiary });
        let (call, arrival) = match purpose {
            Purpose::Deposit { account } => {
                (Vault::depositCall { account, holding, amount }.abi_encode(), arrival(false, account))
            }
            Purpose::Bond { operator } => {
                (Vault::postBondCall { operator, amount }.abi_encode(), arrival(true, operator))
            }
            Purpose::Backing => (Vault::payInCall { holding, amount }.abi_encode(), None),
        };
        let call = Bytes::from(call);
        // Nobody means to post one bond twice, but two deposits may be alike.
        let may_be_meant = reference.is_none() && !matches!(purpose, Purpose::Bond { .. });
        let (mut journal, mut attempts) = Journal::open(&self.folder)
            .with_context(|| format!("nothing was sent: cannot use {}", self.folder.0.join(FILE).display()))?;
        let (standing, gone) = match arrival.as_ref().filter(|_| reference.is_none()) {
            Some(arrival) => self.arrivals_like(arrival).await.context("nothing was sent")?,
            None => (None, 0),
        };
        let data = Bytes::from_iter(call.iter().copied().chain(reference.iter().flat_map(|it| self.mark(it))));
        let is_known_by_its_data = reference.is_some() || arrival.is_none();
        let name = reference.map_or(Name::Terms { call: call.clone(), after: gone }, Name::Reference);
        attempts.retain(|it| (it.vault, it.payer, &it.name) == (vault, payer, &name));
        ensure!(attempts.iter().all(|it| it.call == call), "nothing was sent: that reference had other terms");

        let told = attempts.iter().rfind(|it| it.was_told);
        let mined_nonces = node.provider().get_transaction_count(payer).latest().await.map_err(ChainError::from)?;
        if standing.is_some() && !may_be_meant {
            eprintln!("The vault has this bond. If the venue has released it, post the next with a --reference.");
        }
        if let Some((attempt, receipt)) = fate(node, &attempts).await? {
            let hash = attempt.transaction;
            ensure!(!may_be_meant || told.is_none(), "nothing was sent: transaction {hash} paid that. {TO_PAY_AGAIN}");
            return journal.tell(attempt, &receipt, "done before");
        }
        if let Some(number) = standing {
            ensure!(!may_be_meant, "nothing was sent: arrival {number} paid that. {TO_PAY_AGAIN}");
            return print(&json!({ "arrival": number, "state": "done before" }));
        }
        let mut search = is_known_by_its_data.then(|| Search::new(payer, data.clone(), arrival));
        if self.tell_if_found(search.as_mut(), may_be_meant).await? {
            return Ok(());
        }
        // A node forgets old transactions, and one that a reorganisation has undone looks the same.
        if let Some(Attempt { transaction, .. }) = told.filter(|it| it.nonce < mined_nonces) {
            bail!(
                "nothing was sent: transaction {transaction} paid that, but the node no longer has it. {TO_PAY_AGAIN}"
            );
        }

        self.check_means(token, amount).await.context("nothing was sent")?;
        self.vault.allow(&self.key, holding, amount).await?;
        // An earlier attempt that reaches the node from here on has this nonce or a later one, and finds no allowance left.
        let nonce = node.provider().get_transaction_count(payer).pending().await.map_err(ChainError::from)?;
        if let Some((attempt, receipt)) = fate(node, &attempts).await? {
            return journal.tell(attempt, &receipt, "done before");
        }
        if self.tell_if_found(search.as_mut(), may_be_meant).await? {
            return Ok(());
        }
        let signed = node.sign(&self.key, request(vault.address, data), nonce, 100).await?;
        let attempt = Attempt { vault, payer, name, call, nonce, transaction: *signed.tx_hash(), was_told: false };
        journal.add(&attempt).context("nothing was sent")?;
        let receipt = node.mined(node.hand_over(signed).await?, MINED_WITHIN).await?;
        journal.tell(&attempt, &receipt, "brought")
    }

    /// It takes the wallet's key, so nobody can try references against the chain.
    fn mark(&self, reference: &str) -> [u8; 32] {
        blake3::derive_key(
            "the reference of a payment into a vault",
            &[&self.key.to_bytes()[..], reference.as_bytes()].concat(),
        )
    }

    /// Whether another copy of the wallet has made the payment. It fails then, if a second one `may_be_meant`.
    async fn tell_if_found(&self, search: Option<&mut Search>, may_be_meant: bool) -> Result<bool> {
        let Some(search) = search else { return Ok(false) };
        let Some(hash) = search.find(&self.vault).await.context("nothing was sent")? else { return Ok(false) };
        ensure!(!may_be_meant, "nothing was sent: transaction {hash} paid that. {TO_PAY_AGAIN}");
        print(&json!({ "transaction": hash, "state": "done before" })).map(|()| true)
    }

    async fn check_means(&self, token: &Listed, amount: u64) -> Result<()> {
        Catalog::of_genesis(&self.folder.genesis()?).check(token)?;
        let owner = self.key.address();
        let has = self.vault.node().ask(token.listing.token, Token::balanceOfCall { owner }).await?;
        let has: u128 = (has / U256::from(token.listing.unit)).saturating_to();
        ensure!(has >= amount.into(), "{owner} has {}, and not {}", token.show(has), token.show(amount.into()));
        Ok(())
    }

    /// The number of one with these terms that the vault still has, and how many have gone back.
    async fn arrivals_like(&self, arrival: &Arrival) -> Result<(Option<u64>, usize)> {
        let at = BlockId::latest();
        let all = self.vault.arrivals(0..self.vault.read(Vault::arrivedCall, at).await?, at).await?;
        let (mut standing, mut gone) = (None, 0);
        for (number, _) in (0..).zip(&all).filter(|(_, it)| *it == arrival) {
            let is_gone = if arrival.isBond {
                self.vault.read(Vault::bondLeftCall { arrival: number }, at).await? == 0
            } else {
                self.vault.read(Vault::sentCall { ids: vec![refund_id(number)] }, at).await? == [arrival.amount]
            };
            if is_gone { gone += 1 } else { standing = Some(number) }
        }
        Ok((standing, gone))
    }
}

/// The attempt that has paid, if one has. It waits for any that the node has yet to mine.
async fn fate<'a>(node: &Node, attempts: &'a [Attempt]) -> Result<Option<(&'a Attempt, TransactionReceipt)>> {
    for attempt in attempts {
        if node.knows(attempt.transaction).await? {
            match node.mined(attempt.transaction, MINED_WITHIN).await {
                Ok(receipt) => return Ok(Some((attempt, receipt))),
                Err(ChainError::Reverted(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
    Ok(None)
}
