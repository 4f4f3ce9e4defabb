//! Bringing statements to the vault. Any member does, and a statement that is brought twice only wastes gas.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use alloy::providers::Provider;
use alloy::signers::local::PrivateKeySigner;
use anyhow::Result;
use qm_vault::chain::{ChainError, OnChain, request};
use qm_vault::contract::VaultErrors;
use qm_vault::{Signed, Statement, gather};
use serde_json::json;

use crate::log;
use crate::peers::Peers;

/// So many statements are looked at in one round, those that have waited longest first.
const AT_ONCE: usize = 64;
/// The peers are asked so often though nothing is due, so that a dead one is noticed before a payment needs it.
const ROLL_CALL_EVERY: Duration = Duration::from_secs(10);
/// A transaction that is stuck is replaced, each time for a quarter more, up to this percentage of the going fee.
const HIGHEST_FEE: u128 = 800;

pub struct Carrier {
    key: PrivateKeySigner,
    pub peers: Peers,
    asked_at: Option<Instant>,
    turn: Duration,
    waits: HashMap<Statement, Wait>,
    fee: u128,
}

struct Wait {
    until: Instant,
    /// It has had enough signatures, and the members before this one have had their turns, or are having them.
    was_ready: bool,
    /// By peer. They are kept, so that the members need not all be up at once.
    signed: HashMap<String, Signed>,
    told: String,
}

/// What a refusal means for one who only brings what others have signed, unless it is a fault.
pub fn excuse(error: &ChainError) -> Option<&'static str> {
    use VaultErrors::*;
    match error {
        ChainError::Refused(AlreadyPaid(_) | AlreadySettled(_) | BondIsAlreadyLower(_) | NoBondLeft(_)) => {
            Some("done before")
        }
        ChainError::Refused(CapReached(_)) => Some("waits for the daily cap"),
        ChainError::Refused(EnforcedPause(_)) => Some("waits for the pause to end"),
        _ => None,
    }
}

impl Carrier {
    pub fn new(key: PrivateKeySigner, peers: Vec<String>, turn: Duration) -> Result<Self> {
        Ok(Self { key, peers: Peers::new(peers)?, asked_at: None, turn, waits: HashMap::new(), fee: 100 })
    }

    /// Brings those of its own statements that are due, and that enough others have signed.
    pub async fn round(&mut self, vault: &OnChain, own: &[Signed]) -> Result<()> {
        let (now, statements) = (Instant::now(), HashSet::<_>::from_iter(own.iter().map(|it| &it.statement)));
        self.waits.retain(|statement, _| statements.contains(statement));
        for &statement in &statements {
            self.waits.entry(statement.clone()).or_insert(Wait {
                until: now,
                was_ready: false,
                signed: HashMap::new(),
                told: String::new(),
            });
        }
        let mut due = Vec::from_iter(self.waits.iter().filter(|(_, wait)| wait.until <= now));
        due.sort_by_key(|(_, wait)| wait.until);
        let due = HashSet::<_>::from_iter(due.into_iter().take(AT_ONCE).map(|(statement, _)| statement.clone()));
        if due.is_empty() {
            if self.asked_at.is_none_or(|at| at.elapsed() > ROLL_CALL_EVERY) {
                self.ask_peers(&due).await;
            }
            return Ok(());
        }

        let (council, signed) = (vault.council().await?, self.ask_peers(&due).await);
        let own = own.iter().filter(|it| due.contains(&it.statement)).cloned();
        let gathered = gather(vault.id(), &council, own.chain(signed));
        let place = council.signers.iter().position(|it| *it == self.key.address()).map_or(0, |seat| seat + 1);
        due.iter().for_each(|statement| self.put_off(statement, Duration::ZERO));

        // Counting from the last one that is mined replaces any that are stuck.
        let (node, mut sent) = (vault.node(), Vec::new());
        let nonce =
            node.provider().get_transaction_count(self.key.address()).latest().await.map_err(ChainError::from)?;
        let mut failure = None;
        for (statement, approval) in gathered.ready {
            let was_ready = self.waits.get_mut(&statement).is_some_and(|it| std::mem::replace(&mut it.was_ready, true));
            if !was_ready && place > 0 {
                self.put_off(&statement, self.turn * place as u32);
                continue;
            }
            self.put_off(&statement, self.turn);
            let call = request(vault.id().address, statement.call(approval));
            match node.submit(&self.key, call, nonce + sent.len() as u64, self.fee).await {
                Ok(hash) => sent.push((statement, hash)),
                Err(error @ ChainError::Node(_)) => {
                    failure = Some(error);
                    break;
                }
                Err(error) => self.tell(&statement, excuse(&error).map_or_else(|| error.to_string(), Into::into)),
            }
        }
        let deadline = Instant::now() + 3 * self.turn;
        for (statement, hash) in sent {
            match node.mined(hash, deadline.saturating_duration_since(Instant::now()).max(Duration::from_secs(1))).await
            {
                Ok(_) => self.tell(&statement, format!("brought in transaction {hash}")),
                Err(error @ ChainError::Reverted(_)) => self.tell(&statement, error.to_string()),
                Err(_) => {
                    failure = Some(ChainError::Node(format!("it has not mined {hash}, so the fee is raised")));
                    break;
                }
            }
        }
        // The node also refuses a replacement that pays too little more.
        let pending = node.provider().get_transaction_count(self.key.address()).pending().await;
        let is_stuck = failure.is_some() && pending.is_ok_and(|pending| pending > nonce);
        self.fee = if is_stuck { HIGHEST_FEE.min(self.fee * 5 / 4) } else { 100 };
        failure.map_or(Ok(()), |error| Err(error.into()))
    }

    fn put_off(&mut self, statement: &Statement, by: Duration) {
        self.waits.get_mut(statement).into_iter().for_each(|wait| wait.until = Instant::now() + by);
    }

    fn tell(&mut self, statement: &Statement, state: String) {
        if let Some(wait) = self.waits.get_mut(statement).filter(|wait| wait.told != state) {
            log(json!({ "what": statement, "state": state }));
            wait.told = state;
        }
    }

    /// One signature of each peer's on each of these, so that a faulty one costs no more work than a sound one.
    async fn ask_peers(&mut self, due: &HashSet<Statement>) -> Vec<Signed> {
        self.asked_at = Some(Instant::now());
        for (peer, answer) in self.peers.ask().await {
            for signed in answer {
                if let Some(wait) = self.waits.get_mut(&signed.statement).filter(|_| signed.signature.len() == 65) {
                    wait.signed.insert(peer.clone(), signed);
                }
            }
        }
        due.iter().filter_map(|it| self.waits.get(it)).flat_map(|wait| wait.signed.values().cloned()).collect()
    }
}
