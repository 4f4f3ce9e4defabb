//! Jobs that cannot finish, and what follows from them.
//!
//! The scheduler may end any job at any moment.
//!
//! If a member says that a job was spoilt, the culprit is looked for. A spoilt making of a tape is **void**, and its
//! seeds may be revealed. So is one that a member gave up on, or a stall could hide an accomplice's lie. It never
//! entered the stock, so no void tape is ever assigned, nor an assigned one voided. A sheet or a join is never void, as
//! its seeds would strip the padding from live commitments. A spoilt run or proof gets an **inquiry** (`inquiries.rs`),
//! once five nodes answer. So does a guarded job that had its permit, until it is salvaged.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::JobId;
use qm_primitives::{FULL_CREW, NodeId, NodeSet, Time};
use qm_protocol::{Epoch, Failure, Task};

use super::Safety;
use crate::OpenJob;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, obsolete_if};

/// How often one inquiry is tried. Each try stays open for some seconds, so this is minutes with five nodes present.
const INQUIRY_TRIES: u8 = 32;
/// The most failed jobs that may wait for an inquiry that is not a salvage.
const MAX_INQUIRIES: usize = 16;
/// The most abandoned makings that are void at once. Each costs every maker a replay, and is remembered for six
/// tolerances.
const MAX_ABANDONED: usize = 8;
/// How many tolerances a void tape is remembered.
const PATIENCE_TOLERANCES: u32 = 6;

/// A job that did not finish.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailedJob {
    /// The job, as it stood.
    pub work: OpenJob,
    /// When it ended.
    pub ended: Time,
    /// Whether a member says that it was spoilt.
    pub spoilt: bool,
    /// Whether it is a making that is to be replayed, though nobody has seen a lie in it.
    abandoned: bool,
    /// How many more inquiries into it may be opened. Its crew keeps the messages that it saw while this is not zero.
    pub inquiries_left: u8,
    /// When the latest was opened.
    pub(crate) last_inquiry: Option<Time>,
}

impl FailedJob {
    /// Whether its seeds may be revealed.
    pub fn is_void(&self) -> bool {
        (self.spoilt || self.abandoned) && matches!(self.work.job.task, Task::MakeTape(_))
    }
}

impl Safety {
    /// The jobs that failed lately, or that await an inquiry, oldest first.
    pub fn failed_jobs(&self) -> impl Iterator<Item = &FailedJob> {
        self.failed.values()
    }

    /// One of [`Ledger::failed_jobs`].
    pub fn failed_job(&self, id: JobId) -> Option<&FailedJob> {
        self.failed.get(&id)
    }

    /// A report of spoiling is still taken after the job has ended, or a liar could end it first and escape.
    pub fn check_failure(&self, epoch: Epoch, node: NodeId, id: JobId, failure: &Failure) -> Checked {
        let is_news = |failed: &FailedJob| {
            let job = &failed.work.job;
            matches!(failure, Failure::Spoilt(_))
                && !failed.spoilt
                && job.epoch == epoch
                && job.crew.members.contains(node)
        };
        if self.failed_job(id).is_some_and(is_news) {
            return Ok(());
        }
        let has_spoken = self.job_awaiting(epoch, node, id)?.has_spoken(node);
        obsolete_if(has_spoken && matches!(failure, Failure::Stalled(_)), "the node has said whom it waits for")
    }

    pub fn record_failure(&mut self, cx: Context, node: NodeId, id: JobId, failure: Failure) {
        let Some(work) = self.jobs.get_mut(&id) else { return self.mark_spoilt(id) };
        work.gave_up.insert(node, failure);
        if work.has_reported(node) {
            work.first_report.get_or_insert(cx.time);
        }
    }

    /// Ends a job that has made nothing.
    pub fn fail(&mut self, cx: Context, id: JobId, out: &mut Vec<Effect>) {
        let work = self.jobs.remove(&id).expect("only an open job fails");
        let spoilt = work.gave_up.values().any(|failure| matches!(failure, Failure::Spoilt(_)));
        if self.is_urgent(&work) {
            self.abandon_attempts(cx, work.job.slot, out);
        } else if let Task::Prove(slot) = self.played_by(&work).job.task
            && work.gave_up.values().any(|&failure| failure == Failure::WordsLost)
        {
            self.slots.entry(slot).and_modify(|record| record.words_lost = true);
        }
        if let Task::Inquire(failed) = work.job.task {
            self.count_failed_inquiry(cx, failed);
        }
        out.push(Effect::Failed(Box::new(work.clone())));
        let is_abandoned_tape = matches!(work.job.task, Task::MakeTape(_)) && !work.gave_up.is_empty();
        self.remember_failure(cx, work);
        if spoilt {
            self.mark_spoilt(id);
        } else if is_abandoned_tape && self.failed_jobs().filter(|it| it.abandoned).count() < MAX_ABANDONED {
            self.failed.entry(id).and_modify(|failed| failed.abandoned = true);
        }
    }

    pub fn remember_failure(&mut self, cx: Context, work: OpenJob) {
        let inquiries_left = work.guarded_permit().is_some().into();
        let failed =
            FailedJob { work, ended: cx.time, spoilt: false, abandoned: false, inquiries_left, last_inquiry: None };
        self.failed.insert(failed.work.job.id, failed);
    }

    fn mark_spoilt(&mut self, id: JobId) {
        let searches = self.failed_jobs().filter(|failed| failed.inquiries_left > 0 && !failed.awaits_salvage());
        let has_room = searches.count() < MAX_INQUIRIES;
        let Some(failed) = self.failed.get_mut(&id).filter(|failed| !failed.spoilt) else { return };
        failed.spoilt = true;
        // A run that was still following another has no parent on the ledger to start from.
        let is_replayable = matches!(failed.work.job.task, Task::Run(_) | Task::Prove(_))
            && failed.work.attempt.as_ref().is_some_and(|attempt| attempt.follows.is_none());
        // A salvage is an inquiry too, and one that is over must not be made again.
        if has_room && is_replayable && failed.work.guarded_permit().is_none() {
            failed.inquiries_left = INQUIRY_TRIES;
        }
        // If it was a candidate's proof, the run has failed with it, and may be what was spoilt.
        if let Some(run) = failed.work.attempt.as_ref().map(|attempt| attempt.job) {
            self.mark_spoilt(run);
        }
    }

    pub fn prune_failures(&mut self, cx: Context, convicted: impl Fn(Epoch) -> NodeSet) {
        for id in Vec::from_iter(self.failed.keys().copied()) {
            let Some(failed) = self.failed_job(id) else { continue };
            let (job, memory) = (&failed.work.job, if failed.is_void() { PATIENCE_TOLERANCES } else { 1 });
            // A member that has lost its bond for anything else may only be covering for the one that lied.
            let convicted = !(convicted(job.epoch) & job.crew.members).is_empty();
            let is_moot = if failed.awaits_salvage() { !self.is_wanted(cx, job) } else { convicted };
            if failed.inquiries_left > 0 && (is_moot || cx.registry.latest_epoch().members().len() < FULL_CREW) {
                self.close_inquiry(id);
            } else if failed.inquiries_left == 0 && cx.since(failed.ended) >= cx.tolerance() * memory {
                self.failed.remove(&id);
            }
        }
    }
}
