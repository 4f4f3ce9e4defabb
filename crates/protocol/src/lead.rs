//! The fixed points of a slot before its close, and what a packet's way through them is reckoned to take.
//!
//! Nodes tell each relay how long its batches took, and the relay tells each client how much its packets had to spare. So a
//! client's **lead** suits its distance, its clock and the relays' load. Cover is timed as an order is.
//!
//! A lead has little slack. A relay that still lacks packets at its last point goes into **overtime**, and the nodes wait for it. So a
//! delay is paid for in the slot that has it, and not in all. Nor is the slack paid for where nobody needs it: nodes sign as soon as
//! they have a packet of everybody on the relays' [rolls](crate::Roll).

use std::time::Duration;

use qm_market::Slot;
use qm_primitives::Time;

use crate::{PacketBatch, Schedule};

/// A span, in thousandths of a slot, and in the milliseconds that it has at least. Hops are no shorter for short slots.
#[derive(Clone, Copy)]
struct Cushion(u32, u32);

/// In shorter slots than this the milliseconds shrink too.
const SHORT_SLOT_MS: u32 = 300;
/// Before the close.
const FORWARDING_POINTS: [Cushion; 9] = [
    Cushion(375, 150),
    Cushion(250, 130),
    Cushion(190, 115),
    Cushion(150, 100),
    Cushion(125, 90),
    Cushion(105, 80),
    Cushion(85, 70),
    Cushion(65, 60),
    Cushion(50, 50),
];
const MOMENT: Cushion = Cushion(30, 30);
const LONGEST_OVERTIME: Duration = Duration::from_millis(250);
/// With any lead, it outlasts TCP's wait before it sends a lost packet again. And it leaves every relay's last batch the time to
/// reach every node, as nodes that sign different tables cannot start early.
const RELAYS_OVERTIME: Duration = Duration::from_millis(170);

impl Schedule {
    /// When a trader or a maker sends, by its own clock, until it has learnt its lead.
    pub fn send_time(&self, slot: Slot) -> Time {
        self.close(slot) - self.slot_length() / 2
    }

    /// When relays pass on what they have.
    pub fn forward_times(&self, slot: Slot) -> [Time; FORWARDING_POINTS.len()] {
        FORWARDING_POINTS.map(|point| self.close(slot) - self.cushion(point))
    }

    /// The last of those.
    pub fn last_forward_time(&self, slot: Slot) -> Time {
        self.forward_times(slot)[FORWARDING_POINTS.len() - 1]
    }

    /// No node signs for a slot before then, even if it has everybody's packet.
    pub fn earliest_receipt(&self, slot: Slot) -> Time {
        self.close(slot) - 2 * self.cushion(FORWARDING_POINTS[FORWARDING_POINTS.len() - 1])
    }

    /// When nodes send their tables ahead, at the latest. A later packet still counts, but the table must then be sent again.
    pub fn table_time(&self, slot: Slot) -> Time {
        self.close(slot) - self.moment()
    }

    /// How long a packet is waited for that is late by itself.
    pub fn moment(&self) -> Duration {
        self.cushion(MOMENT)
    }

    /// From then no relay passes on a packet for the slot.
    pub fn last_overtime(&self, slot: Slot) -> Time {
        let longest = self.longest_overtime();
        self.close(slot) + RELAYS_OVERTIME.min(longest - self.moment().min(longest / 2))
    }

    /// From then no node waits for one.
    pub fn overtime_end(&self, slot: Slot) -> Time {
        self.close(slot) + self.longest_overtime()
    }

    /// How far past a close overtime can go.
    pub fn longest_overtime(&self) -> Duration {
        LONGEST_OVERTIME.min(self.slot_length() / 2)
    }

    /// When the previous slot is usually over and few packets have come, so that work which can wait delays nobody.
    pub fn quiet_time(&self, slot: Slot) -> Time {
        self.close(slot) - self.slot_length() / 4
    }

    fn cushion(&self, Cushion(thousandths, least_ms): Cushion) -> Duration {
        let least = Duration::from_millis(least_ms.into()) * self.slot_ms.min(SHORT_SLOT_MS) / SHORT_SLOT_MS;
        least.max(self.slot_length() * thousandths / 1000)
    }
}

impl PacketBatch {
    /// The `point` at which a relay sends its roll, just ahead of the [earliest receipts](Schedule::earliest_receipt).
    pub const ROLL_CALL: u8 = 2;
    /// The `point` of a batch from a relay that asks for more time, or still takes it.
    pub const OVERTIME: u8 = FORWARDING_POINTS.len() as u8;
    /// That of the batch with which it ends its overtime.
    pub const OVERTIME_ENDED: u8 = Self::OVERTIME + 1;

    /// Whether its relay has no more for that slot.
    pub fn is_last(&self) -> bool {
        [Self::OVERTIME - 1, Self::OVERTIME_ENDED].contains(&self.point)
    }

    /// Whether its relay had more to wait for at its last point.
    pub fn is_in_overtime(&self) -> bool {
        self.point >= Self::OVERTIME
    }
}
