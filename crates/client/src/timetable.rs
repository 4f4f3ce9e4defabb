//! The moments at which a client acts, each fixed by its own clock.

use std::time::Duration;

use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::Schedule;

/// A packet is frozen this fraction of a slot before it is sent: far longer than anything that an order makes the
/// client's thread do.
const FREEZE_DIVISOR: u32 = 50;

/// A lead that adapts is a whole number of these parts of a slot, so that it seldom changes.
const STEPS: u32 = 200;

/// A venue's schedule, and one client's choice of when to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timetable {
    /// When slots close.
    pub schedule: Schedule,
    /// How long before each close the client sends.
    pub lead: Duration,
}

impl Timetable {
    /// `lead` is [`Config::send_lead`](crate::Config::send_lead). Without one a client starts at half a slot.
    pub fn new(schedule: Schedule, lead: Option<Duration>) -> Self {
        Self { schedule, lead: lead.unwrap_or(schedule.slot_length() / 2) }
    }

    /// The fixed leads that work with slots of this length. They must do for a busy relay, and a slot is drafted only
    /// after the one before has gone.
    pub fn leads(slot: Duration) -> std::ops::RangeInclusive<Duration> {
        slot * 3 / 16..=slot * 3 / 4
    }

    /// What a lead that adapts is a multiple of.
    pub fn lead_step(&self) -> Duration {
        self.schedule.slot_length() / STEPS
    }

    /// When the slot's cover and pads are made.
    pub fn draft_time(&self, slot: Slot) -> Time {
        self.send_time(slot) - self.schedule.slot_length() * 3 / 4
    }

    /// From this moment nothing changes the slot's packets.
    pub fn freeze_time(&self, slot: Slot) -> Time {
        self.send_time(slot) - self.schedule.slot_length() / FREEZE_DIVISOR
    }

    /// When they leave.
    pub fn send_time(&self, slot: Slot) -> Time {
        self.schedule.close(slot) - self.lead
    }

    /// The first slot whose packets can still be changed at `now`.
    pub fn first_unfrozen(&self, now: Time) -> Slot {
        let open = self.schedule.open_slot(now);
        if now < self.freeze_time(open) { open } else { open.next() }
    }
}
