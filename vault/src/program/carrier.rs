//! Bringing statements to the vault. Any member does, and a statement that is brought twice only wastes gas.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use alloy::eips::BlockId;
use alloy::primitives::Address;
use alloy::signers::local::PrivateKeySigner;
use anyhow::Result;
use qm_vault::chain::{ChainError, OnChain, request};
use qm_vault::contract::{Approval, Vault, VaultErrors};
use qm_vault::{Signed, Statement, gather};
use serde_json::json;

use crate::folder::Folder;
use crate::log;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::status::PAYMENTS_WAIT;

/// So many statements are looked at in one round, those that have waited longest first.
const AT_ONCE: usize = 64;
/// The peers are asked so often though nothing is due, so that a dead one is noticed before a payment needs it.
const ROLL_CALL_EVERY: Duration = Duration::from_secs(10);
/// A transaction that is stuck is replaced, each time for a quarter more, up to this percentage of the going fee.
const HIGHEST_FEE: u128 = 800;
/// A statement is overdue once the five members have had their turns, and this much more has passed.
const GRACE: Duration = Duration::from_secs(60);

pub struct Carrier {
    address: Address,
    outbox: Outbox,
    peers: Peers,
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
    standing: Standing,
    /// When it was last excused, or else first signed.
    since: Instant,
    told: String,
}

enum Standing {
    Open,
    Excused(Excuse),
    /// Until a later try does better.
    Failed,
}

/// Why a statement that cannot be brought is no fault.
#[derive(Clone, Copy, PartialEq)]
pub enum Excuse {
    Done,
    Cap,
    Pause,
}

impl Excuse {
    /// What a refusal means for one who only brings what others have signed, unless it is a fault.
    pub fn of(error: &ChainError) -> Option<Self> {
        use VaultErrors::*;
        match error {
            ChainError::Refused(AlreadyPaid(_) | AlreadySettled(_) | BondIsAlreadyLower(_) | NoBondLeft(_)) => {
                Some(Self::Done)
            }
            ChainError::Refused(CapReached(_)) => Some(Self::Cap),
            ChainError::Refused(EnforcedPause(_)) => Some(Self::Pause),
            _ => None,
        }
    }

    pub fn words(self) -> &'static str {
        match self {
            Self::Done => "done before",
            Self::Cap => "waits for the daily cap",
            Self::Pause => "waits for the pause to end",
        }
    }
}

impl Carrier {
    pub fn new(folder: Folder, key: PrivateKeySigner, peers: Vec<String>, turn: Duration) -> Result<Self> {
        let (address, outbox, peers) = (key.address(), Outbox::open(folder, key), Peers::new(peers)?);
        Ok(Self { address, outbox, peers, asked_at: None, turn, waits: HashMap::new(), fee: 100 })
    }

    /// Whatever the cause, a statement that is not brought in time is among these.
    pub fn alarms(&self) -> Vec<String> {
        let troubled = Vec::from_iter(self.waits.iter().filter(|(_, wait)| match wait.standing {
            Standing::Open => wait.since.elapsed() > 5 * self.turn + GRACE,
            Standing::Excused(_) => false,
            Standing::Failed => true,
        }));
        let oldest = troubled.iter().min_by_key(|(_, wait)| wait.since).map(|(statement, wait)| {
            let why = match wait.told.as_str() {
                "" if wait.was_ready => "another transaction of this key's is not mined",
                "" => "it lacks other members' signatures: see their `status`",
                told => told,
            };
            format!("{PAYMENTS_WAIT}, {} in all. The oldest is {}: {why}", troubled.len(), json!(statement))
        });
        oldest.into_iter().chain(self.peers.alarms()).collect()
    }

    /// Brings those of its own statements that are due, and that enough others have signed.
    pub async fn round(&mut self, vault: &OnChain, own: &[Signed]) -> Result<()> {
        let mut due = self.due(own);
        if due.is_empty() {
            if self.asked_at.is_none_or(|at| at.elapsed() > ROLL_CALL_EVERY) {
                self.ask_peers(&due).await;
            }
            return Ok(());
        }

        // The contract would call these forged, or late.
        let at = BlockId::latest();
        let (venue, is_closed) = (vault.read(Vault::venueCall, at).await?, vault.read(Vault::isClosedCall, at).await?);
        for statement in Vec::from_iter(due.extract_if(|it| it.is_overtaken(venue, is_closed))) {
            self.put_off(&statement, self.turn);
            self.excuse(&statement, Excuse::Done);
        }

        let (council, signed) = (vault.council().await?, self.ask_peers(&due).await);
        let own = own.iter().filter(|it| due.contains(&it.statement)).cloned();
        let mut ready = gather(vault.id(), &council, own.chain(signed)).ready;
        let place = council.signers.iter().position(|it| *it == self.address).map_or(0, |seat| seat + 1);
        due.iter().for_each(|statement| self.put_off(statement, Duration::ZERO));
        ready.retain(|(statement, _)| {
            let was_ready = self.waits.get_mut(statement).is_some_and(|it| std::mem::replace(&mut it.was_ready, true));
            if !was_ready {
                self.put_off(statement, self.turn * place as u32);
            }
            was_ready || place == 0
        });
        Ok(self.bring(vault, ready).await?)
    }

    fn due(&mut self, own: &[Signed]) -> HashSet<Statement> {
        let (now, statements) = (Instant::now(), HashSet::<_>::from_iter(own.iter().map(|it| &it.statement)));
        self.waits.retain(|statement, _| statements.contains(statement));
        for &statement in &statements {
            self.waits.entry(statement.clone()).or_insert(Wait {
                until: now,
                was_ready: false,
                signed: HashMap::new(),
                standing: Standing::Open,
                since: now,
                told: String::new(),
            });
        }
        let mut due = Vec::from_iter(self.waits.iter().filter(|(_, wait)| wait.until <= now));
        due.sort_by_key(|(statement, wait)| (wait.until, statement.payment().map(|it| it.amount)));
        due.into_iter().take(AT_ONCE).map(|(statement, _)| statement.clone()).collect()
    }

    async fn bring(&mut self, vault: &OnChain, ready: Vec<(Statement, Approval)>) -> Result<(), ChainError> {
        // Counting from the last one that is mined replaces any of its own that are stuck.
        let (node, mut sent, mut has_failed) = (vault.node(), Vec::new(), false);
        let nonce = self.outbox.first_unmined(node).await?;
        for (statement, approval) in ready {
            self.put_off(&statement, self.turn);
            if self.is_behind_a_smaller(&statement) {
                self.excuse(&statement, Excuse::Cap);
                continue;
            }
            let call = request(vault.id().address, statement.call(approval));
            match self.outbox.submit(node, call, nonce + sent.len() as u64, self.fee).await {
                Ok(Some(hash)) => {
                    self.stand(&statement, Standing::Open);
                    sent.push((statement, hash));
                }
                Ok(None) => {
                    self.stand(&statement, Standing::Open);
                    self.put_off(&statement, Duration::ZERO);
                    break;
                }
                Err(error) if let Some(excuse) = Excuse::of(&error) => self.excuse(&statement, excuse),
                Err(error) => {
                    self.tell(&statement, Standing::Failed, error.to_string());
                    has_failed = matches!(error, ChainError::Node(_));
                    if has_failed {
                        break;
                    }
                }
            }
        }
        let deadline = Instant::now() + 3 * self.turn;
        for (statement, hash) in sent {
            match node.mined(hash, deadline.saturating_duration_since(Instant::now()).max(Duration::from_secs(1))).await
            {
                Ok(receipt) => {
                    let is_part = receipt.decoded_log::<Vault::Sent>().is_some_and(|sent| sent.rest > 0);
                    let standing = Standing::Excused(if is_part { Excuse::Cap } else { Excuse::Done });
                    self.tell(&statement, standing, format!("brought in transaction {hash}"));
                }
                // Another member may have been quicker.
                Err(error @ ChainError::Reverted(_)) => self.tell(&statement, Standing::Open, error.to_string()),
                Err(_) => {
                    let why = format!("the chain has not mined {hash}, so the fee is raised");
                    self.tell(&statement, Standing::Failed, why);
                    has_failed = true;
                    break;
                }
            }
        }
        // The node also refuses a replacement that pays too little more.
        let is_stuck = has_failed && self.outbox.first_free(node).await.is_ok_and(|free| free > nonce);
        self.fee = if is_stuck { HIGHEST_FEE.min(self.fee * 5 / 4) } else { 100 };
        Ok(())
    }

    /// A payment takes all the room that the cap has, so the smallest of those that wait for it goes first.
    fn is_behind_a_smaller(&self, statement: &Statement) -> bool {
        let capped = self.waits.iter().filter(|(_, wait)| matches!(wait.standing, Standing::Excused(Excuse::Cap)));
        let mut capped = capped.filter_map(|(other, _)| other.payment());
        statement.payment().is_some_and(|own| capped.any(|it| it.holding == own.holding && it.amount < own.amount))
    }

    fn put_off(&mut self, statement: &Statement, by: Duration) {
        self.waits.get_mut(statement).into_iter().for_each(|wait| wait.until = Instant::now() + by);
    }

    fn excuse(&mut self, statement: &Statement, excuse: Excuse) {
        self.tell(statement, Standing::Excused(excuse), excuse.words().into());
    }

    fn stand(&mut self, statement: &Statement, standing: Standing) {
        let Some(wait) = self.waits.get_mut(statement) else { return };
        if matches!(wait.standing, Standing::Excused(_)) {
            wait.since = Instant::now();
        }
        wait.standing = standing;
    }

    fn tell(&mut self, statement: &Statement, standing: Standing, state: String) {
        self.stand(statement, standing);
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
