//! Drives the node on virtual time. Its workers run at once, and no peer ever answers it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::{Stage, node};
use qm_market::Slot;
use qm_node::{Config, KEYS_PREFIX, Node, Note};
use qm_primitives::{Digest, NodeId, NodeSet, Signed, Time};
use qm_protocol::{
    Action, Body, Core, Disk, Event, FullReceipt, LedgerMessage, MemoryDisk, Message, Peer, Receipt, Seal, Task,
};
use qm_protocol::{Epoch, Notice, Says, Transaction, ValidatorId};

pub const VALIDATOR: Peer = Peer::Validator(ValidatorId(0));

pub struct Bench {
    pub stage: Stage,
    pub disk: MemoryDisk,
    /// All that the node has sent, in all its lives.
    pub sent: Vec<(Vec<Peer>, Message)>,
    /// The slots whose nonces it has released, and the last result that its disk then showed.
    pub releases: Vec<(Slot, Option<Slot>)>,
    pub halted: Option<String>,
    /// By its latest status.
    pub keys_handed_over: u64,
    pub files_lacking: usize,
    /// What its clock says, given the true time.
    pub clock: fn(Time) -> Time,
    pub is_paused: bool,
    config: Config,
    node: Node,
    /// The age of the oldest debt that it has had, in slots.
    longest_debt: u64,
    lives: u8,
    blocks_read: usize,
    submitted: Vec<Transaction>,
}

/// The real node's seat.
pub fn seat() -> NodeId {
    node(6)
}

/// What the node's source of entropy gives at its `nth` draw in a life.
pub fn entropy(life: u8, nth: u64) -> [u8; 32] {
    Digest::of("entropy", &(life, nth)).0
}

impl Bench {
    /// A venue that has just opened. The others' receipts list no packets, so every slot is refused.
    pub fn idle() -> Self {
        let mut stage = Stage::opened();
        stage.senders = 0;
        Self::on(stage, MemoryDisk::default())
    }

    pub fn on(stage: Stage, disk: MemoryDisk) -> Self {
        Self::configured(stage, disk, Config::default())
    }

    pub fn configured(stage: Stage, disk: MemoryDisk, config: Config) -> Self {
        // The stage has acted for this seat so far.
        for record in stage.ledger.epochs().iter().filter(|record| record.ceremony.posted().contains(seat())) {
            disk.write(&format!("{KEYS_PREFIX}{}", record.epoch.0), &Stage::epoch_seed(record.epoch, seat())).unwrap();
        }
        let node = Self::new_node(&stage, &disk, &config, 0);
        let (sent, submitted, clock) = (Vec::new(), Vec::new(), |time| time);
        let mut bench = Self {
            stage,
            disk,
            sent,
            releases: Vec::new(),
            halted: None,
            keys_handed_over: 0,
            files_lacking: 0,
            clock,
            is_paused: false,
            config,
            node,
            longest_debt: 0,
            lives: 0,
            blocks_read: 0,
            submitted,
        };
        bench.connect();
        bench
    }

    fn new_node(stage: &Stage, disk: &MemoryDisk, config: &Config, life: u8) -> Node {
        let secrets = stage.operator(stage.ledger.latest_epoch().epoch, seat()).clone();
        let mut draws = 0..;
        let entropy = Box::new(move |seed: &mut [u8; 32]| *seed = entropy(life, draws.next().unwrap()));
        Node::new(stage.venue.clone(), secrets, Arc::new(disk.clone()), config.clone(), entropy).unwrap()
    }

    fn connect(&mut self) {
        self.give(Event::Start);
        self.give(Event::Connected { peer: VALIDATOR, key: self.stage.venue.genesis.validators[0].key });
    }

    /// Kills the node, and starts it again on the same disk.
    pub fn restart(&mut self) {
        self.lives += 1;
        (self.node, self.blocks_read) = (Self::new_node(&self.stage, &self.disk, &self.config, self.lives), 0);
        self.connect();
    }

    /// What an honest validator shows a node that calls it.
    pub fn past_notice(&self) -> Option<Signed<Notice>> {
        self.stage.ledger.bond_of(self.stage.ledger.latest_epoch().epoch, seat()).unwrap().past_notice().cloned()
    }

    /// Two of them show it that.
    pub fn advise(&mut self) {
        if let Some(past) = self.past_notice() {
            (0..2).for_each(|validator| self.advise_as(validator, past.clone()));
        }
    }

    /// A corrupt one shows it a notice with the last date that there is, which another node has signed.
    pub fn mislead(&mut self) {
        let notice = Notice { epoch: Epoch(0), node: seat(), says: Says::Away([0; 16], Time(u64::MAX)) };
        self.advise_as(3, self.stage.keyring.node(0).identity.sign(&self.stage.venue.id, notice));
    }

    pub fn advise_as(&mut self, validator: u8, past: Signed<Notice>) {
        let advice = Message::Ledger(LedgerMessage::PastNotice(past.into()));
        self.give(Event::Message(Peer::Validator(ValidatorId(validator)), advice));
    }

    /// Takes the away notices that it has submitted for its seat. None of its notices reaches the next block.
    pub fn intercept_away_notices(&mut self) -> Vec<Signed<Notice>> {
        let notices =
            self.submitted.drain(..).filter_map(|it| if let Transaction::Notice(it) = it { Some(it) } else { None });
        notices.filter(|it| it.body.node == seat() && matches!(it.body.says, Says::Away(..))).collect()
    }

    pub fn give(&mut self, event: Event<Note>) {
        let (now, mut events) = ((self.clock)(self.stage.now), VecDeque::from([event]));
        while let Some(event) = events.pop_front().filter(|_| self.halted.is_none()) {
            let mut actions = Vec::new();
            self.node.handle(now, event, &mut actions);
            // A message is on its way before any worker that was started with it has run.
            actions.sort_by_key(|action| matches!(action, Action::Spawn(..)));
            for action in actions {
                match action {
                    Action::Send(_, Message::Ledger(LedgerMessage::Submit(it))) if self.submitted.contains(&it) => {}
                    Action::Send(to, message) => {
                        if let Message::Release(slot, _) = message {
                            self.releases.push((slot, qm_node::last_result(&self.disk).unwrap()));
                        }
                        if let Message::Ledger(LedgerMessage::Submit(transaction)) = &message {
                            self.submitted.push(transaction.clone());
                        }
                        self.sent.push((to, message));
                    }
                    Action::Spawn(_, _, mut worker) => {
                        let mut actions = Vec::new();
                        worker.handle(now, Event::Start, &mut actions);
                        let note =
                            |action| if let Action::Report(note) = action { Some(Event::Note(note)) } else { None };
                        events.extend(actions.into_iter().filter_map(note));
                    }
                    Action::Report(Note::Status(status)) => {
                        (self.keys_handed_over, self.files_lacking) = (status.keys_handed_over, status.files_lacking)
                    }
                    Action::Halt(reason) => self.halted = Some(reason),
                    _ => {}
                }
            }
        }
    }

    /// Gives the node the blocks that it lacks, and its tick if that is due.
    pub fn wake(&mut self) {
        while let Some(block) = self.stage.blocks.get(self.blocks_read).cloned() {
            self.blocks_read += 1;
            self.give(Event::Message(VALIDATOR, Message::Ledger(LedgerMessage::Block(block))));
        }
        if self.is_due() {
            self.give(Event::Tick);
        }
    }

    /// Whether the node wants a tick now.
    pub fn is_due(&self) -> bool {
        self.node.wake_at().is_some_and(|at| at <= (self.clock)(self.stage.now))
    }

    /// Gives the node the latest checkpoint, in place of the blocks before it.
    pub fn jump(&mut self) {
        let snapshot = Arc::new(self.stage.snapshots.last().unwrap().clone());
        self.blocks_read = snapshot.certificate.header.height as usize;
        self.give(Event::Message(VALIDATOR, Message::Ledger(LedgerMessage::Snapshot(snapshot))));
    }

    /// One block: what the node has submitted, what the script says, and the seal if it is due.
    pub fn step(&mut self) {
        if !self.is_paused {
            self.wake();
        }
        let mut transactions = [std::mem::take(&mut self.submitted), self.stage.notices()].concat();
        let stage = &self.stage;
        let runs = stage.ledger.jobs().filter(|it| matches!(it.job.task, Task::Run(_)) && !(stage.hold)(&it.job));
        transactions.extend(runs.map(|run| Transaction::Result(stage.result(run, NodeSet::ALL - seat().into()))));
        let slot = stage.ledger.next_seal();
        if stage.ledger.schedule().is_some_and(|schedule| schedule.close(slot) <= stage.now) {
            let others = (NodeSet::ALL - seat().into()).iter().map(|node| stage.receipt(slot, node));
            let receipts = Vec::from_iter(others.chain(self.receipt(slot)));
            transactions.push(Transaction::Seal(Seal::new(slot, stage.venue.table_layout(), &receipts)));
        }
        self.stage.block(transactions);
        self.note_debts();
    }

    /// One block of only what the node has submitted.
    pub fn block_without_seal(&mut self) {
        self.wake();
        self.stage.block(std::mem::take(&mut self.submitted));
    }

    pub fn run(&mut self, millis: u64) {
        self.run_to(self.stage.now + Duration::from_millis(millis));
    }

    pub fn run_to(&mut self, time: Time) {
        while self.stage.now < time {
            self.step();
        }
    }

    pub fn close(&self, slot: u64) -> Time {
        self.stage.ledger.schedule().unwrap().close(Slot(slot))
    }

    /// The receipt that the node sent at a slot's close.
    pub fn receipt(&self, slot: Slot) -> Option<FullReceipt> {
        let table =
            |root| {
                let borne = self.sent.iter().fold(None, |last: Option<Arc<qm_protocol::PacketTable>>, (_, message)| {
                    match message {
                        Message::Body(at, Body::Table(table)) if *at == slot => Some(table.clone()),
                        Message::Changes(at, changes) if *at == slot => last?.changed(changes).map(Into::into),
                        _ => last,
                    }
                });
                borne.filter(|table| table.root() == root)
            };
        self.sent.iter().find_map(|(_, message)| match message {
            Message::Receipt(full) if full.receipt.body.slot == slot => Some(full.clone()),
            Message::BareReceipt(receipt) if receipt.body.slot == slot => {
                Some(FullReceipt { receipt: receipt.clone(), table: table(receipt.body.root)? })
            }
            _ => None,
        })
    }

    /// Every receipt that it has signed, in time or late.
    pub fn all_receipts(&self) -> Vec<Receipt> {
        let body = |(_, message): &(_, Message)| match message {
            Message::Receipt(FullReceipt { receipt, .. })
            | Message::BareReceipt(receipt)
            | Message::Ledger(LedgerMessage::Submit(Transaction::LateReceipt(receipt))) => Some(receipt.body.clone()),
            _ => None,
        };
        self.sent.iter().filter_map(body).collect()
    }

    fn note_debts(&mut self) {
        let ledger = &self.stage.ledger;
        let Some(bond) = ledger.bond_of(ledger.latest_epoch().epoch, seat()) else { return };
        let calls = bond.calls().iter().map(|open| ledger.next_seal().0.saturating_sub(open.slot.next().0));
        self.longest_debt = calls.fold(self.longest_debt.max(bond.missed_beats() as u64), u64::max);
    }

    /// The bench's links take no time, so the node must need none of the four tolerances that are there for them.
    #[track_caller]
    pub fn assert_heard_in_time(&self) {
        assert_eq!(self.stage.ledger.slashings(), [], "an honest node is fined");
        let tolerance = u64::from(self.stage.venue.genesis.terms.tolerance_slots);
        assert!(self.longest_debt < tolerance + 2, "it had a debt for {} slots", self.longest_debt);
    }

    pub fn assert_clean_record(&self) {
        self.assert_heard_in_time();
        let receipts = self.all_receipts();
        assert!(receipts.iter().all(|a| receipts.iter().all(|b| a.slot != b.slot || a == b)), "it signed twice");
    }
}
