//! From what has been verified to what is reported: placed, settled, proved, or unknown.
//!
//! Whether a slot can be reported depends only on what is public. Every account's outcome is then unmasked, and every
//! account's fingerprint checked, order or no order.

use std::sync::Arc;

use qm_market::{Account, Order, Outcome, Slot, Status};
use qm_mpc::Revealed;
use qm_primitives::{SMALL_CREW, Time};
use qm_protocol::{CATCH_UP_SLOTS, MOST_NAMED, PacketWords, Roster, Schedule, Subject, Verdict};
use rayon::prelude::*;

use crate::client::report;
use crate::inbox::{Inbox, View};
use crate::keys::{EpochKeys, GRAIN};
use crate::{Client, MakerOutcome, Out, Placed, RelayFault, Report, Settled, TraderOutcome, Trouble, words};

/// How long the client waits for a silent relay before it takes the others' word that a slot is no longer kept.
const PATIENCE_SLOTS: u32 = 60;

/// All that is needed to read a result.
struct Readable<'a> {
    roster: Roster,
    keys: &'a Arc<EpochKeys>,
    nonces: &'a Revealed,
    packets: View<'a>,
    outcomes: View<'a>,
}

impl Client {
    pub(crate) fn report_placed(&mut self, slot: Slot, out: &mut Out) {
        let (Some(sent), Some(inbox)) = (self.sent.get(&slot), self.inboxes.get_mut(&slot)) else { return };
        inbox.placed.resize(self.wallet.traders.len(), false);
        let tables = inbox.receipts(&self.places[Subject::Packets as usize]);
        let waiting = (0..inbox.placed.len()).filter(|&trader| !inbox.placed[trader]);
        let counts = waiting.map(|trader| (trader, count_receipts(&tables, trader, sent.words[trader])));
        let placed = Vec::from_iter(counts.filter(|&(_, receipts)| usize::from(receipts) >= SMALL_CREW));
        placed.iter().for_each(|&(trader, _)| inbox.placed[trader] = true);
        if !placed.is_empty() {
            let placed =
                placed.into_iter().map(|(index, receipts)| Placed { trader: self.wallet.traders[index], receipts });
            out.push(report(Report::Placed(slot, placed.collect())));
        }
    }

    /// Reports every slot that is complete, in order.
    pub(crate) fn deliver(&mut self, now: Time, out: &mut Out) {
        while let Some(inbox) = self.inboxes.get_mut(&self.next) {
            for relay in inbox.check_nonces(&self.epochs) {
                self.blame(relay, RelayFault::Nonces, out);
            }
            let slot = self.next;
            let Some(inbox) = self.inboxes.get(&slot) else { return };
            let Some(verdict) = inbox.verdict.clone() else { return };
            let result = self.readable(inbox);
            let keys = result.as_ref().map(|result| result.keys.clone());
            let can_recover =
                || self.sent.get(&slot).is_none_or(|it| it.orders.is_some() || !self.epochs.is_making(it.epoch));
            if (result.is_none() && matches!(verdict, Verdict::Result { .. })) || !can_recover() {
                return;
            }
            let (traders, foreign) = self.read_traders(slot, inbox, result.as_ref());
            let makers = result.map_or_else(Vec::new, |result| self.read_makers(slot, &result));
            let settled = Settled { slot, digest: verdict.digest(slot), verdict, heard: now, traders, makers };
            out.push(report(Report::Settled(Arc::new(settled))));
            out.extend(foreign.map(|account| report(Report::Trouble(Trouble::ForeignPacket(slot, account)))));
            self.unproved.extend(keys.map(|keys| (slot, keys)));
            self.move_on(now, slot.next(), out);
        }
    }

    fn move_on(&mut self, now: Time, next: Slot, out: &mut Out) {
        self.inboxes.range_mut(self.next..next).for_each(|(_, inbox)| inbox.trim());
        self.next = next;
        self.sent = self.sent.split_off(&next);
        self.relays.values_mut().for_each(|state| state.kept_from = state.kept_from.filter(|&(from, _)| from > next));
        self.epochs.provide(next, &self.venue, &self.wallet, out);
        self.flush_at = self.journal.as_ref().map(|_| now);
    }

    fn readable<'a>(&'a self, inbox: &'a Inbox) -> Option<Readable<'a>> {
        let Some(Verdict::Result { epoch, roster, packets, outcomes, .. }) = inbox.verdict else { return None };
        let (keys, nonces) = (self.epochs.keys(epoch)?, inbox.nonces.as_ref()?);
        let packets = inbox.view(&self.places[Subject::Packets as usize], packets);
        let outcomes = inbox.view(&self.places[Subject::Outcomes as usize], outcomes);
        let shown = |index| outcomes.get(index).is_some() && (index >= keys.macs.len() || packets.get(index).is_some());
        self.taking_part(roster).all(shown).then_some(Readable { roster, keys, nonces, packets, outcomes })
    }

    fn taking_part(&self, roster: Roster) -> impl Iterator<Item = usize> {
        (0..self.wallet.accounts.len()).filter(move |&index| roster.covers(self.wallet.accounts[index]))
    }

    /// Also names a trader, if there is one, for whom the slot holds a packet other than the one that was sent.
    fn read_traders(
        &self,
        slot: Slot,
        inbox: &Inbox,
        result: Option<&Readable>,
    ) -> (Vec<TraderOutcome>, Option<Account>) {
        let (sent, tables) = (self.sent.get(&slot), inbox.receipts(&self.places[Subject::Packets as usize]));
        let own = |index: usize| sent.and_then(|sent| sent.words[index]);
        let sealed = |index| result.and_then(|result| result.packets.packet(index));
        let recover = |keys: Option<&Arc<EpochKeys>>, index: usize, words: Option<PacketWords>| -> Option<Order> {
            words::order(words?, &keys?.parties[index], slot)
        };
        let read = |(index, &trader)| {
            let (own, sealed) = (own(index), sealed(index));
            let order = match sent {
                Some(sent) if sealed.is_none() || sealed == own => match &sent.orders {
                    Some(orders) => orders[index],
                    None => recover(self.epochs.keys(sent.epoch), index, own),
                },
                _ => recover(result.map(|result| result.keys), index, sealed),
            };
            let taking_part = result.filter(|result| result.roster.covers(Account::Trader(trader)));
            let read = taking_part.and_then(|Readable { keys, nonces, outcomes, .. }| {
                Some(words::trader_outcome(&self.venue, slot, outcomes.get(index)?, &keys.parties[index], nonces))
            });
            let absent = Outcome::unfilled(if result.is_some() { Status::Missed } else { Status::Refused });
            TraderOutcome {
                trader,
                order,
                outcome: read.filter(|_| sealed.is_some()).map_or(absent, |(outcome, _)| outcome),
                receipts: count_receipts(&tables, index, sealed.or(own)),
                statement: read.and_then(|(_, statement)| statement),
            }
        };
        let traders = self.wallet.traders.par_iter().enumerate().with_min_len(GRAIN).map(read).collect();
        let foreign =
            (0..self.wallet.traders.len()).find(|&index| own(index).zip(sealed(index)).is_some_and(|(a, b)| a != b));
        (traders, foreign.map(|index| self.wallet.accounts[index]))
    }

    fn read_makers(&self, slot: Slot, result: &Readable) -> Vec<MakerOutcome> {
        let read = |index: usize| {
            let account @ Account::Maker(maker) = self.wallet.accounts[index] else { return None };
            let masked = result.outcomes.get(index).filter(|_| result.roster.covers(account))?;
            let (report, statement) =
                words::maker_outcome(&self.venue, slot, masked, &result.keys.parties[index], result.nonces);
            Some(MakerOutcome { maker, report, statement })
        };
        (self.wallet.traders.len()..self.wallet.accounts.len())
            .into_par_iter()
            .with_min_len(2)
            .filter_map(read)
            .collect()
    }

    /// Fingerprints can wait, so they are not looked at while a slot that has closed is still to be reported.
    pub(crate) fn check_fingerprints_if_idle(&mut self, now: Time, out: &mut Out) {
        if self.clock.is_some_and(|clock| now < clock.schedule.close(self.next)) {
            self.check_fingerprints(out);
        }
    }

    pub(crate) fn check_fingerprints(&mut self, out: &mut Out) {
        let checked =
            Vec::from_iter(self.unproved.iter().filter_map(|(&slot, keys)| Some((slot, self.mismatches(slot, keys)?))));
        for (slot, wrong) in checked {
            self.unproved.remove(&slot);
            self.inboxes.remove(&slot);
            out.push(report(if wrong.is_empty() { Report::Proved(slot) } else { Report::Mismatch(slot, wrong) }));
        }
    }

    /// The accounts whose fingerprints are not their own, once all have been shown.
    fn mismatches(&self, slot: Slot, keys: &EpochKeys) -> Option<Vec<Account>> {
        let inbox = self.inboxes.get(&slot)?;
        let (commitments, nonces) = (inbox.commitments.as_ref()?, inbox.nonces.as_ref()?);
        let Some(Verdict::Result { roster, .. }) = inbox.verdict else { return None };
        let view = inbox.view(&self.places[Subject::Fingerprints as usize], commitments.fingerprints);
        let shown: Vec<_> =
            self.taking_part(roster).map(|index| Some((index, view.get(index)?))).collect::<Option<_>>()?;
        let check = words::FingerprintCheck::new(&self.venue, slot, commitments, nonces);
        let wrong = shown.into_par_iter().with_min_len(GRAIN).filter_map(|(index, fingerprint)| {
            let account = self.wallet.accounts[index];
            (!check.holds(account, &keys.parties[index], fingerprint)).then_some(account)
        });
        Some(wrong.collect())
    }

    /// Says what has not come in time, and forgets what is no longer of use.
    pub(crate) fn give_up(&mut self, now: Time, schedule: Schedule, out: &mut Out) {
        let terms = &self.venue.genesis.terms;
        self.next_unknown = self.next_unknown.max(self.next);
        // A refusal is recorded only once the deadline has passed, so it gets half a slot to arrive.
        let overdue = schedule.open_slot(now - terms.span(terms.deadline_slots) - schedule.slot_length() / 2);
        if self.next_unknown < overdue {
            out.extend(self.sent.range(self.next_unknown..overdue).map(|(&slot, _)| report(Report::Unknown(slot))));
            self.next_unknown = overdue;
        }

        let oldest = Slot(self.next.0.saturating_sub(u64::from(terms.backlog_slots) + MOST_NAMED as u64));
        let awaited = self.unproved.split_off(&oldest);
        out.extend(
            std::mem::replace(&mut self.unproved, awaited).into_keys().map(|slot| report(Report::Unchecked(slot))),
        );

        let patience = terms.span(PATIENCE_SLOTS);
        let claims = self.relays.values().filter_map(|state| state.kept_from);
        let believed =
            claims.clone().count() == self.relays.len() || claims.clone().any(|(_, since)| since + patience < now);
        let kept_from = claims.map(|(slot, _)| slot.min(schedule.open_slot(now))).min().filter(|_| believed);
        if let Some(kept_from) = kept_from.filter(|&slot| slot > self.next) {
            out.push(report(Report::Lost(self.next..kept_from)));
            self.move_on(now, kept_from, out);
            self.deliver(now, out);
        }

        let recent = self.outbox.slot().0.saturating_sub(CATCH_UP_SLOTS);
        let in_reach = |slot: Slot| slot >= self.next && (slot.0 - self.next.0 < CATCH_UP_SLOTS || slot.0 >= recent);
        self.inboxes.retain(|slot, _| self.unproved.contains_key(slot) || in_reach(*slot));
    }
}

/// How many of the receipts in hand list these words for a trader.
fn count_receipts(tables: &[(View, u8)], trader: usize, words: Option<PacketWords>) -> u8 {
    let listing = tables.iter().filter(|(table, _)| words.is_some() && table.packet(trader) == words);
    listing.map(|&(_, signers)| signers).sum()
}
