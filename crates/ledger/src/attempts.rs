//! Attempts: starting them, and giving them up.
//!
//! An attempt takes a tape out of the stock for good. Two transcripts on one tape would reveal secrets, so whatever
//! becomes of the attempt, no other gets that tape.
//!
//! The attempts without a verdict form a chain. The first starts from the last final state, and each other from the
//! one before it. If one fails, so do all after it. None of them is ever settled, so their nonces never come out.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_matching::Seating;
use qm_mpc::{Crew, JobId, Mode};
use qm_primitives::{Digest, NODES, NodeSet, Time};
use qm_protocol::{Claim, Epoch, PacketTable, Roster, Task, Venue};

use crate::planning::Start;
use crate::{Instructed, Ledger, OpenJob, Quotes, SlotRecord};

/// Names the masked balances that some result left.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HiddenState {
    /// The slot that left them, or `None` for the opening balances.
    pub slot: Option<Slot>,
    /// The hash of the masked words. For the opening balances it is the hash of the genesis file.
    pub digest: Digest,
    /// The tape whose masks they are under, and its epoch. The opening balances have no masks.
    pub tape: Option<(Epoch, JobId)>,
    /// The order that the traders' accounts are in.
    pub seating: Seating,
}

impl HiddenState {
    pub(crate) fn opening(venue: &Venue) -> Self {
        Self { slot: None, digest: venue.id, tape: None, seating: Seating::opening(&venue.genesis.shape) }
    }
}

/// One run of one slot on one tape, and all that it starts from.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    /// The job that runs it.
    pub job: JobId,
    /// The committee whose keys it uses.
    pub epoch: Epoch,
    /// The slot.
    pub slot: Slot,
    /// Who runs it.
    pub crew: Crew,
    /// When it was opened, or if that was later, when the result that it follows was recorded.
    pub opened: Time,
    /// The tape that serves it alone.
    pub tape: JobId,
    /// The slot's sheet.
    pub sheet: JobId,
    /// The accounts that both cover. Any other trader's packet counts as cover.
    pub roster: Roster,
    /// The balances that it starts from. While it `follows` a run, only their slot and tape are known.
    pub parent: HiddenState,
    /// The run that will leave those balances, until its result is recorded. See [`Attempt::after`].
    pub follows: Option<JobId>,
    /// The sealed packets.
    pub packets: Arc<PacketTable>,
    /// The sealed rules and references.
    pub quotes: Arc<Quotes>,
    /// The transfers that it applies.
    pub transfers: Vec<Instructed>,
}

impl Attempt {
    /// The commitments that its proof opens: its tape, its sheet, and its parent's tape.
    pub fn stock(&self) -> impl Iterator<Item = JobId> + use<> {
        [self.tape, self.sheet].into_iter().chain(self.parent.tape.map(|(_, tape)| tape))
    }

    /// The balances that it leaves, if this is its claim.
    pub fn state(&self, venue: &Venue, claim: &Claim) -> HiddenState {
        let transfers = Vec::from_iter(self.transfers.iter().map(|it| it.transfer));
        let seating = self.parent.seating.next(&venue.genesis.shape, &claim.lottery, &transfers);
        HiddenState { digest: claim.state, seating, ..self.state_to_come() }
    }

    /// Only the slot and the tape are true.
    fn state_to_come(&self) -> HiddenState {
        let (slot, tape, seating) = (Some(self.slot), Some((self.epoch, self.tape)), self.parent.seating.clone());
        HiddenState { slot, digest: Digest::default(), tape, seating }
    }

    /// This attempt, given the state that the run before it has left. A full crew's words are right, so a member that
    /// has finished that run knows the only result that the ledger can take, and need not wait for it to.
    #[must_use]
    pub fn after(&self, parent: HiddenState) -> Self {
        Self { parent, follows: None, ..self.clone() }
    }
}

impl Ledger {
    /// The balances that the last final result left.
    pub fn hidden_state(&self) -> &HiddenState {
        &self.state.hidden
    }

    /// The attempts that have no verdict, in slot order, each with its slot's record.
    pub fn chain(&self) -> impl DoubleEndedIterator<Item = (&SlotRecord, &Arc<Attempt>)> + Clone {
        self.undecided().filter_map(|record| Some((record, record.attempt.as_ref()?)))
    }

    /// The nodes that have the keys for an attempt and for its parent.
    pub(crate) fn holders(&self, attempt: &Attempt) -> NodeSet {
        self.members(attempt.epoch) & attempt.parent.tape.map_or(NodeSet::ALL, |(epoch, _)| self.members(epoch))
    }

    pub(crate) fn start_attempt(&mut self, slot: Slot, Start { crew, tape, sheet, roster }: Start) {
        let Some(record) = self.slot(slot) else { return };
        let (epoch, packets, quotes) = (record.epoch, record.packets.clone(), record.quotes.clone());
        let taken = Vec::from_iter(self.chain().flat_map(|(_, attempt)| &attempt.transfers).map(|it| it.sequence));
        let transfers = self.state.accounts.next_transfers(roster, self.venue.genesis.shape.transfers as usize, &taken);
        let (parent, follows) = match self.chain().next_back() {
            Some((SlotRecord { result: Some(result), .. }, last)) => (last.state(&self.venue, &result.claim), None),
            Some((_, last)) => (last.state_to_come(), Some(last.job)),
            None => (self.state.hidden.clone(), None),
        };

        let work = self.open_job(epoch, Task::Run(slot), crew);
        let (job, opened) = (work.job.id, work.job.opened);
        let attempt = Attempt {
            job,
            epoch,
            slot,
            crew,
            opened,
            tape,
            sheet,
            roster,
            parent,
            follows,
            packets,
            quotes,
            transfers,
        };
        self.set_attempt(attempt);
        self.state.slots.entry(slot).and_modify(|record| record.tried.push(crew));
        self.state.stock.entry(tape).and_modify(|tape| tape.assigned = Some(job));
        if crew.mode == Mode::Whole {
            self.state.crews.keep(crew.members);
        }
    }

    /// Tells the attempt that follows a `run`, if there is one, what that has just left.
    pub(crate) fn hand_on(&mut self, run: JobId) {
        let next = self.chain().find(|(_, attempt)| attempt.follows == Some(run));
        if let Some(attempt) = next.map(|(_, attempt)| attempt.after(self.state.hidden.clone())) {
            self.set_attempt(Attempt { opened: self.state.time, ..attempt });
        }
    }

    fn set_attempt(&mut self, attempt: Attempt) {
        let attempt = Arc::new(attempt);
        self.state.jobs.entry(attempt.job).and_modify(|work| work.attempt = Some(Arc::clone(&attempt)));
        self.state.slots.entry(attempt.slot).and_modify(|record| record.attempt = Some(attempt));
    }

    /// A run, or the proof of a candidate, has failed. Gives the candidate's run.
    pub(crate) fn abandon_attempt(&mut self, work: &OpenJob) -> Option<JobId> {
        if work.job.crew.mode == Mode::Vouched && !work.gave_up.is_empty() {
            self.state.crews.stuck = Some(work.job.crew.members);
        }
        let later = self.chain().filter(|(record, _)| record.slot > work.job.slot).map(|(_, it)| Arc::clone(it));
        for attempt in Vec::from_iter(later.rev()) {
            self.end_attempt(&attempt);
        }
        self.forget_attempt(work.job.slot)
    }

    /// Ends an attempt as if it had failed, so that a member may still say that it was spoilt.
    fn end_attempt(&mut self, attempt: &Attempt) {
        let running = self.jobs().find(|work| work.attempt.as_ref().is_some_and(|it| it.job == attempt.job));
        running.map(|work| work.job.id).into_iter().for_each(|id| self.fail(id));
        self.forget_attempt(attempt.slot);
    }

    fn forget_attempt(&mut self, slot: Slot) -> Option<JobId> {
        let record = self.state.slots.get_mut(&slot)?;
        let (attempt, _, proof) = (record.attempt.take(), record.result.take(), record.proof.take());
        // Its sheet has that proof to serve all over again.
        for item in attempt.filter(|_| proof.is_some()).into_iter().flat_map(|attempt| attempt.stock()) {
            self.state.stock.entry(item).and_modify(|item| item.served = item.served.saturating_sub(1));
        }
        let run = record.candidate_run.take()?;
        let id = run.job.id;
        self.remember_failure(run, None);
        Some(id)
    }

    /// Ends an attempt that is out of time.
    pub(crate) fn cut_short(&mut self, attempt: &Attempt) {
        let (Crew { members, mode }, took) = (attempt.crew, self.since(attempt.opened));
        self.state.pace.note_unfinished(mode, took);
        self.end_attempt(attempt);
        match mode {
            // An attempt that started late is not its crew's fault.
            _ if took < self.span(self.terms().deadline_slots) / 2 => {}
            Mode::Whole => self.blame(members, attempt.opened, Duration::ZERO),
            Mode::Vouched if members.len() < NODES => self.state.crews.stuck = Some(members),
            Mode::Vouched => {}
        }
    }
}
