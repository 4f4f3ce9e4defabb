//! Packets on their way in: at most one for each account, passed on to every node at fixed points of the slot.
//!
//! Every point sends every node a batch, even an empty one. So a relay's traffic depends only on who is connected, and
//! on who is late enough for [overtime](crate::overtime).

use qm_market::{Account, Slot};
use qm_primitives::{ClockStep, NodeId, Time};
use qm_protocol::{
    Action, Grievance, Message, Packet, PacketBatch, Peer, QuotePacket, Schedule, Step, TableLayout, is_packet,
};

use crate::Out;
use crate::guests::Guests;
use crate::overtime::Overtime;
use crate::transits::Transits;

/// The packets of the slot that is being forwarded, and of the one after, for senders whose clocks are fast.
pub(crate) struct Intake {
    pub schedule: Schedule,
    layout: TableLayout,
    slot: Slot,
    /// How many of the slot's forwarding points have passed.
    forwarded: usize,
    trays: [Tray; 2],
    /// Who sent a packet for the slot before.
    expected: Vec<bool>,
    overtime: Overtime,
    pub transits: Transits,
}

struct Tray {
    /// By trader, and then by maker.
    seen: Vec<bool>,
    waiting: Vec<Packet>,
    waiting_quotes: Vec<QuotePacket>,
}

impl Intake {
    pub fn new(schedule: Schedule, layout: TableLayout, now: Time) -> Self {
        let seen = vec![false; layout.accounts()];
        let trays =
            std::array::from_fn(|_| Tray { seen: seen.clone(), waiting: Vec::new(), waiting_quotes: Vec::new() });
        let (slot, (overtime, transits)) = (schedule.open_slot(now), Default::default());
        Self { schedule, layout, slot, forwarded: 0, trays, expected: seen, overtime, transits }
    }

    /// Takes a packet from the link that carries its trader.
    pub fn take(&mut self, packet: Packet) -> Result<(), Grievance> {
        self.admit(packet.slot, packet.trader.0 as usize, is_packet(&packet.words))?.waiting.push(packet);
        Ok(())
    }

    /// Takes a packet from the link that carries its maker.
    pub fn take_quotes(&mut self, packet: QuotePacket) -> Result<(), Grievance> {
        if packet.words.len() != usize::from(self.layout.maker_rows) {
            return Err(Grievance::Words);
        }
        let sender = self.layout.traders as usize + usize::from(packet.maker.0);
        self.admit(packet.slot, sender, is_packet(&packet.words))?.waiting_quotes.push(packet);
        Ok(())
    }

    /// The tray for a sender's first packet of a slot, if that `has_rows` which a table can hold.
    fn admit(&mut self, slot: Slot, sender: usize, has_rows: bool) -> Result<&mut Tray, Grievance> {
        let ahead = slot.0.checked_sub(self.slot.0).ok_or(Grievance::Late(slot))?;
        let tray = self.trays.get_mut(ahead as usize).ok_or(Grievance::Early(slot))?;
        if !has_rows {
            return Err(Grievance::Words);
        }
        let seen = tray.seen.get_mut(sender).filter(|seen| !**seen);
        *seen.ok_or(Grievance::Repeated(slot))? = true;
        Ok(tray)
    }

    /// How many microseconds a packet that comes now is ahead of the last point from which it would be in the nodes' tables
    /// when they send those ahead.
    pub fn margin(&self, now: Time, sender: Account, slot: Slot) -> Option<i32> {
        (slot.0.abs_diff(self.slot.0) <= 1).then_some(())?;
        let (transit, points) = (self.transits.allowed(self.schedule.slot_length()), self.schedule.forward_times(slot));
        let aim = points.into_iter().rfind(|&point| point + transit <= self.schedule.table_time(slot));
        let margin = ClockStep::between(now, aim.unwrap_or(points[0])).0.try_into().ok()?;
        if slot == self.slot { self.overtime.excuse(sender, slot, margin) } else { Some(margin) }
    }

    /// Goes back to the present slot, if the clock was ahead.
    pub fn clock_set(&mut self, now: Time) {
        if self.slot > self.schedule.open_slot(now).next() {
            *self = Self::new(self.schedule, self.layout, now);
        }
    }

    pub fn wake_at(&self) -> Time {
        self.overtime.step_at.unwrap_or_else(|| self.schedule.forward_times(self.slot)[self.forwarded])
    }

    /// Passes on what is waiting, if a forwarding point has come.
    pub fn tick(&mut self, now: Time, guests: &Guests, out: &mut Out) {
        // After a pause, nodes would only throw away the packets of slots that have ended.
        let open = self.schedule.open_slot(now - self.schedule.longest_overtime());
        if self.slot < open {
            self.overtime.end();
            self.advance();
            if self.slot < open {
                self.advance();
                self.slot = open;
            }
        }
        while self.wake_at() <= now {
            if self.forwarded + 1 < usize::from(PacketBatch::OVERTIME) {
                self.forward(self.forwarded as u8, out);
                self.forwarded += 1;
            } else {
                self.end_or_wait(now, guests, out);
            }
        }
    }

    /// Takes the last point, or a step of overtime.
    fn end_or_wait(&mut self, now: Time, guests: &Guests, out: &mut Out) {
        let (is_overtime, (missing, expected)) = (self.overtime.step_at.is_some(), self.attendance(guests));
        let has_more = !(self.trays[0].waiting.is_empty() && self.trays[0].waiting_quotes.is_empty());
        if !self.overtime.step(now, &self.schedule, self.slot, missing, expected) {
            self.forward(if is_overtime { PacketBatch::OVERTIME_ENDED } else { self.forwarded as u8 }, out);
            self.advance();
        } else if has_more || !is_overtime {
            self.forward(PacketBatch::OVERTIME, out);
        }
    }

    /// The accounts that are expected and have sent no packet, and how many are expected.
    fn attendance(&self, guests: &Guests) -> (Vec<Account>, usize) {
        let sender = |account| match account {
            Account::Trader(trader) => trader.0 as usize,
            Account::Maker(maker) => self.layout.traders as usize + usize::from(maker.0),
        };
        let mut accounts = Vec::from_iter(guests.accounts().filter(|&it| self.expected.get(sender(it)) == Some(&true)));
        let expected = accounts.len();
        accounts.retain(|&account| !self.trays[0].seen[sender(account)]);
        (accounts, expected)
    }

    fn forward(&mut self, point: u8, out: &mut Out) {
        let Tray { waiting, waiting_quotes, .. } = &mut self.trays[0];
        for node in NodeId::all() {
            let packets = waiting.iter().map(|packet| (packet.trader, packet.words, packet.tags[node.index()]));
            let quotes =
                waiting_quotes.iter().map(|packet| (packet.maker, packet.words.clone(), packet.tags[node.index()]));
            let batch = PacketBatch { slot: self.slot, point, packets: packets.collect(), quotes: quotes.collect() };
            out.push(Action::Send(vec![Peer::Node(node)], Message::Packets(batch)));
        }
        out.extend(Step::PacketsSent.of(self.slot, (!waiting.is_empty()).then_some(self.schedule)));
        waiting.clear();
        waiting_quotes.clear();
    }

    fn advance(&mut self) {
        std::mem::swap(&mut self.expected, &mut self.trays[0].seen);
        self.trays[0].seen.fill(false);
        self.trays[0].waiting.clear();
        self.trays[0].waiting_quotes.clear();
        self.trays.swap(0, 1);
        (self.slot, self.forwarded) = (self.slot.next(), 0);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qm_primitives::NODES;

    use super::*;

    #[test]
    fn packets_are_wanted_as_much_earlier_as_batches_take_but_two_nodes_get_only_a_tenth_of_a_slot() {
        let (schedule, slot) = (Schedule::new(Time(10_000_000), 1000), Slot(0));
        let aim_ms = |transits_ms: [u64; NODES]| {
            let mut intake = Intake::new(schedule, TableLayout::default(), schedule.send_time(slot));
            for (node, ms) in (0..2).flat_map(|_| NodeId::all().zip(transits_ms)) {
                intake.transits.note(node, Duration::from_millis(ms));
            }
            intake.margin(schedule.close(slot), Account::Trader(qm_market::TraderId(0)), slot).unwrap() / 1000
        };
        let transits = [[1; NODES], [60; NODES], [1, 1, 1, 1, 1, 900, 900], [1, 1, 1, 1, 200, 900, 900]];
        assert_eq!(transits.map(aim_ms), [-50, -105, -150, -250]);
    }
}
