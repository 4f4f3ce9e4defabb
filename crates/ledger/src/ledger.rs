//! Applying blocks, and taking snapshots.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{Digest, Time, encode};
use qm_protocol::{
    Block, Bulletin, CertificateError, Epoch, Header, Schedule, Snapshot, Task, Terms, Transaction, Venue,
};

use crate::accounts::Accounts;
use crate::bonds::Bonds;
use crate::crews::Crews;
use crate::demands::Demands;
use crate::pace::Pace;
use crate::quotes::QuoteBook;
use crate::rejection::Checked;
use crate::{EpochRecord, FailedJob, HiddenState, OpenAccusation, OpenJob, Rejection, SlotRecord, StockItem};

/// A checkpoint is due after this many slots, or this many blocks. It waits for a quiet moment, but not twice as long.
const CHECKPOINT_SLOTS: u64 = 30;
const CHECKPOINT_BLOCKS: u64 = 2048;

/// The ledger after some block. A clone shares everything large.
#[derive(Clone, Debug)]
pub struct Ledger {
    pub(crate) venue: Arc<Venue>,
    pub(crate) state: State,
    /// The hash of the last header.
    head: Digest,
    /// Those of the block that is being applied.
    pub(crate) bulletins: Vec<Bulletin>,
}

/// All that a snapshot holds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    pub height: u64,
    pub time: Time,
    /// The height of the last checkpoint, and the next slot to be sealed at the time.
    checkpoint: (u64, Slot),
    pub schedule: Option<Schedule>,
    /// By number.
    pub epochs: Vec<EpochRecord>,
    pub bonds: Bonds,
    pub demands: Demands,
    /// Oldest first, and at most one by each seat against each other.
    pub accusations: Vec<OpenAccusation>,
    pub accounts: Accounts,
    pub quotes: QuoteBook,
    pub next_seal: Slot,
    pub next_verdict: Slot,
    pub slots: BTreeMap<Slot, SlotRecord>,
    pub hidden: HiddenState,
    pub stock: BTreeMap<JobId, StockItem>,
    /// The makings that were opened since the last seal.
    pub opened_since_seal: Vec<(Epoch, Task)>,
    pub jobs_opened: u64,
    pub jobs: BTreeMap<JobId, OpenJob>,
    pub failed: BTreeMap<JobId, FailedJob>,
    pub crews: Crews,
    pub pace: Pace,
}

/// What came of a block.
#[derive(Clone, Debug)]
pub struct Applied {
    /// What the validators sign.
    pub header: Header,
    /// The transactions that changed nothing, by their place in the block.
    pub rejected: Vec<(usize, Rejection)>,
    /// The encoded state, if the header has a checkpoint. With the header's certificate it makes a [`Snapshot`].
    pub snapshot: Option<Vec<u8>>,
}

/// Why a snapshot is of no use.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RestoreError {
    #[error("the snapshot's certificate is bad: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the snapshot was made by another version of the ledger: {0}")]
    Encoding(#[from] std::io::Error),
}

impl Ledger {
    /// The ledger before its first block.
    pub fn new(venue: Arc<Venue>) -> Self {
        let genesis = &venue.genesis;
        let state = State {
            height: 0,
            time: Time::default(),
            checkpoint: (0, Slot(0)),
            schedule: None,
            epochs: vec![EpochRecord::first(genesis)],
            bonds: Bonds::new(genesis),
            demands: Demands::default(),
            accusations: Vec::new(),
            accounts: Accounts::new(genesis),
            quotes: QuoteBook::default(),
            next_seal: Slot(0),
            next_verdict: Slot(0),
            slots: BTreeMap::new(),
            hidden: HiddenState::opening(&venue),
            stock: BTreeMap::new(),
            opened_since_seal: Vec::new(),
            jobs_opened: 0,
            jobs: BTreeMap::new(),
            failed: BTreeMap::new(),
            crews: Crews::default(),
            pace: Pace::default(),
        };
        Self { head: venue.id, venue, state, bulletins: Vec::new() }
    }

    /// The ledger at a certified checkpoint.
    pub fn restore(venue: Arc<Venue>, snapshot: &Snapshot) -> Result<Self, RestoreError> {
        let head = snapshot.verify(&venue)?.digest();
        Ok(Self { venue, state: borsh::from_slice(&snapshot.state)?, head, bulletins: Vec::new() })
    }

    /// Whether a transaction would take effect at the start of the next block.
    pub fn check(&self, transaction: &Transaction) -> Result<(), Rejection> {
        match transaction {
            Transaction::Seal(seal) => self.check_seal(seal),
            Transaction::Result(result) => self.check_result(result),
            Transaction::LateReceipt(receipt) => self.check_late_receipt(receipt),
            Transaction::Notice(notice) => self.check_notice(notice),
            Transaction::Rules(rules) => self.check_rules(rules),
            Transaction::References(references) => self.check_references(references),
            Transaction::Instruction { instruction, consents } => self.check_instruction(instruction, consents),
            Transaction::Evidence(epoch, evidence) => self.check_evidence(*epoch, evidence),
            Transaction::Finding(finding) => self.check_finding(finding),
        }
    }

    /// Applies the next block. Any block can be applied: a transaction that does not pass [`Ledger::check`] is skipped.
    pub fn apply(&mut self, block: &Block) -> Applied {
        self.begin(block.time);
        let results = block.transactions.iter().map(|transaction| self.execute(transaction));
        let rejected = results.enumerate().filter_map(|(at, result)| Some((at, result.err()?))).collect();
        self.react();

        let snapshot = self.checkpoint_is_due().then(|| self.take_checkpoint());
        let header = Header {
            height: self.state.height,
            time: self.state.time,
            parent: self.head,
            block: block.digest(),
            bulletins: std::mem::take(&mut self.bulletins),
            checkpoint: snapshot.as_deref().map(Snapshot::checkpoint),
        };
        self.head = header.digest();
        Applied { header, rejected, snapshot }
    }

    fn execute(&mut self, transaction: &Transaction) -> Checked {
        self.check(transaction)?;
        match transaction {
            Transaction::Seal(seal) => self.record_seal(seal),
            Transaction::Result(result) => self.record_result(result),
            Transaction::LateReceipt(receipt) => self.record_late_receipt(&receipt.body),
            Transaction::Notice(notice) => self.record_notice(&notice.body),
            Transaction::Rules(rules) => self.state.quotes.queue_rules(&rules.body),
            Transaction::References(references) => self.state.quotes.queue_references(&references.body),
            Transaction::Instruction { instruction, .. } => self.record_instruction(&instruction.body),
            Transaction::Evidence(epoch, evidence) => self.record_evidence(*epoch, evidence),
            Transaction::Finding(finding) => self.record_finding(&finding.body),
        }
        Ok(())
    }

    /// Draws the consequences of a block's transactions, and of its time.
    pub(crate) fn react(&mut self) {
        self.advance_epochs();
        self.end_hopeless_jobs();
        self.advance_slots();
        self.open_proofs();
        self.open_stock_jobs();
        self.guard_new_jobs();
        self.open_inquiry();
    }

    /// Pruning comes at the start of a block, so whatever a header mentions can still be looked up after its block.
    pub(crate) fn begin(&mut self, time: Time) {
        self.state.height += 1;
        self.state.time = self.state.time.max(time);
        self.prune_slots();
        self.prune_failures();
        self.prune_demands();
        self.prune_stock();
        self.release_bonds();
        self.prune_accusations();
    }

    fn checkpoint_is_due(&self) -> bool {
        let (height, slot) = self.state.checkpoint;
        let due = ((self.state.height - height) / CHECKPOINT_BLOCKS)
            .max((self.state.next_seal.0 - slot.0) / CHECKPOINT_SLOTS);
        let closing = |it: Schedule| it.close(self.state.next_seal) < self.state.time + self.span(1) / 4;
        let trader_waits = self.state.next_verdict < self.state.next_seal || self.state.schedule.is_some_and(closing);
        due > u64::from(trader_waits || !self.bulletins.is_empty())
    }

    fn take_checkpoint(&mut self) -> Vec<u8> {
        self.state.checkpoint = (self.state.height, self.state.next_seal);
        let oldest = self.epochs_in_use().next().map(|record| record.epoch);
        let committees = self.state.epochs.iter().filter(|record| Some(record.epoch) >= oldest);
        self.bulletins.extend(committees.filter_map(|record| record.committee.clone()).map(Bulletin::Committee));
        encode(&self.state)
    }

    /// The venue that this is the ledger of.
    pub fn venue(&self) -> &Arc<Venue> {
        &self.venue
    }

    /// The number of blocks that have been applied.
    pub fn height(&self) -> u64 {
        self.state.height
    }

    /// The time of the last block.
    pub fn time(&self) -> Time {
        self.state.time
    }

    /// The hash of the last header, or of the genesis file.
    pub fn head(&self) -> Digest {
        self.head
    }

    /// When slots close, once the venue has opened.
    pub fn schedule(&self) -> Option<Schedule> {
        self.state.schedule
    }

    pub(crate) fn terms(&self) -> &Terms {
        &self.venue.genesis.terms
    }

    pub(crate) fn span(&self, slots: u32) -> Duration {
        self.terms().span(slots)
    }

    /// How long a node may be silent at no cost.
    pub(crate) fn tolerance(&self) -> Duration {
        self.span(self.terms().tolerance_slots)
    }

    pub(crate) fn since(&self, earlier: Time) -> Duration {
        self.state.time.since(earlier)
    }
}
