//! Packets on their way in: at most one for each trader, passed on to every node at fixed points of the slot.
//!
//! Every point sends every node a batch, even an empty one. So a relay's traffic depends only on who is connected.

use qm_market::Slot;
use qm_primitives::{MODULUS, NodeId, Time};
use qm_protocol::{Action, Grievance, Message, Packet, PacketBatch, Peer, Schedule};

use crate::Out;

/// The packets of the slot that is being forwarded, and of the one after, for traders whose clocks are fast.
pub(crate) struct Intake {
    schedule: Schedule,
    slot: Slot,
    /// How many of the slot's forwarding points have passed.
    forwarded: usize,
    trays: [Tray; 2],
}

struct Tray {
    seen: Vec<bool>,
    waiting: Vec<Packet>,
}

impl Intake {
    pub fn new(schedule: Schedule, traders: usize, now: Time) -> Self {
        let trays = std::array::from_fn(|_| Tray { seen: vec![false; traders], waiting: Vec::new() });
        Self { schedule, slot: schedule.open_slot(now), forwarded: 0, trays }
    }

    /// Takes a packet from the link that carries its trader.
    pub fn take(&mut self, packet: Packet) -> Result<(), Grievance> {
        let ahead = packet.slot.0.checked_sub(self.slot.0).ok_or(Grievance::Late(packet.slot))?;
        let tray = self.trays.get_mut(ahead as usize).ok_or(Grievance::Early(packet.slot))?;
        if packet.words.iter().any(|&word| word >= MODULUS) {
            return Err(Grievance::Words);
        }
        let seen = tray.seen.get_mut(packet.trader.0 as usize).filter(|seen| !**seen);
        *seen.ok_or(Grievance::Repeated(packet.slot))? = true;
        tray.waiting.push(packet);
        Ok(())
    }

    pub fn wake_at(&self) -> Time {
        self.schedule.forward_times(self.slot)[self.forwarded]
    }

    /// Passes on what is waiting, if a forwarding point has come.
    pub fn tick(&mut self, now: Time, out: &mut Out) {
        // After a pause, nodes would only throw away the packets of slots that have closed.
        let open = self.schedule.open_slot(now);
        if self.slot < open {
            self.advance();
            if self.slot < open {
                self.advance();
                self.slot = open;
            }
        }
        while self.wake_at() <= now {
            self.forward(out);
            self.forwarded += 1;
            if self.forwarded == self.schedule.forward_times(self.slot).len() {
                self.advance();
            }
        }
    }

    fn forward(&mut self, out: &mut Out) {
        let waiting = &mut self.trays[0].waiting;
        for node in NodeId::all() {
            let packets = waiting.iter().map(|packet| (packet.trader, packet.words, packet.tags[node.index()]));
            let batch = PacketBatch { slot: self.slot, packets: packets.collect() };
            out.push(Action::Send(vec![Peer::Node(node)], Message::Packets(batch)));
        }
        waiting.clear();
    }

    fn advance(&mut self) {
        self.trays[0].seen.fill(false);
        self.trays[0].waiting.clear();
        self.trays.swap(0, 1);
        (self.slot, self.forwarded) = (self.slot.next(), 0);
    }
}
