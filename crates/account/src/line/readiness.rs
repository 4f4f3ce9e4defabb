//! Which slot is next, and what the line shows of itself.

use qm_api::{Code, Holdings, Problem, Quotes, Status};
use qm_market::{Account, Holding, ReferencePrices, Slot};
use qm_primitives::Time;
use qm_protocol::CURRENT_SLOTS;

use super::{IN_DOUBT, LOST_IDS, Line, Obstacle, Purpose};

/// A clock that is more slots than this past the last packet is not believed.
const MOST_UNSENT_SLOTS: u32 = 12;
/// For this long after its start a trader does not call itself ready if it takes only some ids.
const EXPECTANT_SLOTS: u32 = 20;

impl Line {
    /// The first slot whose packets have yet to be frozen, once the client has begun to send.
    pub fn first_unfrozen(&self, now: Time) -> Option<Slot> {
        Some(Slot(self.status.sent?).next().max(self.timetable?.first_unfrozen(now)))
    }

    /// The same, if what is put in them can reach the venue.
    pub fn next_to_send(&self, now: Time) -> Result<Slot, Problem> {
        let slot = self.first_unfrozen(now).unwrap_or_default();
        Ok(self.gate(Purpose::Send, slot).map(|()| slot)?)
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
        let slot = self.first_open(now);
        Ok(self.gate(Purpose::Order, slot).map(|()| slot)?)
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
        let next = Slot(self.status.sent.map_or(0, |sent| sent + 1));
        let (why_not, cut_off) = (self.gate(Purpose::Work, next).err().map(|closed| closed.why), self.why_cut_off());
        let lost_ids = self.mark.said.lost_ids_before.map(|_| LOST_IDS);
        let doubt = self.doubts_ids().then_some(IN_DOUBT).or(lost_ids).map(str::to_owned);
        let is_keeping_up = !self.is_behind && self.journal_fails_until.is_none() && !self.expects_an_archive();
        Status {
            ready: is_keeping_up && why_not.is_none() && cut_off.is_none(),
            trouble: why_not.or(doubt).or_else(|| self.status.trouble.clone()).or(cut_off),
            // A restarted client goes back for its proofs, and the records do not.
            settled: self.status.settled.and(self.mark.next).and_then(|next| next.0.checked_sub(1)),
            relays: self.links.len(),
            pace: self.slow_pace(),
            send_lead_ms: self.timetable.map(|timetable| timetable.lead.as_millis() as u64),
            missing_slots: self.lacked().count(),
            alarm: self.mark.alarm.clone(),
            held: self.hold.why().or_else(|| self.meets(Obstacle::UnreadBrakes, next)),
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
        let next = Slot(self.status.sent.map_or(0, |sent| sent + 1));
        let why = self.gate(Purpose::Indicate, next).err().map(|closed| closed.why);
        let why = why.or_else(|| self.expects_an_archive().then(|| IN_DOUBT.into()));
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
