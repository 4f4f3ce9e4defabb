//! The machine is the run's from a slot's close until its verdict. Tapes and proofs have the rest of the slot.
//!
//! The seal that opens a run also opens the next makings. During the hush those do not start, and the shell holds back
//! the long frames of any that are still under way.
//!
//! Those still compute, and enough of them can slow a run until its crew gives it up. So once a full crew's run has taken a
//! slot here, they get no messages until it ends, or for one more slot.
//!
//! If runs fill most of each slot, makings would so run out of time on idle machines. So nothing is held back while one is old.

use qm_market::Slot;
use qm_mpc::Mode;
use qm_primitives::Time;
use qm_protocol::{Action, Task, Urgency};

use super::Post;
use crate::context::Context;

/// A making is given up after nine slots.
const OLD_MAKING_SLOTS: u32 = 5;

#[derive(Default)]
pub(super) struct Hush {
    until: Time,
    is_run_late: bool,
}

impl Hush {
    /// Whether the messages for a post are to wait.
    pub fn holds(&self, post: &Post) -> bool {
        self.is_run_late && post.urgency == Urgency::Background && post.is_working()
    }

    /// Says whether the hush is on.
    pub fn pass<'a>(&mut self, cx: &mut Context, posts: impl Iterator<Item = &'a Post>) -> bool {
        let is_run = |post: &&Post| matches!(post.job.task, Task::Run(_)) && post.job.crew.mode == Mode::Vouched;
        let runs = posts.filter(is_run).filter(|post| post.is_working() && post.closed.is_none());
        let (ledger, slot) = (cx.ledger, cx.slots(1));
        let mut makings = ledger.jobs().filter(|work| matches!(work.job.task, Task::MakeTape(_)));
        let may_hold = makings.all(|work| ledger.time().since(work.job.opened) < slot * OLD_MAKING_SLOTS);
        let is_in_second_slot = |since| cx.is_due(since + slot) && !cx.is_due(since + slot * 2);
        self.is_run_late = may_hold && runs.filter_map(|post| post.since).any(is_in_second_slot);
        let end = Self::end(cx);
        let until = if may_hold { end } else { Time::default() };
        if std::mem::replace(&mut self.until, until) != until {
            cx.out.push(Action::Hush(until));
        }
        !cx.is_due(end) || self.is_run_late
    }

    fn end(cx: &mut Context) -> Time {
        let Some(schedule) = cx.ledger.schedule() else { return Time::default() };
        // What the kernel already holds takes a while to leave. And however slow runs are, tapes must still be made.
        let (lead, longest) = (cx.slots(1) / 20, cx.slots(1) * 3 / 5);
        let open = schedule.open_slot(cx.now + lead);
        cx.wake_at(schedule.close(open) - lead);
        let waiting = open.0.checked_sub(1).map(Slot).filter(|&slot| slot >= cx.ledger.next_verdict());
        // Traders are waiting for a candidate's proof too.
        let waiting = waiting.filter(|_| cx.ledger.chain().all(|(record, _)| record.result.is_none()));
        waiting.map_or(Time::default(), |slot| schedule.close(slot) + longest)
    }
}
