//! What a relay tells the links that stand by, so that their clients notice a first relay that fails.
//!
//! It offers each slot a moment after it has the whole of it. A client needs a slot's seal before it sends for the slot after
//! next, so that is offered too, if a slot's length after the close there is still nothing else to offer.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{ClockStep, Time};
use qm_protocol::ToClient;

use crate::archive::Item;
use crate::guests::Guest;
use crate::{Out, Relay};

/// An offer waits this part of a slot, so that a first relay that is well is not doubted.
const DELAY_PART: u32 = 16;

#[derive(Default)]
pub(crate) struct Offers {
    /// When to offer this slot.
    next: Option<(Time, Slot)>,
    /// The latest that has been offered.
    pub latest: Slot,
    /// When to offer each seal.
    seals: BTreeMap<Slot, Time>,
}

impl Offers {
    pub fn add(&mut self, due: Time, slot: Slot) {
        self.next = Some(self.next.map_or((due, slot), |(at, earlier)| (at, slot.max(earlier))));
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.next.map(|(at, _)| at).into_iter().chain(self.seals.values().copied()).min()
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.next.iter_mut().map(|(at, _)| at).chain(self.seals.values_mut()));
    }
}

impl Relay {
    /// Relays are no nearer to each other for shorter slots, so it is at least that part of a second, or a quarter of a slot.
    pub(crate) fn offer_delay(&self) -> Duration {
        let length = self.venue.genesis.terms.span(1);
        Duration::from_secs(1).clamp(length, 4 * length) / DELAY_PART
    }

    /// Takes note of a seal whose block is dated `time`.
    pub(crate) fn plan_seal_offer(&mut self, now: Time, slot: Slot, time: Time) {
        let Some(schedule) = self.follower.ledger().schedule() else { return };
        let late = schedule.close(slot.next());
        // The block's date bounds the wait if this clock is slow.
        let due = late.min(now + late.since(time)).max(now + self.offer_delay());
        self.offers.seals.insert(slot, due);
    }

    /// Sends those that are due.
    pub(crate) fn make_offers(&mut self, now: Time, out: &mut Out) {
        if let Some((_, slot)) = self.offers.next.take_if(|(at, _)| *at <= now) {
            self.guests.tell_margins(Guest::stands_by, out);
            for message in [ToClient::Mark(self.mark(now)), ToClient::Offer(slot)] {
                self.offer(slot, message, out);
            }
            self.offers.latest = slot;
            self.offers.seals = self.offers.seals.split_off(&slot.next());
        }
        if let Some((slot, _)) = self.offers.seals.extract_if(.., |_, due| *due <= now).last() {
            self.offer(slot, ToClient::SealOffer(slot), out);
        }
    }

    fn offer(&self, slot: Slot, message: ToClient, out: &mut Out) {
        let standing_by = self.guests.clients().filter(|(_, guest)| guest.stands_by() && guest.awaits(slot));
        Item::Common(message).send(&self.venue, slot, standing_by, out);
    }
}
