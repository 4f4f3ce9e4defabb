//! Why no two lives of a client put orders or quotes under one pad, whatever its disk, its relays and anybody's clock do.
//!
//! It rests on the order of the ledger's blocks alone.
//!
//! 1. An order or quotes go only in a slot that the ledger is known to have **announced**. That takes the seal of the slot
//!    before last, or a block that is dated half a slot after its close. Certified seals and verdicts show that, and so do
//!    three receipts, as a node signs for a slot only once the one before is sealed.
//! 2. A life sends only random words, until a certified result holds some of them. No replay can fake that, so every
//!    earlier life had ended before that slot was sealed, and before the result was dated.
//!
//! So it knows the last slot that can have been announced to any of them, and from the next it is **cleared**. Two lives
//! can still send for one slot, but then one of the packets is random, and so is their difference. An earlier life that
//! has not ended is kept out by the [fence](crate::fence).
//!
//! While slots are refused there is no result. So three receipts for its random words clear a trader too. But it sends no
//! order before its first result, which may put its clearance off. Nor do receipts show where earlier lives' orders end: only
//! a result **bounds** those, or the seal of a slot that is refused in the same block, as one below the floor is.

use std::collections::BTreeSet;
use std::ops::Range;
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
    /// The first slot for which no earlier life can have sent anything, by this one's clock. A thief who keeps this life from
    /// being cleared cannot move that. Only a certificate can, which shows that the clock was slow.
    pub alone_from: Option<Slot>,
    /// The first slot that this life sent for, and when.
    pub first_sent: Option<(Slot, Time)>,
    /// Its salt key is held against packets from `alone_from` on, as no earlier life sent under it.
    has_new_salt: bool,
    /// The first slot that may carry orders and quotes.
    pub from: Option<Slot>,
    /// From the first slot whose certified seal was seen to have this life's random words, to the first that no earlier
    /// life can have seen announced.
    bound: Option<Range<Slot>>,
    /// A result has held them.
    is_certified: bool,
    /// Every earlier slot is known to be sealed, or refused.
    sealed_before: Slot,
    /// The traders for which a result has shown this [`Life`].
    shown: BTreeSet<TraderId>,
}

/// The first slot that a ledger has not announced, at this time and with the slots before that one sealed.
pub(crate) fn first_unannounced(schedule: Schedule, time: Time, sealed_before: Slot) -> Slot {
    Slot(schedule.open_slot(time - schedule.slot_length() / 2).max(sealed_before).0 + ANNOUNCED_AHEAD)
}

impl Client {
    /// Why another life may use this slot's pad, if it may, or else whether the relays have kept the client behind.
    pub(crate) fn shares_pad(&self, now: Time, schedule: Schedule, slot: Slot) -> Option<Declined> {
        let (Clearance { from, is_certified, .. }, length) = (&self.clearance, schedule.slot_length());
        if self.config.has_no_secrets {
            None
        } else if !is_certified || from.is_none_or(|from| slot < from) {
            Some(Declined::Uncleared(slot))
        } else if self.wallet.traders.is_empty() || self.is_announced(schedule, slot) {
            self.fence.bars(slot).or((self.wants_words() || self.is_kept_behind()).then_some(Declined::Stalled(slot)))
        } else if schedule.close(slot) > self.reckoned(now) + length + DELAY.max(2 * length) {
            Some(Declined::Early(slot))
        } else {
            Some(Declined::Stalled(slot))
        }
    }

    pub(crate) fn is_announced(&self, schedule: Schedule, slot: Slot) -> bool {
        slot < first_unannounced(schedule, self.ledger_time, self.clearance.sealed_before)
    }

    /// Relays can bring that about by keeping back one outcome. A daemon then takes no order, so its packets must not count
    /// towards the floor. A maker's never do.
    fn is_kept_behind(&self) -> bool {
        self.wallet.makers.is_empty() && self.clock.is_some_and(|clock| clock.is_behind)
    }

    pub(crate) fn note_sealed_before(&mut self, slot: Slot) {
        self.clearance.sealed_before = self.clearance.sealed_before.max(slot);
    }

    /// Takes note of the first slot that this life sends for.
    pub(crate) fn begin_sending(&mut self, now: Time, schedule: Schedule, slot: Slot) {
        if self.clearance.alone_from.is_none() {
            let beyond_skew = schedule.open_slot(now + self.widest_skew()).max(slot);
            let alone_from = if self.config.has_no_secrets { slot } else { beyond_skew };
            self.clearance.alone_from = Some(alone_from);
            (self.clearance.first_sent, self.clearance.has_new_salt) = (Some((slot, now)), self.salted_from.is_none());
            self.salted_from.get_or_insert(alone_from);
        }
    }

    /// Puts `alone_from` right, if the ledger's time shows that this life began to send later than its clock said.
    pub(crate) fn redate_start(&mut self, now: Time) {
        let (Some((_, sent)), Some(clock), true) = (self.clearance.first_sent, self.clock, self.awaits_bound()) else {
            return;
        };
        let beyond_skew = clock.schedule.open_slot(self.slowest_clock() - now.since(sent) + self.widest_skew());
        self.clearance.alone_from = self.clearance.alone_from.max(Some(beyond_skew));
        if self.clearance.has_new_salt {
            self.salted_from = self.clearance.alone_from;
        }
    }

    /// Takes note of a result that has another life's packet, and none of this one's, and says whether it must wait.
    ///
    /// The packet is a thief's, or the clock is slow and the relays are replaying an earlier life's past. So the validators
    /// are asked for the time, once. If none answers, the clock is believed.
    pub(crate) fn doubts_the_time(&mut self, slot: Slot) -> bool {
        let Clearance { first_sent, alone_from, .. } = self.clearance;
        self.awaits_bound()
            && first_sent.is_some_and(|(first, _)| first <= slot)
            && self.witness.ask_the_time()
            && alone_from <= Some(slot)
    }

    /// Whether an earlier life can have sent an order for a slot that this one has sent for.
    pub(crate) fn may_hold_earlier_order(&self, slot: Slot) -> bool {
        let Clearance { from, bound, alone_from, .. } = &self.clearance;
        let cleared_from = from.map(|from| bound.as_ref().map_or(from, |bound| bound.end.max(from)));
        [cleared_from, *alone_from].into_iter().flatten().all(|from| slot < from)
    }

    pub(crate) fn awaits_clearance(&self) -> bool {
        !self.config.has_no_secrets && self.clearance.from.is_none()
    }

    pub(crate) fn awaits_own_result(&self) -> bool {
        !self.config.has_no_secrets && !self.clearance.is_certified
    }

    /// The journal may have an earlier life's words for the slot, and those do not count.
    pub(crate) fn has_receipts_for_own_cover(&self, slot: Slot) -> bool {
        let (Some(sent), Some(inbox)) = (self.sent.get(&slot), self.inboxes.get(&slot)) else { return false };
        let Some(keys) = self.epochs.keys(sent.epoch) else { return false };
        let tables = inbox.receipts(&self.places[Subject::Packets as usize]);
        sent.words.iter().enumerate().any(|(trader, &words)| {
            let is_own =
                |words| self.outbox.is_own_cover(trader, slot, unpadded(words, &keys.parties[trader], sent.pad(slot)));
            usize::from(count_receipts(&tables, trader, words)) >= SMALL_CREW && words.is_some_and(is_own)
        })
    }

    /// Bounds the earlier lives by a slot that was refused, if the certificate that says so has sealed this life's cover.
    pub(crate) fn note_seal(&mut self, slot: Slot, out: &mut Out) {
        let (Some(sent), Some(inbox)) = (self.sent.get(&slot), self.inboxes.get(&slot)) else { return };
        let (Some(root), Some(keys)) = (inbox.sealed, self.epochs.keys(sent.epoch)) else { return };
        let table = inbox.view(&self.places[Subject::Packets as usize], root);
        let is_own = |trader| {
            let plain = table.packet(trader).map(|words| unpadded(words, &keys.parties[trader], sent.pad(slot)));
            plain.is_some_and(|plain| self.outbox.is_own_cover(trader, slot, plain))
        };
        if self.awaits_bound() && (0..self.wallet.traders.len()).any(is_own) {
            self.bound(slot, inbox.first_unannounced, out);
        }
    }

    pub(crate) fn awaits_bound(&self) -> bool {
        !self.config.has_no_secrets && self.clearance.bound.is_none()
    }

    /// This slot was sealed after the life began, and nothing from `from` on had been announced.
    fn bound(&mut self, slot: Slot, from: Slot, out: &mut Out) {
        if self.awaits_bound() {
            self.clearance.bound = Some(slot..from);
            out.push(report(Report::Bounded(from)));
        }
    }

    /// Cover goes on telling of this life until results have shown that, for every trader.
    pub(crate) fn note_lives(&mut self, lives: &[Life]) {
        let own = lives.iter().filter(|life| life.is_own).map(|life| life.trader);
        self.clearance.shown.extend(own);
        if self.outbox.is_stamping() && self.clearance.shown.len() == self.wallet.traders.len() {
            self.outbox.set_stamp(None);
        }
    }

    /// An honest node has signed for a packet that this life made, and had seen nothing from `from` on announced.
    pub(crate) fn clear(&mut self, from: Slot, out: &mut Out) {
        if self.clearance.from < Some(from) {
            self.clearance.from = Some(from);
            out.push(report(Report::Cleared(from)));
        }
    }

    /// The same, by a result. Only now does cover tell of this life, as receipts do not show where earlier lives' orders end.
    pub(crate) fn certify(&mut self, slot: Slot, from: Slot, out: &mut Out) {
        self.clearance.is_certified = true;
        self.bound(slot, from, out);
        self.clear(from, out);
        let life = self.clearance.bound.as_ref().zip(self.clearance.from).map(|(bound, from)| bound.start..from);
        self.outbox.set_stamp(life.filter(|_| !self.wallet.traders.is_empty()));
    }
}
