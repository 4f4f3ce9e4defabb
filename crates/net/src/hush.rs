//! Keeping bulk traffic off the network while a trader is waiting.
//!
//! Two connections stop a round from queueing behind a tape in this machine. They do not stop the two from sharing the
//! wire, where the tape would take half of the run's bandwidth.
//!
//! It is the sending worker that waits, and not the connection, or one job's long frame would hold up every other
//! job's short ones.

use parking_lot::{Condvar, Mutex};
use qm_primitives::Time;

/// Shorter frames pass at any time, so that a background job's small rounds go on.
const HUSHED_BYTES: usize = 1 << 20;

/// The time until which long bulk frames wait.
#[derive(Default)]
pub(crate) struct Hush {
    until: Mutex<Time>,
    changed: Condvar,
}

impl Hush {
    pub fn set(&self, until: Time) {
        *self.until.lock() = until;
        self.changed.notify_all();
    }

    /// Returns once a background worker may send a frame of this length.
    pub fn admit(&self, bytes: usize) {
        let mut until = self.until.lock();
        while bytes > HUSHED_BYTES && *until > Time::now() {
            let left = until.since(Time::now());
            self.changed.wait_for(&mut until, left);
        }
    }
}
