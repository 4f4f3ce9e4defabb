//! Noticing a disk that hangs, or cannot keep up.
//!
//! Each read or write has a thread, and holds its goods until it ends. While one is overdue the disk is **stuck**. The node
//! then stays out of crews, which would wait for its vote in vain, and takes in nothing that it would have to write.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_primitives::{ClockStep, Time};
use qm_protocol::{Urgency, WorkerId};

/// How long what traders wait for may take. Machines that share a disk must not all leave for one slow write.
const URGENT_SLOTS: u32 = 3;
/// The same for all else, which also waits for a core when those are busy.
const BACKGROUND_SLOTS: u32 = 10;
/// Shorter slots count as this long, as no disk is faster for them.
const SHORTEST_SLOT: Duration = Duration::from_secs(1);

/// When each read or write that is under way becomes overdue.
#[derive(Default)]
pub(crate) struct DiskWork(BTreeMap<WorkerId, Time>);

impl DiskWork {
    pub fn begin(&mut self, worker: WorkerId, now: Time, slot: Duration, urgency: Urgency) {
        let slots = if urgency == Urgency::Now { URGENT_SLOTS } else { BACKGROUND_SLOTS };
        self.0.insert(worker, now + slot.max(SHORTEST_SLOT) * slots);
    }

    pub fn end(&mut self, worker: WorkerId) {
        self.0.remove(&worker);
    }

    pub fn is_stuck(&self, now: Time) -> bool {
        self.0.values().any(|&due| due <= now)
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.0.values_mut());
    }
}
