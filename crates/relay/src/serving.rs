//! What clients send: their packets, and their positions, which the relay answers with [what they lack](crate::supply).

use qm_market::{Account, Slot};
use qm_primitives::Time;
use qm_protocol::{ACCOUNTS_PER_MESSAGE, Grievance, MAX_NAMED, Packet, Position, ToClient, ToRelay};
use qm_protocol::{MAKERS_PER_MESSAGE, QuotePacket};

use crate::guests::{Guest, tell};
use crate::intake::Intake;
use crate::{Out, Relay};

/// A client sends one position in each slot, one when its link comes up, and one when it turns to a standby relay.
/// The first for a link's accounts counts twice.
const ANSWERED_POSITIONS: u32 = 5;

impl Relay {
    pub(crate) fn serve(&mut self, now: Time, link: u64, message: ToRelay, out: &mut Out) -> Result<(), Grievance> {
        match message {
            ToRelay::Carry(named) => self.carry(now, link, &named, out),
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
        self.intake.iter_mut().for_each(|intake| intake.tick(now, &self.guests, out));
        if let (Some(intake), Some(guest), Some((slot, account))) =
            (&self.intake, self.guests.get_mut(link), packets.first().map(&sender))
        {
            guest.margins.retain(|&(earlier, _)| earlier != slot);
            guest.margins.extend(intake.margin(now, account, slot).map(|micros| (slot, micros)));
        }
        let take = |packet: P| match (sender(&packet), &mut self.intake) {
            ((_, account), _) if !self.guests.carries(link, account) => Err(Grievance::NotCarried(account)),
            (_, Some(intake)) => keep(intake, packet),
            ((slot, _), None) => Err(Grievance::Early(slot)),
        };
        packets.into_iter().map(take).reduce(Result::and).unwrap_or(Err(Grievance::Unexpected))
    }

    fn take_position(&mut self, now: Time, link: u64, position: Position, out: &mut Out) -> Result<(), Grievance> {
        if position.epochs.len().max(position.unproved.len()).max(position.shown.len()) > MAX_NAMED {
            return Err(Grievance::TooLong);
        }
        if !position.unproved.is_sorted_by(|a, b| a < b) {
            return Err(Grievance::Unexpected);
        }
        if position.stands_by && self.guests.get(link).is_some_and(|guest| !guest.stands_by()) {
            self.dismiss(link, position.next.unwrap_or_default());
        }
        let bunched_slots = self.guests.bunched_slots;
        let Some(guest) = self.guests.get_mut(link) else { return Ok(()) };
        guest.spent.positions += 1;
        if guest.spent.positions > ANSWERED_POSITIONS {
            guest.position = Some(position);
            return if guest.spent.positions > bunched_slots { Err(Grievance::TooMuch) } else { Ok(()) };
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
        let last = guest.position.replace(position);
        if guest.synced {
            self.supply(now, link, last.as_ref(), out);
        } else {
            self.sync(now, link, out);
        }
        if self.guests.get(link).and_then(Guest::first_lacked).is_some_and(|slot| self.history.lacks(slot)) {
            self.history.hurry();
        }
        Ok(())
    }

    /// Once a link carries its accounts, sends it all that it lacks, even of slots that are not over.
    pub(crate) fn sync(&mut self, now: Time, link: u64, out: &mut Out) {
        let Some(guest) = self.guests.get_mut(link) else { return };
        let carried = |position: &Position| guest.checking == 0 && position.next.is_some();
        if !guest.synced && guest.position.as_ref().is_some_and(carried) {
            guest.spent.positions += 1;
            if guest.spent.positions <= ANSWERED_POSITIONS {
                guest.synced = true;
                self.supply(now, link, None, out);
            }
        }
    }
}
