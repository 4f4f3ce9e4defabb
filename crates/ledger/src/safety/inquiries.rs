//! Inquiries, in which five nodes play a failed job again.
//!
//! One kind looks for whoever spoilt a run, a proof or a sheet. The other **salvages** a guarded job that failed after
//! its permit: it finishes that very proof, or convicts the member that committed to something wrong.

use qm_mpc::{Crew, JobId, Mode};
use qm_primitives::{FULL_CREW, NodeSet};
use qm_protocol::Task;

use super::Safety;
use crate::context::Context;
use crate::rejection::{Checked, valid_if};
use crate::{FailedJob, OpenJob, Rejection};

impl FailedJob {
    /// Whether an inquiry is to finish it.
    pub fn awaits_salvage(&self) -> bool {
        self.inquiries_left > 0 && self.work.guarded_permit().is_some()
    }
}

impl Safety {
    pub(super) fn start_inquiry(&mut self, cx: Context, id: JobId, members: NodeSet) -> Checked {
        let failed = self.failed_job(id).filter(|failed| failed.inquiries_left > 0);
        let work = &failed.ok_or_else(|| Rejection::invalid("that job awaits no inquiry"))?.work;
        let epoch = self.working_epoch(cx, work.job.epoch);
        valid_if(members.len() >= FULL_CREW && cx.members(epoch).covers(members), "an inquiry takes five")?;
        valid_if(self.jobs().all(|it| it.job.task != Task::Inquire(id)), "that job is being played again")?;
        self.open_job(cx, epoch, Task::Inquire(id), Crew { members, mode: Mode::Vouched });
        self.failed.entry(id).and_modify(|failed| failed.last_inquiry = Some(cx.time));
        Ok(())
    }

    pub fn close_inquiry(&mut self, id: JobId) {
        self.failed.entry(id).and_modify(|failed| failed.inquiries_left = 0);
    }

    /// A salvage is given up only when a member has been ejected, as only that bounds the openings that are wasted.
    pub fn count_failed_inquiry(&mut self, cx: Context, id: JobId) {
        let is_intact = |it: &FailedJob| cx.members(it.work.job.epoch).covers(it.work.job.crew.members);
        if !self.failed_job(id).is_some_and(|failed| failed.awaits_salvage() && is_intact(failed)) {
            self.failed.entry(id).and_modify(|it| it.inquiries_left = it.inquiries_left.saturating_sub(1));
        }
    }

    /// The job that an inquiry is to finish, if it is one of those.
    pub fn salvaged_by(&self, inquiry: &OpenJob) -> Option<&OpenJob> {
        let Task::Inquire(failed) = inquiry.job.task else { return None };
        self.failed_job(failed).filter(|failed| failed.awaits_salvage()).map(|failed| &failed.work)
    }

    /// The job whose work this one does: the one that it salvages, or else itself.
    pub(super) fn played_by<'a>(&'a self, work: &'a OpenJob) -> &'a OpenJob {
        self.salvaged_by(work).unwrap_or(work)
    }
}
