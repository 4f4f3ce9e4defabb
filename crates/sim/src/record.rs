//! What came of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use qm_audit::{Clerk, Dossier};
use qm_client::{Report, Settled};
use qm_ledger::{Applied, Attempt, Booking, Ledger, Rejection, SlotRecord};
use qm_market::{Account, Balances, MakerId, Order, Quote, Slot, TraderId};
use qm_mpc::{JobId, Kind};
use qm_primitives::{Digest, NodeId, NodeSet, SMALL_CREW, Time};
use qm_protocol::{
    Block, Bulletin, Certificate, Epoch, Failure, FinalBlock, Header, Keyring, LedgerMessage, Message, Slashing, Task,
    Transaction, ValidatorId, Verdict,
};

use crate::adversary::{Loot, Misbehaviour};
use crate::timeline::news;
use crate::world::Transmission;
use crate::{Broken, Fault, Harm, JobHistory, Plan, Role};

/// All that is needed to judge a run. Its fields are public so that tests can plant faults in it.
pub struct Record {
    /// Every slot that has been given a spare sheet.
    pub spares: BTreeMap<Slot, qm_protocol::Spare>,
    /// What was announced of each slot's place in the pace.
    pub turns: BTreeMap<Slot, qm_protocol::Turn>,
    /// What was run.
    pub plan: Plan,
    /// An observer's ledger, which is given each block the moment that it is final.
    pub ledger: Ledger,
    /// Everybody's secrets.
    pub keyring: Keyring,
    /// What the adversaries learnt.
    pub loot: Loot,
    /// The ledger's word on each slot, in the order given.
    pub verdicts: Vec<(Slot, Verdict)>,
    /// For each result, the attempt that made it, and what drew its lottery.
    pub runs: BTreeMap<Slot, (Arc<Attempt>, Digest)>,
    /// Each slot as the ledger last had it, before it was pruned.
    pub slots: BTreeMap<Slot, SlotRecord>,
    /// Every attempt, whatever became of it.
    pub attempts: BTreeMap<JobId, Arc<Attempt>>,
    /// Every booking, by its job, as it was made.
    pub bookings: BTreeMap<JobId, Attempt>,
    /// Every job, whatever became of it.
    pub jobs: BTreeMap<JobId, JobHistory>,
    /// What else a timeline tells of the ledger.
    pub(crate) news: Vec<(Time, String)>,
    /// The results that have a proof.
    pub proved: Vec<Slot>,
    /// Every proof that some node had on its disk at the end, by its hash.
    pub proofs: BTreeMap<Digest, Arc<Vec<u8>>>,
    /// The hash of the proof of each tape's or sheet's making.
    pub making_proofs: BTreeMap<JobId, Digest>,
    /// Every penalty.
    pub slashings: Vec<Slashing>,
    /// The evidence file of each, as anyone who follows the ledger can make it.
    pub dossiers: Vec<Dossier>,
    /// The balances before the first result.
    pub opening: Vec<(Account, Balances)>,
    /// The hidden balances after the last result, if they could be read.
    pub balances: Option<Vec<(Account, Balances)>>,
    /// By maker, the fills in those of which no result has told it.
    pub untold: Vec<Vec<(qm_market::ReportLine, qm_market::Price)>>,
    /// What a predecessor's last result left to be cleared.
    pub uncleared: qm_matching::Uncleared,
    /// The orders that clients were given.
    pub asked: BTreeMap<(Slot, TraderId), Order>,
    /// The quotes that the makers' client was given, in order.
    pub quoted: BTreeMap<(Slot, MakerId), Vec<Vec<Quote>>>,
    /// What each client reported, and when.
    pub reports: BTreeMap<Role, Vec<(Time, Report)>>,
    /// What each node said that it fell short of, each time that this changed.
    pub health: BTreeMap<Role, Vec<(Time, Vec<qm_node::Shortfall>)>>,
    /// At each report of any node: the jobs that it was working on, and the memory that it reckoned with.
    pub loads: Vec<(usize, u64)>,
    /// Processes that stopped by themselves, and why.
    pub halts: Vec<(Role, String)>,
    /// Promises that were seen broken on the wire.
    pub on_the_wire: Vec<Broken>,
    /// What an observer of every link saw, if the plan asked for it.
    pub trace: Vec<Transmission>,
    /// When any server took each step of each slot's trace.
    pub steps: BTreeMap<(Slot, qm_protocol::Step), Vec<Time>>,
    /// The bytes on each disk, slot by slot, if the plan limits their history.
    pub disk_bytes: Vec<BTreeMap<Role, usize>>,
    /// The nodes that were named to prove each slot.
    pub provers: BTreeMap<Slot, NodeSet>,
    /// For each result, the last slot that had closed when it came.
    pub finished_in: BTreeMap<Slot, Slot>,
    /// For each job that failed, the last slot that had closed by then, and those who were needed: any that
    /// honest members were waiting for, or all of a triple that took two slots.
    pub stalls: BTreeMap<JobId, (Slot, NodeSet)>,
    /// Who sent a message of degree 4, and for which slot's making.
    pub multiplied: BTreeSet<(Role, Slot)>,
    /// The rounds in which each node sent shares while it ran a tampered program, or if it is a sneak, by job.
    pub shared: BTreeMap<(Role, JobId), BTreeSet<u32>>,
    /// Who signed a false header, and for which round of which job.
    pub lies: BTreeSet<(NodeId, JobId, u32)>,
    /// Who sent a part in each round of each job.
    pub signers: BTreeMap<(JobId, u32), NodeSet>,
    /// Who sent a vote, and for which slot.
    pub voted: BTreeSet<(Role, Slot)>,
    /// What clients submitted against nodes, once for each message.
    pub testimony: Vec<(Role, Transaction)>,
    /// The guarded jobs that failed after their permits.
    pub salvages: BTreeSet<JobId>,
    /// Who has sent a vote on each attempt.
    pub voters: BTreeMap<(Slot, JobId), BTreeSet<Role>>,
    /// At each seal: the unused tapes of every epoch, and the results that lack their proofs.
    pub levels: Vec<(usize, usize)>,
    /// At each seal: the slots for which the worst three of the answering nodes had stock.
    pub usable: Vec<usize>,
    /// The slots that waited, or were refused, while there was no tape or no sheet for the next attempt.
    pub unstocked: BTreeSet<Slot>,
    /// Each slot from which the ledger counted a node absent.
    pub absences: BTreeSet<(NodeId, Slot)>,
    /// The most beats in a row for which the ledger lacked each seat's receipts, by epoch.
    pub longest_gaps: BTreeMap<(Epoch, NodeId), u64>,
    /// For each slot after whose seal a seat was called, the last seal at which it had yet to answer.
    pub unanswered: BTreeMap<(Epoch, NodeId, Slot), Slot>,
    /// How many demands the ledger took.
    pub demands: usize,
    /// How many accusations it took that need the making of a tape replayed.
    pub replays: usize,
    /// How many invalid transactions were in final blocks.
    pub invalid: usize,
    /// How many times a validator voted against a block.
    pub objections: usize,
    pub(crate) blocks: Vec<(Arc<Block>, Header)>,
    clerk: Clerk,
    filed_height: u64,
}

impl Record {
    pub(crate) fn new(plan: Plan, ledger: Ledger, keyring: Keyring) -> Self {
        let (verdicts, runs, proved, slashings, asked, reports, halts, on_the_wire, trace) = Default::default();
        let (dossiers, balances, clerk) = (Vec::new(), None, Clerk::new(ledger.venue()));
        Self {
            steps: BTreeMap::new(),
            health: BTreeMap::new(),
            loads: Vec::new(),
            dossiers,
            opening: ledger.venue().genesis.accounts().map(|(account, (_, held))| (account, held.clone())).collect(),
            balances,
            untold: Vec::new(),
            uncleared: Default::default(),
            clerk,
            filed_height: 0,
            blocks: Vec::new(),
            proofs: BTreeMap::new(),
            making_proofs: BTreeMap::new(),
            jobs: BTreeMap::new(),
            news: Vec::new(),
            disk_bytes: Vec::new(),
            provers: BTreeMap::new(),
            finished_in: BTreeMap::new(),
            stalls: BTreeMap::new(),
            multiplied: BTreeSet::new(),
            shared: BTreeMap::new(),
            lies: BTreeSet::new(),
            signers: BTreeMap::new(),
            voted: BTreeSet::new(),
            voters: BTreeMap::new(),
            testimony: Vec::new(),
            salvages: BTreeSet::new(),
            slots: BTreeMap::new(),
            attempts: BTreeMap::new(),
            bookings: BTreeMap::new(),
            levels: Vec::new(),
            usable: Vec::new(),
            unstocked: BTreeSet::new(),
            absences: BTreeSet::new(),
            longest_gaps: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            demands: 0,
            replays: 0,
            invalid: 0,
            objections: 0,
            loot: Loot::default(),
            keyring,
            plan,
            ledger,
            verdicts,
            runs,
            proved,
            slashings,
            asked,
            quoted: BTreeMap::new(),
            spares: BTreeMap::new(),
            turns: BTreeMap::new(),
            reports,
            halts,
            on_the_wire,
            trace,
        }
    }

    pub(crate) fn apply(&mut self, block: &Block) {
        // A refused slot's sheet is pruned at once, so it must be looked for first.
        let sheets = BTreeSet::from_iter(self.ledger.stock().filter_map(|item| Some((item.epoch, item.sheet_of?))));
        let Applied { header, rejected, .. } = self.ledger.apply(block);
        self.note_unstocked(&header, &sheets);
        self.blocks.push((Arc::new(block.clone()), header.clone()));
        self.invalid += rejected.iter().filter(|(_, why)| matches!(why, Rejection::Invalid(_))).count();
        let taken = block.transactions.iter().enumerate().filter(|(at, _)| rejected.iter().all(|it| it.0 != *at));
        self.replays += taken.filter(|(_, it)| matches!(it, Transaction::Notice(_)) && it.evidence().is_some()).count();
        for job in self.ledger.jobs().map(|work| &work.job).filter(|job| matches!(job.task, Task::Prove(_))) {
            let provers = self.provers.entry(job.slot).or_default();
            *provers = *provers | job.crew.members;
        }
        self.note_stalls();
        self.note_jobs();
        self.slots.extend(self.ledger.slots().map(|record| (record.slot, record.clone())));
        self.salvages.extend(self.ledger.failed_jobs().filter(|it| it.awaits_salvage()).map(|it| it.work.job.id));
        self.attempts.extend(self.ledger.chain().map(|(_, attempt)| (attempt.job, attempt.clone())));
        if let Some(Booking { attempt, .. }) = self.ledger.booking() {
            self.bookings.entry(attempt.job).or_insert_with(|| attempt.clone());
        }
        self.verdicts.extend(header.verdicts().map(|(slot, verdict)| (slot, verdict.clone())));
        for bulletin in header.bulletins {
            self.news.extend(news(&bulletin).map(|news| (header.time, news)));
            match bulletin {
                Bulletin::Verdict(slot, verdict) => {
                    let run =
                        |record: &SlotRecord| Some((record.attempt.clone()?, record.result.as_ref()?.claim.lottery));
                    if let (Verdict::Result { .. }, Some(run)) = (&verdict, self.ledger.slot(slot).and_then(run)) {
                        self.runs.insert(slot, run);
                        self.finished_in.insert(slot, self.last_closed());
                    }
                }
                Bulletin::Sealed { slot, .. } => {
                    self.note_debts(slot);
                    let tapes = self.ledger.epochs_in_use().map(|it| self.ledger.tapes(it.epoch).count()).sum();
                    self.levels.push((tapes, self.ledger.backlog()));
                    self.usable.push(self.ledger.usable_stock().slots());
                }
                Bulletin::Proved { slot, .. } => self.proved.push(slot),
                Bulletin::References(announced) => _ = self.turns.insert(announced.slot, announced.turn),
                Bulletin::Spare(spare) => _ = self.spares.insert(spare.slot, spare),
                Bulletin::Demanded(..) => self.demands += 1,
                Bulletin::Absent(slot, node, _) => _ = self.absences.insert((node, slot)),
                Bulletin::Slashed(slashing) => self.slashings.push(slashing),
                _ => {}
            }
        }
    }

    /// What the venue was to do in a slot.
    pub fn service(&self, slot: Slot) -> qm_protocol::Service {
        self.turns.get(&slot).copied().unwrap_or_default().service
    }

    pub(crate) fn first_slot(&self) -> Slot {
        self.ledger.venue().first_slot()
    }

    /// Every block, with a certificate.
    pub fn final_blocks(&self) -> Vec<FinalBlock> {
        let venue = self.ledger.venue();
        let keys = Vec::from_iter((0..venue.quorum()).map(|index| self.keyring.validator(index).identity));
        let certify = |(block, header): &(Arc<Block>, Header)| {
            let signatures = (0..).zip(&keys).map(|(id, key)| (ValidatorId(id), key.signature(&venue.id, header)));
            let certificate = Certificate { header: header.clone(), signatures: signatures.collect() };
            FinalBlock { certificate, block: block.clone() }
        };
        self.blocks.iter().map(certify).collect()
    }

    /// Milliseconds from the close of slot 0.
    pub fn ms(&self, time: Time) -> u64 {
        self.ledger.schedule().map_or(0, |schedule| time.since(schedule.first_close).as_millis() as u64)
    }

    /// The latest slot for which any block before this moment held the node's receipt.
    pub(crate) fn last_heard(&self, node: NodeId, before_ms: u64) -> Slot {
        let blocks = self.blocks.iter().take_while(|(_, header)| self.ms(header.time) < before_ms);
        let slots = blocks.flat_map(|(block, _)| &block.transactions).filter_map(|transaction| match transaction {
            Transaction::Seal(seal) if seal.nodes().contains(node) => Some(seal.slot),
            Transaction::LateReceipt(receipt) if receipt.body.node == node => Some(receipt.body.slot),
            _ => None,
        });
        slots.max().unwrap_or(Slot(0))
    }

    /// Each slot that has a result, and the millisecond of its verdict.
    pub fn results_ms(&self) -> impl Iterator<Item = (Slot, u64)> {
        self.blocks.iter().flat_map(move |(_, header)| {
            let results = header.verdicts().filter(|(_, verdict)| matches!(verdict, Verdict::Result { .. }));
            results.map(move |(slot, _)| (slot, self.ms(header.time)))
        })
    }

    fn last_closed(&self) -> Slot {
        Slot(self.ledger.schedule().map_or(0, |schedule| schedule.open_slot(self.ledger.time()).0.saturating_sub(1)))
    }

    fn note_unstocked(&mut self, header: &Header, sheets_before: &BTreeSet<(Epoch, Slot)>) {
        let ledger = &self.ledger;
        let lacks_stock = |slot: &Slot| {
            let epoch = ledger.epoch_of(*slot).epoch;
            let has_sheet = sheets_before.contains(&(epoch, *slot)) || ledger.sheet_of(*slot).is_some();
            !has_sheet || ledger.tapes(epoch).next().is_none()
        };
        let refused = header.verdicts().filter(|(_, verdict)| matches!(verdict, Verdict::Refused(_)));
        self.unstocked.extend(refused.map(|(slot, _)| slot).filter(lacks_stock));
        let waiting = Vec::from_iter(ledger.waiting().map(|record| record.slot));
        if waiting.first().is_some_and(lacks_stock) {
            self.unstocked.extend(waiting);
        }
    }

    fn note_debts(&mut self, sealed: Slot) {
        let epoch = self.ledger.epoch_of(sealed).epoch;
        for seat in NodeId::all() {
            let Some(bond) = self.ledger.bond_of(epoch, seat) else { continue };
            let longest = self.longest_gaps.entry((epoch, seat)).or_default();
            *longest = (*longest).max(bond.missed_beats() as u64);
            self.unanswered.extend(bond.calls().iter().map(|open| ((open.epoch, seat, open.slot), sealed)));
        }
    }

    fn note_jobs(&mut self) {
        self.making_proofs.extend(self.ledger.stock().filter_map(|item| Some((item.id, item.makings.first()?.proof))));
        for (&id, history) in self.jobs.iter_mut().filter(|(_, history)| history.ended.is_none()) {
            history.ended = self.ledger.job(id).is_none().then(|| self.ledger.time());
        }
        for work in self.ledger.jobs() {
            self.jobs.insert(work.job.id, JobHistory { work: work.clone(), ended: None, failed: false });
        }
        for failed in self.ledger.failed_jobs() {
            let history = JobHistory { work: failed.work.clone(), ended: Some(failed.ended), failed: true };
            self.jobs.insert(failed.work.job.id, history);
        }
    }

    fn note_stalls(&mut self) {
        let now = self.last_closed();
        for work in self.ledger.failed_jobs().map(|failed| &failed.work) {
            let honest = work.gave_up.iter().filter(|(node, _)| !self.plan.is_corrupt(Role::Node(**node)));
            let awaited =
                honest.filter_map(|(_, it)| if let Failure::Stalled(by) = it { Some(by.iter()) } else { None });
            let (crew, took) = (work.job.crew.members, self.ledger.time().since(work.job.opened));
            let has_dragged = crew.len() == SMALL_CREW && took >= Duration::from_millis(2 * self.plan.slot_ms);
            self.stalls
                .entry(work.job.id)
                .or_insert((now, if has_dragged { crew } else { awaited.flatten().collect() }));
        }
    }

    /// Takes any message that is sent.
    pub(crate) fn overhear(&mut self, from: Role, is_tampered: bool, message: &Message) {
        match message {
            Message::Ledger(LedgerMessage::Block(block)) => self.file_evidence(block),
            Message::Ledger(LedgerMessage::Submit(it @ (Transaction::Evidence(..) | Transaction::LateReceipt(_))))
                if matches!(from, Role::Traders(_) | Role::Makers) =>
            {
                self.testimony.push((from, it.clone()));
            }
            Message::Vote(vote) => {
                self.voted.insert((from, vote.claim.slot));
                self.voters.entry((vote.claim.slot, vote.claim.attempt)).or_default().insert(from);
            }
            Message::Work(slot, qm_mpc::Message::Part(job, part)) => {
                let signers = self.signers.entry((*job, part.header.body.round)).or_default();
                *signers = *signers | part.header.body.author.into();
                let sneaks = |fault: &Fault| fault.harm == Harm::Misbehave(Misbehaviour::Sneak);
                if part.header.body.kind == Kind::Shares && (is_tampered || self.plan.faults_of(from).any(sneaks)) {
                    self.shared.entry((from, *job)).or_default().insert(part.header.body.round);
                }
                self.multiplied.extend((part.header.body.kind == Kind::Products).then_some((from, *slot)));
            }
            _ => {}
        }
    }

    fn file_evidence(&mut self, block: &FinalBlock) {
        if block.certificate.header.height == self.filed_height + 1 && block.verify(self.ledger.venue()).is_ok() {
            self.filed_height += 1;
            self.dossiers.extend(self.clerk.observe(block));
        }
    }

    /// The slots that a client delivered, in the order in which it did, each with its time.
    pub fn settled(&self, client: Role) -> impl DoubleEndedIterator<Item = (Time, &Settled)> {
        self.reports.get(&client).into_iter().flatten().filter_map(|(at, report)| match report {
            Report::Settled(settled) => Some((*at, &**settled)),
            _ => None,
        })
    }

    /// The slots with orders that the ledger refused.
    pub fn refused(&self) -> Vec<Slot> {
        (self.first_slot().0..self.plan.slots).map(Slot).filter(|slot| !self.runs.contains_key(slot)).collect()
    }

    /// How long the makers' client waited for each slot with orders, from its close.
    pub fn waits_ms(&self) -> Vec<u128> {
        let wait = |(at, settled): (Time, &Settled)| Some(at.since(self.ledger.schedule()?.close(settled.slot)));
        self.settled(Role::Makers).take(self.plan.slots as usize).filter_map(wait).map(|it| it.as_millis()).collect()
    }

    /// The longest of [`Record::waits_ms`].
    pub fn longest_wait_ms(&self) -> u128 {
        self.waits_ms().into_iter().max().unwrap_or_default()
    }
}
