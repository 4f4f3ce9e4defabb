//! What clients send: their packets, and their positions, which the relay answers with whatever they have missed.
//!
//! Every link may catch up on two slots for each position, which is faster than slots go by. More than that comes out
//! of an allowance that all links share, so clients that ask for much can slow each other's catching up and no more.
//!
//! A client that is only slow is sent nothing twice. If it were, a relay that had once fallen behind with thousands of
//! them would have three times the work, and stay behind. So what a link was sent live is sent again only once its
//! position stands still, or is so far back that the client will have had no room for it. A link that stands by is
//! answered in the same way, and so is sent a slot only if its first relay has left it without.

use qm_market::{Account, Slot};
use qm_primitives::Time;
use qm_protocol::{ACCOUNTS_PER_MESSAGE, CATCH_UP_SLOTS, Grievance, MAX_NAMED, Packet, Position, ToClient, ToRelay};
use qm_protocol::{MAKERS_PER_MESSAGE, QuotePacket};

use crate::archive::Chapter;
use crate::guests::{BUNCHED_SLOTS, tell};
use crate::intake::Intake;
use crate::{Out, Relay};

/// A client sends one position in each slot, one when its link comes up, and one when it turns to a standby relay.
/// Each of the last two counts twice.
const ANSWERED_POSITIONS: u32 = 5;
const ASSURED_SLOTS: usize = 2;

impl Relay {
    pub(crate) fn serve(&mut self, now: Time, link: u64, message: ToRelay, out: &mut Out) -> Result<(), Grievance> {
        match message {
            ToRelay::Carry(named) => self.carry(link, &named, out),
            ToRelay::Packets(packets) if packets.len() <= ACCOUNTS_PER_MESSAGE => {
                let sender = |packet: &Packet| (packet.slot, Account::Trader(packet.trader));
                self.take_packets(now, link, packets, sender, Intake::take, out)
            }
            ToRelay::Quotes(packets) if packets.len() <= MAKERS_PER_MESSAGE => {
                let sender = |packet: &QuotePacket| (packet.slot, Account::Maker(packet.maker));
                self.take_packets(now, link, packets, sender, Intake::take_quotes, out)
            }
            ToRelay::Packets(_) | ToRelay::Quotes(_) => Err(Grievance::TooLong),
            ToRelay::Position(position) => self.take_position(now, link, position, out),
        }
    }

    /// One bad packet does not spoil the others.
    fn take_packets<P>(
        &mut self,
        now: Time,
        link: u64,
        packets: Vec<P>,
        sender: impl Fn(&P) -> (Slot, Account),
        keep: impl Fn(&mut Intake, P) -> Result<(), Grievance>,
        out: &mut Out,
    ) -> Result<(), Grievance> {
        // After a pause, messages may come before the tick that is due.
        self.intake.iter_mut().for_each(|intake| intake.tick(now, out));
        if let (Some(intake), Some(guest), Some((slot, _))) =
            (&self.intake, self.guests.get_mut(link), packets.first().map(&sender))
        {
            guest.margin = intake.margin(now, slot).map(|margin| (slot, margin));
        }
        let take = |packet: P| match (sender(&packet), &mut self.intake) {
            ((_, account), _) if !self.guests.carries(link, account) => Err(Grievance::NotCarried(account)),
            (_, Some(intake)) => keep(intake, packet),
            ((slot, _), None) => Err(Grievance::Early(slot)),
        };
        packets.into_iter().map(take).reduce(Result::and).unwrap_or(Err(Grievance::Unexpected))
    }

    fn take_position(&mut self, now: Time, link: u64, position: Position, out: &mut Out) -> Result<(), Grievance> {
        let Some(guest) = self.guests.get_mut(link) else { return Ok(()) };
        if position.epochs.len().max(position.unproved.len()) > MAX_NAMED {
            return Err(Grievance::TooLong);
        }
        if !position.unproved.is_sorted_by(|a, b| a < b) {
            return Err(Grievance::Unexpected);
        }
        guest.synced &= position.stands_by || !guest.stands_by();
        guest.spent.positions += 1;
        if guest.spent.positions > ANSWERED_POSITIONS {
            guest.position = Some(position);
            return if guest.spent.positions > BUNCHED_SLOTS { Err(Grievance::TooMuch) } else { Ok(()) };
        }
        if guest.checking == 0 && guest.accounts.len() < position.accounts as usize {
            out.push(tell(link, ToClient::CarryAgain));
        }
        // The newest goes first, so that a client makes no keys for an epoch that is over.
        let unknown = self.committees.iter().rev().filter(|(epoch, _)| !position.epochs.contains(epoch));
        out.extend(unknown.map(|(_, (_, certificate))| tell(link, ToClient::Certificate(certificate.clone()))));
        if guest.position.is_none() || position.epochs.is_empty() {
            // A client that has just started needs the ledger's time before it sends.
            out.extend(self.latest.clone().map(|certificate| tell(link, ToClient::Certificate(certificate))));
        }
        if position.next.is_some_and(|next| next < self.archive.kept_from) {
            out.push(tell(link, ToClient::KeptFrom(self.archive.kept_from)));
        }
        position.unproved.iter().for_each(|&slot| self.proofs.want(slot));
        let (decided, last) = (self.follower.ledger().next_verdict(), guest.position.as_ref());
        let is_far_back = position.next.is_some_and(|next| decided.0.saturating_sub(next.0) >= CATCH_UP_SLOTS);
        if is_far_back || position.stands_by || last.is_none_or(|last| last.next == position.next) {
            guest.live_from = guest.live_from.max(decided);
        }
        let lacks_proof =
            position.stands_by || last.is_none_or(|last| last.unproved.first() == position.unproved.first());
        guest.position = Some(position);
        if guest.synced {
            // What was finished a moment ago is still on its way, and a client may put off fingerprints for a slot.
            let (length, live_from) = (self.venue.genesis.terms.span(1), guest.live_from);
            let is_older = |chapter: &Chapter, age| chapter.finished.is_some_and(|at| at + age <= now);
            self.catch_up(
                link,
                |slot, settlement| slot < live_from && is_older(settlement, length / 2),
                |slot, proof| (slot < live_from || lacks_proof) && is_older(proof, length * 3 / 2),
                out,
            );
        } else {
            self.sync(link, out);
        }
        Ok(())
    }

    /// Once a link carries its accounts, sends it all that it lacks, even of slots that are not over.
    pub(crate) fn sync(&mut self, link: u64, out: &mut Out) {
        let Some(guest) = self.guests.get_mut(link) else { return };
        let carried = |position: &Position| guest.checking == 0 && position.next.is_some();
        if !guest.synced && guest.position.as_ref().is_some_and(carried) {
            guest.synced = true;
            guest.live_from = self.follower.ledger().next_seal().next();
            guest.spent.positions += 1;
            if guest.spent.positions <= ANSWERED_POSITIONS {
                self.catch_up(link, |_, _| true, |_, _| true, out);
            }
        }
    }

    fn catch_up(
        &mut self,
        link: u64,
        settlement_is_due: impl Fn(Slot, &Chapter) -> bool,
        proof_is_due: impl Fn(Slot, &Chapter) -> bool,
        out: &mut Out,
    ) {
        let Some(guest) = self.guests.get(link) else { return };
        let Some(Position { next: Some(next), unproved, .. }) = &guest.position else { return };
        let slots = (0..CATCH_UP_SLOTS).map(|ahead| Slot(next.0.saturating_add(ahead)));
        let settlements = slots.filter_map(|slot| Some((slot, &self.archive.get(slot)?.settlement)));
        let outages = self.archive.outages(*next..Slot(next.0.saturating_add(CATCH_UP_SLOTS)));
        let settlements = outages.chain(settlements);
        let proofs = unproved.iter().filter_map(|&slot| Some((slot, &self.archive.get(slot)?.proof)));
        let settlements = settlements.filter(|&(slot, it)| !it.items.is_empty() && settlement_is_due(slot, it));
        let proofs = proofs.filter(|&(slot, it)| !it.items.is_empty() && proof_is_due(slot, it));
        for (nth, (slot, chapter)) in settlements.enumerate().chain(proofs.take(CATCH_UP_SLOTS as usize).enumerate()) {
            if nth >= ASSURED_SLOTS {
                let Some(left) = self.allowance.catching_up.checked_sub(guest.accounts.len().max(1)) else { continue };
                self.allowance.catching_up = left;
            }
            chapter.items.iter().for_each(|item| item.send(&self.venue, slot, [(link, guest)].into_iter(), out));
        }
    }
}
