//! Gathering what a job starts from. Whatever is not at hand is asked for, all of it at once, and the next pass tries
//! again.

use std::sync::Arc;

use qm_ledger::{Attempt, OpenJob};
use qm_mpc::JobId;
use qm_protocol::{Failure, Pad, Step, Task, Urgency};

use super::program::{Joined, Parent, Plan, ProvePlan, RunPlan};
use super::shares::{Expanded, Prepared};
use crate::context::Context;
use crate::keys::Keys;
use crate::lottery::{Drawn, Lotteries};
use crate::store::{Goods, Label, Store};

pub(super) struct Supplies<'a, 'b> {
    pub cx: &'a mut Context<'b>,
    pub keys: &'a Keys,
    pub store: &'a mut Store,
    pub lotteries: &'a Lotteries,
    pub prepared: &'a mut Prepared,
    pub urgency: Urgency,
}

impl Supplies<'_, '_> {
    /// The plan for a job, or for the failed job that an inquiry plays again.
    pub fn plan(&mut self, work: &OpenJob) -> Option<Plan> {
        let (keys, epoch) = (self.keys, work.job.epoch);
        match work.job.task {
            Task::MakeTape(roster) => Some(Plan::MakeTape(keys.of_accounts(epoch, roster)?.clone(), roster)),
            Task::MakeSheet(slot, roster) => {
                Some(Plan::MakeSheet(keys.of_accounts(epoch, roster)?.clone(), roster, slot.into()))
            }
            Task::MakeSpare(roster) => {
                Some(Plan::MakeSheet(keys.of_accounts(epoch, roster)?.clone(), roster, Pad::spare(work.job.id)))
            }
            Task::Join(item) => self.join(item),
            Task::Run(_) | Task::Rerun(_) => self.run(work).map(|plan| Plan::Run(Box::new(plan))),
            Task::Prove(_) => self.prove(work).map(|plan| Plan::Prove(Box::new(plan))),
            Task::Inquire(_) => None,
        }
    }

    /// Why this node cannot do a job, if every peer has been asked in vain for something that it needs.
    pub fn failure(&self, work: &OpenJob) -> Option<Failure> {
        let attempt = work.attempt.as_ref();
        let words = attempt.zip(work.result.as_ref()).map(|(it, result)| Label::of_words(it.tape, &result.claim));
        let tape = if let Task::Join(item) = work.job.task { Some(item) } else { attempt.map(|it| it.tape) };
        let tape = tape.and_then(|tape| self.cx.ledger.stock_item(tape)).map(Label::of_tape);
        let state = attempt.and_then(|attempt| Label::of_state(&attempt.parent));
        let is_lost = |label: Option<Label>| label.is_some_and(|label| self.store.is_lost(&label.digest));
        (is_lost(tape) || is_lost(state)).then_some(Failure::Unable).or(is_lost(words).then_some(Failure::WordsLost))
    }

    fn join(&mut self, item: JobId) -> Option<Plan> {
        let item = self.cx.ledger.stock_item(item)?;
        let joined = match item.pad {
            Some(pad) => Joined::Sheet(pad, self.prepared.pads(self.cx, self.keys, item, self.urgency)?),
            None => Joined::Tape(self.tape(item.id)?.shares.clone()),
        };
        Some(Plan::Join(Box::new(item.clone()), Box::new(self.keys.of_node(item.epoch)?.clone()), joined))
    }

    fn run(&mut self, work: &OpenJob) -> Option<RunPlan> {
        let attempt = work.attempt.as_ref()?;
        let (tape, pads, parent) = (self.tape(attempt.tape), self.pads(attempt), self.parent(attempt));
        if let Task::Run(slot) = work.job.task {
            let has_state = parent.is_some() && attempt.follows.is_none();
            let ready = [(Step::TapeReady, tape.is_some() && pads.is_some()), (Step::StateReady, has_state)];
            ready.into_iter().filter(|&(_, is_ready)| is_ready).for_each(|(step, _)| self.cx.trace(slot, step));
        }
        let lottery = match &work.result {
            Some(result) => Drawn { digest: result.claim.lottery, reveals: result.lottery.clone() },
            None => self.lotteries.drawn(attempt.slot, attempt.lottery)?,
        };
        let rerun = work.result.as_ref().filter(|_| matches!(work.job.task, Task::Rerun(_)));
        let (tape, pads, parent, rerun) = (tape?, pads?, parent?, rerun.map(|result| result.claim.rounds.clone()));
        let attempt = self.dealt(work)?;
        Some(RunPlan { tape: self.prepared.take_tape(self.cx, &tape)?, attempt, pads, parent, lottery, rerun })
    }

    /// A run's attempt, with its seating. Behind another run, that follows from the other's lottery.
    fn dealt(&self, work: &OpenJob) -> Option<Arc<Attempt>> {
        let Some((attempt, dealing)) = work.attempt.as_deref().zip(work.dealing.as_ref()) else {
            return work.attempt.clone();
        };
        let lottery = self.lotteries.drawn(dealing.slot, dealing.lottery)?.digest;
        Some(Arc::new(Attempt {
            parent: dealing.deal(&self.cx.own.venue, &lottery, &attempt.parent),
            ..attempt.clone()
        }))
    }

    fn prove(&mut self, work: &OpenJob) -> Option<ProvePlan> {
        let (attempt, claim) = (work.attempt.clone()?, &work.result.as_ref()?.claim);
        let (tape, pads, parent) = (self.tape(attempt.tape), self.pads(&attempt), self.parent(&attempt));
        let Goods::Words(words) = self.store.need(self.cx, Label::of_words(attempt.tape, claim))? else {
            return None;
        };
        let (tape, pads, parent) = (tape?.shares.clone(), pads?, parent?);
        let leaves = self.prepared.kept.leaves(attempt.stock());
        let keys = self.keys.of_node(attempt.epoch)?.clone();
        Some(ProvePlan { work: work.clone(), attempt, claim: claim.digest(), keys, tape, pads, parent, words, leaves })
    }

    fn tape(&mut self, id: JobId) -> Option<Arc<Expanded>> {
        let item = self.cx.ledger.stock_item(id)?;
        self.prepared.tape(self.cx, (self.keys, self.store), item, self.urgency)
    }

    fn pads(&mut self, attempt: &Attempt) -> Option<Arc<qm_mpc::Shares>> {
        let sheet = self.cx.ledger.stock_item(attempt.sheet)?;
        self.prepared.pads(self.cx, self.keys, sheet, self.urgency)
    }

    fn parent(&mut self, attempt: &Attempt) -> Option<Parent> {
        let Some(((epoch, tape), label)) = attempt.parent.tape.zip(Label::of_state(&attempt.parent)) else {
            return Some(Parent::Opening);
        };
        let masks = self.prepared.state_masks(self.cx, self.keys, (epoch, tape), self.urgency);
        if attempt.follows.is_some() {
            return masks.map(Parent::Running);
        }
        let Goods::State(words) = self.store.need(self.cx, label)? else { return None };
        Some(Parent::Run { words, masks: masks?, keys: Box::new(self.keys.of_node(epoch)?.clone()), tape })
    }
}
