//! What the machines can bear, and what is done when they have more than that.
//!
//! From the ledger, a crew that is short of cores looks like one that is far apart, or that a member holds up. Only a
//! node knows how long it has computed, and how much memory it has, so nodes say both. A word counts once three have given
//! it, as one of them is then honest.
//!
//! 1. No more jobs are opened than the nodes have **room** for. One that waited for memory would hold up its whole crew.
//! 2. A job is **laboured** if three nodes have said that they are busy since it was opened. It is given more time, as
//!    ending it would throw its work away, and add a replay.
//! 3. While jobs need that time the venue is **overloaded**, and opens only a few.
//! 4. Machines with no time to spare make up for nothing while they trade. So once they have lost a slot, they
//!    **catch up**: further slots are refused, for a bounded time, until the stock and the proofs are back.
//!
//! See `journal/riding-out-overload.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::JobId;
use qm_primitives::{MAX_CORRUPT, NODES, NodeId, Time};
use qm_protocol::{Epoch, Refusal, Task};

use super::View;
use super::background::{LEAST_MAKINGS, MAX_MAKING};
use super::provers::MAX_PROVING;
use crate::{Ledger, OpenJob};

/// Every node must have room for so many jobs that work on a whole tape or run.
pub const LEAST_ROOM: u8 = (LEAST_MAKINGS + MAX_PROVING / 2) as u8;
/// More room than this changes nothing. A node has as much unless it says otherwise.
pub const AMPLE_ROOM: u8 = (MAX_MAKING * 3 / 2) as u8;
/// The longest that a venue catches up for. It must trade again within 30 slots of a fault's end.
const CATCH_UP_SLOTS: u32 = 25;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Load {
    /// What each node has said of its room, since it was last away.
    pub rooms: [Option<u8>; NODES],
    /// The latest job in which each has said that it is busy, and when it did.
    busy: [Option<(JobId, Time)>; NODES],
    /// When a job last succeeded that had needed more than the usual life.
    pub outlived: Option<Time>,
    /// When a slot was last refused for want of stock, time or proofs, and not on purpose.
    lost: Option<Time>,
    /// Since when the venue has been catching up.
    catching_up: Option<Time>,
}

impl Load {
    pub fn is_news(&self, node: NodeId, job: JobId) -> bool {
        self.busy[node.index()].is_none_or(|(latest, _)| Task::serial(latest) < Task::serial(job))
    }

    pub fn note_busy(&mut self, node: NodeId, job: JobId, now: Time) {
        self.busy[node.index()] = Some((job, now));
    }

    pub fn note_refusal(&mut self, refusal: Refusal, now: Time) {
        if self.catching_up.is_none() && matches!(refusal, Refusal::NoStock | Refusal::Deadline | Refusal::Backlog) {
            self.lost = Some(now);
        }
    }

    fn was_busy_since(&self, since: Time) -> bool {
        self.busy.iter().flatten().filter(|&&(_, at)| at >= since).count() > MAX_CORRUPT
    }
}

impl View<'_> {
    /// How many makings of tapes, and how many proofs beside them, all nodes but two have room for.
    pub(super) fn room(self) -> (usize, usize) {
        let mut rooms = self.own.load.rooms.map(|room| room.unwrap_or(AMPLE_ROOM).max(LEAST_ROOM));
        rooms.sort_unstable();
        let room = usize::from(rooms[MAX_CORRUPT]);
        if room >= AMPLE_ROOM.into() { (usize::MAX, usize::MAX) } else { (room * 2 / 3, room.div_ceil(3)) }
    }

    /// The opening stock has time enough as it is. And a member that complains in the first half of the usual life has
    /// hardly computed, or its allowance would have grown, so that job is held up.
    pub(super) fn is_laboured(self, work: &OpenJob) -> bool {
        let is_held_up = work.first_complaint.is_some_and(|at| at.since(work.job.opened) < self.life() / 2);
        !is_held_up && self.cx.registry.schedule().is_some() && self.own.load.was_busy_since(work.job.opened)
    }

    pub(super) fn is_busy(self) -> bool {
        self.own.load.was_busy_since(self.cx.time - self.life())
    }

    /// Whether a job has needed more than the usual life for its work alone. One with a complaint may only be held up, and
    /// must not cost a sound crew its room.
    pub(super) fn has_outlived(self, work: &OpenJob) -> bool {
        work.gave_up.is_empty() && self.is_laboured(work) && self.cx.since(work.job.opened) >= self.life()
    }

    /// Whether jobs take longer than their usual life, or run out of time while slots are refused.
    pub(super) fn is_overloaded(self) -> bool {
        let (cx, safety, life) = (self.cx, self.safety, self.life());
        let has_run_out = safety.failed_jobs().any(|failed| failed.ended.since(failed.work.job.opened) >= life);
        self.own.load.outlived.is_some_and(|at| cx.since(at) < life / 3)
            || safety.jobs().any(|work| self.has_outlived(work))
            || has_run_out && safety.slots().any(|record| record.refusal.is_some_and(|why| why != Refusal::Paused))
    }

    /// Whether other work has slowed the runs until they near their deadlines, while there is stock to spend in its place.
    pub(super) fn are_runs_crowded_out(self) -> bool {
        let safety = self.safety;
        self.is_busy()
            && self.is_near_deadline()
            && safety.tapes(self.sealing_epoch()).count() > safety.waiting().count()
    }

    pub(super) fn is_near_deadline(self) -> bool {
        self.safety.undecided().count() + 1 >= (self.cx.terms().deadline_slots as usize).max(3)
    }

    /// Whether a slot has lately been lost, and more soon would be, for want of cores.
    fn must_catch_up(self, epoch: Epoch) -> bool {
        let (safety, is_short) = (self.safety, self.is_busy());
        let is_proving = safety.jobs().filter(|work| matches!(work.job.task, Task::Prove(_))).count()
            >= self.widened(MAX_PROVING / 2);
        let is_out = safety.tapes(epoch).count() <= safety.waiting().count();
        self.own.load.lost.is_some_and(|at| self.cx.since(at) < self.life())
            && (is_short && is_out || (is_short || is_out) && is_proving && self.is_far_behind_with_proofs())
    }

    /// Why a slot is to be refused on purpose. That cures nothing while a member holds the work up.
    pub(super) fn reason_to_catch_up(self, epoch: Epoch) -> Option<Refusal> {
        let is_of_use = self.cx.since(self.own.load.catching_up?) < self.cx.allowance(CATCH_UP_SLOTS)
            && self.can_be_robust(self.present(epoch))
            && !self.safety.jobs().any(|work| self.is_overdue(work));
        self.arrears().filter(|_| is_of_use)
    }

    /// What the venue has yet to make up.
    fn arrears(self) -> Option<Refusal> {
        let (cx, safety) = (self.cx, self.safety);
        let (full, epochs) = (cx.terms().working_slots() as usize, || safety.epochs_in_use(cx).map(|it| it.epoch));
        let wanted: usize = epochs().map(|epoch| safety.tapes_wanted(cx, epoch, full)).sum();
        let made: usize = epochs().map(|epoch| safety.tapes(epoch).count()).sum();
        let coming = self.all_makings(false).take(self.widened(LEAST_MAKINGS)).count();
        if self.is_short_of_proofs() {
            Some(Refusal::Backlog)
        } else {
            (made + coming < wanted).then_some(Refusal::NoStock)
        }
    }
}

impl Ledger {
    pub(super) fn review_catching_up(&mut self) {
        let (view, now) = (self.view(), self.state.time);
        let epoch = view.sealing_epoch();
        if view.own.load.catching_up.is_none() && view.must_catch_up(epoch) {
            let load = &mut self.state.scheduler.load;
            (load.catching_up, load.lost) = (Some(now), None);
        } else if view.own.load.catching_up.is_some() && view.reason_to_catch_up(epoch).is_none() {
            // Overload leaves disputes among honest nodes, and a full stock outlasts a new search.
            if view.arrears().is_none() {
                self.state.scheduler.marks.forgive();
            }
            self.state.scheduler.load.catching_up = None;
        }
    }
}
