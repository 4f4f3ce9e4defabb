//! What no trader waits for, on a relay with many links: receipts, the packets' paths, the seal, margins and fingerprints.
//!
//! It is packets that such a relay's path is short of, and bursts that fill its queue. So these go in one **round** for each
//! slot, which is one write to each link. A round begins with the slot's seal, and is spread in waves, by account number,
//! until the next packets may come. What a slot's verdict finds unsent goes with that.

use std::time::Duration;

use qm_market::{Account, Slot};
use qm_primitives::{ClockStep, Time};
use qm_protocol::{Subject, ToClient};

use crate::archive::Item;
use crate::guests::Guest;
use crate::{Out, Relay};

/// With no more links than this, everything goes as it comes.
const FEW_LINKS: usize = 128;
const WAVES: u32 = 16;
/// How long receipts wait for their seal, or half a slot if that is less.
const SEAL_PATIENCE: Duration = Duration::from_millis(150);

#[derive(Default)]
struct Round {
    /// When its next wave goes.
    at: Option<Time>,
    waves_gone: u32,
    /// How long they all take.
    span: Duration,
    of_settlements: Vec<(Slot, Item)>,
    /// The slots whose fingerprints it has.
    proved: Vec<Slot>,
}

impl Round {
    fn begin_by(&mut self, latest: Time) {
        self.at = Some(self.at.map_or(latest, |at| at.min(latest)));
    }

    fn has_settlement_by(&self, last: Slot) -> bool {
        self.of_settlements.iter().any(|&(slot, _)| slot <= last)
    }
}

#[derive(Default)]
pub(crate) struct Rounds {
    going: Round,
    coming: Round,
}

impl Rounds {
    pub fn wake_at(&self) -> Option<Time> {
        self.going.at.into_iter().chain(self.coming.at).min()
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.going.at.iter_mut().chain(&mut self.coming.at));
    }

    /// Whether the next round waits for this slot's seal.
    pub fn awaits_seal(&self, slot: Slot) -> bool {
        self.coming.has_settlement_by(slot)
    }

    pub fn begin(&mut self, now: Time) {
        self.coming.begin_by(now);
    }

    /// Keeps an item of a slot that has no verdict, if it can wait, and says whether it did.
    pub fn keep(&mut self, now: Time, slot: Slot, item: &Item, slot_length: Duration) -> bool {
        let can_wait = match item {
            Item::Common(ToClient::Receipts(..)) | Item::Tree(Subject::Packets, _) | Item::Table(..) => true,
            Item::Common(ToClient::Certificate(_)) => self.awaits_seal(slot),
            _ => false,
        };
        if can_wait {
            self.coming.of_settlements.push((slot, item.clone()));
            self.coming.begin_by(now + SEAL_PATIENCE.min(slot_length / 2));
        }
        can_wait
    }
}

impl Guest {
    /// Neighbours are in different waves, as they may share a machine.
    fn wave(&self) -> u32 {
        match self.accounts.first() {
            Some(Account::Trader(trader)) => trader.0 % WAVES,
            Some(Account::Maker(_)) | None => 0,
        }
    }
}

impl Relay {
    pub(crate) fn goes_by_rounds(&self) -> bool {
        self.guests.counts().0 > FEW_LINKS
    }

    /// Publishes the fingerprints that are ready.
    pub(crate) fn publish_proofs(&mut self, now: Time, out: &mut Out) {
        for (slot, certificate, pages) in self.proofs.harvest(self.archive.kept_from) {
            let Some(record) = self.archive.entry(slot) else { continue };
            record.proof.items =
                vec![Item::Common(ToClient::Certificate(certificate)), Item::Tree(Subject::Fingerprints, pages.into())];
            self.rounds.coming.proved.push(slot);
            self.rounds.coming.begin_by(now + self.venue.genesis.terms.span(1));
        }
        if !self.goes_by_rounds() && self.rounds.coming.at.is_some() {
            self.begin_round(now, Duration::ZERO, out);
        }
    }

    /// Sends the waves that are due.
    pub(crate) fn go_round(&mut self, now: Time, out: &mut Out) {
        if self.rounds.coming.at.is_some_and(|at| at <= now) {
            let (length, schedule) = (self.venue.genesis.terms.span(1), self.follower.ledger().schedule());
            let lull = schedule.map(|it| it.send_time(it.open_slot(now + length / 4)).since(now)).unwrap_or_default();
            self.begin_round(now, lull.clamp(length / 8, length / 2), out);
        }
        while let Some(at) = self.rounds.going.at.filter(|&at| at <= now) {
            self.rounds.going.at = Some(at + self.rounds.going.span / WAVES);
            self.send_waves(now, self.rounds.going.waves_gone + 1, out);
        }
    }

    /// Sends at once any round that has something of a slot up to this one, which has ended.
    pub(crate) fn hurry_rounds(&mut self, now: Time, last: Slot, out: &mut Out) {
        if self.rounds.coming.has_settlement_by(last) {
            self.begin_round(now, Duration::ZERO, out);
        } else if self.rounds.going.has_settlement_by(last) {
            self.send_waves(now, WAVES, out);
        }
    }

    fn begin_round(&mut self, now: Time, span: Duration, out: &mut Out) {
        self.send_waves(now, WAVES, out);
        self.rounds.going = Round { at: Some(now), span, ..std::mem::take(&mut self.rounds.coming) };
        for &slot in &self.rounds.going.proved {
            self.archive.entry(slot).into_iter().for_each(|record| record.proof.finished = Some(now + span));
        }
        if span.is_zero() {
            self.send_waves(now, WAVES, out);
        }
    }

    /// Sends those before `end` that have not gone.
    fn send_waves(&mut self, now: Time, end: u32, out: &mut Out) {
        let (round, lately) = (&self.rounds.going, self.lately(now));
        if round.at.is_none() {
            return;
        }
        let waves = round.waves_gone..end;
        let links = Vec::from_iter(self.guests.served().filter(|(_, guest)| waves.contains(&guest.wave())));
        for (slot, item) in &round.of_settlements {
            let to = links.iter().filter(|(_, guest)| guest.awaits(*slot) && guest.takes(*slot, item, lately));
            item.send(&self.venue, *slot, to.copied(), out);
        }
        for (slot, record) in round.proved.iter().filter_map(|&slot| Some((slot, self.archive.get(slot)?))) {
            let to = links.iter().copied().filter(|(_, guest)| slot < guest.window.end);
            record.proof.items.iter().for_each(|item| item.send(&self.venue, slot, to.clone(), out));
        }
        if !round.of_settlements.is_empty() {
            self.guests.tell_margins(|guest| !guest.stands_by() && waves.contains(&guest.wave()), out);
        }
        self.rounds.going.waves_gone = end;
        if end == WAVES {
            self.rounds.going = Round::default();
        }
    }
}
