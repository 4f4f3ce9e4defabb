//! The stock of tapes and sheets.
//!
//! Each seal leaves the stock one tape and one sheet short, and the ledger opens the making of each in the same block.
//! So a healthy venue does the same work in every slot.
//!
//! A node can prove only on commitments of its own. One that missed a making **joins** it later, which costs the
//! commitment one of its openings. Those that proofs are waiting for come first, then the one that holds the balances,
//! and then the stock in the order of its use.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::{Crew, JobId};
use qm_primitives::{Digest, NodeSet, SMALL_CREW};
use qm_proof::Roots;
use qm_protocol::{Epoch, Job, Roster, Task};

use crate::Ledger;
use crate::rejection::{Checked, valid_if};

/// The most makings of tapes, and of sheets, that one epoch has under way.
const MAX_MAKING: usize = 8;
const MAX_JOINING: usize = 2;
/// A join in the background leaves this many openings, which is the largest reserve that a commitment can have.
pub(crate) const RESERVED_OPENINGS: usize = 6;

/// A tape or a sheet that has been made and proved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StockItem {
    /// The job that made it.
    pub id: JobId,
    /// The committee whose keys it is under.
    pub epoch: Epoch,
    /// For a sheet, its slot.
    pub sheet_of: Option<Slot>,
    /// The accounts that it covers.
    pub roster: Roster,
    /// The hash of a tape's public words.
    pub words: Digest,
    /// Every maker's commitment.
    pub roots: Roots,
    /// Its making, and then each join.
    pub makings: Vec<Making>,
    /// How many times its columns have been opened, or permitted to be.
    pub openings: u8,
    /// How many recorded slot proofs have opened it.
    pub(crate) served: u8,
    /// For a tape, the one attempt that it serves.
    pub assigned: Option<JobId>,
    /// For a tape, the commitment to the state under its masks, once a proof has named it.
    pub(crate) state_root: Option<Digest>,
}

/// One job that committed to a tape or sheet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Making {
    /// The job.
    pub job: JobId,
    /// Its crew, who keep its proof.
    pub crew: NodeSet,
    /// The commitments after it.
    pub roots: Roots,
    /// The hash of its proof.
    pub proof: Digest,
}

impl StockItem {
    /// The nodes that can prove with it.
    pub fn makers(&self) -> NodeSet {
        self.roots.makers()
    }
}

impl Ledger {
    /// Every tape and sheet that may still be needed, used ones included, oldest first. A node may prune the rest.
    pub fn stock(&self) -> impl Iterator<Item = &StockItem> + Clone {
        self.state.stock.values()
    }

    /// One of [`Ledger::stock`].
    pub fn stock_item(&self, id: JobId) -> Option<&StockItem> {
        self.state.stock.get(&id)
    }

    /// An epoch's unused tapes, oldest first.
    pub fn tapes(&self, epoch: Epoch) -> impl Iterator<Item = &StockItem> + Clone {
        self.stock().filter(move |item| item.epoch == epoch && item.sheet_of.is_none() && item.assigned.is_none())
    }

    /// The sheet for a slot.
    pub fn sheet_of(&self, slot: Slot) -> Option<&StockItem> {
        let epoch = self.epoch_of(slot).epoch;
        self.stock().find(|item| item.sheet_of == Some(slot) && item.epoch == epoch)
    }

    /// The unused tapes: first those that the most of `nodes` have committed to, and of those the oldest.
    pub(crate) fn best_tapes(&self, epoch: Epoch, nodes: NodeSet) -> Vec<&StockItem> {
        let mut tapes = Vec::from_iter(self.tapes(epoch));
        tapes.sort_by_key(|tape| (nodes - tape.makers()).len());
        tapes
    }

    pub(crate) fn makers_of(&self, item: JobId) -> NodeSet {
        self.stock_item(item).map_or(NodeSet::EMPTY, StockItem::makers)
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

    /// A later epoch's sheets wait until its first slot is fixed.
    pub(crate) fn has_opening_stock(&self, epoch: Epoch) -> bool {
        let level = self.terms().opening_stock_slots;
        let has_sheets = || (0..level.into()).all(|slot| self.sheet_of(Slot(slot)).is_some());
        self.tapes(epoch).count() >= level as usize && (self.state.schedule.is_some() || has_sheets())
    }

    /// Whether what a job would make is still of any use.
    pub(crate) fn is_wanted(&self, job: &Job) -> bool {
        match job.task {
            Task::MakeTape(_) => self.tapes_wanted(job.epoch) > 0,
            Task::MakeSheet(slot, _) => slot >= self.state.next_verdict && self.epoch_of(slot).epoch == job.epoch,
            Task::Join(item) => self.stock_item(item).is_some(),
            Task::Inquire(failed) => self.failed_job(failed).is_some_and(|failed| failed.inquiries_left > 0),
            Task::Run(_) | Task::Rerun(_) | Task::Prove(_) => true,
        }
    }

    /// How many unused tapes an epoch should have.
    fn tapes_wanted(&self, epoch: Epoch) -> usize {
        let successor = self.epochs().iter().skip(epoch.0 as usize + 1).find_map(|record| record.first_slot());
        let slots_left = successor.map_or(u64::MAX, |first| first.0.saturating_sub(self.state.next_verdict.0));
        if self.is_viable(epoch) { slots_left.min(self.terms().stock_slots.into()) as usize } else { 0 }
    }

    pub(crate) fn open_stock_jobs(&mut self) {
        if self.state.time < self.state.crews.rest_until {
            return;
        }
        let with_keys = self.epochs_in_use().filter(|record| record.keys.is_some());
        for epoch in Vec::from_iter(with_keys.map(|record| record.epoch)) {
            let Some(crew) = self.state.crews.whole_crew(self.answering(epoch), self.state.time) else { continue };
            while let Some(task) = self.next_making(epoch).or_else(|| self.next_join(epoch, crew)) {
                if self.state.next_seal > Slot(0) && !matches!(task, Task::Join(_)) {
                    self.state.opened_since_seal.push((epoch, task.clone()));
                }
                self.open_job(epoch, task, Crew::whole(crew));
            }
        }
    }

    fn next_making(&self, epoch: Epoch) -> Option<Task> {
        let ration = self.ration(epoch);
        let has_room = |kind: fn(&Task) -> bool| {
            let this_slot = self.state.opened_since_seal.iter().filter(|(of, task)| *of == epoch && kind(task)).count();
            self.making(epoch, kind).count() < MAX_MAKING && this_slot < ration.makings
        };
        // Slots that are sealed and waiting will take tapes, and their share of the making is not put off until then.
        let waiting = self.waiting().filter(|it| it.epoch == epoch).count();
        let tapes = self.tapes(epoch).count() + self.making(epoch, is_tape).count();
        if tapes < self.tapes_wanted(epoch).min(ration.stock) + waiting && has_room(is_tape) {
            return Some(Task::MakeTape(self.roster()));
        }
        let made = self.stock().filter(|item| item.epoch == epoch).filter_map(|item| item.sheet_of);
        let coming = self.making(epoch, is_sheet).filter_map(|job| job.task.sheet_slot());
        let covered: BTreeSet<_> = made.chain(coming).collect();
        let ahead = (self.state.next_seal.0..).take(ration.stock).map(Slot);
        let slot = ahead.filter(|slot| !covered.contains(slot)).find(|&slot| self.epoch_of(slot).epoch == epoch)?;
        has_room(is_sheet).then(|| Task::MakeSheet(slot, self.roster()))
    }

    fn next_join(&self, epoch: Epoch, crew: NodeSet) -> Option<Task> {
        let joining: Vec<_> =
            self.jobs().filter_map(|it| if let Task::Join(id) = it.job.task { Some(id) } else { None }).collect();
        let can_join = |id: JobId, reserve: usize| {
            let lacking = |it: &StockItem| !it.makers().covers(crew) && (it.makers() & crew).len() >= SMALL_CREW;
            let item = self.stock_item(id).filter(|item| item.epoch == epoch && lacking(item));
            item.is_some() && !joining.contains(&id) && self.can_be_opened(id) && self.openings_left(id) > reserve
        };
        let unproved = self.slots().filter(|record| record.is_settled() && record.proof.is_none());
        let attempts = unproved.filter_map(|record| record.attempt.as_deref());
        let blocked = attempts.filter(|it| self.lacks_provers(it));
        let needed = blocked.flat_map(|attempt| attempt.stock()).find(|&id| can_join(id, self.proofs_to_serve(id)));
        let is_unused =
            |item: &&StockItem| item.assigned.is_none() && item.sheet_of.is_none_or(|it| it >= self.state.next_seal);
        let mut useful = self
            .state
            .hidden
            .tape
            .map(|(_, tape)| tape)
            .into_iter()
            .chain(self.stock().filter(is_unused).map(|it| it.id));
        let has_room = joining.len() < self.ration(epoch).joins;
        let next = needed.or_else(|| useful.find(|&id| has_room && can_join(id, RESERVED_OPENINGS)));
        next.filter(|_| joining.len() < MAX_JOINING).map(Task::Join)
    }

    pub(crate) fn check_stock(&self, job: &Job, words: &Digest, roots: &Roots) -> Checked {
        let joined = if let Task::Join(item) = job.task { self.stock_item(item) } else { None };
        let makers = job.crew.members | joined.map_or(NodeSet::EMPTY, StockItem::makers);
        valid_if(roots.makers() == makers, "the commitments are not those of the crew")?;
        let extends = joined.is_none_or(|item| item.words == *words && roots.extends(&item.roots));
        valid_if(extends, "a join must keep the words and the earlier commitments")
    }

    pub(crate) fn record_stock(&mut self, job: &Job, words: Digest, roots: &Roots, proof: Digest) {
        let making = Making { job: job.id, crew: job.crew.members, roots: roots.clone(), proof };
        match job.task {
            Task::Join(id) => {
                self.state.stock.entry(id).and_modify(|item| {
                    item.roots = roots.clone();
                    item.makings.push(making);
                });
            }
            Task::MakeTape(roster) | Task::MakeSheet(_, roster) => {
                let item = StockItem {
                    id: job.id,
                    epoch: job.epoch,
                    sheet_of: job.task.sheet_slot(),
                    roster,
                    words,
                    roots: roots.clone(),
                    makings: vec![making],
                    openings: 1,
                    served: 0,
                    assigned: None,
                    state_root: None,
                };
                self.state.stock.insert(job.id, item);
                self.state.crews.stuck.take_if(|_| is_tape(&job.task));
            }
            _ => {}
        }
    }

    pub(crate) fn prune_stock(&mut self) {
        let of_slots = self.slots().filter_map(|record| record.attempt.as_ref());
        let of_failures = self.failed_jobs().filter_map(|failed| failed.work.attempt.as_ref());
        let mut in_use: BTreeSet<_> = of_slots.chain(of_failures).flat_map(|attempt| attempt.stock()).collect();
        in_use.extend(self.state.hidden.tape.map(|(_, tape)| tape));
        let has_future = |item: &StockItem| match item.sheet_of {
            Some(slot) => slot >= self.state.next_verdict && self.epoch_of(slot).epoch == item.epoch,
            None => item.assigned.is_none() && self.tapes_wanted(item.epoch) > 0,
        };
        let spent: Vec<_> =
            self.stock().filter(|it| !in_use.contains(&it.id) && !has_future(it)).map(|it| it.id).collect();
        for id in spent {
            self.state.stock.remove(&id);
        }
    }
}

fn is_tape(task: &Task) -> bool {
    matches!(task, Task::MakeTape(_))
}

fn is_sheet(task: &Task) -> bool {
    matches!(task, Task::MakeSheet(..))
}
