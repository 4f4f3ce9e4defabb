//! Demands: how a node that gives receipts, and keeps back its part in jobs, is made to speak or to pay.
//!
//! A member may demand another's header for one round, if it can show that the round exists. The accused must put the
//! header on the ledger, where a wrong one is evidence, or admit an absence. If it does neither within the tolerance,
//! that is silence.
//!
//! A job can be demanded while it is open, and for a tolerance after it has failed. A full crew's run succeeds without
//! two of its members, so it can be demanded for a few slots after that too. Every other job that succeeds has had all
//! its members' headers. In a full crew's run that has failed, "I have none" costs nothing: two nodes can keep a third
//! behind for a moment, and if another is down they can end the run in that moment.
//!
//! A member that never signs that it is ready leaves no round to show, and neither does a run with under five signers.
//! So when a job fails, the ledger itself **calls to account** those who are said to have stalled it. They may have
//! been kept waiting themselves, so any answer clears them, at no cost. No answer is silence.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{Demand, Header, JobId, Mode, Owed};
use qm_primitives::{NodeId, NodeSet, SMALL_CREW, Signed, Time};
use qm_protocol::{Bulletin, Epoch, Failure, Job};

use super::Accountability;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, obsolete_if, valid_if};
use crate::safety::Safety;
use crate::{OpenJob, Rejection};

/// The most demands that one node may have on record.
const MAX_DEMANDS: usize = 32;
/// How long a run that has succeeded can be demanded. Its members keep their sessions for so long.
const FINISHED_RUN_SLOTS: u32 = 3;
/// All of a triple are called to account for a job that fails after this long.
const DRAGGING_SLOTS: u32 = 2;

/// A message that some nodes must put on the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenDemand {
    /// The committee that they sit on.
    pub epoch: Epoch,
    /// The message.
    pub owed: Owed,
    /// The nodes that have not answered.
    pub owing: NodeSet,
    accused: NodeSet,
    /// `None` for a call to account.
    by: Option<NodeId>,
    beat: u64,
}

/// A full crew's run that has just succeeded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinishedRun {
    /// The job.
    pub job: Job,
    /// The members that have been in every seal from the run's own. Any other has an absence to answer for already.
    pub steady: NodeSet,
    height: u64,
    ended: Time,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Demands {
    /// Answered ones stay as long as their job can be demanded, so that none can be made twice.
    made: Vec<OpenDemand>,
    finished_runs: BTreeMap<JobId, FinishedRun>,
}

impl Demands {
    /// A job has succeeded, and what was demanded while it was open is no longer owed.
    pub fn close(&mut self, job: JobId) {
        self.made.retain(|demand| demand.owed.job != job);
    }

    /// The node owes nothing more.
    pub fn excuse(&mut self, node: NodeId) {
        self.made.iter_mut().for_each(|demand| demand.owing.remove(node));
    }

    pub fn seal(&mut self, receipts: NodeSet) {
        self.finished_runs.values_mut().for_each(|run| run.steady = run.steady & receipts);
    }
}

impl Accountability {
    /// The demands that somebody has still to answer.
    pub fn demands(&self) -> impl Iterator<Item = &OpenDemand> {
        self.demands.made.iter().filter(|demand| !demand.owing.is_empty())
    }

    /// The runs that have succeeded, and can still be demanded.
    pub fn finished_runs(&self) -> impl Iterator<Item = &FinishedRun> {
        self.demands.finished_runs.values()
    }

    /// A job whose messages can be demanded now.
    pub fn demandable<'a>(&'a self, cx: Context, safety: &'a Safety, id: JobId) -> Option<&'a Job> {
        self.demandable_from(cx, safety, id).map(|(job, _)| job)
    }

    /// The same, and the block that opened it.
    fn demandable_from<'a>(&'a self, cx: Context, safety: &'a Safety, id: JobId) -> Option<(&'a Job, u64)> {
        let lately_failed = safety.failed_job(id).filter(|it| cx.since(it.ended) < cx.tolerance());
        let unfinished = safety.job(id).or(lately_failed.map(|failed| &failed.work));
        let finished = self.demands.finished_runs.get(&id);
        unfinished.map(|work| (&work.job, work.height)).or(finished.map(|run| (&run.job, run.height)))
    }

    pub fn remember_finished_run(&mut self, cx: Context, safety: &Safety, run: &OpenJob) {
        let (job, height) = (run.job.clone(), run.height);
        let steady = safety.slot(job.slot).map_or(NodeSet::EMPTY, |record| record.receipts) & safety.last_receipts();
        self.demands.finished_runs.insert(job.id, FinishedRun { job, steady, height, ended: cx.time });
    }

    pub fn prune_demands(&mut self, cx: Context, safety: &Safety) {
        let (now, kept) = (cx.time, cx.span(FINISHED_RUN_SLOTS));
        self.demands.finished_runs.retain(|_, run| now.since(run.ended) < kept);
        let mut made = std::mem::take(&mut self.demands.made);
        made.retain(|it| !it.owing.is_empty() || it.by.is_some() && self.demandable(cx, safety, it.owed.job).is_some());
        self.demands.made = made;
    }

    /// A message that the node has owed for longer than the tolerance, and the epoch in which it was demanded.
    pub fn overdue_demand(&self, cx: Context, node: NodeId) -> Option<(Epoch, Owed)> {
        let is_overdue = |it: &OpenDemand| self.beats() > it.beat + u64::from(cx.terms().tolerance_slots) + 1;
        self.demands().find(|it| it.owing.contains(node) && is_overdue(it)).map(|demand| (demand.epoch, demand.owed))
    }

    pub fn check_demand(&self, cx: Context, safety: &Safety, epoch: Epoch, by: NodeId, demand: &Demand) -> Checked {
        let owed = demand.owed().ok_or_else(|| Rejection::invalid("the demand shows no round"))?;
        let job = self
            .demandable(cx, safety, owed.job)
            .map_or_else(|| safety.known_job(owed.job).map(|work| &work.job), Ok)?;
        valid_if(job.epoch == epoch && job.crew.members.contains(by), "only a member of the crew may demand")?;
        obsolete_if(self.newly_accused(cx, safety, epoch, demand).is_empty(), "that has been demanded already")?;
        let on_record = self.demands.made.iter().filter(|other| other.by == Some(by)).count();
        obsolete_if(on_record >= MAX_DEMANDS, "the node has too many demands on record")?;
        let signers = cx.registry.signers(cx.venue, epoch).ok_or(Rejection::Early("that epoch has not begun"))?;
        demand.verify(&signers, job.crew).map(drop).map_err(Rejection::invalid)
    }

    /// A node is asked for one message of a job at most, and not at all if it has since said that it was away.
    fn newly_accused(&self, cx: Context, safety: &Safety, epoch: Epoch, demand: &Demand) -> NodeSet {
        let job = demand.owed().map(|owed| owed.job);
        let earlier = self.demands.made.iter().filter(|other| other.by.is_some() && Some(other.owed.job) == job);
        let opened = job.and_then(|job| self.demandable_from(cx, safety, job)).map(|(_, height)| height);
        let forgot = |&node: &NodeId| self.away_height(cx, epoch, node) > opened;
        let excused = demand.accused.iter().filter(forgot).collect();
        earlier.fold((demand.accused & cx.members(epoch)) - excused, |accused, other| accused - other.accused)
    }

    pub fn record_demand(
        &mut self,
        cx: Context,
        safety: &Safety,
        epoch: Epoch,
        by: NodeId,
        demand: &Demand,
        out: &mut Vec<Effect>,
    ) {
        let (Some(owed), accused) = (demand.owed(), self.newly_accused(cx, safety, epoch, demand)) else { return };
        self.open_demand(epoch, Some(by), accused, owed, out);
    }

    /// Nodes that give no receipts are being counted silent already, and one call at a time is enough.
    pub fn call_to_account(&mut self, cx: Context, safety: &Safety, failed: &OpenJob, out: &mut Vec<Effect>) {
        let Job { id, epoch, crew, opened, .. } = failed.job;
        let is_named = |node| failed.gave_up.values().any(|it| matches!(it, Failure::Stalled(by) if by.contains(node)));
        let is_called = |node| self.demands().any(|demand| demand.by.is_none() && demand.owing.contains(node));
        // A triple whose lottery one member keeps back never starts, so nobody reports a stall.
        let has_dragged = crew.members.len() == SMALL_CREW && cx.since(opened) >= cx.span(DRAGGING_SLOTS);
        let must_speak =
            |&node: &NodeId| (has_dragged || is_named(node)) && !failed.has_reported(node) && !is_called(node);
        let called: NodeSet =
            (crew.members & safety.last_receipts() & cx.members(epoch)).iter().filter(must_speak).collect();
        if !called.is_empty() {
            self.open_demand(epoch, None, called, Owed::account_of(id), out);
        }
    }

    fn open_demand(&mut self, epoch: Epoch, by: Option<NodeId>, accused: NodeSet, owed: Owed, out: &mut Vec<Effect>) {
        let beat = self.beats();
        self.demands.made.push(OpenDemand { epoch, owed, owing: accused, accused, by, beat });
        out.push(Bulletin::Demanded(epoch, accused, owed).into());
    }

    pub fn check_answer(&self, cx: Context, node: NodeId, owed: &Owed, answer: Option<&Signed<Header>>) -> Checked {
        let demand = self.demands().find(|demand| demand.owed == *owed && demand.owing.contains(node));
        let signers = demand
            .and_then(|it| cx.registry.signers(cx.venue, it.epoch))
            .ok_or(Rejection::Obsolete("the node does not owe that"))?;
        let author =
            answer.map(|header| owed.verify_answer(&signers, header)).transpose().map_err(Rejection::invalid)?;
        valid_if(author.is_none_or(|author| author == node), "the message is another node's")
    }

    pub fn record_answer(
        &mut self,
        cx: Context,
        safety: &Safety,
        epoch: Epoch,
        node: NodeId,
        owed: &Owed,
        supplied: bool,
    ) {
        self.demands.made.iter_mut().filter(|it| it.owed == *owed).for_each(|it| it.owing.remove(node));
        let was_cut_short =
            safety.failed_job(owed.job).is_some_and(|failed| failed.work.job.crew.mode == Mode::Vouched);
        if !supplied && !owed.is_account() && !was_cut_short {
            self.count_absence(cx, epoch, node);
        }
    }
}
