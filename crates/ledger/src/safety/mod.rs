//! The rules that privacy and right answers rest on. They hold whatever the scheduler proposes.
//!
//! 1. A slot gets one verdict, in slot order (`results.rs`).
//! 2. A result is final only if it is known to be right: five nodes of a robust crew signed it, or three nodes signed
//!    and proved it. It starts from the last final state (`attempts.rs`, `results.rs`).
//! 3. Preprocessing is used once. Two runs on one tape would reveal the difference of their inputs (`attempts.rs`, `booking.rs`).
//! 4. No column of a commitment is opened before the ledger has counted it against the padding (`permits.rs`).
//! 5. The keys that unmask outcomes are released only for a final result (`results.rs`), and a tape's seeds only if it
//!    never entered the stock (`failures.rs`).
//! 6. No order is served among fewer traders than the floor (`attempts.rs`).
//! 7. Once a proof has been shown to be false, no job is opened and no slot is served (`halt.rs`).
//! 8. A pad serves one slot. Two packets under it would reveal the difference of their orders (`reserve.rs`).
//! 9. The balances before a result are kept until an auditor has verified it (`unaudited.rs`).
//! 10. A three-node result is final only once a quorum of validators has its proof on disk (`keeping.rs`).
//!
//! Two things change this state: signed transactions, and [`Proposal`]s. It reads only the registry.

mod attempts;
mod booking;
mod failures;
mod halt;
mod inheritance;
mod inputs;
mod inquiries;
mod jobs;
mod keeping;
mod lots;
mod permits;
mod proofs;
mod reserve;
mod results;
mod slots;
mod statements;
mod stock;
mod unaudited;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub use attempts::{Attempt, HiddenState};
pub use booking::Booking;
use borsh::{BorshDeserialize, BorshSerialize};
pub use failures::FailedJob;
pub use inputs::{ProofInputs, RunInputs};
pub use jobs::OpenJob;
pub use keeping::ScarceProof;
pub use lots::{Reserve, ReserveChanges};
pub use proofs::{ProofRecord, ProofRoots};
use qm_market::Slot;
use qm_mpc::{Crew, JobId};
use qm_primitives::NodeSet;
use qm_protocol::{Epoch, Halt, Refusal, Register, Roster, Spare, Task, Venue};
pub use slots::SlotRecord;
pub use statements::{ProofError, ProvedResult, Signers};
pub(crate) use stock::RESERVED_OPENINGS;
pub use stock::{Making, StockItem, StockLevel};
use unaudited::Unaudited;
pub use unaudited::UnauditedState;

use crate::EpochRecord;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, valid_if};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Safety {
    next_seal: Slot,
    next_verdict: Slot,
    slots: BTreeMap<Slot, SlotRecord>,
    /// As the last seal left them.
    pub last_words: Register,
    hidden: HiddenState,
    /// The accounts that have been in an attempt.
    established: Roster,
    booking: Option<Arc<Booking>>,
    stock: BTreeMap<JobId, StockItem>,
    /// A checkpoint has it apart.
    #[borsh(skip)]
    reserve: Arc<Reserve>,
    /// The slots that have spare sheets, and no verdict from an earlier block.
    spares: BTreeMap<Slot, Spare>,
    /// The tapes of the latest proved states that have left the stock, in that order, with `seals` as it was then.
    past: VecDeque<(u64, StockItem)>,
    /// `None` if the venue has no auditor.
    unaudited: Option<Arc<Unaudited>>,
    /// How many slots have been sealed. Nobody can bring evidence in an outage, and this leaves those out.
    pub seals: u64,
    halt: Option<Halt>,
    /// The last slot that was to trade and has its verdict, if it served no order, and why.
    pub refusing: Option<(Slot, Refusal)>,
    jobs_opened: u64,
    jobs: BTreeMap<JobId, OpenJob>,
    failed: BTreeMap<JobId, FailedJob>,
}

/// All that a scheduler can ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proposal {
    /// This crew runs the slot on this tape.
    Attempt(Slot, Crew, JobId),
    /// All seven will run the next slot to be sealed on this tape.
    Book(JobId),
    /// The slot's booking is its attempt.
    Keep(Slot),
    /// The slot is refused.
    Refuse(Slot, Refusal),
    /// These nodes make a tape.
    MakeTape(Epoch, NodeSet),
    /// These nodes make a tape for the run that starts from a predecessor's balances.
    MakeFirstTape(Epoch, NodeSet),
    /// These nodes make the slot's sheet.
    MakeSheet(Slot, NodeSet),
    /// These nodes make a spare sheet, for the reserve.
    MakeSpare(Epoch, NodeSet),
    /// This tape goes into the reserve.
    SetAside(JobId),
    /// This one comes out of it.
    DrawTape(JobId),
    /// The slot takes this spare sheet.
    DrawSheet(Slot, JobId),
    /// These nodes all commit to a tape or sheet that some of them made.
    Join(JobId, NodeSet),
    /// These three prove the slot's final result.
    Prove(Slot, NodeSet),
    /// These nodes play a failed job again.
    Inquire(JobId, NodeSet),
    /// What five members report of a job is taken, without waiting for the rest.
    Accept(JobId),
    /// The job has failed.
    End(JobId),
}

impl Safety {
    pub fn new(venue: &Venue) -> Self {
        let (seals, jobs_opened) = venue.predecessor().map_or((0, 0), |estate| (estate.end.seals, estate.end.jobs));
        Self {
            next_seal: venue.first_slot(),
            next_verdict: venue.first_slot(),
            slots: BTreeMap::new(),
            last_words: Register::opening(venue),
            hidden: HiddenState::opening(venue),
            established: Roster { traders: 0, makers: 0 },
            booking: None,
            stock: StockItem::inherited(venue).map(|tape| (tape.id, tape)).into_iter().collect(),
            reserve: Arc::default(),
            spares: BTreeMap::new(),
            past: VecDeque::new(),
            unaudited: Unaudited::opening(venue),
            seals,
            halt: None,
            refusing: None,
            jobs_opened,
            jobs: BTreeMap::new(),
            failed: BTreeMap::new(),
        }
    }

    /// Carries out a proposal, or else changes nothing.
    pub fn admit(&mut self, cx: Context, proposal: Proposal, out: &mut Vec<Effect>) -> Checked {
        valid_if(self.halt.is_none(), "the venue is halted")?;
        match proposal {
            Proposal::Attempt(slot, crew, tape) => self.start_attempt(cx, slot, crew, tape),
            Proposal::Book(tape) => self.book(cx, tape),
            Proposal::Keep(slot) => self.keep_booking(cx, slot),
            Proposal::Refuse(slot, refusal) => self.refuse(cx, slot, refusal, out),
            Proposal::MakeTape(epoch, crew) => self.start_making(cx, epoch, Task::MakeTape, crew),
            Proposal::MakeFirstTape(epoch, crew) => self.start_first_tape(cx, epoch, crew),
            Proposal::MakeSheet(slot, crew) => {
                self.start_making(cx, cx.registry.epoch_of(slot).epoch, |roster| Task::MakeSheet(slot, roster), crew)
            }
            Proposal::MakeSpare(epoch, crew) => self.start_making(cx, epoch, Task::MakeSpare, crew),
            Proposal::SetAside(tape) => self.set_tape_aside(cx, tape),
            Proposal::DrawTape(tape) => self.draw_tape(tape),
            Proposal::DrawSheet(slot, sheet) => self.draw_sheet(cx, slot, sheet, out),
            Proposal::Join(item, crew) => self.start_join(cx, item, crew),
            Proposal::Prove(slot, triple) => self.start_proof(cx, slot, triple),
            Proposal::Inquire(failed, crew) => self.start_inquiry(cx, failed, crew),
            Proposal::Accept(job) => {
                let work = self.known_job(job)?;
                valid_if(work.product().is_some(), "too few members report the same")?;
                valid_if(work.scarce_proof().is_none(), "too few validators keep the proof")?;
                self.finish(cx, job, out);
                Ok(())
            }
            Proposal::End(job) => {
                self.known_job(job)?;
                self.fail(cx, job, out);
                Ok(())
            }
        }
    }

    /// The epochs whose keys are still needed, oldest first.
    pub fn epochs_in_use<'a>(&self, cx: Context<'a>) -> impl Iterator<Item = &'a EpochRecord> + use<'a> {
        let of_stock = self.stock.values().chain(self.past()).map(|item| item.epoch);
        let of_jobs = self.jobs.values().chain(self.failed.values().map(|failed| &failed.work));
        let needed =
            BTreeSet::from_iter(of_stock.chain(of_jobs.map(|work| work.job.epoch)).chain(self.unaudited_epochs()));
        let serving = cx.registry.epoch_of(self.next_verdict).epoch;
        let has_future = move |epoch| epoch >= serving && cx.registry.is_viable(epoch);
        cx.registry.epochs().iter().filter(move |record| needed.contains(&record.epoch) || has_future(record.epoch))
    }

    /// The epoch whose keys the balances are under. The opening balances are under none, so any that serves has them.
    pub fn holding_epoch(&self, cx: Context) -> Epoch {
        self.hidden.tape.map_or_else(|| cx.registry.epoch_of(self.next_verdict).epoch, |(epoch, _)| epoch)
    }

    /// The committee that does the proofs, joins and inquiries that an epoch has left. If that one has lost operators, and
    /// one with more has taken over, it is the later: it has the seats' old keys, and those who are left may be too few,
    /// or corrupt.
    pub fn working_epoch(&self, cx: Context, epoch: Epoch) -> Epoch {
        let serving = cx.registry.epoch_of(self.next_verdict).epoch;
        if cx.registry.is_fuller(serving, epoch) { serving } else { epoch }
    }

    /// Forgets what is finished with.
    pub fn prune(&mut self, cx: Context) {
        self.prune_slots();
        self.prune_failures(cx);
        self.prune_reserve(cx);
        self.prune_stock(cx);
    }
}
