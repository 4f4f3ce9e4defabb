//! When the next slot's attempt is booked, and when that is kept.
//!
//! A booking that is dropped wastes a tape. So there is one only while all seven answer and slots are being served, and it is
//! kept whenever a full crew could run. Two corrupt nodes can then make a run wait for the seal, and cannot waste a tape.

use qm_market::Slot;
use qm_primitives::{NODES, NodeSet};
use qm_protocol::{Epoch, Service};

use super::View;
use crate::{Proposal, SlotRecord, StockItem};

impl<'a> View<'a> {
    pub(super) fn next_booking(self) -> Option<Proposal> {
        let (cx, safety, slot) = (self.cx, self.safety, self.safety.next_seal());
        let epoch = cx.registry.epoch_of(slot).epoch;
        if safety.booking().is_some() || !self.expects_full_run(safety.slot(safety.last_sealed())?) {
            return None;
        }
        let is_healthy = self.present(epoch) == NodeSet::ALL
            && self.can_be_robust(NodeSet::ALL)
            && self.reason_to_catch_up(epoch).is_none();
        let tape = is_healthy.then(|| self.tape_to_book(epoch, slot))??;
        // If some could not prove with it, a better one may be made by the seal, unless the makings leave as many out.
        let most_makers = self.makings(epoch, false).map(|job| job.crew.members.len()).max().unwrap_or(NODES);
        (tape.makers().len() >= most_makers && safety.check_booking(cx, tape.id).is_ok())
            .then_some(Proposal::Book(tape.id))
    }

    /// With a booking the venue has one tape more than it has sheets. That one is passed over, and so wasted, if it alone would
    /// keep a new account waiting for another slot.
    fn tape_to_book(self, epoch: Epoch, slot: Slot) -> Option<&'a StockItem> {
        let on_sheets = self.safety.covered_from(slot, self.safety.sheet_of(self.cx, slot)?.roster);
        let tapes = self.best_tapes(epoch, NodeSet::ALL);
        let fit = Vec::from_iter(tapes.into_iter().filter(|tape| tape.roster >= self.safety.assured(slot)).take(2));
        fit.iter().find(|tape| tape.roster >= on_sheets).or(fit.first()).copied()
    }

    /// Whether the slot after this one is likely to have seven receipts, and to be served if it trades.
    fn expects_full_run(self, last: &SlotRecord) -> bool {
        let was_served = match self.cx.service(last.slot) {
            Service::Trading => last.attempt.as_ref().is_some_and(|attempt| !attempt.below_floor),
            Service::Clearing | Service::Paused => self.safety.refusing.is_none(),
        };
        last.receipts == NodeSet::ALL && was_served
    }

    pub(super) fn keeps_booking(self, record: &SlotRecord) -> bool {
        self.can_be_robust(self.present(record.epoch)) && self.safety.check_keeping(self.cx, record.slot).is_ok()
    }
}
