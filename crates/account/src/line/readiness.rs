//! What the line can do now, why not, and what it shows of itself.

use qm_api::{Code, Holdings, Problem, Quotes, Status};
use qm_client::Declined;
use qm_market::{Account, Holding, ReferencePrices, Slot};
use qm_primitives::Time;
use qm_protocol::CURRENT_SLOTS;

use super::{IN_DOUBT, LOST_IDS, Line};

/// A clock that is more slots than this past the last packet is not believed.
const MOST_UNSENT_SLOTS: u32 = 12;
/// For this long after its start a trader does not call itself ready if it takes only some ids.
const EXPECTANT_SLOTS: u32 = 20;
const UNREAD_BRAKES: &str = "the daemon lacks slots of a predecessor, which may show a halt, a limit or a revocation that it has lost. \
    It waits for `quillmark succeed --ledger`, or for its owner's `quillmark confirm-brakes`";
const OUT_OF_TOUCH: &str = "the daemon has yet to hear of the last few slots, in which a standby may have traded: it has been \
    paused or cut off, or the venue has stalled";
const UNOPENED: &str = "the venue has not opened yet, or the daemon has only just started";

impl Line {
    /// The first slot whose packets have yet to be frozen, once the client has begun to send.
    pub fn first_unfrozen(&self, now: Time) -> Option<Slot> {
        Some(Slot(self.status.sent?).next().max(self.timetable?.first_unfrozen(now)))
    }

    /// The same, if what is put in them can reach the venue.
    pub fn next_to_send(&self, now: Time) -> Result<Slot, Problem> {
        let advice = match self.status.halted {
            Some(_) => "ask the custodian for your final balances",
            None => "try again in a moment",
        };
        let not_ready = |why: &str| Code::NotReady.because(format!("{why}. Nothing was sent: {advice}"));
        self.why_cut_off().map_or(Ok(()), |why| Err(not_ready(&why)))?;
        self.first_unfrozen(now).ok_or_else(|| not_ready(UNOPENED))
    }

    /// Why nothing that the daemon is given can reach the venue.
    pub fn why_cut_off(&self) -> Option<String> {
        let unlinked = self.links.is_empty().then(|| "the daemon can reach none of its relays".into());
        let unopened = self.status.sent.is_none().then(|| UNOPENED.into());
        let left = self.hold.why().filter(|_| self.hold.has_left());
        self.status.halted.clone().or(left).or(unlinked).or(self.silence.map(|why| why.to_string())).or(unopened)
    }

    /// The slot that a maker's quotes are for. If the clock shows one that is far beyond the client's, it may be wrong.
    pub fn next_to_quote(&self, now: Time) -> Option<Slot> {
        let (after_sent, by_the_clock) = (Slot(self.status.sent?).next(), self.first_unfrozen(now)?);
        Some(if by_the_clock.0 > after_sent.0 + self.stretched(MOST_UNSENT_SLOTS) { after_sent } else { by_the_clock })
    }

    /// The first slot that has been neither frozen nor entered.
    pub fn first_open(&self, now: Time) -> Slot {
        self.first_unfrozen(now).max(self.mark.next).unwrap_or_default()
    }

    /// The same, if a new order can be taken for it.
    pub fn next_for_an_order(&self, now: Time) -> Result<Slot, Problem> {
        let slot = self.next_to_send(now)?.max(self.first_open(now));
        // Until a result has shown this life it can neither send an order, nor have the ledger note its ending.
        let refused = self
            .status
            .unserved
            .as_ref()
            .filter(|_| !self.is_shown)
            .map(|why| format!("the venue refuses its slots, as {why}"));
        match self.bars_orders(slot).map(str::to_owned).or(refused) {
            Some(why) => Err(Code::NotReady.because(format!("{why}. Nothing was sent: try again later"))),
            None => Ok(slot),
        }
    }

    /// Why a trader that sends for this slot must not put an order in it.
    fn bars_orders(&self, slot: Slot) -> Option<&'static str> {
        let own_gap = self.mark.gaps.ranges().last().filter(|gap| self.earlier_venue(Slot(gap.end.0 - 1)).is_none());
        let has_just_skipped = own_gap.is_some_and(|gap| Some(gap.end) == self.mark.next);
        if self.is_behind || has_just_skipped {
            Some("the daemon has earlier slots to hear of first")
        } else if slot >= self.reach() {
            Some("the daemon has heard of no recent slot: the venue has stalled, or this machine's clock is fast")
        } else if self.journal_fails_until.is_some() {
            Some("the disk failed, so only cover is sent until it works again: see whether it is full")
        } else if let Some((_, Declined::Early(_))) = self.held_back {
            Some("this machine's clock is seconds ahead of the ledger's, so only cover is sent: check the clock")
        } else if self.held_back.is_some() {
            Some("the disk is too slow, so only cover is sent until it has caught up")
        } else if self.is_out_of_touch(slot) {
            Some(OUT_OF_TOUCH)
        } else if self.bar.stated.is_some() {
            self.bar.stated
        } else if !self.takes_part {
            Some("the account cannot take part yet: a new one waits until the venue's stock has turned over")
        } else if self.may_lack_a_brake() {
            Some(UNREAD_BRAKES)
        } else {
            self.why_starting(slot)
        }
    }

    /// As [`Self::too_soon`], and also while a slot may yet show an earlier life's order that the records lack.
    fn why_starting(&self, slot: Slot) -> Option<&'static str> {
        let unshown = "the daemon has only just started, and no result has held one of its packets yet";
        // While slots are refused the fault is the venue's, and an order is told so.
        let unshown = (!self.is_shown && self.status.unserved.is_none()).then_some(unshown);
        let read_until = slot.min(self.mark.next.unwrap_or_default());
        let unbounded = "the daemon has only just started, or slots have been refused ever since, so it cannot tell yet what \
            it sent before its start";
        let unbounded = self.bound.is_none_or(|bound| read_until < bound).then_some(unbounded);
        self.too_soon(read_until).or(unshown).or(unbounded).or(self.why_unread())
    }

    /// Whether it lacks slots in which its key may have run at a venue that kept no word, and so cannot tell whether it must hold.
    fn may_lack_a_brake(&self) -> bool {
        let old = self.hold.old_editions().filter(|_| self.readable_from <= self.first_slot);
        old.is_some_and(|old| {
            let unconfirmed = old.unconfirmed(self.first_slot);
            self.mark.doubts.meets(&unconfirmed) || old.lacks(self.mark.waived_before)
        })
    }

    /// Has a waiver of the doubts leave that as it is.
    pub(super) fn keep_doubt_of_brakes(&mut self) {
        if self.may_lack_a_brake() {
            self.mark.waived_before = self.first_slot;
        }
    }

    /// Whether a trader has doubts, and an archive may be about to end them. A caller who waits until it is ready is then
    /// seldom refused for its id.
    fn expects_an_archive(&self) -> bool {
        let is_young = self
            .first_sent
            .zip(self.status.sent)
            .is_none_or(|(first, sent)| sent < first.0 + self.stretched(EXPECTANT_SLOTS));
        self.doubts_ids() && is_young
    }

    fn doubts_ids(&self) -> bool {
        matches!(self.account, Account::Trader(_)) && self.first_in_doubt().is_some()
    }

    pub fn status(&self) -> Status {
        let ready = !self.links.is_empty() && self.status.sent.is_some() && self.status.halted.is_none();
        let next = self.status.sent.filter(|_| matches!(self.account, Account::Trader(_))).map(|sent| Slot(sent + 1));
        let bar = next.and_then(|slot| self.bars_orders(slot)).map(str::to_owned);
        let why_not = self.hold.why().or(self.silence.map(|why| why.to_string())).or(bar);
        let lost_ids = self.mark.said.lost_ids_before.map(|_| LOST_IDS);
        let doubt = self.doubts_ids().then_some(IN_DOUBT).or(lost_ids).map(str::to_owned);
        let ready = ready && !self.expects_an_archive();
        Status {
            ready: ready && !self.is_behind && self.journal_fails_until.is_none() && why_not.is_none(),
            trouble: why_not.or(doubt).or_else(|| self.status.trouble.clone()).or_else(|| self.why_cut_off()),
            // A restarted client goes back for its proofs, and the records do not.
            settled: self.status.settled.and(self.mark.next).and_then(|next| next.0.checked_sub(1)),
            relays: self.links.len(),
            pace: self.slow_pace(),
            send_lead_ms: self.timetable.map(|timetable| timetable.lead.as_millis() as u64),
            missing_slots: self.lacked().count(),
            alarm: self.mark.alarm.clone(),
            held: self
                .hold
                .why()
                .or((matches!(self.account, Account::Trader(_)) && self.may_lack_a_brake())
                    .then(|| UNREAD_BRAKES.into())),
            brakes_kept: self.are_brakes_kept(),
            ..self.status.clone()
        }
    }

    /// Whether the tally has every fill that an earlier life can have told of, as the records may be an old copy. A halt takes
    /// the balances back to before some trades and transfers, and no statement follows it.
    pub fn knows_its_balances(&self) -> bool {
        self.mark.void_from.is_none() && self.alone_from().is_some_and(|from| self.mark.next >= Some(from))
    }

    pub fn holdings(&self) -> Holdings {
        let held = |holding| self.tally.get(holding).filter(|_| self.knows_its_balances());
        let size = |asset| held(Holding::Lots(asset)).map(|lots| self.listing.units(asset).size(lots));
        let lots = |asset| (self.listing.symbol(asset).to_owned(), size(asset));
        let cash = held(Holding::Cash).map(|units| self.listing.cash(units));
        Holdings { cash, lots: self.listing.assets().map(lots).collect() }
    }

    /// An asset's reference, if it is fresh enough to be shown.
    pub fn reference(&self, asset: qm_market::Asset) -> Option<qm_market::Price> {
        self.fresh_references().ok()?.1.get(asset)
    }

    /// The references of this slot, or else of the last before it that is still to be settled, if any have come.
    pub fn announced_by(&self, slot: Slot) -> Option<&qm_protocol::Announced> {
        self.announced.range(..=slot).next_back().map(|(_, announced)| announced)
    }

    pub fn quotes(&self) -> Result<Quotes, Problem> {
        self.fresh_references().map(|(slot, references)| self.spreads.indication(&self.listing, slot, references))
    }

    fn fresh_references(&self) -> Result<(Slot, &ReferencePrices), Problem> {
        let none_yet = || Code::NotReady.because("no reference prices have come yet: try again in a few slots");
        let &(Slot(slot), ref references) = self.references.as_ref().ok_or_else(none_yet)?;
        // A FIX session has no other way to ask whether a daemon that has started takes orders yet.
        let next = Slot(self.status.sent.map_or(0, |sent| sent + 1));
        let why = self.why_starting(next).or(self.expects_an_archive().then_some(IN_DOUBT));
        if let (Account::Trader(_), Some(why)) = (self.account, why) {
            return Err(Code::NotReady.because(format!("{why}: try again in a moment")));
        }
        // A daemon that has fallen silent counts no slots.
        let life = u64::from(CURRENT_SLOTS);
        if self.status.sent > Some(slot + life) || self.uptime > self.references_at + self.span(life) {
            let advice = "the daemon has lost its relays, or the venue has stalled. See `quillmark status`";
            return Err(
                Code::NotReady.because(format!("the last references are from slot {slot}, and too old: {advice}"))
            );
        }
        Ok((Slot(slot), references))
    }
}
