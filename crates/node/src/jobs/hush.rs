//! No background work starts from a slot's close until its verdict.
//!
//! The seal that opens a run also opens the next makings, whose first rounds are their longest. Work that is under way is
//! left to the kernel, which gives the run's threads and packets the first place. If it were held back too, makings would
//! fall behind whenever runs are slow. See `journal/runs-and-background-work.md`.

use qm_market::Slot;

use crate::context::Context;

/// Whether the hush is on. There is a pass when it ends.
pub(super) fn is_hushed(cx: &mut Context) -> bool {
    let Some(schedule) = cx.ledger.schedule() else { return false };
    // However slow runs are, tapes must still be made.
    let (lead, longest) = (cx.slots(1) / 20, cx.slots(1) * 3 / 5);
    let open = schedule.open_slot(cx.now + lead);
    let waiting = open.0.checked_sub(1).map(Slot).filter(|&slot| slot >= cx.ledger.next_verdict());
    // Traders are waiting for a candidate's proof too.
    let waiting = waiting.filter(|_| cx.ledger.chain().all(|(record, _)| record.result.is_none()));
    waiting.is_some_and(|slot| !cx.is_due(schedule.close(slot) + longest))
}
