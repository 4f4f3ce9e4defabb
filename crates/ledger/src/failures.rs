//! Jobs that cannot finish, and what follows from them.
//!
//! A job ends as soon as the ledger can see that it is hopeless: a seal lacks the receipts that it needs, or members
//! have given up. Timeouts are only the last resort.
//!
//! If a member says that a job was spoilt, the culprit is looked for. A spoilt making of a tape is **void**, and its
//! seeds may be revealed. So is one that a member gave up on, or a stall could hide an accomplice's lie. It never
//! entered the stock, so no void tape is ever assigned, nor an assigned one voided. A sheet or a join is never void, as
//! its seeds would strip the padding from live commitments. A spoilt run or proof gets an **inquiry** (`inquiries.rs`),
//! once five nodes answer. So does a guarded job that had its permit, until it is salvaged.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{Crew, JobId, Mode};
use qm_primitives::{FULL_CREW, NodeId, NodeSet, SMALL_CREW, Time};
use qm_protocol::{Epoch, Failure, Offence, Task};

use crate::jobs::commonest;
use crate::rejection::Checked;
use crate::{Ledger, OpenJob};

/// How often one inquiry is tried.
const INQUIRY_TRIES: u8 = 3;
/// The most failed jobs that may wait for an inquiry.
const MAX_INQUIRIES: usize = 16;
/// The most abandoned makings that are void at once. Each costs every maker a replay, and is remembered for six
/// tolerances.
const MAX_ABANDONED: usize = 8;
/// How many tolerances a background job may take, and how long a failed job is remembered.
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
    /// For a proof of a candidate: the run, which may be what was spoilt.
    run: Option<JobId>,
}

impl FailedJob {
    /// Whether its seeds may be revealed.
    pub fn is_void(&self) -> bool {
        (self.spoilt || self.abandoned) && matches!(self.work.job.task, Task::MakeTape(_))
    }
}

/// A conflict for each of `among` that has not said what most have. Of three who say the same, one is honest.
fn dissenters<T: PartialEq>(said: &BTreeMap<NodeId, T>, among: NodeSet) -> Vec<NodeSet> {
    let most = commonest(said).map_or(NodeSet::EMPTY, |(_, by)| by);
    let doubted = if most.len() >= SMALL_CREW { NodeSet::EMPTY } else { most };
    (among - most).iter().map(|node| doubted | node.into()).collect()
}

impl Ledger {
    /// The jobs that failed lately, or that await an inquiry, oldest first.
    pub fn failed_jobs(&self) -> impl Iterator<Item = &FailedJob> {
        self.state.failed.values()
    }

    /// One of [`Ledger::failed_jobs`].
    pub fn failed_job(&self, id: JobId) -> Option<&FailedJob> {
        self.state.failed.get(&id)
    }

    /// A report of spoiling is still taken after the job has ended, or a liar could end it first and escape.
    pub(crate) fn check_failure(&self, epoch: Epoch, node: NodeId, id: JobId, failure: &Failure) -> Checked {
        let is_news = |failed: &FailedJob| {
            let job = &failed.work.job;
            matches!(failure, Failure::Spoilt(_))
                && !failed.spoilt
                && job.epoch == epoch
                && job.crew.members.contains(node)
        };
        if self.failed_job(id).is_some_and(is_news) { Ok(()) } else { self.job_awaiting(epoch, node, id).map(drop) }
    }

    pub(crate) fn record_failure(&mut self, node: NodeId, id: JobId, failure: Failure) {
        let Some(work) = self.state.jobs.get_mut(&id) else { return self.mark_spoilt(id) };
        work.gave_up.insert(node, failure);
        work.first_report.get_or_insert(self.state.time);
    }

    pub(crate) fn end_hopeless_jobs(&mut self) {
        for id in Vec::from_iter(self.state.jobs.keys().copied()) {
            let Some(work) = self.job(id) else { continue };
            let waited = work.first_report.map_or(Duration::ZERO, |at| self.since(at));
            if !self.is_wanted(&work.job) {
                self.close_job(id);
            } else if work.product().is_some() {
                // The last two get a moment to finish, or they would have to fetch what they have nearly made.
                if waited >= self.span(1) || !self.gone_from(work).is_empty() {
                    self.finish(id);
                }
            } else if let Some(conflicts) = self.why_hopeless(work, waited) {
                // Whoever has gone is seen to have gone at once, and wastes little.
                let (opened, has_wasted) = (work.job.opened, self.gone_from(work).is_empty());
                let wasted = if has_wasted { self.since(opened) } else { Duration::ZERO };
                conflicts.into_iter().for_each(|nodes| self.blame(nodes, opened, wasted));
                self.fail(id);
            }
        }
        self.grant_permits();
    }

    /// The members that no longer answer, or have restarted since the job was opened.
    fn gone_from(&self, work: &OpenJob) -> NodeSet {
        let (job, epoch) = (&work.job, work.job.epoch);
        let answering = if self.is_urgent(work) { self.present(epoch) } else { self.answering(epoch) };
        let is_gone = |&node: &NodeId| !answering.contains(node) || self.away_height(epoch, node) > Some(work.height);
        job.crew.members.iter().filter(is_gone).filter(|node| !work.done.contains_key(node)).collect()
    }

    /// Whether traders are waiting for a job: a run, or the proof of a triple's result.
    pub fn is_urgent(&self, work: &OpenJob) -> bool {
        matches!(work.job.task, Task::Run(slot) | Task::Prove(slot) if slot >= self.state.next_verdict)
    }

    /// The conflicts that a job leaves, if it cannot finish.
    fn why_hopeless(&self, work: &OpenJob, waited: Duration) -> Option<Vec<NodeSet>> {
        let Crew { members, mode } = work.job.crew;
        let (gone, gave_up) = (self.gone_from(work), work.gave_up.keys().copied().collect::<NodeSet>());
        let timed_out = self.since(work.job.opened) >= self.tolerance() * PATIENCE_TOLERANCES;
        if mode == Mode::Vouched {
            // If a run has stalled among nodes that all answer, who waited for whom shows where the network is split.
            let is_split = self.is_urgent(work) && gone.is_empty();
            let stalls = work.gave_up.iter().filter(|_| is_split).flat_map(|(&node, failure)| {
                let awaited = if let Failure::Stalled(nodes) = *failure { nodes & members } else { NodeSet::EMPTY };
                (awaited - node.into()).iter().map(move |other| NodeSet::from(node) | other.into())
            });
            return ((members - gone - gave_up).len() < FULL_CREW || timed_out).then(|| stalls.collect());
        }
        // A triple is replaced at once. In a larger crew the others get a moment to say whom they suspect, and so does
        // one that is said to have stalled.
        let has_stalled = work.gave_up.values().any(|failure| matches!(failure, Failure::Stalled(_)));
        let is_plain = members.len() == SMALL_CREW || (gave_up.len() >= SMALL_CREW && !has_stalled);
        let heard_enough = is_plain || waited >= self.span(1) / 4;
        let dissent = dissenters(&work.asked, work.asked.keys().copied().collect());
        let patience = if self.is_urgent(work) { self.span(2) } else { self.tolerance() };
        // Members ask for a permit within moments of each other, as all have just confirmed the transcript.
        let asked_for = work.first_ask.map_or(Duration::ZERO, |at| self.since(at));
        let is_held_up = work.asked.len() < members.len() && asked_for >= patience.min(self.tolerance() / 2);
        if !gone.is_empty() {
            Some((gone & self.members(work.job.epoch)).iter().map(NodeSet::from).collect())
        } else if !gave_up.is_empty() && heard_enough {
            Some(self.conflicts_of(work))
        } else if !dissent.is_empty() {
            Some(dissent)
        } else if is_held_up {
            Some(dissenters(&work.asked, members))
        } else if waited >= patience {
            Some(dissenters(&work.done, members))
        } else if timed_out {
            Some(vec![members])
        } else {
            None
        }
    }

    fn conflicts_of(&self, work: &OpenJob) -> Vec<NodeSet> {
        let members = work.job.crew.members;
        let reports = work.gave_up.iter().map(|(&node, &failure)| (NodeSet::from(node), failure));
        // Of three who say the same, one is honest.
        let corroborated = commonest(&work.gave_up).filter(|(_, by)| by.len() >= SMALL_CREW);
        let reports: Vec<_> = match corroborated {
            // A member that keeps its part from one peer alone makes all the rest wait for that peer.
            Some((&Failure::Stalled(nodes), _)) if !(nodes & members).is_empty() => {
                let excuse = |node: NodeId| match work.gave_up.get(&node) {
                    Some(&Failure::Stalled(by)) if !((by & members) - nodes).is_empty() => {
                        (node.into(), Failure::Stalled(by - nodes))
                    }
                    _ => (NodeSet::EMPTY, Failure::Stalled(node.into())),
                };
                (nodes & members).iter().map(excuse).collect()
            }
            Some((&said, _)) => vec![(NodeSet::EMPTY, said)],
            None => reports.collect(),
        };
        let first_loss = matches!(work.job.task, Task::Prove(slot) if self.slot(slot).is_some_and(|it| !it.was_rerun));
        let conflicts = |(reporter, failure): (NodeSet, Failure)| match failure {
            Failure::Stalled(nodes) if !(nodes & members).is_empty() => {
                (nodes & members).iter().map(|node| reporter | node.into()).collect()
            }
            // Honest members see a spoilt round together, so one that alone accuses a crowd is the likely culprit.
            Failure::Spoilt(nodes) if reporter.is_empty() || (nodes & members).len() <= SMALL_CREW => {
                vec![reporter | if (nodes & members).is_empty() { members } else { nodes & members }]
            }
            Failure::WordsLost if first_loss && !self.is_urgent(work) => Vec::new(),
            _ => vec![reporter],
        };
        reports.into_iter().flat_map(conflicts).collect()
    }

    /// The nodes are not put together again for several times as long as they have `wasted`.
    pub(crate) fn blame(&mut self, nodes: NodeSet, opened: Time, wasted: Duration) {
        let slot = self.span(1);
        self.state.crews.blame(nodes, opened, self.state.time, slot, wasted);
    }

    /// Ends a job that has made nothing.
    pub(crate) fn fail(&mut self, id: JobId) {
        let Some(work) = self.state.jobs.remove(&id) else { return };
        let said = |what: fn(&Failure) -> bool| work.gave_up.values().any(what);
        let spoilt = said(|failure| matches!(failure, Failure::Spoilt(_)));
        let mut run = None;
        match work.job.task {
            Task::Run(_) | Task::Prove(_) if self.is_urgent(&work) => run = self.abandon_attempt(&work),
            Task::Prove(slot) if said(|failure| *failure == Failure::WordsLost) => self.record_words_lost(slot),
            Task::Inquire(failed) => {
                let lost = self.salvaged_by(&work).filter(|_| said(|failure| *failure == Failure::WordsLost));
                if let Some(Task::Prove(slot)) = lost.map(|proof| proof.job.task.clone()) {
                    self.record_words_lost(slot);
                }
                self.count_failed_inquiry(failed);
            }
            _ => {}
        }
        if matches!(work.job.task, Task::Prove(_)) {
            self.recall_provers(&work);
        }
        self.state.crews.rest_until = self.state.time + self.span(1) / 8;
        self.call_to_account(&work);
        let is_abandoned_tape = matches!(work.job.task, Task::MakeTape(_)) && !work.gave_up.is_empty();
        self.remember_failure(work, run);
        if spoilt {
            self.mark_spoilt(id);
        } else if is_abandoned_tape && self.failed_jobs().filter(|it| it.abandoned).count() < MAX_ABANDONED {
            self.state.failed.entry(id).and_modify(|failed| failed.abandoned = true);
        }
    }

    /// A triple that has failed gets no permit for its other proofs, as each would waste an opening. Nor does one that
    /// was chosen before this failure to open the same tape: five tries suffice only if each follows from the last.
    fn recall_provers(&mut self, failed: &OpenJob) {
        let stock = |work: &OpenJob| work.attempt.as_ref().map(|it| it.stock()).into_iter().flatten();
        let is_stale = |it: &OpenJob| {
            it.job.crew == failed.job.crew || stock(it).any(|item| stock(failed).any(|other| other == item))
        };
        let theirs = self.jobs().filter(|it| is_stale(it) && matches!(it.job.task, Task::Prove(_)));
        for id in Vec::from_iter(theirs.filter(|it| it.permit.is_none() && !self.is_urgent(it)).map(|it| it.job.id)) {
            self.state.jobs.remove(&id).into_iter().for_each(|work| self.remember_failure(work, None));
        }
    }

    pub(crate) fn remember_failure(&mut self, work: OpenJob, run: Option<JobId>) {
        let inquiries_left = work.guarded_permit().is_some().into();
        let failed = FailedJob { work, ended: self.state.time, spoilt: false, abandoned: false, inquiries_left, run };
        self.state.failed.insert(failed.work.job.id, failed);
    }

    fn mark_spoilt(&mut self, id: JobId) {
        let has_room = self.failed_jobs().filter(|failed| failed.inquiries_left > 0).count() < MAX_INQUIRIES;
        let Some(failed) = self.state.failed.get_mut(&id).filter(|failed| !failed.spoilt) else { return };
        failed.spoilt = true;
        let job = &failed.work.job;
        let is_replayable = job.crew.mode == Mode::Whole && matches!(job.task, Task::Run(_) | Task::Prove(_));
        // A salvage is an inquiry too, and one that is over must not be made again.
        if has_room && is_replayable && failed.work.guarded_permit().is_none() {
            failed.inquiries_left = INQUIRY_TRIES;
        }
        if let Some(run) = failed.run {
            self.mark_spoilt(run);
        }
    }

    pub(crate) fn prune_failures(&mut self) {
        for id in Vec::from_iter(self.state.failed.keys().copied()) {
            let Some(failed) = self.failed_job(id) else { continue };
            let (job, memory) = (&failed.work.job, if failed.is_void() { PATIENCE_TOLERANCES } else { 1 });
            // A member that has lost its bond for anything else may only be covering for the one that lied.
            let convicted = self.slashings().iter().any(|slashing| {
                (slashing.offence, slashing.epoch) == (Offence::WrongShare, job.epoch)
                    && job.crew.members.contains(slashing.node)
            });
            let is_moot = if failed.awaits_salvage() { !self.is_wanted(job) } else { convicted };
            if failed.inquiries_left > 0 && (is_moot || self.inquirers(&failed.work).len() < FULL_CREW) {
                self.close_inquiry(id);
            } else if failed.inquiries_left == 0 && self.since(failed.ended) >= self.tolerance() * memory {
                self.state.failed.remove(&id);
            }
        }
    }
}
