//! What another life may have told a caller already.
//!
//! An earlier life may have reported anything that the records had at the start. So may a standby, of all that they had when this
//! life was last [away](super::absence) or had a rival. No slot shows what a daemon has said, so this is never narrowed.

use std::time::Duration;

use qm_market::Slot;

use super::Line;

/// How far the records went when another life last may have run.
#[derive(Default)]
pub(super) struct Company {
    entries: u64,
    slot: Slot,
    /// The uptime at which one was last known to.
    rival_at: Duration,
}

impl Company {
    pub fn at_the_start(entries: u64) -> Self {
        Self { entries, ..Self::default() }
    }
}

impl Line {
    /// Whether a standby may be running now, or may have in slots that are still to come from the relays.
    pub fn may_have_company(&self) -> bool {
        self.has_a_rival() || self.is_out_of_touch(self.first_unfrozen(self.clock).unwrap_or_default())
    }

    /// Call it before each report is taken in, and after.
    pub(super) fn note_company(&mut self) {
        if self.may_have_company() {
            (self.company.entries, self.company.slot) = (self.mark.entries, self.first_open(self.clock).next());
        }
        if self.has_a_rival() {
            self.company.rival_at = self.uptime;
        }
    }

    /// Whether another life may have told of the entry with this number.
    pub fn may_share_entry(&self, number: u64) -> bool {
        number <= self.company.entries || self.may_have_company()
    }

    /// The same, for what began or happened in this slot.
    pub fn may_share_slot(&self, slot: Slot) -> bool {
        self.precedes_this_life(slot) || slot < self.company.slot || self.may_have_company()
    }

    /// How long ago it started, or last gave up its orders to another daemon.
    pub fn time_alone(&self) -> Duration {
        if self.has_a_rival() { Duration::ZERO } else { self.uptime.saturating_sub(self.company.rival_at) }
    }
}
