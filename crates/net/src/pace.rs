//! How fast a server writes to its guests.
//!
//! TCP paces each connection, and nothing paces thousands that each send one packet at the same moment. A relay's threads
//! can write those faster than its wire takes them, and what its device's queue then drops is sent again only after 200 ms.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// One full packet at 1 Gbit/s. A longer write is one entry in the queue too, or else is paced by TCP.
const WRITE_US: u64 = 12;
/// So many go at once. It is the length of a device's queue, unless that has been changed.
const BURST_WRITES: u64 = 1000;

pub(crate) struct Pace {
    began: Instant,
    /// When the wire will have taken all that has had its turn, in microseconds.
    clear_at: AtomicU64,
}

impl Pace {
    pub fn new() -> Self {
        Self { began: Instant::now(), clear_at: AtomicU64::new(0) }
    }

    /// Waits until one more write fits. A link holds one turn at a time, so none can put off another by more than that.
    pub async fn turn(&self) {
        let now = self.began.elapsed().as_micros() as u64;
        self.clear_at.fetch_max(now, Relaxed);
        let due = self.clear_at.fetch_add(WRITE_US, Relaxed).saturating_sub(BURST_WRITES * WRITE_US);
        if due > now {
            sleep_until(self.began + Duration::from_micros(due)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_fills_the_queue_at_once_and_then_keeps_to_the_wire_however_long_that_was_idle() {
        let pace = std::sync::Arc::new(Pace::new());
        for _ in 0..2 {
            let began = Instant::now();
            let write = |pace: std::sync::Arc<Pace>| async move {
                pace.turn().await;
                began.elapsed().as_millis()
            };
            let waits = tokio::task::JoinSet::from_iter((0..2500).map(|_| write(pace.clone()))).join_all().await;
            let by = |ms| waits.iter().filter(|&&wait| wait <= ms).count();
            assert_eq!([by(0), by(6), by(18)], [1001, 1501, 2500]);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}
