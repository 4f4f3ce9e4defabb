//! The fixed points of a slot before its close, and what a packet's way through them is reckoned to take.
//!
//! Nodes tell each relay how long its batches took, and the relay tells each client how much its packets had to spare. So a
//! client's **lead** suits its distance, its clock and the relays' load. Cover is timed as an order is.

use std::time::Duration;

use qm_market::Slot;
use qm_primitives::Time;

use crate::{PacketBatch, Schedule};

/// In thousandths of a slot before the close.
const FORWARDING_POINTS: [u32; 9] = [375, 250, 190, 150, 125, 105, 85, 65, 50];
/// With each lower delay, a [`Peak`] falls by this part of the difference. It halves in 22 slots.
const FADING: u32 = 32;

impl Schedule {
    /// When a trader or a maker sends, by its own clock, until it has learnt its lead.
    pub fn send_time(&self, slot: Slot) -> Time {
        self.before_close(slot, 500)
    }

    /// When relays pass on what they have. A packet that misses the last has missed the slot.
    pub fn forward_times(&self, slot: Slot) -> [Time; FORWARDING_POINTS.len()] {
        FORWARDING_POINTS.map(|point| self.before_close(slot, point))
    }

    /// The last of those.
    pub fn last_forward_time(&self, slot: Slot) -> Time {
        self.forward_times(slot)[FORWARDING_POINTS.len() - 1]
    }

    /// When nodes send their tables ahead, at the latest. A later packet still counts, but the table must then be sent again.
    pub fn table_time(&self, slot: Slot) -> Time {
        self.before_close(slot, 30)
    }

    /// When the previous slot is usually over and few packets have come, so that work which can wait delays nobody.
    pub fn quiet_time(&self, slot: Slot) -> Time {
        self.before_close(slot, 250)
    }

    fn before_close(&self, slot: Slot, thousandths: u32) -> Time {
        self.close(slot) - self.slot_length() * thousandths / 1000
    }
}

impl PacketBatch {
    /// Whether its relay has no more for that slot.
    pub fn is_last(&self) -> bool {
        usize::from(self.point) == FORWARDING_POINTS.len() - 1
    }
}

/// The longest that something has lately taken. It rises at once, and falls slowly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Peak(pub Duration);

impl Peak {
    /// Takes one slot's delay.
    pub fn note(&mut self, delay: Duration) {
        self.0 = delay.max(self.0 - self.0.saturating_sub(delay) / FADING);
    }
}
