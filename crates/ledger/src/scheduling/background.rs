//! Which makings, joins, proofs and inquiries to open.

use std::collections::BTreeSet;

use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{FULL_CREW, NodeSet, SMALL_CREW};
use qm_protocol::{Epoch, Job, Task};

use crate::safety::RESERVED_OPENINGS;
use crate::{Attempt, Ledger, Proposal, StockItem};

/// The most makings of tapes, and of sheets, that one epoch has under way.
const MAX_MAKING: usize = 8;
const MAX_JOINING: usize = 2;
/// With this many proofs under way, the next goes to whichever triple has least to do.
const SHARED_FROM: usize = 2;

impl Ledger {
    /// The unused tapes: first those that the most of `nodes` have committed to, and of those the oldest.
    pub(crate) fn best_tapes(&self, epoch: Epoch, nodes: NodeSet) -> Vec<&StockItem> {
        let mut tapes = Vec::from_iter(self.tapes(epoch));
        tapes.sort_by_key(|tape| (nodes - tape.makers()).len());
        tapes
    }

    pub(crate) fn tape_is_coming(&self, epoch: Epoch) -> bool {
        self.tapes(epoch).next().is_some() || self.making(epoch, is_tape).next().is_some()
    }

    pub(crate) fn sheet_is_coming(&self, slot: Slot) -> bool {
        let mut making = self.making(self.epoch_of(slot).epoch, is_sheet);
        self.sheet_of(slot).is_some() || making.any(|job| matches!(job.task, Task::MakeSheet(it, _) if it == slot))
    }

    fn making(&self, epoch: Epoch, kind: fn(&Task) -> bool) -> impl Iterator<Item = &Job> + Clone {
        self.jobs().map(|work| &work.job).filter(move |job| job.epoch == epoch && kind(&job.task))
    }

    pub(crate) fn open_stock_jobs(&mut self) {
        if self.state.time < self.state.scheduler.crews.rest_until {
            return;
        }
        let with_keys = self.epochs_in_use().filter(|record| record.keys.is_some());
        for epoch in Vec::from_iter(with_keys.map(|record| record.epoch)) {
            let Some(crew) = self.state.scheduler.crews.whole_crew(self.answering(epoch), self.state.time) else {
                continue;
            };
            while let Some(task) = self.next_making(epoch).or_else(|| self.next_join(epoch, crew)) {
                if self.next_seal() > Slot(0) && !matches!(task, Task::Join(_)) {
                    self.state.scheduler.opened_since_seal.push((epoch, task.clone()));
                }
                self.order(match task {
                    Task::MakeSheet(slot, _) => Proposal::MakeSheet(slot, crew),
                    Task::Join(item) => Proposal::Join(item, crew),
                    _ => Proposal::MakeTape(epoch, crew),
                });
            }
        }
    }

    fn next_making(&self, epoch: Epoch) -> Option<Task> {
        let ration = self.ration(epoch);
        let has_room = |kind: fn(&Task) -> bool| {
            let this_slot =
                self.state.scheduler.opened_since_seal.iter().filter(|(of, task)| *of == epoch && kind(task)).count();
            self.making(epoch, kind).count() < MAX_MAKING && this_slot < ration.makings
        };
        // Slots that are sealed and waiting will take tapes, and their share of the making is not put off until then.
        let waiting = self.waiting().filter(|it| it.epoch == epoch).count();
        let tapes = self.tapes(epoch).count() + self.making(epoch, is_tape).count();
        if tapes < self.state.safety.tapes_wanted(self.cx(), epoch).min(ration.stock) + waiting && has_room(is_tape) {
            return Some(Task::MakeTape(self.roster()));
        }
        let made = self.stock().filter(|item| item.epoch == epoch).filter_map(|item| item.sheet_of);
        let coming = self.making(epoch, is_sheet).filter_map(|job| job.task.sheet_slot());
        let covered: BTreeSet<_> = made.chain(coming).collect();
        let ahead = (self.next_seal().0..).take(ration.stock).map(Slot);
        let slot = ahead.filter(|slot| !covered.contains(slot)).find(|&slot| self.epoch_of(slot).epoch == epoch)?;
        has_room(is_sheet).then(|| Task::MakeSheet(slot, self.roster()))
    }

    fn next_join(&self, epoch: Epoch, crew: NodeSet) -> Option<Task> {
        let joining: Vec<_> =
            self.jobs().filter_map(|it| if let Task::Join(id) = it.job.task { Some(id) } else { None }).collect();
        let can_join = |id: JobId, reserve: usize| {
            let lacking = |it: &StockItem| !it.makers().covers(crew) && (it.makers() & crew).len() >= SMALL_CREW;
            let item = self.stock_item(id).filter(|item| item.epoch == epoch && lacking(item));
            item.is_some()
                && !joining.contains(&id)
                && self.state.safety.can_be_opened(self.cx(), id)
                && self.state.safety.openings_left(self.cx(), id) > reserve
        };
        let unproved = self.slots().filter(|record| record.is_settled() && record.proof.is_none());
        let attempts = unproved.filter_map(|record| record.attempt.as_deref());
        let blocked = attempts.filter(|it| self.lacks_provers(it));
        let needed =
            blocked.flat_map(|attempt| attempt.stock()).find(|&id| can_join(id, self.state.safety.proofs_to_serve(id)));
        let is_unused =
            |item: &&StockItem| item.assigned.is_none() && item.sheet_of.is_none_or(|it| it >= self.next_seal());
        let mut useful = self
            .hidden_state()
            .tape
            .map(|(_, tape)| tape)
            .into_iter()
            .chain(self.stock().filter(is_unused).map(|it| it.id));
        let has_room = joining.len() < self.ration(epoch).joins;
        let next = needed.or_else(|| useful.find(|&id| has_room && can_join(id, RESERVED_OPENINGS)));
        next.filter(|_| joining.len() < MAX_JOINING).map(Task::Join)
    }

    /// Whether every triple that could prove an attempt now has been at fault, if there is one at all.
    pub(crate) fn lacks_provers(&self, attempt: &Attempt) -> bool {
        let provers = self.state.safety.provers(self.cx(), attempt) & self.answering(attempt.epoch);
        provers.subsets(SMALL_CREW).all(|triple| self.state.scheduler.crews.strikes(triple) > 0)
    }

    pub(crate) fn open_proofs(&mut self) {
        let unproved = self.slots().filter(|record| record.is_settled() && record.proof.is_none());
        for slot in Vec::from_iter(unproved.map(|record| record.slot)) {
            let proving = self.jobs().filter(|work| matches!(work.job.task, Task::Prove(_) | Task::Rerun(_)));
            let busy: Vec<_> = proving.map(|work| work.job.slot).filter(|&it| it < self.next_verdict()).collect();
            if busy.len() >= self.proof_ration() || self.state.time < self.state.scheduler.crews.rest_until {
                return;
            }
            let Some(attempt) = self.slot(slot).and_then(|record| record.attempt.as_ref()) else { continue };
            let needs_rerun = self.slot(slot).is_some_and(|record| record.words_lost);
            if busy.contains(&slot)
                || !(needs_rerun || attempt.stock().all(|item| self.state.safety.can_be_opened(self.cx(), item)))
            {
                continue;
            }
            let provers = self.state.safety.provers(self.cx(), attempt) & self.answering(attempt.epoch);
            if let Some(triple) = self.triple_to_prove(slot, provers) {
                self.state.scheduler.crews.keep(triple);
                self.order(Proposal::Prove(slot, triple));
            }
        }
    }

    /// The same triple makes every proof while it keeps up, so that each node's traffic is the same in every slot. Once
    /// proofs overlap or runs are behind they are shared out, or those three would slow everything to their own pace.
    fn triple_to_prove(&self, slot: Slot, from: NodeSet) -> Option<NodeSet> {
        let proving = self.jobs().filter(|work| matches!(work.job.task, Task::Prove(_)));
        // Without the last proof, ties would always go to the same seats.
        let last = self.slots().rev().find_map(|record| record.proof.as_ref()).map(|proof| proof.provers);
        let load = |triple: NodeSet| {
            let busy: usize = proving.clone().map(|work| (work.job.crew.members & triple).len()).sum();
            busy * (SMALL_CREW + 1) + last.map_or(0, |last| (last & triple).len())
        };
        let crews = &self.state.scheduler.crews;
        let is_retry = self.failed_jobs().any(|failed| failed.work.job.task == Task::Prove(slot));
        if proving.clone().count() < SHARED_FROM && !self.is_behind() {
            crews.triple(from, |_| true)
        } else if is_retry {
            crews.least_suspect(from.subsets(SMALL_CREW), load)
        } else {
            crews.forgiving(self.state.time).least_suspect(from.subsets(SMALL_CREW), load)
        }
    }

    /// One at a time, oldest first, so a run is looked into before the proof that it made fail.
    pub(crate) fn open_inquiry(&mut self) {
        if self.state.time < self.state.scheduler.crews.rest_until
            || self.jobs().any(|it| matches!(it.job.task, Task::Inquire(_)))
        {
            return;
        }
        let Some(failed) = self.failed_jobs().find(|failed| failed.inquiries_left > 0) else { return };
        let (id, epoch) = (failed.work.job.id, failed.work.job.epoch);
        let members = self.present(epoch) & self.state.safety.inquirers(self.cx(), &failed.work);
        if members.len() >= FULL_CREW {
            self.order(Proposal::Inquire(id, members));
        }
    }
}

fn is_tape(task: &Task) -> bool {
    matches!(task, Task::MakeTape(_))
}

fn is_sheet(task: &Task) -> bool {
    matches!(task, Task::MakeSheet(..))
}
