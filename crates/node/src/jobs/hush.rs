//! The machine is the run's from a slot's close until its verdict. Tapes and proofs have the rest of the slot.
//!
//! The seal that opens a run also opens the next makings. During the hush those do not start, and the shell holds back
//! the long frames of any that are still under way.

use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::Action;

use crate::context::Context;

#[derive(Default)]
pub(super) struct Hush {
    until: Time,
}

impl Hush {
    /// Says whether the hush is on.
    pub fn pass(&mut self, cx: &mut Context) -> bool {
        let Some(schedule) = cx.ledger.schedule() else { return false };
        // What the kernel already holds takes a while to leave. And however slow runs are, tapes must still be made.
        let (lead, longest) = (cx.slots(1) / 20, cx.slots(1) * 3 / 5);
        let open = schedule.open_slot(cx.now + lead);
        cx.wake_at(schedule.close(open) - lead);
        let waiting = open.0.checked_sub(1).map(Slot).filter(|&slot| slot >= cx.ledger.next_verdict());
        // Traders are waiting for a candidate's proof too.
        let waiting = waiting.filter(|_| cx.ledger.chain().all(|(record, _)| record.result.is_none()));
        let until = waiting.map_or(Time::default(), |slot| schedule.close(slot) + longest);
        if std::mem::replace(&mut self.until, until) != until {
            cx.out.push(Action::Hush(until));
        }
        !cx.is_due(until)
    }
}
