//! Inquiries, in which five nodes play a failed job again.
//!
//! One kind looks for whoever spoilt a triple's run or proof. The other **salvages** a guarded job that failed after
//! its permit: it finishes that very proof, or exposes the member that committed to something wrong.

use qm_mpc::{Crew, JobId, Mode};
use qm_primitives::{FULL_CREW, NodeSet};
use qm_protocol::{Epoch, Task};

use crate::{FailedJob, Ledger, OpenJob};

impl FailedJob {
    /// Whether an inquiry is to finish it.
    pub fn awaits_salvage(&self) -> bool {
        self.inquiries_left > 0 && self.work.guarded_permit().is_some()
    }
}

impl Ledger {
    /// One at a time, oldest first, so a run is looked into before the proof that it made fail.
    pub(crate) fn open_inquiry(&mut self) {
        if self.state.time < self.state.crews.rest_until
            || self.jobs().any(|it| matches!(it.job.task, Task::Inquire(_)))
        {
            return;
        }
        let Some(failed) = self.failed_jobs().find(|failed| failed.inquiries_left > 0) else { return };
        let (id, epoch) = (failed.work.job.id, failed.work.job.epoch);
        let members = self.present(epoch) & self.inquirers(&failed.work);
        if members.len() >= FULL_CREW {
            self.open_job(epoch, Task::Inquire(id), Crew { members, mode: Mode::Vouched });
        }
    }

    /// The nodes that have the keys to play a job again.
    pub(crate) fn inquirers(&self, work: &OpenJob) -> NodeSet {
        work.attempt.as_ref().map_or(self.members(work.job.epoch), |attempt| self.holders(attempt))
    }

    pub(crate) fn close_inquiry(&mut self, id: JobId) {
        self.state.failed.entry(id).and_modify(|failed| failed.inquiries_left = 0);
    }

    /// A salvage is given up only when a member has been ejected, as only that bounds the openings that are wasted.
    pub(crate) fn count_failed_inquiry(&mut self, id: JobId) {
        let is_intact = |it: &FailedJob| self.members(it.work.job.epoch).covers(it.work.job.crew.members);
        if !self.failed_job(id).is_some_and(|failed| failed.awaits_salvage() && is_intact(failed)) {
            self.state.failed.entry(id).and_modify(|it| it.inquiries_left = it.inquiries_left.saturating_sub(1));
        }
    }

    /// The job that an inquiry is to finish, if it is one of those.
    pub(crate) fn salvaged_by(&self, inquiry: &OpenJob) -> Option<&OpenJob> {
        let Task::Inquire(failed) = inquiry.job.task else { return None };
        self.failed_job(failed).filter(|failed| failed.awaits_salvage()).map(|failed| &failed.work)
    }

    /// Five nodes' word is no evidence, so it costs no bond. But three of them are honest, so it costs the seat.
    pub(crate) fn eject_exposed(&mut self, epoch: Epoch, exposed: NodeSet) {
        let nodes = self.epoch(epoch).map(|record| &record.nodes);
        for key in Vec::from_iter(exposed.iter().filter_map(|node| Some(nodes?[node.index()].endpoint.key))) {
            self.unseat(key);
        }
    }
}
