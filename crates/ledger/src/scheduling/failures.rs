//! When a job is hopeless, and what conflicts it leaves.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_mpc::{Crew, Mode};
use qm_primitives::{FULL_CREW, NODES, NodeId, NodeSet, SMALL_CREW, Time};
use qm_protocol::{Failure, Task};

use crate::safety::commonest;
use crate::{Attempt, Ledger, OpenJob, Proposal};

/// How many tolerances a background job may take.
const PATIENCE_TOLERANCES: u32 = 6;

/// A conflict for each of `among` that has not said what most have. Of three who say the same, one is honest.
fn dissenters<T: PartialEq>(said: &BTreeMap<NodeId, T>, among: NodeSet) -> Vec<NodeSet> {
    let most = commonest(said).map_or(NodeSet::EMPTY, |(_, by)| by);
    let doubted = if most.len() >= SMALL_CREW { NodeSet::EMPTY } else { most };
    (among - most).iter().map(|node| doubted | node.into()).collect()
}

impl Ledger {
    pub(crate) fn end_hopeless_jobs(&mut self) {
        for id in Vec::from_iter(self.jobs().map(|work| work.job.id)) {
            let Some(work) = self.job(id) else { continue };
            let waited = work.first_report.map_or(Duration::ZERO, |at| self.cx().since(at));
            if work.product().is_some() {
                // The last two get a moment to finish, or they would have to fetch what they have nearly made.
                if waited >= self.cx().span(1) || !self.gone_from(work).is_empty() {
                    self.order(Proposal::Accept(id));
                }
            } else if let Some(conflicts) = self.why_hopeless(work, waited) {
                // Whoever has gone is seen to have gone at once, and wastes little.
                let (opened, has_wasted) = (work.job.opened, self.gone_from(work).is_empty());
                let wasted = if has_wasted { self.cx().since(opened) } else { Duration::ZERO };
                conflicts.into_iter().for_each(|nodes| self.blame(nodes, opened, wasted));
                let failed = self.job(id).cloned().filter(|work| matches!(work.job.task, Task::Prove(_)));
                self.order(Proposal::End(id));
                failed.iter().for_each(|failed| self.recall_provers(failed));
            }
        }
    }

    /// The members that no longer answer, or have restarted since the job was opened.
    fn gone_from(&self, work: &OpenJob) -> NodeSet {
        let (job, epoch) = (&work.job, work.job.epoch);
        let answering = if self.is_urgent(work) { self.present(epoch) } else { self.answering(epoch) };
        let is_gone = |&node: &NodeId| {
            !answering.contains(node)
                || self.state.accountability.away_height(self.cx(), epoch, node) > Some(work.height)
        };
        job.crew.members.iter().filter(is_gone).filter(|node| !work.done.contains_key(node)).collect()
    }

    /// The conflicts that a job leaves, if it cannot finish.
    fn why_hopeless(&self, work: &OpenJob, waited: Duration) -> Option<Vec<NodeSet>> {
        let Crew { members, mode } = work.job.crew;
        let (gone, gave_up) = (self.gone_from(work), work.gave_up.keys().copied().collect::<NodeSet>());
        let timed_out = self.cx().since(work.job.opened) >= self.cx().tolerance() * PATIENCE_TOLERANCES;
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
        let heard_enough = is_plain || waited >= self.cx().span(1) / 4;
        let dissent = dissenters(&work.asked, work.asked.keys().copied().collect());
        let patience = if self.is_urgent(work) { self.cx().span(2) } else { self.cx().tolerance() };
        // Members ask for a permit within moments of each other, as all have just confirmed the transcript.
        let asked_for = work.first_ask.map_or(Duration::ZERO, |at| self.cx().since(at));
        let is_held_up = work.asked.len() < members.len() && asked_for >= patience.min(self.cx().tolerance() / 2);
        if !gone.is_empty() {
            Some((gone & self.cx().members(work.job.epoch)).iter().map(NodeSet::from).collect())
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
        let slot = self.cx().span(1);
        self.state.scheduler.crews.blame(nodes, opened, self.state.time, slot, wasted);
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
            self.order(Proposal::End(id));
        }
    }

    /// Ends an attempt that is out of time.
    pub(crate) fn cut_short(&mut self, attempt: &Attempt) {
        let (Crew { members, mode }, took) = (attempt.crew, self.cx().since(attempt.opened));
        self.state.scheduler.pace.note_unfinished(mode, took);
        let running = self.jobs().find(|work| work.attempt.as_ref().is_some_and(|it| it.job == attempt.job));
        running.map(|work| work.job.id).into_iter().for_each(|id| self.order(Proposal::End(id)));
        match mode {
            // An attempt that started late is not its crew's fault.
            _ if took < self.cx().span(self.cx().terms().deadline_slots) / 2 => {}
            Mode::Whole => self.blame(members, attempt.opened, Duration::ZERO),
            Mode::Vouched if members.len() < NODES => self.state.scheduler.crews.stuck = Some(members),
            Mode::Vouched => {}
        }
    }
}
