//! Starting attempts, and refusing slots. Only the first slot without a verdict is worked on, so verdicts come in slot
//! order, and every attempt starts from the last final state.
//!
//! An attempt takes a tape out of the stock for good. Two transcripts on one tape would reveal secrets, so whatever
//! becomes of the attempt, no other gets that tape.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_matching::Seating;
use qm_mpc::{Crew, JobId, Mode};
use qm_primitives::{Digest, FULL_CREW, NODES, NodeSet, SMALL_CREW, Time};
use qm_protocol::{Bulletin, Epoch, PacketTable, Refusal, Roster, Task, Venue, Verdict};

use crate::{Instructed, Ledger, OpenJob, Quotes, SlotRecord, StockItem};

/// A full crew, and five triples.
const MAX_ATTEMPTS: usize = 6;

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
    /// When it was opened.
    pub opened: Time,
    /// The tape that serves it alone.
    pub tape: JobId,
    /// The slot's sheet.
    pub sheet: JobId,
    /// The accounts that both cover. Any other trader's packet counts as cover.
    pub roster: Roster,
    /// The balances that it starts from.
    pub parent: HiddenState,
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
}

/// What to do about the first slot without a verdict.
enum Plan {
    Wait,
    Refuse(Refusal),
    Run { crew: Crew, tape: JobId, sheet: JobId, roster: Roster },
}

impl Ledger {
    /// The balances that the last final result left.
    pub fn hidden_state(&self) -> &HiddenState {
        &self.state.hidden
    }

    /// The tape that the next attempt would get, if it had a full crew of those who answer now.
    pub fn next_tape(&self) -> Option<&StockItem> {
        let waiting = self.slots().find(|record| record.verdict.is_none() && record.attempt.is_none());
        let epoch = waiting.map_or_else(|| self.epoch_of(self.state.next_seal).epoch, |record| record.epoch);
        self.best_tape(epoch, self.answering(epoch))
    }

    /// The nodes that have the keys for an attempt and for its parent.
    pub(crate) fn holders(&self, attempt: &Attempt) -> NodeSet {
        self.members(attempt.epoch) & attempt.parent.tape.map_or(NodeSet::ALL, |(epoch, _)| self.members(epoch))
    }

    pub(crate) fn advance_slots(&mut self) {
        while let Some(record) = self.slot(self.state.next_verdict) {
            match self.plan(record) {
                Plan::Wait => return,
                Plan::Refuse(refusal) => self.refuse(refusal),
                Plan::Run { crew, tape, sheet, roster } => return self.start_attempt(crew, tape, sheet, roster),
            }
        }
    }

    fn plan(&self, record: &SlotRecord) -> Plan {
        let terms = self.terms();
        let close = self.state.schedule.map_or(record.sealed, |schedule| schedule.close(record.slot));
        let time_left = (close + self.span(terms.deadline_slots)).since(self.state.time);
        if record.attempt.is_some() {
            return if time_left.is_zero() { Plan::Refuse(Refusal::Deadline) } else { Plan::Wait };
        }
        // A venue that has fallen behind would otherwise start every slot just too late, and finish none.
        let needed = Duration::from_micros(self.state.crews.pace_us).min(self.span(terms.deadline_slots) / 2);
        if record.receipts.len() < SMALL_CREW {
            Plan::Refuse(Refusal::TooFewNodes)
        } else if record.packets.count() < terms.floor_traders as usize {
            Plan::Refuse(Refusal::BelowFloor)
        } else if self.backlog() > terms.backlog_slots as usize {
            Plan::Refuse(Refusal::Backlog)
        } else if time_left <= needed || record.tried.len() >= MAX_ATTEMPTS {
            Plan::Refuse(Refusal::Deadline)
        } else {
            self.plan_attempt(record)
        }
    }

    fn plan_attempt(&self, record: &SlotRecord) -> Plan {
        let (epoch, parent) = (record.epoch, self.state.hidden.tape);
        let holders = parent.map_or(NodeSet::ALL, |(epoch, _)| self.members(epoch));
        let (present, answering) = (self.present(epoch) & holders, self.answering(epoch) & holders);
        if present.len() < SMALL_CREW {
            return if answering.len() < SMALL_CREW { Plan::Refuse(Refusal::TooFewNodes) } else { Plan::Wait };
        }
        let (Some(sheet), Some(tape)) = (self.sheet_of(record.slot), self.best_tape(epoch, answering)) else {
            let coming = self.sheet_is_coming(record.slot) && self.tape_is_coming(epoch);
            return if coming { Plan::Wait } else { Plan::Refuse(Refusal::NoStock) };
        };
        let stuck = self.state.crews.stuck.is_some_and(|crew| crew.covers(present));
        let (crew, tape) = if present.len() >= FULL_CREW && !stuck {
            (Crew { members: answering, mode: Mode::Vouched }, tape)
        } else {
            let can_open = |item| if self.has_slack(item) { self.makers_of(item) } else { NodeSet::EMPTY };
            let provers = present & can_open(sheet.id) & parent.map_or(NodeSet::ALL, |(_, tape)| can_open(tape));
            match self.small_crew(record, provers) {
                Ok((triple, tape)) => (Crew::whole(triple), tape),
                Err(refusal) => return Plan::Refuse(refusal),
            }
        };
        let roster = tape.roster.common(sheet.roster);
        // Only traders who take part hide each other.
        let taking_part = record.packets.packets().take_while(|(trader, _)| trader.0 < roster.traders);
        if taking_part.take(self.terms().floor_traders as usize).count() < self.terms().floor_traders as usize {
            return Plan::Refuse(Refusal::BelowFloor);
        }
        Plan::Run { crew, tape: tape.id, sheet: sheet.id, roster }
    }

    /// A triple that keeps failing gets one try in a slot, so it burns tapes no faster than trading would.
    fn small_crew(&self, record: &SlotRecord, provers: NodeSet) -> Result<(NodeSet, &StockItem), Refusal> {
        let tape_for =
            |triple| self.tapes(record.epoch).find(|tape| tape.makers().covers(triple) && self.has_slack(tape.id));
        let may_try = |triple| !record.tried.contains(&Crew::whole(triple)) || self.state.crews.strikes(triple) <= 1;
        let triple = self.state.crews.triple(provers, |triple| may_try(triple) && tape_for(triple).is_some());
        let refusal = if record.tried.iter().any(|crew| crew.mode == Mode::Whole) {
            Refusal::TooFewNodes
        } else {
            Refusal::NoStock
        };
        triple.and_then(|triple| Some((triple, tape_for(triple)?))).ok_or(refusal)
    }

    fn start_attempt(&mut self, crew: Crew, tape: JobId, sheet: JobId, roster: Roster) {
        let Some(record) = self.slot(self.state.next_verdict) else { return };
        let (slot, epoch, packets, quotes) = (record.slot, record.epoch, record.packets.clone(), record.quotes.clone());
        let transfers = self.state.accounts.next_transfers(roster, self.venue.genesis.shape.transfers as usize);
        let (parent, opened) = (self.state.hidden.clone(), self.state.time);

        let work = self.open_job(epoch, Task::Run(slot), crew);
        let job = work.job.id;
        let attempt =
            Attempt { job, epoch, slot, crew, opened, tape, sheet, roster, parent, packets, quotes, transfers };
        let attempt = Arc::clone(work.attempt.insert(Arc::new(attempt)));
        self.state.stock.entry(tape).and_modify(|tape| tape.assigned = Some(job));
        if crew.mode == Mode::Whole {
            self.state.crews.keep(crew.members);
        }
        self.state.slots.entry(slot).and_modify(|record| {
            record.attempt = Some(attempt);
            record.tried.push(crew);
        });
    }

    /// A run, or the proof of a candidate, has failed. Gives the candidate's run.
    pub(crate) fn abandon_attempt(&mut self, work: &OpenJob) -> Option<JobId> {
        let members = work.job.crew.members;
        if work.job.crew.mode == Mode::Vouched && !work.gave_up.is_empty() {
            self.state.crews.stuck = Some(members);
        }
        let record = self.state.slots.get_mut(&self.state.next_verdict)?;
        (record.attempt, record.result) = (None, None);
        let run = record.candidate_run.take()?;
        let id = run.job.id;
        self.remember_failure(run, None);
        Some(id)
    }

    fn refuse(&mut self, refusal: Refusal) {
        let slot = self.state.next_verdict;
        if let Some(attempt) = self.slot(slot).and_then(|record| record.attempt.clone()) {
            self.record_pace(&attempt);
            let running = self.jobs().find(|work| work.attempt.as_ref().is_some_and(|it| it.job == attempt.job));
            running.map(|work| work.job.id).into_iter().for_each(|id| self.fail(id));
            match attempt.crew.mode {
                // An attempt that started late is not its crew's fault.
                _ if self.since(attempt.opened) < self.span(self.terms().deadline_slots) / 2 => {}
                Mode::Whole => self.blame(attempt.crew.members, attempt.opened, Duration::ZERO),
                Mode::Vouched if attempt.crew.members.len() < NODES => {
                    self.state.crews.stuck = Some(attempt.crew.members);
                }
                Mode::Vouched => {}
            }
        }
        self.state.slots.entry(slot).and_modify(|it| (it.attempt, it.result, it.candidate_run) = (None, None, None));
        self.give_verdict(Verdict::Refused(refusal));
    }

    pub(crate) fn record_pace(&mut self, attempt: &Attempt) {
        self.state.crews.pace_us = self.state.time.0.saturating_sub(attempt.opened.0).saturating_mul(5) / 4;
    }

    pub(crate) fn give_verdict(&mut self, verdict: Verdict) {
        let slot = self.state.next_verdict;
        self.state.next_verdict = slot.next();
        self.state.slots.entry(slot).and_modify(|record| record.verdict = Some(verdict.clone()));
        self.bulletins.push(Bulletin::Verdict(slot, verdict));
        let ticker = self.slot(slot).map(|record| record.quotes.ticker(&self.venue.genesis.limits));
        self.bulletins.extend(ticker.map(|halves| Bulletin::Ticker(slot, halves.map(|half| half.digest()))));
    }
}
