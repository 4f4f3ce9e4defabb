//! Why no two lives of a client put orders or quotes under one pad, whatever its disk, its clock and its relays do.
//!
//! A life that has just started can believe none of the three. So it sends only random words, until three receipts or a
//! certified result hold some of them. No replay can fake that, and it shows that every earlier life had ended before
//! that slot, `s`, closed. An earlier life cannot have got far beyond it:
//!
//! | it sent | only for a slot that | so for none |
//! | --- | --- | --- |
//! | quotes | had been announced, which takes the seal, or the close, of the slot before last | after `s + 1` |
//! | an order | closed within three slots, by its [reckoning](crate::reckoning) | that closes much longer after it ended |
//!
//! From the slot after those, this life is **cleared**. Two lives can still send for one slot, but then one of the
//! packets is random, and so is their difference.
//!
//! A reckoning runs on while the ledger's time is ahead and stands still. But it stops well within the slots that the
//! ledger would skip if it were set back, and then starts afresh. If the ledger's lead is waited out, a life that saw it
//! leap has sent orders only within three slots of where it stood, and the next is cleared after those.

use std::collections::BTreeSet;
use std::time::Duration;

use qm_market::{Slot, TraderId};
use qm_primitives::{SMALL_CREW, Time};
use qm_protocol::{ANNOUNCED_AHEAD, Schedule, Subject};

use crate::client::report;
use crate::inbox::count_receipts;
use crate::words::unpadded;
use crate::{Client, Declined, Life, Out, Report};

/// The least that a certificate may take to come, however short the slots are.
const DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Clearance {
    /// When this life began, by its clock.
    pub born: Time,
    /// How old it was when it made its first packets.
    pub waited: Option<Duration>,
    /// The first slot for which no earlier life can have sent anything, by this one's clock. A thief who keeps this life from
    /// being cleared cannot move that.
    pub alone_from: Option<Slot>,
    /// The latest steady time that it found the ledger ahead at, before its first packets.
    lead: Time,
    /// The first slot that may carry orders and quotes.
    pub from: Option<Slot>,
    /// The traders for which a result has shown this [`Life`].
    shown: BTreeSet<TraderId>,
}

/// How long before its close, by the reckoning, a slot may get an order. Every life must have the same.
fn reach(schedule: Schedule) -> Duration {
    schedule.slot_length() + DELAY.max(2 * schedule.slot_length())
}

impl Client {
    /// Why another life may use this slot's pad, if it may.
    pub(crate) fn shares_pad(&self, now: Time, schedule: Schedule, slot: Slot) -> Option<Declined> {
        let is_early = schedule.close(slot) > self.reckoned_for_orders(now) + reach(schedule);
        if self.config.has_no_secrets {
            None
        } else if self.clearance.from.is_none_or(|from| slot < from) {
            Some(Declined::Uncleared(slot))
        } else {
            (is_early && !self.wallet.traders.is_empty()).then_some(Declined::Early(slot))
        }
    }

    /// An earlier life may have heard the ledger's time too, before it had come.
    pub(crate) fn note_lead(&mut self, now: Time) {
        if self.clearance.waited.is_none() && self.ledger_time > now + self.venue.genesis.terms.span(1) / 2 {
            self.clearance.lead = self.set_back.steady(self.ledger_time);
        }
    }

    /// Takes note of the first slot that this life sends for.
    pub(crate) fn begin_sending(&mut self, now: Time, schedule: Schedule, slot: Slot) {
        if self.clearance.waited.is_none() {
            let beyond_skew = schedule.open_slot(now + self.widest_skew()).max(slot);
            let alone_from = if self.config.has_no_secrets { slot } else { beyond_skew };
            (self.clearance.waited, self.clearance.alone_from) =
                (Some(now.since(self.clearance.born)), Some(alone_from));
            self.salted_from.get_or_insert(alone_from);
        }
    }

    /// Whether an earlier life can have sent an order for a slot that this one has sent for.
    pub(crate) fn may_hold_earlier_order(&self, slot: Slot) -> bool {
        [self.clearance.from, self.clearance.alone_from].into_iter().flatten().all(|from| slot < from)
    }

    pub(crate) fn awaits_clearance(&self) -> bool {
        !self.config.has_no_secrets && self.clearance.from.is_none()
    }

    /// The journal may have an earlier life's words for the slot, and those do not count.
    pub(crate) fn has_receipts_for_own_cover(&self, slot: Slot) -> bool {
        let (Some(sent), Some(inbox)) = (self.sent.get(&slot), self.inboxes.get(&slot)) else { return false };
        let Some(keys) = self.epochs.keys(sent.epoch) else { return false };
        let tables = inbox.receipts(&self.places[Subject::Packets as usize]);
        sent.words.iter().enumerate().any(|(trader, &words)| {
            let is_own = |words| self.outbox.is_own_cover(trader, slot, unpadded(words, &keys.parties[trader], slot));
            usize::from(count_receipts(&tables, trader, words)) >= SMALL_CREW && words.is_some_and(is_own)
        })
    }

    /// Cover goes on telling of this life until results have shown that, for every trader.
    pub(crate) fn note_lives(&mut self, lives: &[Life]) {
        let own = lives.iter().filter(|life| life.is_own).map(|life| life.trader);
        self.clearance.shown.extend(own);
        if self.outbox.is_stamping() && self.clearance.shown.len() == self.wallet.traders.len() {
            self.outbox.set_stamp(None);
        }
    }

    /// An honest node has signed for a packet of this slot that this life made.
    pub(crate) fn clear_after(&mut self, slot: Slot, out: &mut Out) {
        let Some(schedule) = self.clock.map(|clock| clock.schedule) else { return };
        let mut from = Slot(slot.0 + if self.wallet.makers.is_empty() { 1 } else { ANNOUNCED_AHEAD });
        if !self.wallet.traders.is_empty() {
            // A block may be dated half a slot ahead, and a reckoning with it.
            let ended = schedule.close(slot) - self.clearance.waited.unwrap_or_default();
            let reckoned = (ended + schedule.slot_length() / 2).max(schedule.set_back.of_day(self.clearance.lead));
            from = from.max(schedule.open_slot(reckoned + reach(schedule)));
        }
        self.clearance.from = Some(from);
        self.outbox.set_stamp((!self.wallet.traders.is_empty()).then_some(slot..from));
        out.push(report(Report::Cleared(from)));
    }
}
