//! When a job is over, and who is to blame.
//!
//! Each kind of job has one allowance: how long a member waits for the others, summed over all its rounds. A member that
//! has spent it says whom it waited for. If traders are waiting, the job then ends. Any other is **overdue**: its crew
//! gets no more work, but may still deliver, since a congested network looks just like a slow member.

use std::time::Duration;

use qm_mpc::{Crew, Mode};
use qm_primitives::{FULL_CREW, NodeId, NodeSet, SMALL_CREW, Time};
use qm_protocol::{Failure, Task};

use super::background::MAX_HALVINGS;
use super::{Scheduler, View};
use crate::context::Context;
use crate::{OpenJob, Proposal};

/// The allowance of a job that traders wait for, in slots. It leaves time for another crew before the slot's deadline.
const URGENT_SLOTS: u32 = 2;
/// That of any other job.
const BACKGROUND_SLOTS: u32 = 3;
/// Shorter slots count as this long, as no scheduler or network is faster for them.
const SHORTEST_SLOT: Duration = Duration::from_millis(500);
/// A background job ends after this many allowances.
const LIFE_ALLOWANCES: u32 = 3;
/// Nobody waits for the opening stock, so its allowances are this many times as long.
const OPENING_FACTOR: u32 = 8;

/// The end of a job, and what is learnt from it.
pub(super) struct Ending {
    pub proposal: Proposal,
    opened: Time,
    disputes: Vec<NodeSet>,
    suspect_links: Vec<NodeSet>,
    /// A robust crew that answered, and did not finish.
    stalled: Option<NodeSet>,
    /// An attempt that was cut short after this long.
    unfinished: Option<(Mode, Duration)>,
    /// Whether it ran out of time while the venue was about to stop.
    backs_off: bool,
}

impl Ending {
    fn blameless(work: &OpenJob, proposal: Proposal) -> Self {
        let (opened, disputes, suspect_links) = (work.job.opened, Vec::new(), Vec::new());
        Self { proposal, opened, disputes, suspect_links, stalled: None, unfinished: None, backs_off: false }
    }
}

impl Scheduler {
    pub(super) fn on_ending(&mut self, cx: Context, ending: &Ending) {
        ending.disputes.iter().for_each(|&nodes| self.disputes.certain.mark(nodes, ending.opened, cx.time));
        ending.suspect_links.iter().for_each(|&link| self.disputes.suspect.mark(link, ending.opened, cx.time));
        self.stalled = ending.stalled.map(|crew| (crew, cx.time)).or(self.stalled);
        self.halvings = (self.halvings + u8::from(ending.backs_off)).min(MAX_HALVINGS);
        if let Some((mode, took)) = ending.unfinished {
            // Were it noted as it is, the next attempt would be given as little time, and be cut short too.
            self.pace.note(mode, took * 2);
        }
    }
}

impl<'a> View<'a> {
    pub(super) fn patience(self, work: &OpenJob) -> Duration {
        self.allowance(if self.safety.is_urgent(work) { URGENT_SLOTS } else { BACKGROUND_SLOTS })
    }

    fn allowance(self, slots: u32) -> Duration {
        let factor = if self.cx.registry.schedule().is_some() { 1 } else { OPENING_FACTOR };
        self.cx.span(1).max(SHORTEST_SLOT) * slots * factor
    }

    /// The longest that a background job stays open.
    pub(super) fn life(self) -> Duration {
        self.allowance(BACKGROUND_SLOTS) * LIFE_ALLOWANCES
    }

    /// The background jobs in which a member has spent its allowance, once the others have had time to say why.
    pub(super) fn overdue(self) -> impl Iterator<Item = &'a OpenJob> {
        self.safety.jobs().filter(move |work| {
            let (members, is_old) =
                (work.job.crew.members, self.cx.since(work.job.opened) >= self.patience(work) * 4 / 3);
            work.job.crew.mode == Mode::Whole
                && work.gave_up.keys().any(|&node| !complaint(work, node).is_empty())
                && (is_old || members.iter().all(|node| work.has_spoken(node)))
        })
    }

    pub(super) fn next_ending(self) -> Option<Ending> {
        self.safety.jobs().find_map(|work| self.ending(work))
    }

    fn ending(self, work: &OpenJob) -> Option<Ending> {
        let (job, patience, is_urgent) = (&work.job, self.patience(work), self.safety.is_urgent(work));
        let (Crew { members, mode }, end) = (job.crew, Ending::blameless(work, Proposal::End(job.id)));
        let gave_up: NodeSet = work.gave_up.keys().copied().collect();
        let gone = self.gone_from(work);
        let has_quit = gave_up.iter().any(|node| work.has_reported(node) && !work.done.contains_key(&node));
        // Members finish within moments of each other, and see a spoilt round together.
        let grace = if has_quit { patience / 12 } else { patience / 3 };
        let have_all_reported = (members - gone).iter().all(|node| work.has_reported(node))
            || work.first_report.is_some_and(|at| self.cx.since(at) >= grace);
        let is_too_old = !is_urgent && self.cx.since(job.opened) >= self.life();

        if work.product().is_some() {
            return have_all_reported.then(|| Ending::blameless(work, Proposal::Accept(job.id)));
        }
        if matches!(job.task, Task::Inquire(_)) {
            // It stays open for members that come back, so a liar gains nothing by giving up on it.
            return is_too_old.then_some(end);
        }
        // A member that is done is no longer needed.
        let working = members - work.done.keys().copied().collect();
        let quorum = if mode == Mode::Vouched { FULL_CREW } else { working.len() };
        let can_go_on = |among: NodeSet| self.own.links.cliques(among, quorum).next().is_some();
        if !working.is_empty() && !can_go_on(working - gone) {
            let absent = (gone | (working - self.present(job.epoch))) & self.cx.members(job.epoch);
            let disputes = match mode {
                Mode::Vouched => Vec::new(),
                Mode::Whole if !(absent | gone).is_empty() => absent.iter().map(NodeSet::from).collect(),
                Mode::Whole => self.own.links.cuts(working).collect(),
            };
            return Some(Ending { disputes, ..end });
        }
        let has_failed = match mode {
            Mode::Vouched => !can_go_on(working - gone - gave_up),
            Mode::Whole if is_urgent => have_all_reported || has_forked(work) || !gave_up.is_empty(),
            // Among three, the dispute says nearly all that the other reports could.
            Mode::Whole => {
                have_all_reported || has_forked(work) || is_too_old || (has_quit && members.len() == SMALL_CREW)
            }
        };
        if has_failed {
            return Some(self.blame(work, Ending { backs_off: is_too_old && self.is_starving(), ..end }));
        }
        if let Some(attempt) = work.attempt.as_ref().filter(|attempt| is_urgent && self.is_out_of_time(attempt)) {
            // An attempt that started late may not be its crew's fault, but another triple should have the next.
            let took = self.cx.since(attempt.opened);
            let end = match mode {
                Mode::Vouched => end,
                Mode::Whole if took >= self.cx.span(self.cx.terms().deadline_slots) / 2 => self.blame(work, end),
                Mode::Whole => Ending { suspect_links: members.subsets(2).collect(), ..end },
            };
            return Some(Ending { unfinished: Some((mode, took)), ..end });
        }
        // A crew that has failed another job would only waste this one's time, or an opening.
        let is_disputed = self.own.disputes.certain.latest_in(members) > Some(job.opened);
        (is_disputed && !is_urgent && work.permit.is_none()).then_some(end)
    }

    /// The members that have lost their seats or restarted. Traders do not wait for one that has missed a seal, either.
    fn gone_from(self, work: &OpenJob) -> NodeSet {
        let epoch = work.job.epoch;
        let counted_on = if self.safety.is_urgent(work) { self.present(epoch) } else { self.cx.members(epoch) };
        let has_restarted = |node| self.accountability.away_height(self.cx, epoch, node) > Some(work.height);
        let members = work.job.crew.members.iter().filter(|node| !work.done.contains_key(node));
        members.filter(|&node| !counted_on.contains(node) || has_restarted(node)).collect()
    }

    /// What is learnt from a job that failed though its crew was all there.
    fn blame(self, work: &OpenJob, end: Ending) -> Ending {
        let members = work.job.crew.members;
        let is_first_loss =
            matches!(work.job.task, Task::Prove(slot) if self.safety.slot(slot).is_some_and(|it| !it.was_rerun));
        if is_first_loss && !self.safety.is_urgent(work) && work.gave_up.values().any(|&it| it == Failure::WordsLost) {
            // A run's words are kept only in memory, so a rerun is the cure.
            return end;
        }
        if work.permit.is_none() && work.asked.len() == members.len() && !has_forked(work) {
            // It was only waiting for its turn at a commitment.
            return end;
        }
        let end = Ending { suspect_links: suspect_links(work), ..end };
        if Self::is_robust_run(work) {
            return Ending { stalled: Some(members), ..end };
        }
        Ending { disputes: vec![members], ..end }
    }
}

/// Whether members have asked for the permit on different transcripts.
fn has_forked(work: &OpenJob) -> bool {
    work.asked.values().min() != work.asked.values().max()
}

/// The members that `node` was kept waiting by, or accuses.
fn complaint(work: &OpenJob, node: NodeId) -> NodeSet {
    let others = work.job.crew.members - node.into();
    let unlike = |is_like: &dyn Fn(NodeId) -> bool| others.iter().filter(|&other| !is_like(other)).collect();
    match (work.gave_up.get(&node), work.done.get(&node), work.asked.get(&node)) {
        (_, Some(product), _) => unlike(&|other| work.done.get(&other) == Some(product)),
        (_, _, Some(transcript)) if work.permit.is_none() => {
            unlike(&|other| work.asked.get(&other) == Some(transcript))
        }
        (Some(&(Failure::Stalled(nodes) | Failure::Spoilt(nodes))), ..) => nodes & others,
        _ => NodeSet::EMPTY,
    }
}

/// Waiting is transitive, so a member that was itself waiting for a third passes the blame on. If that leaves nobody
/// to blame, those who gave up are suspected.
pub(super) fn suspect_links(work: &OpenJob) -> Vec<NodeSet> {
    let members = work.job.crew.members;
    let links = |node: NodeId, peers: NodeSet| peers.iter().map(move |peer| NodeSet::from(node) | peer.into());
    let unexcused = |node: NodeId| {
        let awaited = complaint(work, node);
        awaited.iter().filter(|&peer| (awaited | node.into()).covers(complaint(work, peer))).collect()
    };
    let named = Vec::from_iter(members.iter().flat_map(|node| links(node, unexcused(node))));
    if named.is_empty() {
        work.gave_up.keys().flat_map(|&node| links(node, members - node.into())).collect()
    } else {
        named
    }
}
