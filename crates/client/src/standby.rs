//! Which relays send the client its slots.
//!
//! Packets go to every relay, so a relay that drops them costs nothing. A slot comes from the first alone, and the
//! others **stand by**: each only offers the slot, a moment after it has it. The client turns to them all on its next
//! beat if the first relay
//! - has no link, or has sent something false;
//! - has not supplied a slot that another offers;
//! - has supplied a slot without three receipts for a packet in it, or with a receipt that the slot belies, or a refused
//!   slot without the seal and the path that show what became of the packet's last word. The slot then waits for the others; or
//! - has not, shortly before a freeze, shown the seal without which that packet is idle, though another offers it.
//!
//! Cover has receipts, a last word and an outcome as an order has, and is idle when an order would be. So none of these
//! depends on an order or a brake. A false offer costs only
//! bytes. A standby relay still answers positions, so withheld fingerprints and committees come from it unasked.
//!
//! The others serve for a few slots, and on until the first keeps up. That span doubles whenever the first fails again
//! soon, so a relay that behaves only while it is watched delays under one slot in a hundred. A maker has too little
//! time to wait for its references, so a client with makers is always served by all.
//!
//! **A path may have no room for two.** So whenever all serve, and one supplies a slot while the others' bytes come
//! [late](crate::path), the others stand by, and that one is first. A relay that is late is also
//! believed later: its offer counts once no slot has come for as long as the offer took. Both follow only from the
//! lateness of the relay that they set aside, so a relay that fails cannot keep the client from one that is prompt.

use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{ClockStep, Time};
use qm_protocol::{ANNOUNCED_AHEAD, CATCH_UP_SLOTS, Mark, RelayId, Subject};

use crate::client::{RelayState, report};
use crate::path::{coarse, tolerance};
use crate::{Client, Out, Report};

const SHORTEST_SPAN: u64 = 4;
/// The others are called for what a packet needs within this part of a slot before its freeze, which has two beats.
const LAST_CALL_PART: u32 = 4;
const LONGEST_SPAN: u64 = 1024;
/// A first relay that has served alone for this many slots is forgiven, and one that was late gets its place back.
const PROBATION_SLOTS: u32 = 128;

#[derive(Default)]
pub(crate) struct Standby {
    /// The relay that is first, and the usual first whose place it has taken.
    stand_in: Option<(RelayId, RelayId)>,
    /// Whether all the relays serve.
    is_called: bool,
    /// The slot in which that is to end, or last ended.
    until: Slot,
    span: u64,
    /// The latest slot that has been offered, and since when the client has had none of those that it lacks.
    offered: Option<(Slot, Time)>,
    /// Who last completed a result since the freeze or the call, and when.
    supplier: Option<(RelayId, Time)>,
    /// The last first relay that ended a slot without supplying it. It may complete what another has begun, so that is no merit.
    withholder: Option<RelayId>,
    /// The others stand by and are late, so even a client that would take them all does without.
    is_sparing: bool,
}

impl Standby {
    pub fn clock_set(&mut self, step: ClockStep) {
        let (offered, supplied) = (self.offered.iter_mut().map(|it| &mut it.1), self.supplier.iter_mut());
        step.shift(offered.chain(supplied.map(|it| &mut it.1)));
    }

    /// A relay with a new link was not asked for the slots that came before it.
    pub fn forget_supplier(&mut self) {
        self.supplier = None;
    }
}

impl Client {
    fn first(&self) -> RelayId {
        let usual = self.config.relays[0];
        let holds = |&(relay, instead_of): &_| instead_of == usual && self.relays.contains_key(&relay);
        self.sole_supplier().or(self.standby.stand_in.filter(holds).map(|(relay, _)| relay)).unwrap_or(usual)
    }

    fn others_than(&self, relay: RelayId) -> impl Iterator<Item = (RelayId, &RelayState)> {
        self.relays.iter().filter(move |&(&other, state)| other != relay && state.up).map(|(&id, state)| (id, state))
    }

    pub(crate) fn stands_by(&self, relay: RelayId) -> bool {
        relay != self.first() && !self.standby.is_called && self.can_spare()
    }

    /// The first slot whose fingerprints a relay is not asked for. Those of a backlog are on their way from the first.
    pub(crate) fn proofs_asked_before(&self, relay: RelayId) -> Slot {
        let has_backlog = self.owed().is_some() || self.relays.get(&relay).is_some_and(|it| it.marks.strikes > 0);
        let is_spared = has_backlog && self.standby.is_sparing && self.stands_by(relay);
        Slot(if is_spared { self.next.0.saturating_sub(2 * CATCH_UP_SLOTS) } else { u64::MAX })
    }

    /// Whether one relay can be enough. A life that is starting, is catching up or doubts its clock needs them all.
    fn is_steady(&self) -> bool {
        let is_sending = self.clock.is_some_and(|clock| clock.has_sent && clock.adrift.is_none() && !clock.is_behind);
        is_sending && self.wallet.makers.is_empty() && !self.awaits_own_result()
    }

    /// Whether relays may stand by.
    fn can_spare(&self) -> bool {
        self.standby.is_sparing || self.sole_supplier().is_some() || self.is_steady()
    }

    /// What has been offered and is still lacking, and since when nothing has come.
    pub(crate) fn owed(&self) -> Option<(Slot, Time)> {
        self.standby.offered.filter(|&(slot, _)| slot >= self.next)
    }

    pub(crate) fn take_offer(&mut self, now: Time, relay: RelayId, slot: Slot) {
        if slot >= self.next && relay != self.first() {
            let (earlier, since) = self.owed().unwrap_or((slot, coarse(now)));
            self.standby.offered = Some((slot.max(earlier), since));
            self.on_next_beat(now);
        }
    }

    pub(crate) fn take_seal_offer(&mut self, now: Time, relay: RelayId, slot: Slot) {
        self.relays.entry(relay).and_modify(|state| state.offered_seal = Some(slot));
        if self.last_call().is_some() {
            self.on_next_beat(now);
        }
    }

    pub(crate) fn take_mark(&mut self, now: Time, relay: RelayId, mark: Mark) {
        let (stands_by, is_level) = (self.stands_by(relay), self.owed().is_none());
        let Some(RelayState { marks, .. }) = self.relays.get_mut(&relay) else { return };
        let terms = &self.venue.genesis.terms;
        let is_late = marks.take(now, mark, terms.span(1));
        if stands_by {
            marks.review_rest(now, is_level, terms);
        } else if is_late {
            self.on_next_beat(now);
        }
    }

    /// Another relay that serves, if this one has withheld.
    fn instead_of_withholder(&self, relay: RelayId) -> Option<RelayId> {
        let other = self.others_than(relay).find(|(_, state)| !state.stands_by);
        other.map(|(other, _)| other).filter(|_| self.standby.withholder == Some(relay))
    }

    /// A relay's message has completed the slots from `lacked` on.
    pub(crate) fn note_supplier(&mut self, now: Time, relay: RelayId, lacked: Slot) {
        self.standby.offered.iter_mut().for_each(|(_, since)| *since = coarse(now));
        if self.results.back() >= Some(&lacked) {
            self.standby.supplier = Some((self.instead_of_withholder(relay).unwrap_or(relay), coarse(now)));
            if self.standby.is_called && self.outrun_by(now).is_some() {
                self.on_next_beat(now);
            }
        }
    }

    /// Whether the next slot is complete but for receipts or a seal that another relay may have. It waits until a slot or a second
    /// after its close, whichever is later.
    pub(crate) fn awaits_receipts(&self, now: Time) -> bool {
        self.can_spare()
            && self
                .clock
                .is_some_and(|clock| now < clock.schedule.close(self.next) + self.venue.genesis.terms.allowance(1))
            && self.relays.values().any(|state| state.up && state.served_until <= self.next)
            && self.reading(self.next).is_some_and(|reading| {
                let packets = &self.places[Subject::Packets as usize];
                reading.lacks_receipts()
                    || self.lacks_sealed_words(self.next)
                    || self.inboxes[&self.next].belied(packets).next().is_some()
            })
    }

    /// When to call on the others, if a packet is idle for want of a seal that one of them has offered. One that nobody has
    /// is no reason, as a slow ledger would then double every relay's work. A client that is behind with the slots that
    /// they offer calls on them for that reason, and in its own time.
    pub(crate) fn last_call(&self) -> Option<Time> {
        let (clock, unfrozen) = (self.clock?, self.outbox.slot());
        let sealed = self.others_than(self.first()).filter_map(|(_, state)| state.offered_seal).max()?;
        let slot = Slot(sealed.0.saturating_add(ANNOUNCED_AHEAD)).min(unfrozen);
        let is_lacking = self.can_spare() && self.owed().is_none() && self.awaits_seal(slot);
        is_lacking.then(|| clock.timetable.freeze_time(slot) - clock.schedule.slot_length() / LAST_CALL_PART)
    }

    /// Has all the relays serve for a few slots from this one, and on until the usual first keeps up and takes over.
    fn call_all(&mut self, slot: Slot, out: &mut Out) {
        self.standby.stand_in = None;
        self.standby.until = self.standby.until.max(Slot(slot.0 + SHORTEST_SPAN));
        self.standby.span = self.standby.span.max(SHORTEST_SPAN);
        self.set_called(true, out);
    }

    /// No relay is to blame for a time in which none had a link.
    pub(crate) fn forgive_outage(&mut self, out: &mut Out) {
        self.set_called(false, out);
        let standby = &mut self.standby;
        (standby.until, standby.span, standby.offered) = (self.outbox.slot(), 0, None);
    }

    fn set_called(&mut self, is_called: bool, out: &mut Out) {
        if std::mem::replace(&mut self.standby.is_called, is_called) != is_called {
            (self.standby.supplier, self.standby.offered) = (None, None);
            out.push(report(Report::AllRelays(is_called)));
        }
    }

    /// Decides, at a beat or a freeze, whether the other relays are to serve.
    pub(crate) fn review_relays(&mut self, now: Time, out: &mut Out) {
        if self.sole_supplier().is_some() {
            return;
        }
        let terms = &self.venue.genesis.terms;
        let patience = self.others_than(self.first()).map(|(_, it)| it.marks.patience(now, terms)).min().flatten();
        let stand_by = self.others_than(self.first()).all(|(_, state)| state.stands_by);
        self.standby.is_sparing = patience.is_some() && (self.standby.is_sparing || stand_by);
        if self.can_spare() {
            self.review_call(now, patience, out);
        }
        self.spare_the_path(now, out);
    }

    fn review_call(&mut self, now: Time, patience: Option<Duration>, out: &mut Out) {
        let (usual, slot) = (self.config.relays[0], self.outbox.slot());
        let probation = u64::from(self.venue.genesis.terms.stretched(PROBATION_SLOTS));
        let has_done = !self.relays[&self.first()].up || slot.0 >= self.standby.until.0 + probation;
        if self.first() != usual && has_done && self.relays[&usual].up && patience.is_none() {
            self.call_all(slot, out);
        }

        // A relay that is late would be too late.
        let is_starved = patience.is_none() && self.last_call().is_some_and(|call| call <= now);
        let first = &self.relays[&self.first()];
        // What it has passed over is not on its way.
        let has_passed = first.served_until > self.next;
        let patience = patience.filter(|_| !has_passed).unwrap_or_default();
        let is_overtaken = self.owed().is_some_and(|(_, since)| since + patience <= now);
        let has_failed = !first.up || first.faults > 0 || is_overtaken || is_starved || self.awaits_receipts(now);
        if has_failed && !self.standby.is_called && has_passed {
            self.standby.withholder = Some(self.first());
        }
        let Standby { is_called, until, span, offered, .. } = &mut self.standby;
        offered.take_if(|_| has_failed);
        if has_failed && !*is_called {
            let is_relapse = slot.0 < until.0 + probation;
            *span = if is_relapse { (2 * *span).clamp(SHORTEST_SPAN, LONGEST_SPAN) } else { SHORTEST_SPAN };
        }
        // It may be a moment later with the latest result. The clock is no guide, as a verdict may take several slots.
        let is_behind = self.results.iter().nth_back(1).is_some_and(|&result| first.served_until <= result);
        if has_failed || (*is_called && is_behind) {
            *until = Slot(slot.0 + *span);
        }
        self.set_called(slot < self.standby.until, out);
    }

    /// How late the first relay is at least, if another has supplied a slot whose last message it has yet to send.
    fn outrun_by(&self, now: Time) -> Option<Duration> {
        let (first, (supplier, at)) = (self.first(), self.standby.supplier?);
        let state = &self.relays[&first];
        let is_outrun = supplier != first && state.up && Some(&state.served_until) <= self.results.back();
        (is_outrun && !state.marks.is_only_slower).then(|| now.since(at))
    }

    /// Sets aside the relays that serve if they are late, and another is supplying the slots.
    fn spare_the_path(&mut self, now: Time, out: &mut Out) {
        let (first, tolerance) = (self.first(), tolerance(self.venue.genesis.terms.span(1)));
        let supplier = self.standby.supplier.map(|(relay, _)| relay);
        let Some(supplier) = supplier.or(self.instead_of_withholder(first)) else { return };
        let outrun = self.outrun_by(now).filter(|&by| by > tolerance);
        let is_late = |(relay, state): (RelayId, &RelayState)| {
            !state.stands_by && (state.marks.worst > tolerance || (relay == first && outrun.is_some()))
        };
        let is_sound =
            self.relays.get(&supplier).is_some_and(|state| state.up && state.faults == 0 && !state.stands_by);
        if !is_sound || self.others_than(supplier).map(is_late).min() != Some(true) {
            return;
        }
        if let Some((by, state)) = outrun.zip(self.relays.get_mut(&first)) {
            state.marks.note_outrun(by);
        }
        self.set_called(false, out);
        let standby = &mut self.standby;
        (standby.stand_in, standby.supplier) = (Some((supplier, self.config.relays[0])), None);
        (standby.until, standby.span) = (self.outbox.slot(), 0);
        standby.is_sparing = true;
        for (_, state) in self.relays.iter_mut().filter(|&(&relay, _)| relay != supplier) {
            state.marks.strikes = state.marks.strikes.saturating_add(1);
        }
    }

    /// Forgets what the last slot showed, once the positions have told the relays what follows from it.
    pub(crate) fn begin_turn(&mut self) {
        self.standby.supplier = None;
        self.relays.values_mut().for_each(|state| state.marks.begin_turn());
    }

    /// Tells the relays whose part has changed.
    pub(crate) fn turn_to_standby(&mut self, now: Time, out: &mut Out) {
        self.review_relays(now, out);
        for relay in self.config.relays.clone() {
            // One that is only no longer needed hears so at the freeze.
            let stands_by = self.stands_by(relay);
            if self.relays[&relay].stands_by != stands_by && (!stands_by || self.standby.is_sparing) {
                self.send_position(relay, out);
            }
        }
        self.deliver(now, out);
        if (self.owed().is_some() && self.can_spare()) || self.outrun_by(now).is_some() || self.last_call().is_some() {
            self.on_next_beat(now);
        }
    }
}
