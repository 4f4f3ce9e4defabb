//! The stock of tapes and sheets.
//!
//! A node can prove only on commitments of its own. One that missed a making **joins** it later, which costs the
//! commitment one of its openings.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::{Crew, JobId};
use qm_primitives::{Digest, FULL_CREW, NodeSet, SMALL_CREW};
use qm_proof::Roots;
use qm_protocol::{Epoch, Job, Pad, Roster, Task};

use super::{Safety, Signers};
use crate::Rejection;
use crate::context::Context;
use crate::rejection::{Checked, valid_if};

/// A join in the background leaves this many openings, which is the largest reserve that a commitment can have.
pub(crate) const RESERVED_OPENINGS: usize = 6;

/// A tape or a sheet that has been made and proved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StockItem {
    /// The job that made it.
    pub id: JobId,
    /// The committee whose keys it is under.
    pub epoch: Epoch,
    /// For a sheet, the pads that it commits to.
    pub pad: Option<Pad>,
    /// For a sheet, its slot. Only one that is in the reserve has none.
    pub sheet_of: Option<Slot>,
    /// The accounts that it covers.
    pub roster: Roster,
    /// The hash of a tape's public words.
    pub words: Digest,
    /// Every maker's commitment.
    pub roots: Roots,
    /// Its making, and then each join. A predecessor's tape has none.
    pub makings: Vec<Making>,
    /// How many times its columns have been opened, or permitted to be.
    pub openings: u8,
    /// How many recorded slot proofs have opened it.
    pub(crate) served: u8,
    /// For a tape, the one attempt that it serves.
    pub assigned: Option<JobId>,
    /// That attempt's slot.
    pub(crate) used_in: Option<Slot>,
    /// For a tape, the commitment to the state under its masks, once a proof has named it.
    pub state_root: Option<Digest>,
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
    /// Who gave that hash.
    pub signers: Signers,
}

/// How much of the stock some nodes have at hand.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StockLevel {
    /// The unused tapes of every epoch.
    pub tapes: usize,
    /// The sheets of the next slots to be served, as far as the first that is lacking.
    pub sheets: usize,
    /// The spare sheets of every epoch, which are all that an outage leaves.
    pub spares: usize,
}

impl StockLevel {
    /// How many slots it will last.
    pub fn slots(self) -> usize {
        self.tapes.min(self.sheets + self.spares)
    }
}

impl StockItem {
    /// The nodes that can prove with it.
    pub fn makers(&self) -> NodeSet {
        self.roots.makers()
    }

    /// The commitments of its first makers. A join is verified only if a result stands on it, so whatever reads a state
    /// outside this venue's own proofs must keep to these.
    pub fn first_roots(&self) -> &Roots {
        self.makings.first().map_or(&self.roots, |making| &making.roots)
    }

    /// Whether it is a sheet, and not a tape.
    pub fn is_sheet(&self) -> bool {
        self.pad.is_some()
    }
}

impl Safety {
    /// Every tape and sheet that may still be needed, used ones included, but for the reserve. The oldest comes first.
    pub fn stock(&self) -> impl DoubleEndedIterator<Item = &StockItem> + Clone {
        self.stock.values()
    }

    /// One of those, or of the reserve.
    pub fn stock_item(&self, id: JobId) -> Option<&StockItem> {
        self.stock.get(&id).or_else(|| self.reserve.get(id))
    }

    /// An epoch's unused tapes for the usual circuit, oldest first.
    pub fn tapes(&self, epoch: Epoch) -> impl Iterator<Item = &StockItem> + Clone {
        self.unused_tapes(epoch, false)
    }

    /// The same, or else its first tapes.
    pub(super) fn unused_tapes(&self, epoch: Epoch, first: bool) -> impl Iterator<Item = &StockItem> + Clone + use<'_> {
        let unused = self.stock().filter(|item| item.sheet_of.is_none() && item.assigned.is_none());
        unused
            .filter(move |tape| tape.epoch == epoch && Task::is_first_tape(tape.id) == first && !self.is_outgrown(tape))
    }

    /// Whether it is a tape that has too few accounts for any slot.
    pub fn is_outgrown(&self, item: &StockItem) -> bool {
        !item.is_sheet() && item.roster < self.established && self.spares.values().all(|it| item.roster < it.roster)
    }

    /// Those of some accounts that this slot's own sheet and those of all later ones cover, made or being made. A sheet
    /// that was made again may have more than the next, and an account that has taken part must not be left out again.
    pub fn covered_from(&self, slot: Slot, accounts: Roster) -> Roster {
        let is_own = |item: &&StockItem| item.sheet_of >= Some(slot) && !item.pad.is_some_and(Pad::is_spare);
        let made = self.stock().filter(is_own).map(|item| item.roster);
        let coming = self.jobs().filter_map(|work| match work.job.task {
            Task::MakeSheet(of, roster) if of > slot => Some(roster),
            _ => None,
        });
        made.chain(coming).fold(accounts, Roster::common)
    }

    /// The sheet for a slot. One that has been made again stays in the stock, as its joins may yet be looked into.
    pub fn sheet_of(&self, cx: Context, slot: Slot) -> Option<&StockItem> {
        let (epoch, pad) = (cx.registry.epoch_of(slot).epoch, self.pad_of(slot));
        self.stock().rfind(|item| (item.sheet_of, item.pad, item.epoch) == (Some(slot), Some(pad), epoch))
    }

    /// The same for each slot that is to be served, as far as the first that has none. It reads the stock only once.
    fn sheets_ahead(&self, cx: Context) -> Vec<&StockItem> {
        let sheets = self.stock().filter_map(|item| Some((item.sheet_of?, item)));
        let mut by_slot = BTreeMap::new();
        by_slot.extend(sheets.filter(|&(slot, item)| cx.registry.epoch_of(slot).epoch == item.epoch));
        cx.served(self.next_seal.0..u64::MAX).map_while(|slot| by_slot.get(&slot).copied()).collect()
    }

    /// Whether a new sheet by `crew` would take this one's place, as failed joins have left no opening for those who lack
    /// it. A sealed slot keeps its sheet, so that all its attempts check the makers' packets with the same weights.
    pub fn may_make_again(&self, cx: Context, sheet: &StockItem, crew: NodeSet) -> bool {
        sheet.sheet_of.is_some_and(|slot| slot >= self.next_seal && !self.spares.contains_key(&slot))
            && usize::from(sheet.openings) > sheet.makings.len()
            && self.openings_left(cx, sheet.id) <= RESERVED_OPENINGS
            && !sheet.makers().covers(crew)
    }

    /// Whether a sheet that has just been made is of no use. A slot's may be made twice, if the first making is late.
    fn is_second_sheet(&self, cx: Context, job: &Job, slot: Slot) -> bool {
        let first = self.stock().rfind(|it| (it.epoch, it.sheet_of) == (job.epoch, Some(slot)));
        first.is_some_and(|first| first.id > job.id || !self.may_make_again(cx, first, job.crew.members))
    }

    pub fn makers_of(&self, item: JobId) -> NodeSet {
        self.stock_item(item).map_or(NodeSet::EMPTY, StockItem::makers)
    }

    /// The least that any of `crews` has at hand, if each item is only for its `users`.
    fn least_stock(&self, cx: Context, crews: &[NodeSet], users: impl Fn(&StockItem) -> NodeSet) -> StockLevel {
        let working = self.epochs_in_use(cx).flat_map(|it| self.tapes(it.epoch)).map(|tape| (tape, 1));
        let lots = working.chain(self.reserve.lots());
        let lots = Vec::from_iter(lots.map(|(item, count)| (item.is_sheet(), users(item), count)));
        let [tapes, spares] = [false, true].map(|of_sheets| {
            let theirs = |crew| lots.iter().filter(move |it| it.0 == of_sheets && it.1.covers(crew));
            crews.iter().map(|&crew| theirs(crew).map(|&(.., count)| count).sum()).min().unwrap_or(0)
        });
        let sheets = self.sheets_ahead(cx).into_iter().map(&users);
        let sheets = sheets.take_while(|users| crews.iter().all(|&crew| users.covers(crew))).count();
        StockLevel { tapes, sheets, spares }
    }

    /// What all of `nodes` have committed to. For no nodes that is all the stock.
    pub fn stock_joined_by(&self, cx: Context, nodes: NodeSet) -> StockLevel {
        self.least_stock(cx, &[nodes], StockItem::makers)
    }

    /// What the worst three of `nodes` could use, if all the others failed now. That is nothing unless they can also prove
    /// with the tape of the balances.
    pub fn stock_for_any_three(&self, cx: Context, nodes: NodeSet) -> StockLevel {
        let can_start = self.hidden.tape.map_or(NodeSet::ALL, |(_, tape)| self.candidate_provers(cx, tape));
        let triples = Vec::from_iter(nodes.subsets(nodes.len().min(SMALL_CREW)));
        self.least_stock(cx, &triples, |item| self.candidate_provers(cx, item.id) & can_start)
    }

    /// Whether the venue can open with this epoch.
    pub fn has_opening_stock(&self, cx: Context, epoch: Epoch) -> bool {
        let level = cx.terms().opening_stock_slots as usize;
        self.tapes(epoch).count() + self.reserve.count(epoch, false) >= level
            && self.reserve.count(epoch, true) >= level
            && self.first_tapes_lacking(cx, epoch) == 0
            && self.sheets_ahead(cx).len() >= level.min(cx.terms().working_slots() as usize)
    }

    /// The first slot that is not sealed, and from which on no sheet is made or being made.
    pub fn first_unstocked(&self) -> Slot {
        let coming = self.jobs().filter_map(|work| work.job.task.sheet_slot());
        self.stock().filter_map(|item| item.sheet_of).chain(coming).fold(self.next_seal, Slot::max).next()
    }

    /// Whether what a job would make is still of any use.
    pub fn is_wanted(&self, cx: Context, job: &Job) -> bool {
        match job.task {
            Task::MakeTape(_) | Task::MakeSheet(..) | Task::MakeSpare(_) => {
                self.may_yet_serve(cx, job.id, job.epoch, job.task.sheet_slot())
            }
            Task::Join(item) => self.stock_item(item).is_some(),
            Task::Inquire(failed) => self.failed_job(failed).is_some_and(|failed| failed.inquiries_left > 0),
            Task::Run(_) | Task::Rerun(_) | Task::Prove(_) => true,
        }
    }

    /// How many unused tapes an epoch needs for the next `level` slots to be sealed: one for each that it serves. While it
    /// is running out it keeps a few more, for attempts that fail.
    pub fn tapes_wanted(&self, cx: Context, epoch: Epoch, level: usize) -> usize {
        let is_serving = cx.registry.slots_of(epoch).contains(&self.next_seal.0);
        let (own, all) = (cx.served(self.slots_ahead(cx, epoch, level)).count(), self.served_ahead(cx, level));
        (own + if is_serving { all.div_ceil(16) } else { 0 }).min(all)
    }

    /// How many of the next `count` slots to be sealed are to be served.
    pub fn served_ahead(&self, cx: Context, count: usize) -> usize {
        cx.served(self.next_seal.0..self.next_seal.0 + count as u64).count()
    }

    /// Those of the next `count` slots to be sealed that are in an epoch.
    pub(super) fn slots_ahead(&self, cx: Context, epoch: Epoch, count: usize) -> Range<u64> {
        let (slots, next) = (cx.registry.slots_of(epoch), self.next_seal.0);
        slots.start.max(next)..slots.end.min(next + count as u64)
    }

    /// Whether an epoch's unused tape, or its sheet for a slot, can still be given to an attempt.
    fn may_yet_serve(&self, cx: Context, item: JobId, epoch: Epoch, sheet_of: Option<Slot>) -> bool {
        match sheet_of {
            None if Task::is_first_tape(item) && !self.is_inheriting(cx) => false,
            Some(slot) => slot >= self.next_verdict && cx.registry.epoch_of(slot).epoch == epoch,
            None => cx.registry.slots_of(epoch).end > self.next_verdict.0,
        }
    }

    /// Opens the making of a tape or sheet, for every account admitted so far.
    pub(super) fn start_making(
        &mut self,
        cx: Context,
        epoch: Epoch,
        task: impl FnOnce(Roster) -> Task,
        crew: NodeSet,
    ) -> Checked {
        check_makers(cx, epoch, crew)?;
        self.open_job(cx, epoch, task(cx.registry.roster(cx.venue)), Crew::whole(crew));
        Ok(())
    }

    /// Those of `nodes` that may come to join a tape or sheet. Nobody can join a predecessor's tape, which was made for
    /// another circuit.
    pub(super) fn outsiders(&self, item: &StockItem, nodes: NodeSet) -> NodeSet {
        if item.makings.is_empty() { NodeSet::EMPTY } else { nodes - item.makers() }
    }

    /// Whether `crew` can add its members' commitments to a tape or sheet. Any five include three of its five or more
    /// makers, so an honest one ties the new commitments to the old.
    pub fn may_join(&self, cx: Context, item: &StockItem, crew: NodeSet) -> bool {
        !self.outsiders(item, crew).is_empty()
            && self.can_be_opened(cx, item.id)
            && self.openings_left(cx, item.id) > self.proofs_to_serve(item.id)
            && self.jobs().all(|work| work.job.task != Task::Join(item.id))
    }

    pub(super) fn start_join(&mut self, cx: Context, id: JobId, crew: NodeSet) -> Checked {
        let item = self.stock_item(id).filter(|item| self.may_join(cx, item, crew));
        let item = item.ok_or_else(|| Rejection::invalid("that crew cannot join that commitment"))?;
        let epoch = self.working_epoch(cx, item.epoch);
        check_preprocessing_crew(cx, epoch, crew)?;
        let guarded = !self.has_slack(cx, id);
        self.open_job(cx, epoch, Task::Join(id), Crew::whole(crew)).guarded = guarded;
        Ok(())
    }

    pub fn check_stock(&self, job: &Job, words: &Digest, roots: &Roots) -> Checked {
        let joined = if let Task::Join(item) = job.task { self.stock_item(item) } else { None };
        let makers = job.crew.members | joined.map_or(NodeSet::EMPTY, StockItem::makers);
        valid_if(roots.makers() == makers, "the commitments are not those of the crew")?;
        let extends = joined.is_none_or(|item| item.words == *words && roots.extends(&item.roots));
        valid_if(extends, "a join must keep the words and the earlier commitments")
    }

    pub fn record_stock(
        &mut self,
        cx: Context,
        job: &Job,
        words: Digest,
        roots: &Roots,
        proof: Digest,
        signers: Signers,
    ) {
        let making = Making { job: job.id, crew: job.crew.members, roots: roots.clone(), proof, signers };
        let (pad, roster) = match job.task {
            Task::Join(id) => {
                return self.change_item(id, |item| {
                    item.roots = roots.clone();
                    item.makings.push(making);
                });
            }
            Task::MakeTape(roster) => (None, roster),
            Task::MakeSheet(slot, roster) if !self.is_second_sheet(cx, job, slot) => (Some(slot.into()), roster),
            Task::MakeSpare(roster) => (Some(Pad::spare(job.id)), roster),
            _ => return,
        };
        let item = StockItem {
            id: job.id,
            epoch: job.epoch,
            pad,
            sheet_of: job.task.sheet_slot(),
            roster,
            words,
            roots: roots.clone(),
            makings: vec![making],
            openings: 1,
            served: 0,
            assigned: None,
            used_in: None,
            state_root: None,
        };
        if matches!(job.task, Task::MakeSpare(_)) {
            self.set_aside(cx, item);
        } else {
            self.stock.insert(job.id, item);
        }
    }

    pub fn prune_stock(&mut self, cx: Context) {
        let of_slots = self.slots().filter_map(|record| record.attempt.as_ref());
        let of_failures = self.failed_jobs().filter_map(|failed| failed.work.attempt.as_ref());
        let mut in_use: BTreeSet<_> = of_slots.chain(of_failures).flat_map(|attempt| attempt.stock()).collect();
        in_use.extend(self.booking().into_iter().flat_map(|booking| booking.attempt.stock()));
        in_use.extend(self.hidden.tape.map(|(_, tape)| tape));
        let has_future = |it: &StockItem| {
            it.assigned.is_none() && !self.is_outgrown(it) && self.may_yet_serve(cx, it.id, it.epoch, it.sheet_of)
        };
        let spent: Vec<_> =
            self.stock().filter(|it| !in_use.contains(&it.id) && !has_future(it)).map(|it| it.id).collect();
        // A halted venue's past must not move on, as an earlier proof may yet be shown to be false.
        if self.halt.is_some() {
            return;
        }
        for id in spent {
            if let Some(tape) = self.stock.remove(&id).filter(|it| it.state_root.is_some()) {
                self.note_last_openings(&tape);
                self.past.push_back((self.seals, tape));
            }
        }
        // A venue that has few results must not keep old keys for the longer.
        let kept = cx.terms().challenge_slots;
        let aged = self.past.partition_point(|(since, _)| since + u64::from(kept) < self.seals);
        self.past.drain(..aged);
        // A failed job may have held on to an old one, which must not push out a newer.
        while self.past.len() > kept as usize {
            let oldest = (0..self.past.len()).min_by_key(|&at| self.past[at].1.used_in);
            self.past.remove(oldest.expect("there are too many"));
        }
    }

    pub(super) fn past(&self) -> impl Iterator<Item = &StockItem> {
        self.past.iter().map(|(_, tape)| tape)
    }
}

pub(super) fn check_makers(cx: Context, epoch: Epoch, crew: NodeSet) -> Checked {
    valid_if(cx.registry.known_epoch(epoch)?.ceremony.is_complete, "that epoch's keys are not ready")?;
    check_preprocessing_crew(cx, epoch, crew)
}

/// A product of two sharings has degree four, so it takes five nodes to open.
fn check_preprocessing_crew(cx: Context, epoch: Epoch, crew: NodeSet) -> Checked {
    valid_if(crew.len() >= FULL_CREW && cx.members(epoch).covers(crew), "preprocessing takes five of the committee")
}
