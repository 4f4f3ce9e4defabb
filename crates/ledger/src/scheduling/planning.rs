//! Which slot is tried next, by whom and on what tape, and which are refused.
//!
//! Slots are tried in order, and an attempt need not wait for the verdict on the one before it:
//! - A **full crew's** is opened while the last is still running, so that a member goes straight from one to the next.
//! - A **triple's** is opened once the last is a candidate, and so runs while that is proved. The candidate's state may
//!   be spoilt. That is only a liar's error on a wire, which no opened word shows. It is the same triple, so a failure
//!   anywhere in the chain is the fault of the same three, and nobody else works on a state that is not yet proved.

use std::time::Duration;

use qm_mpc::{Crew, JobId, Mode};
use qm_primitives::{FULL_CREW, NodeSet, SMALL_CREW};
use qm_protocol::Refusal;

use crate::{Attempt, Ledger, Proposal, SlotRecord, StockItem};

/// A full crew, and five triples.
const MAX_ATTEMPTS: usize = 6;

/// Why a slot is not started.
enum Hitch {
    Wait,
    Refuse(Refusal),
}

impl Ledger {
    /// The tapes that the next attempts would get, in order, if those who answer now went on answering.
    pub fn next_tapes(&self) -> Vec<&StockItem> {
        let epoch = self.waiting().next().map_or_else(|| self.epoch_of(self.next_seal()).epoch, |it| it.epoch);
        let answering = self.answering(epoch);
        let crew = self.state.scheduler.crews.kept().filter(|&it| answering.len() < FULL_CREW && answering.covers(it));
        self.best_tapes(epoch, crew.unwrap_or(answering))
    }

    pub(crate) fn advance_slots(&mut self) {
        if self.is_behind() {
            self.state.scheduler.pace.behind_at = self.state.time;
        }
        loop {
            self.refuse_overdue();
            let Some((slot, plan)) = self.waiting().next().map(|record| (record.slot, self.plan(record))) else {
                return;
            };
            match plan {
                Ok((crew, tape)) => {
                    self.order(Proposal::Attempt(slot, crew, tape));
                    if crew.mode == Mode::Whole {
                        self.state.scheduler.crews.keep(crew.members);
                    }
                }
                // The run that is under way may end sooner than is usual, or fail, and the answer would be another.
                Err(Hitch::Refuse(refusal)) if self.chain().all(|(record, _)| record.result.is_some()) => {
                    self.order(Proposal::Refuse(slot, refusal));
                }
                Err(_) => return,
            }
        }
    }

    fn refuse_overdue(&mut self) {
        let first = self.state.safety.undecided().next().and_then(|record| Some((record, record.attempt.clone()?)));
        if let Some((_, attempt)) = first.filter(|(record, attempt)| self.is_out_of_time(record, attempt)) {
            self.cut_short(&attempt);
            self.order(Proposal::Refuse(attempt.slot, Refusal::Deadline));
        }
    }

    /// Whether an attempt has reached its deadline, or is long overdue and would take the next slot down with it.
    pub(crate) fn is_out_of_time(&self, record: &SlotRecord, attempt: &Attempt) -> bool {
        let usual = self.state.scheduler.pace.usual(attempt.crew.mode);
        let is_in_the_way = self.slot(record.slot.next()).is_some_and(|next| self.time_left(next) < usual * 3 / 2);
        self.time_left(record).is_zero() || (is_in_the_way && self.cx().since(attempt.opened) > usual * 2)
    }

    /// How long a slot has until its deadline.
    fn time_left(&self, record: &SlotRecord) -> Duration {
        let close = self.schedule().map_or(record.sealed, |schedule| schedule.close(record.slot));
        (close + self.cx().span(self.cx().terms().deadline_slots)).since(self.state.time)
    }

    fn plan(&self, record: &SlotRecord) -> Result<(Crew, JobId), Hitch> {
        let (terms, chain) = (self.cx().terms(), self.chain());
        let full_crews = chain.clone().filter(|(_, attempt)| attempt.crew.mode == Mode::Vouched).count();
        // Running ahead slows the proofs. If they are missing their deadlines, it would leave no slot served at all.
        let proofs_come_in_time = self.state.scheduler.pace.usual(Mode::Whole) < self.cx().span(terms.deadline_slots);
        let may_follow = chain.clone().next_back().is_none_or(|(last, attempt)| match attempt.crew.mode {
            Mode::Vouched => attempt.follows.is_none(),
            Mode::Whole => last.result.is_some() && self.state.safety.may_follow(attempt.crew) && proofs_come_in_time,
        });
        if record.receipts.len() < SMALL_CREW {
            Err(Hitch::Refuse(Refusal::TooFewNodes))
        } else if record.packets.count() < terms.floor_traders as usize {
            Err(Hitch::Refuse(Refusal::BelowFloor))
        } else if self.backlog() + full_crews > terms.backlog_slots as usize {
            Err(Hitch::Refuse(Refusal::Backlog))
        } else if self.time_left(record).is_zero() || record.tried.len() >= MAX_ATTEMPTS {
            Err(Hitch::Refuse(Refusal::Deadline))
        } else if !may_follow {
            Err(Hitch::Wait)
        } else {
            let start = self.plan_attempt(record)?;
            let has_time = self.time_left(record) > self.time_needed(start.0.mode);
            if has_time { Ok(start) } else { Err(Hitch::Refuse(Refusal::Deadline)) }
        }
    }

    /// How long an attempt that is opened now would take. A slot that has just closed is tried whatever the pace.
    fn time_needed(&self, mode: Mode) -> Duration {
        let usual = self.state.scheduler.pace.usual(mode);
        let running = self.chain().find(|(record, _)| record.result.is_none());
        let rest = running.map_or(Duration::ZERO, |(_, attempt)| usual.saturating_sub(self.cx().since(attempt.opened)));
        // Within a slot's length there is little to lose by trying: the next slot will have as long.
        let margin = if usual > self.cx().span(1) { usual / 8 } else { Duration::ZERO };
        rest + (usual + margin).min(self.cx().span(self.cx().terms().deadline_slots) * 3 / 4)
    }

    fn plan_attempt(&self, record: &SlotRecord) -> Result<(Crew, JobId), Hitch> {
        let (epoch, last) = (record.epoch, self.chain().next_back().map(|(_, attempt)| attempt));
        let parent = last.map_or(self.hidden_state().tape, |attempt| Some((attempt.epoch, attempt.tape)));
        let holders = parent.map_or(NodeSet::ALL, |(epoch, _)| self.cx().members(epoch));
        let (present, answering) = (self.present(epoch) & holders, self.answering(epoch) & holders);
        if present.len() < SMALL_CREW {
            return Err(if answering.len() < SMALL_CREW { Hitch::Refuse(Refusal::TooFewNodes) } else { Hitch::Wait });
        }
        let best_tape = self.best_tapes(epoch, answering).into_iter().next();
        let (Some(sheet), Some(tape)) = (self.sheet_of(record.slot), best_tape) else {
            let coming = self.sheet_is_coming(record.slot) && self.tape_is_coming(epoch);
            return Err(if coming { Hitch::Wait } else { Hitch::Refuse(Refusal::NoStock) });
        };
        let stuck = self.state.scheduler.crews.stuck.is_some_and(|crew| crew.covers(present));
        let mode = if present.len() >= FULL_CREW && !stuck { Mode::Vouched } else { Mode::Whole };
        let can_open = |item| {
            if self.state.safety.has_slack(self.cx(), item) {
                self.state.safety.makers_of(item)
            } else {
                NodeSet::EMPTY
            }
        };
        let provers = present & can_open(sheet.id) & parent.map_or(NodeSet::ALL, |(_, tape)| can_open(tape));
        let (members, tape) = match (mode, last.map(|attempt| attempt.crew)) {
            (_, Some(last)) if last.mode != mode => return Err(Hitch::Wait),
            (Mode::Vouched, _) => (answering, tape),
            (Mode::Whole, None) => self.small_crew(record, provers).map_err(Hitch::Refuse)?,
            (Mode::Whole, Some(last)) => self.small_crew(record, provers & last.members).map_err(|_| Hitch::Wait)?,
        };
        let roster = tape.roster.common(sheet.roster);
        // Only traders who take part hide each other.
        let taking_part = record.packets.packets().take_while(|(trader, _)| trader.0 < roster.traders);
        if taking_part.take(self.cx().terms().floor_traders as usize).count() < self.cx().terms().floor_traders as usize
        {
            return Err(Hitch::Refuse(Refusal::BelowFloor));
        }
        Ok((Crew { members, mode }, tape.id))
    }

    /// A triple that keeps failing gets one try in a slot, so it burns tapes no faster than trading would.
    fn small_crew(&self, record: &SlotRecord, provers: NodeSet) -> Result<(NodeSet, &StockItem), Refusal> {
        let tape_for = |triple| {
            self.tapes(record.epoch)
                .find(|tape| tape.makers().covers(triple) && self.state.safety.has_slack(self.cx(), tape.id))
        };
        let may_try =
            |triple| !record.tried.contains(&Crew::whole(triple)) || self.state.scheduler.crews.strikes(triple) <= 1;
        let triple = self.state.scheduler.crews.triple(provers, |triple| may_try(triple) && tape_for(triple).is_some());
        let refusal = if record.tried.iter().any(|crew| crew.mode == Mode::Whole) {
            Refusal::TooFewNodes
        } else {
            Refusal::NoStock
        };
        triple.and_then(|triple| Some((triple, tape_for(triple)?))).ok_or(refusal)
    }
}
