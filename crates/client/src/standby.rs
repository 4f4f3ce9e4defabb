//! Which relays send the client its slots.
//!
//! Packets go to every relay, so a relay that drops them costs nothing. A slot comes from the first alone, and the
//! others **stand by**: each only offers the slot, a moment after it has it. The client turns to them all on its next
//! beat if the first relay
//! - has no link, or has sent something false;
//! - has not supplied a slot that another offers; or
//! - has supplied a slot without three receipts for a packet in it, or with a receipt that the slot belies. The slot then
//!   waits for the others' receipts.
//!
//! Cover has receipts and an outcome as an order has, so none of these depends on an order. A false offer costs only
//! bytes. A standby relay still answers positions, so withheld fingerprints and committees come from it unasked.
//!
//! The others serve for a few slots, and on until the first keeps up. That span doubles whenever the first fails again
//! soon, so a relay that behaves only while it is watched delays under one slot in a hundred. A maker has too little
//! time to wait for its references, so a client with makers is always served by all.

use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::{RelayId, Subject};

use crate::client::report;
use crate::{Client, Out, Report};

const SHORTEST_SPAN: u64 = 4;
const LONGEST_SPAN: u64 = 1024;
/// A first relay that has served alone for this many slots is forgiven.
const PROBATION_SLOTS: u64 = 128;

#[derive(Default)]
pub(crate) struct Standby {
    /// Whether all the relays serve.
    is_called: bool,
    /// The slot in which that is to end, or last ended.
    until: Slot,
    span: u64,
    /// The latest slot that has been offered since the last review.
    offered: Option<Slot>,
}

impl Client {
    pub(crate) fn stands_by(&self, relay: RelayId) -> bool {
        relay != self.config.relays[0] && self.is_steady() && !self.standby.is_called
    }

    /// Whether one relay can be enough. A life that is starting, is catching up or doubts its clock needs them all.
    fn is_steady(&self) -> bool {
        let is_sending = self.clock.is_some_and(|clock| clock.has_sent && clock.adrift.is_none() && !clock.is_behind);
        is_sending && self.wallet.makers.is_empty() && !self.awaits_own_result()
    }

    pub(crate) fn take_offer(&mut self, now: Time, slot: Slot) {
        if slot >= self.next {
            self.standby.offered = self.standby.offered.max(Some(slot));
            self.on_next_beat(now);
        }
    }

    /// Whether the next slot is complete but for receipts that another relay may have. It waits for under a slot.
    pub(crate) fn awaits_receipts(&self, now: Time) -> bool {
        self.is_steady()
            && self.clock.is_some_and(|clock| now < clock.schedule.close(self.next.next()))
            && self.relays.values().any(|state| state.up && state.served_until <= self.next)
            && self.reading(self.next).is_some_and(|reading| {
                let packets = &self.places[Subject::Packets as usize];
                reading.lacks_receipts() || self.inboxes[&self.next].belied(packets).next().is_some()
            })
    }

    /// Decides, at a beat or a freeze, whether the other relays are to serve.
    pub(crate) fn review_relays(&mut self, now: Time, out: &mut Out) {
        if !self.is_steady() {
            return;
        }
        let (first, slot) = (&self.relays[&self.config.relays[0]], self.outbox.slot());
        let is_overtaken = self.standby.offered.take() >= Some(self.next);
        let has_failed = !first.up || first.faults > 0 || is_overtaken || self.awaits_receipts(now);
        let Standby { is_called, until, span, .. } = &mut self.standby;
        if has_failed && !*is_called {
            let is_relapse = slot.0 < until.0 + PROBATION_SLOTS;
            *span = if is_relapse { (2 * *span).clamp(SHORTEST_SPAN, LONGEST_SPAN) } else { SHORTEST_SPAN };
        }
        // The slot that the client has last sent for cannot have been served yet.
        let is_behind = first.served_until.0 < slot.0.saturating_sub(1);
        if has_failed || (*is_called && is_behind) {
            *until = Slot(slot.0 + *span);
        }
        if std::mem::replace(is_called, slot < *until) != *is_called {
            out.push(report(Report::AllRelays(*is_called)));
        }
    }

    /// Tells the relays that are standing by, if they are now to serve.
    pub(crate) fn turn_to_standby(&mut self, now: Time, out: &mut Out) {
        self.review_relays(now, out);
        for relay in self.config.relays.clone() {
            if self.relays[&relay].stands_by && !self.stands_by(relay) {
                self.send_position(relay, out);
            }
        }
        self.deliver(now, out);
    }
}
