//! When packets go, and which slots are left out so that no pad is used twice.
//!
//! An earlier life of this client may have sent for any slot whose send time has passed, and its disk may not say so.
//! So a client that starts listens for one slot's length, and then sends only for slots whose send time is later than
//! all of these: the end of that wait, half a slot after the ledger's latest time during it, and the last on its disk.
//! A pad could be used twice only if the disk, the clock and every relay failed it together.

use qm_market::{Account, Slot};
use qm_primitives::Time;
use qm_protocol::{ACCOUNTS_PER_MESSAGE, Epoch, MAKERS_PER_MESSAGE, Message, Schedule, ToRelay};

use crate::client::{Clock, report};
use crate::outbox::{Orders, Queue, Sent};
use crate::{Client, Declined, Out, Report, Trouble};

/// A client that hears nothing forgets what it sent this long ago. Relays do not keep slots for so long.
const MAX_UNSETTLED_SLOTS: usize = 1024;

impl Client {
    /// Starts the clock, on hearing of the first committee.
    pub(crate) fn start_clock(&mut self, now: Time, schedule: Schedule, out: &mut Out) {
        self.next = self.resume_from().unwrap_or(schedule.open_slot(now));
        self.next_unknown = self.next;
        let listening_until = now + schedule.slot_length();
        self.clock = Some(Clock { schedule, listening_until, has_sent: false });
        let after_disk = self.sent.keys().next_back().map_or(Slot(0), |slot| slot.next());
        self.sent = self.sent.split_off(&self.next);
        self.skip_to(first_sent_after(schedule, listening_until).max(after_disk).max(self.next), out);
        self.flush_at = Some(now);
    }

    /// Takes note of the time in a certificate.
    pub(crate) fn hear_time(&mut self, now: Time, time: Time, out: &mut Out) {
        self.ledger_time = self.ledger_time.max(time);
        if let Some(Clock { schedule, .. }) = self.clock.filter(|clock| now < clock.listening_until) {
            self.skip_to(first_sent_after(schedule, self.ledger_time + schedule.slot_length() / 2), out);
        }
    }

    /// Sends every trader's packet, and the client's position.
    pub(crate) fn send(&mut self, now: Time, schedule: Schedule, out: &mut Out) {
        let slot = self.outbox.slot();
        let close = schedule.close(slot);
        if now < close && close <= self.ledger_time {
            out.push(report(Report::Trouble(Trouble::Clock)));
        }
        match self.epochs.keys_for(slot).filter(|_| now.max(self.ledger_time) < close) {
            Some(keys) => {
                let (packets, quotes, sent) = self.outbox.seal(&self.wallet, keys);
                let written = self.journal.as_mut().map(|journal| journal.record(slot, &self.wallet.traders, &sent));
                for chunk in packets.chunks(ACCOUNTS_PER_MESSAGE) {
                    self.to_relays(Message::ToRelay(ToRelay::Packets(chunk.to_vec())), out);
                }
                for chunk in quotes.chunks(MAKERS_PER_MESSAGE) {
                    self.to_relays(Message::ToRelay(ToRelay::Quotes(chunk.to_vec())), out);
                }
                if let Some(Err(error)) = written {
                    out.push(report(Report::Trouble(Trouble::Disk(error.to_string()))));
                }
                self.sent.insert(slot, sent);
                self.clock.iter_mut().for_each(|clock| clock.has_sent = true);
            }
            None => self.skip_to(schedule.open_slot(now).max(slot.next()), out),
        }
        self.send_positions(out);
        for evidence in self.witness.step(&self.venue, out) {
            self.to_relays(evidence, out);
        }
        out.push(report(Report::Sent(slot)));
        self.relays.values_mut().for_each(|state| (state.faults, state.remarks) = (0, 0));
        while self.sent.len() > MAX_UNSETTLED_SLOTS {
            self.sent.pop_first();
        }
    }

    /// Leaves out the slots before `first`. Their orders end as `missed`, unless an earlier life may have sent others
    /// in their place.
    fn skip_to(&mut self, first: Slot, out: &mut Out) {
        let skipped = self.outbox.skip_to(first);
        self.end_unsent(skipped, out);
    }

    /// A clock that is slow may not have reached a slot's send time when its verdict comes. The slot's orders must be
    /// answered with it all the same.
    pub(crate) fn overtake(&mut self, decided: Slot, out: &mut Out) {
        if self.outbox.slot() <= decided {
            let overtaken = self.outbox.withdraw_before(decided.next());
            self.end_unsent(overtaken, out);
        }
    }

    fn end_unsent(&mut self, orders: Queue, out: &mut Out) {
        let traders = self.wallet.traders.len();
        for ((slot, trader), order) in orders {
            if self.clock.is_some_and(|clock| clock.has_sent) && slot >= self.next {
                let unsent = || Sent { epoch: Epoch(0), words: vec![None; traders], orders: None };
                let sent = self.sent.entry(slot).or_insert_with(unsent);
                sent.orders.get_or_insert_with(|| Orders::none(traders)).0[trader] = Some(*order.0);
            } else {
                let account = Account::Trader(self.wallet.traders[trader]);
                out.push(report(Report::Declined(account, Declined::TooLate(slot))));
            }
        }
    }
}

fn first_sent_after(schedule: Schedule, time: Time) -> Slot {
    let open = schedule.open_slot(time);
    if schedule.send_time(open) > time { open } else { open.next() }
}
