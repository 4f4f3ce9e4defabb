//! Keeping bulk traffic off the network while a trader is waiting.
//!
//! Two connections stop a round from queueing behind a tape in this machine. They do not stop the two from sharing the
//! wire, where the tape would take half of the run's bandwidth.
//!
//! It is the sending worker that waits, and not the connection, or one job's long frame would hold up every other
//! job's short ones.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Shorter frames pass at any time, so that a background job's small rounds go on.
const HUSHED_BYTES: usize = 1 << 20;

/// The time until which long bulk frames wait.
#[derive(Default)]
pub(crate) struct Hush {
    until: Mutex<Option<Instant>>,
    changed: Condvar,
}

impl Hush {
    pub fn set(&self, length: Duration) {
        *self.until.lock() = Instant::now().checked_add(length);
        self.changed.notify_all();
    }

    /// Returns once a background worker may send a frame of this length.
    pub fn admit(&self, bytes: usize) {
        let mut until = self.until.lock();
        while bytes > HUSHED_BYTES
            && let Some(end) = until.filter(|&end| end > Instant::now())
        {
            self.changed.wait_until(&mut until, end);
        }
    }
}
