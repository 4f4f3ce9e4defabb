//! Packets on their way in: at most one for each account, passed on to every node at fixed points of the slot.
//!
//! Every point sends every node a batch, even an empty one. So a relay's traffic depends only on who is connected, and
//! on who is late enough for [overtime](crate::overtime). The last packet that its [roll](crate::roll_call) lacks brings the next
//! point forward.

use qm_market::{Account, Slot};
use qm_primitives::{ClockStep, NodeId, Time};
use qm_protocol::{
    Action, Grievance, Message, Packet, PacketBatch, Peer, QuotePacket, Schedule, Step, TableLayout, is_packet,
};

use crate::Out;
use crate::guests::Guests;
use crate::overtime::Overtime;
use crate::roll_call::RollCall;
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
    roll_call: Option<RollCall>,
    /// The next point is due at once.
    is_hurried: bool,
    pub transits: Transits,
}

struct Tray {
    /// By trader, and then by maker.
    seen: Vec<bool>,
    waiting: Vec<Packet>,
    waiting_quotes: Vec<QuotePacket>,
}

impl Intake {
    pub fn new(schedule: Schedule, layout: TableLayout, roll_call: Option<RollCall>, now: Time) -> Self {
        let seen = vec![false; layout.accounts()];
        let trays =
            std::array::from_fn(|_| Tray { seen: seen.clone(), waiting: Vec::new(), waiting_quotes: Vec::new() });
        let (slot, (overtime, transits)) = (schedule.open_slot(now), Default::default());
        let is_hurried = false;
        Self { schedule, layout, slot, forwarded: 0, trays, expected: seen, overtime, roll_call, is_hurried, transits }
    }

    /// Takes a packet from the link that carries its trader.
    pub fn take(&mut self, packet: Packet) -> Result<(), Grievance> {
        self.admit(packet.slot, Account::Trader(packet.trader), is_packet(&packet.words))?.waiting.push(packet);
        Ok(())
    }

    /// Takes a packet from the link that carries its maker.
    pub fn take_quotes(&mut self, packet: QuotePacket) -> Result<(), Grievance> {
        if packet.words.len() != usize::from(self.layout.maker_rows) {
            return Err(Grievance::Words);
        }
        self.admit(packet.slot, Account::Maker(packet.maker), is_packet(&packet.words))?.waiting_quotes.push(packet);
        Ok(())
    }

    /// The tray for a sender's first packet of a slot, if that `has_rows` which a table can hold.
    fn admit(&mut self, slot: Slot, sender: Account, has_rows: bool) -> Result<&mut Tray, Grievance> {
        let place = self.layout.place_of(sender).ok_or(Grievance::NotCarried(sender))?;
        self.roll_call.iter_mut().for_each(|call| call.hear(place));
        let ahead = slot.0.checked_sub(self.slot.0).ok_or(Grievance::Late(slot))?;
        let tray = self.trays.get_mut(ahead as usize).ok_or(Grievance::Early(slot))?;
        if !has_rows {
            return Err(Grievance::Words);
        }
        if std::mem::replace(&mut tray.seen[place], true) {
            return Err(Grievance::Repeated(slot));
        }
        self.is_hurried |= ahead == 0 && self.roll_call.as_mut().is_some_and(|call| call.tick_off(place));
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
            self.advance();
            *self = Self::new(self.schedule, self.layout, self.roll_call.take(), now);
        }
    }

    pub fn wake_at(&self) -> Time {
        // The last point ends the slot here, and somebody who is on no roll may be counting on it.
        let may_hurry = self.forwarded + 1 < usize::from(PacketBatch::OVERTIME) || self.overtime.step_at.is_some();
        let point = || self.schedule.forward_times(self.slot)[self.forwarded];
        if self.is_hurried && may_hurry { Time(0) } else { self.overtime.step_at.unwrap_or_else(point) }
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
            self.is_hurried = false;
            if let Some(call) = self.roll_call.as_mut().filter(|_| self.forwarded as u8 == PacketBatch::ROLL_CALL) {
                let roll = call.call(guests.accounts(), &self.trays[0].seen);
                out.push(Action::Send(NodeId::all().map(Peer::Node).collect(), Message::Roll(self.slot, roll)));
            }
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
        let is_in = |list: &[bool], account| self.layout.place_of(account).is_some_and(|place| list[place]);
        let mut accounts = Vec::from_iter(guests.accounts().filter(|&account| is_in(&self.expected, account)));
        let expected = accounts.len();
        accounts.retain(|&account| !is_in(&self.trays[0].seen, account));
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
        self.roll_call.iter_mut().for_each(RollCall::end);
        (self.slot, self.forwarded, self.is_hurried) = (self.slot.next(), 0, false);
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
            let mut intake = Intake::new(schedule, TableLayout::default(), None, schedule.send_time(slot));
            for (node, ms) in (0..2).flat_map(|_| NodeId::all().zip(transits_ms)) {
                intake.transits.note(node, Duration::from_millis(ms));
            }
            intake.margin(schedule.close(slot), Account::Trader(qm_market::TraderId(0)), slot).unwrap() / 1000
        };
        let transits = [[1; NODES], [60; NODES], [1, 1, 1, 1, 1, 900, 900], [1, 1, 1, 1, 200, 900, 900]];
        assert_eq!(transits.map(aim_ms), [-50, -105, -150, -250]);
    }

    #[test]
    fn the_last_packet_on_the_roll_goes_on_at_once_and_adds_no_batch() {
        let (terms, schedule, slot) = (qm_protocol::Terms::new(1000), Schedule::new(Time(10_000_000), 1000), Slot(0));
        let (mut guests, mut out, traders) = (Guests::new(&terms), Vec::new(), [0, 1].map(qm_market::TraderId));
        guests.connect(0, qm_primitives::SigningKey::from_seed(&[0; 32]).public());
        guests.grant(0, traders.map(Account::Trader).into(), &mut out);
        let layout = TableLayout { traders: 2, ..TableLayout::default() };
        let mut intake = Intake::new(schedule, layout, Some(RollCall::new(&terms, layout)), schedule.send_time(slot));
        let batches = |out: &Out| {
            let to_first = |action: &Action<_>| match action {
                Action::Send(to, Message::Packets(batch)) if to[0] == Peer::Node(NodeId::new(0)?) => {
                    Some(batch.packets.len())
                }
                _ => None,
            };
            Vec::from_iter(out.iter().filter_map(to_first))
        };
        let now = schedule.close(slot) - Duration::from_millis(120);
        intake.tick(now, &guests, &mut out);
        let sent = traders.map(|trader| {
            let tags = [qm_protocol::Tag([0; 16]); NODES];
            intake.take(Packet { slot, trader, words: [[0; 3]; _], tags }).unwrap();
            intake.tick(now, &guests, &mut out);
            batches(&out).len()
        });
        intake.tick(schedule.close(slot), &guests, &mut out);
        assert_eq!((sent, batches(&out)), ([5, 6], vec![0, 0, 0, 0, 0, 2, 0, 0, 0]));
    }
}
