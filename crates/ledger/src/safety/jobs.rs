//! Jobs: opening them, and what their members report.
//!
//! A product is taken when the whole crew reports the same, or five of them do, so an honest node is always among
//! those who vouch for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{Crew, JobId};
use qm_primitives::{Digest, FULL_CREW, NodeId, NodeSet, Time};
use qm_protocol::{Epoch, Failure, Job, Product, SlotResult, Task, ValidatorId};

use super::attempts::Dealing;
use super::permits::opens_columns;
use super::{Safety, Signers};
use crate::context::{Context, Effect};
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::{Attempt, ProofRoots, Rejection};

/// A job, all that it starts from, and what its crew has said so far.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenJob {
    /// What is to be done, and by whom.
    pub job: Job,
    /// The block that opened it, or that booked it.
    pub height: u64,
    /// For a run, a rerun or a proof: the attempt.
    pub attempt: Option<Arc<Attempt>>,
    /// For a run that follows another, until that has its result.
    pub dealing: Option<Dealing>,
    /// For a rerun or a proof, and for a run that has been signed: what came of the attempt.
    pub result: Option<Arc<SlotResult>>,
    /// For a proof: the commitments as they stood when it was opened.
    pub roots: Option<Arc<ProofRoots>>,
    /// Whether its crew must make sure, before it asks for a permit, that an inquiry could finish the job.
    pub guarded: bool,
    /// The transcript on which each member has asked for a permit.
    pub asked: BTreeMap<NodeId, Digest>,
    /// The transcript on which its crew may open columns, and since when.
    pub permit: Option<(Digest, Time)>,
    /// What each member says that it made.
    pub done: BTreeMap<NodeId, Product>,
    /// Why each member gave up. One that has only [waited long](Failure::Stalled) works on, and may yet be done.
    pub gave_up: BTreeMap<NodeId, Failure>,
    /// Once its proof [waits for the validators](Self::scarce_proof): those that keep it.
    pub(crate) keepers: Option<BTreeSet<ValidatorId>>,
    /// When the first member said that it was done, or had given up.
    pub(crate) first_report: Option<Time>,
    /// When the first gave up, or said whom it was waiting for.
    pub(crate) first_complaint: Option<Time>,
    /// When the latest did.
    pub(crate) last_complaint: Option<Time>,
}

impl OpenJob {
    pub(super) fn new(job: Job, height: u64) -> Self {
        Self {
            job,
            height,
            attempt: None,
            dealing: None,
            result: None,
            roots: None,
            guarded: false,
            asked: BTreeMap::new(),
            permit: None,
            done: BTreeMap::new(),
            gave_up: BTreeMap::new(),
            keepers: None,
            first_report: None,
            first_complaint: None,
            last_complaint: None,
        }
    }

    /// Whether it is a run that [follows](Attempt::follows) one which has no result yet.
    pub fn follows(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.follows.is_some())
    }

    /// Whether `node` has said that it is done, or has given up.
    pub fn has_reported(&self, node: NodeId) -> bool {
        self.done.contains_key(&node) || self.gave_up.get(&node).is_some_and(|it| !matches!(it, Failure::Stalled(_)))
    }

    /// Whether it has, or has said whom it is waiting for.
    pub fn has_spoken(&self, node: NodeId) -> bool {
        self.done.contains_key(&node) || self.gave_up.contains_key(&node)
    }

    /// The product that enough members report, and who they are.
    pub(crate) fn product(&self) -> Option<(&Product, NodeSet)> {
        commonest(&self.done).filter(|(_, by)| by.len() >= self.job.crew.members.len().min(FULL_CREW))
    }
}

pub(super) fn commonest<T: PartialEq>(said: &BTreeMap<NodeId, T>) -> Option<(&T, NodeSet)> {
    let who_said = |what| said.iter().filter(|&(_, it)| it == what).map(|(&node, _)| node).collect::<NodeSet>();
    said.values().map(|what| (what, who_said(what))).max_by_key(|(_, by)| by.len())
}

impl Safety {
    /// The open jobs, oldest first.
    pub fn jobs(&self) -> impl Iterator<Item = &OpenJob> + Clone {
        self.jobs.values()
    }

    /// One job, if it is open.
    pub fn job(&self, id: JobId) -> Option<&OpenJob> {
        self.jobs.get(&id)
    }

    pub fn jobs_opened(&self) -> u64 {
        self.jobs_opened
    }

    pub fn known_job(&self, id: JobId) -> Checked<&OpenJob> {
        let is_booked = self.booking().is_some_and(|booking| booking.attempt.job == id);
        early_if(is_booked || Task::serial(id) >= self.jobs_opened, "that job has not been opened")?;
        self.job(id).ok_or(Rejection::Obsolete("that job is over"))
    }

    pub fn open_job(&mut self, cx: Context, epoch: Epoch, task: Task, crew: Crew) -> &mut OpenJob {
        self.open_job_as(task.job_id(self.jobs_opened), cx, epoch, task, crew)
    }

    pub(super) fn open_job_as(&mut self, id: JobId, cx: Context, epoch: Epoch, task: Task, crew: Crew) -> &mut OpenJob {
        self.jobs_opened += 1;
        let slot = match task {
            Task::Run(slot) | Task::Rerun(slot) | Task::Prove(slot) => slot,
            _ => self.last_sealed(),
        };
        let job = Job { id, epoch, task, crew, slot, opened: cx.time };
        self.jobs.entry(id).or_insert(OpenJob::new(job, cx.height))
    }

    /// The job, if `node` is in its crew and has not yet reported.
    pub fn job_awaiting(&self, epoch: Epoch, node: NodeId, id: JobId) -> Checked<&OpenJob> {
        let work = self.known_job(id)?;
        valid_if(
            work.job.epoch == epoch && work.job.crew.members.contains(node),
            "the node is not in that job's crew",
        )?;
        obsolete_if(work.has_reported(node), "the node has reported on that job").map(|()| work)
    }

    pub fn check_done(&self, epoch: Epoch, node: NodeId, id: JobId, product: &Product) -> Checked {
        let work = self.job_awaiting(epoch, node, id)?;
        early_if(opens_columns(&work.job.task) && work.permit.is_none(), "that job has no permit")?;
        let work = if *product == Product::Nothing { work } else { self.played_by(work) };
        match (&work.job.task, product) {
            (
                Task::MakeTape(_) | Task::MakeSheet(..) | Task::MakeSpare(_) | Task::Join(_),
                Product::Stock { words, roots, .. },
            ) => self.check_stock(&work.job, words, roots),
            (Task::Prove(_), Product::Proof { claim, commitments, .. }) => self.check_proof(work, claim, commitments),
            (Task::Rerun(_) | Task::Inquire(_), Product::Nothing) => Ok(()),
            _ => Err(Rejection::invalid("that is not what the job makes")),
        }
    }

    /// `are_few` says that under five nodes reach each other.
    pub fn record_done(
        &mut self,
        cx: Context,
        (node, id): (NodeId, JobId),
        product: &Product,
        are_few: bool,
        out: &mut Vec<Effect>,
    ) {
        let work = self.jobs.get_mut(&id).expect("the report was checked");
        work.done.insert(node, product.clone());
        work.first_report.get_or_insert(cx.time);
        if work.product().is_none_or(|(_, by)| by != work.job.crew.members) {
            return;
        }
        if matches!(work.job.task, Task::Prove(slot) if are_few || slot >= self.next_verdict) {
            work.keepers = Some(BTreeSet::new());
        } else {
            self.finish(cx, id, out);
        }
    }

    /// Takes the product of a job that has one.
    pub fn finish(&mut self, cx: Context, id: JobId, out: &mut Vec<Effect>) {
        let work = self.jobs.remove(&id).expect("only an open job is finished");
        let (product, nodes) = work.product().expect("only a job that has a product is finished");
        let signers = Signers { epoch: work.job.epoch, nodes };
        out.push(Effect::Succeeded(Box::new(work.clone())));
        let played = &self.played_by(&work).clone();
        match product {
            Product::Stock { words, roots, proof } => {
                self.record_stock(cx, &played.job, *words, roots, *proof, signers)
            }
            Product::Proof { commitments, proof, .. } => {
                self.count_served(played);
                self.record_proof(cx, played, *commitments, *proof, signers, out);
            }
            Product::Nothing => {}
        }
        match work.job.task {
            Task::Rerun(slot) => self.record_rerun(slot),
            Task::Inquire(failed) if played.job.id == failed && *product == Product::Nothing => {
                self.count_failed_inquiry(cx, failed);
            }
            Task::Inquire(failed) => self.close_inquiry(failed),
            _ => {}
        }
    }

    /// Ends, with no blame on anyone, the jobs whose products are no longer of use.
    pub fn cancel_unwanted(&mut self, cx: Context) {
        for id in Vec::from_iter(self.jobs().filter(|work| !self.is_wanted(cx, &work.job)).map(|work| work.job.id)) {
            self.jobs.remove(&id);
        }
    }

    /// Whether traders are waiting for a job: a run, or the proof of a triple's result.
    pub fn is_urgent(&self, work: &OpenJob) -> bool {
        matches!(work.job.task, Task::Run(slot) | Task::Prove(slot) if slot >= self.next_verdict)
    }
}
