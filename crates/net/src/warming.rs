//! Opens a new connection's windows before a slot needs them.
//!
//! TCP starts with ten packets, and doubles that in each round trip. So the first table on a link would take five round trips,
//! and a seal would wait for it. Instead the two ends send each other **padding** in turn, twice as much each time. No
//! piece is longer than the window that the one before has opened, so on any path a message behind it waits little.
//! `journal/sockets.md` has the measurements.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Under a new connection's window.
const FIRST_BYTES: usize = 8 << 10;
/// A kernel's buffers grow to only a few times this.
const MOST_BYTES: usize = 1 << 20;

/// One end's turns. However much padding a peer sends, it gets under twice the last piece in all.
pub(crate) struct Warming {
    next: AtomicUsize,
    most: usize,
}

impl Warming {
    /// For a connection that will carry bursts of this length.
    pub fn new(burst_bytes: usize) -> Self {
        Self { next: FIRST_BYTES.into(), most: burst_bytes.min(MOST_BYTES) }
    }

    /// The length of the next piece, unless the last has gone.
    pub fn take_turn(&self) -> Option<usize> {
        self.next.fetch_update(Relaxed, Relaxed, |next| (next <= self.most).then_some(2 * next)).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_double_up_to_the_burst_and_a_small_venue_has_none() {
        let pieces_kb = |burst_bytes| {
            let warming = Warming::new(burst_bytes);
            Vec::from_iter((0..100).filter_map(|_| Some(warming.take_turn()? >> 10)))
        };
        assert_eq!([5000, 70_000].map(pieces_kb), [vec![], vec![8, 16, 32, 64]]);
        assert_eq!(pieces_kb(usize::MAX).last(), Some(&1024));
    }
}
