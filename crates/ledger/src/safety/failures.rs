//! Jobs that cannot finish, and what follows from them.
//!
//! The scheduler may end any job at any moment.
//!
//! If a member says that a job was spoilt, the culprit is looked for. Any making of a tape that fails is **void**, and
//! its seeds may be revealed, or an accomplice could hide a lie by stalling or going away. It never
//! entered the stock, so no void tape is ever assigned, nor an assigned one voided. A sheet or a join is never void, as
//! its seeds would strip the padding from live commitments. A spoilt run or proof gets an **inquiry** (`inquiries.rs`),
//! once five nodes answer. So does a spoilt sheet, once a node answers that was not among its makers, and a guarded job
//! that had its permit, until it is salvaged. No conviction ends a search:
//! the convict may have an accomplice, and may have given itself up to save that one.
//!
//! Three shares always fit, so a member of a triple can lie and then stall, with nobody the wiser. The triples' runs that
//! fail in silence are therefore played again too. There is a place for each tape in stock, so a liar cannot use them up first.
//! So are the runs of just five whose votes may have fallen short.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{JobId, Mode};
use qm_primitives::{FULL_CREW, MAX_CORRUPT, NODES, NodeId, NodeSet, Time};
use qm_protocol::{Epoch, Failure, Task};

use super::Safety;
use crate::OpenJob;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, obsolete_if};

/// How often one inquiry is tried. Each try stays open for some seconds, so this is minutes with five nodes present.
const INQUIRY_TRIES: u8 = 32;
/// The most failed jobs that may wait for a search on one node's word, and as many sheets. So false alarms use up only
/// their own raiser's.
const MAX_INQUIRIES: usize = 16;
/// The most makings that are replayed at once for a stall alone. Each costs every maker a replay. The rest wait for a lull.
const MAX_ABANDONED: usize = 8;
/// So many more abandoned runs may wait for a search than the stock has tapes, as makings can overshoot.
const SPARE_PLACES: usize = 8;
/// Each holds its slot's packets, and a snapshot must fit in a message. This is a hundred at 40,000 traders.
const ABANDONED_BYTES: usize = 64 << 20;
/// The same for all failed jobs. It holds the abandoned runs and two liars' false alarms at full size. Once those that await
/// an inquiry fill it, a node may have only one waiting on its word.
const FAILED_BYTES: usize = 128 << 20;
/// How often an abandoned run is played again, and for how many tolerances it waits for that, beside one for each job
/// that waits with it. Most hold no lie.
const ABANDONED_TRIES: u8 = 2;
const ABANDONED_TOLERANCES: u32 = 60;
/// How many tolerances a void tape is remembered.
const PATIENCE_TOLERANCES: u32 = 6;

/// A job that did not finish.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailedJob {
    /// The job, as it stood.
    pub work: OpenJob,
    /// When it ended.
    pub ended: Time,
    /// The members that say that it was spoilt, or that the proof of its result was.
    pub spoilt_for: NodeSet,
    /// Whether it is a making or a run that is to be replayed, though nobody is known to have seen a lie in it.
    /// A spoilt sheet counts as one too: the witnesses that it lacks may never come, so it must not wait for ever.
    pub(crate) abandoned: bool,
    /// How many more inquiries into it may be opened. Its crew keeps the messages that it saw while this is not zero.
    pub inquiries_left: u8,
    /// When the latest was opened.
    pub(crate) last_inquiry: Option<Time>,
}

impl OpenJob {
    /// Whether it is a run that a liar can have made fail with no alarm and too few witnesses.
    /// A booked crew has all seven, of whom only those in the `seal` may be there.
    fn may_hide_a_lie(&self, seal: NodeSet) -> bool {
        let crew = self.job.crew;
        // Honest members who finish a run give nothing up, and two wrong votes leave only three against them.
        let are_five = crew.members.len() == FULL_CREW || crew.members == NodeSet::ALL && seal.len() == FULL_CREW;
        let may_lack_votes = are_five && self.gave_up.len() <= MAX_CORRUPT && !self.follows();
        matches!(self.job.task, Task::Run(_)) && (crew.mode == Mode::Whole || may_lack_votes)
    }
}

impl FailedJob {
    /// Whether its seeds may be revealed.
    pub fn is_void(&self) -> bool {
        matches!(self.work.job.task, Task::MakeTape(_))
    }

    /// Whether it is void, and there is cause to replay it however busy the nodes are.
    pub fn is_suspect(&self) -> bool {
        self.is_void() && (self.is_spoilt() || self.abandoned)
    }

    /// Whether any member says that it was spoilt.
    pub fn is_spoilt(&self) -> bool {
        !self.spoilt_for.is_empty()
    }

    /// Whether a search for its liar has yet to begin, and can. A salvage is an inquiry too, and one that is over must not be
    /// made again. A run that was still following another has no parent on the ledger. A triple's has then not read it, and is
    /// played as far as it went. A full crew's may have.
    pub fn is_unsearched(&self) -> bool {
        self.can_be_searched()
            && (!self.work.follows() || self.work.job.crew.mode == Mode::Whole)
            && self.work.guarded_permit().is_none()
            && self.last_inquiry.is_none()
    }

    /// How many of its inquiries have failed.
    pub(crate) fn tries(&self) -> u8 {
        if self.abandoned { ABANDONED_TRIES } else { INQUIRY_TRIES }.saturating_sub(self.inquiries_left)
    }

    /// Whether it would be news that `node` found it spoilt. A liar must not gain by being the first to say so.
    pub fn lacks_report_of(&self, node: NodeId) -> bool {
        !self.is_spoilt() || self.can_be_searched() && !self.spoilt_for.contains(node)
    }

    fn bytes(&self) -> usize {
        borsh::object_length(self).unwrap_or_default()
    }

    /// Seven makers of a sheet have five witnesses among themselves.
    fn can_be_searched(&self) -> bool {
        let job = &self.work.job;
        matches!(job.task, Task::Run(_) | Task::Prove(_)) || self.is_sheet() && job.crew.members.len() < NODES
    }

    pub(crate) fn is_sheet(&self) -> bool {
        self.work.job.task.makes_sheet()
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
                && failed.lacks_report_of(node)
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
        let Some(work) = self.jobs.get_mut(&id) else { return self.mark_spoilt(id, node.into()) };
        work.gave_up.insert(node, failure);
        work.first_complaint.get_or_insert(cx.time);
        work.last_complaint = Some(cx.time);
        if work.has_reported(node) {
            work.first_report.get_or_insert(cx.time);
        }
    }

    /// Ends a job that has made nothing.
    pub fn fail(&mut self, cx: Context, id: JobId, out: &mut Vec<Effect>) {
        let work = self.jobs.remove(&id).expect("only an open job fails");
        let alarms = work.gave_up.iter().filter(|(_, failure)| matches!(failure, Failure::Spoilt(_)));
        let spoilt_for: NodeSet = alarms.map(|(&node, _)| node).collect();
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
        if !spoilt_for.is_empty() {
            self.mark_spoilt(id, spoilt_for);
        } else if is_abandoned_tape
            && self.failed_jobs().filter(|it| it.abandoned && it.is_void()).count() < MAX_ABANDONED
        {
            self.failed.entry(id).and_modify(|failed| failed.abandoned = true);
        }
    }

    pub fn remember_failure(&mut self, cx: Context, work: OpenJob) {
        let seal = self.slot(work.job.slot).map_or(NodeSet::ALL, |record| record.receipts);
        let abandoned = work.may_hide_a_lie(seal) && self.has_place_for_run(cx);
        let inquiries_left = if abandoned { ABANDONED_TRIES } else { work.guarded_permit().is_some().into() };
        let failed = FailedJob {
            work,
            ended: cx.time,
            spoilt_for: NodeSet::EMPTY,
            abandoned,
            inquiries_left,
            last_inquiry: None,
        };
        self.failed.insert(failed.work.job.id, failed);
    }

    fn has_place_for_run(&self, cx: Context) -> bool {
        let runs =
            || self.failed_jobs().filter(|it| it.abandoned && it.inquiries_left > 0 && it.work.attempt.is_some());
        runs().count() < cx.terms().stock_slots as usize + SPARE_PLACES
            && runs().map(FailedJob::bytes).sum::<usize>() < ABANDONED_BYTES
            && self.has_bytes_to_spare()
    }

    fn has_bytes_to_spare(&self) -> bool {
        self.failed_jobs().filter(|it| it.inquiries_left > 0).map(FailedJob::bytes).sum::<usize>() < FAILED_BYTES
    }

    fn mark_spoilt(&mut self, id: JobId, by: NodeSet) {
        let is_sheet = self.failed_job(id).is_some_and(FailedJob::is_sheet);
        let is_alike = |it: &&FailedJob| if is_sheet { it.is_sheet() } else { !it.awaits_salvage() && !it.abandoned };
        let searches = || self.failed_jobs().filter(|it| it.inquiries_left > 0).filter(is_alike);
        let is_kept = self.failed_job(id).is_some_and(|failed| failed.inquiries_left > 0);
        let most = if is_sheet || is_kept || self.has_bytes_to_spare() { MAX_INQUIRIES } else { 1 };
        let has_room = by.iter().any(|node| searches().filter(|it| it.spoilt_for.contains(node)).count() < most);
        let Some(failed) = self.failed.get_mut(&id).filter(|failed| !failed.spoilt_for.covers(by)) else { return };
        failed.spoilt_for = failed.spoilt_for | by;
        if has_room && is_sheet && failed.is_unsearched() {
            (failed.inquiries_left, failed.abandoned) = (ABANDONED_TRIES, true);
        } else if has_room && !is_sheet && (failed.is_unsearched() || failed.abandoned && failed.inquiries_left > 0) {
            (failed.inquiries_left, failed.abandoned) = (INQUIRY_TRIES, false);
        }
        // If it was a candidate's proof, the run has failed with it, and may be what was spoilt.
        if let Some(run) = failed.work.attempt.as_ref().map(|attempt| attempt.job) {
            self.mark_spoilt(run, by);
        }
    }

    /// Before a checkpoint: forgets the oldest that await nothing but late reports, while all together are too long.
    pub fn shed_failures(&mut self, cx: Context) {
        let mut bytes: usize = self.failed_jobs().map(FailedJob::bytes).sum();
        self.failed.retain(|_, failed| {
            let is_spare = failed.inquiries_left == 0 && failed.work.attempt.is_some();
            let is_shed = is_spare && bytes >= FAILED_BYTES && cx.since(failed.ended) >= cx.span(1);
            bytes -= if is_shed { failed.bytes() } else { 0 };
            !is_shed
        });
    }

    pub fn prune_failures(&mut self, cx: Context) {
        let waiting = self.failed_jobs().filter(|failed| failed.inquiries_left > 0).count() as u32;
        for id in Vec::from_iter(self.failed.keys().copied()) {
            let Some(failed) = self.failed_job(id) else { continue };
            // One that nobody suspects is no reason to keep an old epoch's keys.
            let awaits_replay = failed.is_suspect() || failed.is_void() && self.is_wanted(cx, &failed.work.job);
            let memory = if awaits_replay { PATIENCE_TOLERANCES } else { 1 };
            let is_moot = failed.awaits_salvage() && !self.is_wanted(cx, &failed.work.job)
                || failed.abandoned && cx.since(failed.ended) >= cx.tolerance() * (ABANDONED_TOLERANCES + waiting);
            if failed.inquiries_left > 0 && (is_moot || cx.registry.latest_epoch().members().len() < FULL_CREW) {
                self.close_inquiry(id);
            } else if failed.inquiries_left == 0 && cx.since(failed.ended) >= cx.tolerance() * memory {
                self.failed.remove(&id);
            }
        }
    }
}
