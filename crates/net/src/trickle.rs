//! Spreads a server's background bytes, so that a run's do not queue behind them beyond this machine.
//!
//! A making sends tens of megabytes at once on six connections, and TCP lets each fill the slowest queue on the way. The urgent
//! lane goes first only in this machine's own. So background jobs' long frames leave in short pieces, at a fixed multiple of what
//! the server has lately sent, and urgent bytes put them off. That needs no figure for the wire: under a backlog the rate doubles
//! every two seconds, until the wire is the limit. `journal/the-run-on-the-wire.md` has the measurements.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::frame::RECORD_BYTES;

/// What leaves at one go.
pub(crate) const PIECE_BYTES: usize = 7 * RECORD_BYTES;
/// The rate is so many times the recent mean, and at least so many bytes a second.
const HEADROOM: f64 = 1.7;
const LEAST_RATE: f64 = 100e6;
/// The seconds over which that mean is taken.
const MEMORY: f64 = 2.0;
/// An urgent byte counts for so much. Bulk bytes must go on beside them, or long runs would starve the stock.
const URGENT_WEIGHT: f64 = 0.6;
/// Timers are this coarse, and what they oversleep is made up.
const SLACK: Duration = Duration::from_millis(2);

pub(crate) struct Trickle {
    state: Mutex<State>,
    /// Links take turns in order.
    turn: tokio::sync::Mutex<()>,
}

struct State {
    /// When the next piece may leave.
    free: Instant,
    /// In bytes a second, as of `at`.
    mean: f64,
    at: Instant,
}

impl Trickle {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { state: Mutex::new(State { free: now, mean: 0.0, at: now }), turn: Default::default() }
    }

    /// Urgent bytes never wait.
    pub fn note_urgent(&self, bytes: usize) {
        self.charge(URGENT_WEIGHT * bytes as f64);
    }

    /// Waits until a piece may leave.
    pub async fn wait(&self, bytes: usize) {
        let _turn = self.turn.lock().await;
        let next = || Some(self.state.lock().free).filter(|&free| free > Instant::now());
        while let Some(free) = next() {
            sleep_until(free).await;
        }
        self.charge(bytes as f64);
    }

    fn charge(&self, bytes: f64) {
        let (State { free, mean, at }, now) = (&mut *self.state.lock(), Instant::now());
        *mean = *mean * (-(now - std::mem::replace(at, now)).as_secs_f64() / MEMORY).exp() + bytes / MEMORY;
        let lasts = Duration::from_secs_f64(bytes / (HEADROOM * *mean).max(LEAST_RATE));
        *free = (*free).max(now.checked_sub(SLACK).unwrap_or(now)) + lasts;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1_000_000;

    async fn ms_for(trickle: &Trickle, bytes: usize) -> u128 {
        let began = Instant::now();
        for _ in 0..bytes / PIECE_BYTES {
            trickle.wait(PIECE_BYTES).await;
        }
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn steady_bursts_are_spread_over_half_their_period_whatever_their_size() {
        for bytes in [50 * MB, 500 * MB] {
            let (trickle, mut beat, mut ms) = (Trickle::new(), tokio::time::interval(Duration::from_millis(500)), 0);
            for _ in 0..80 {
                beat.tick().await;
                ms = ms_for(&trickle, bytes).await;
            }
            assert!((250..330).contains(&ms), "{bytes} bytes took {ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn urgent_bytes_put_a_piece_off_and_a_backlog_speeds_up() {
        let trickle = Trickle::new();
        trickle.note_urgent(2 * MB);
        assert!((11..15).contains(&ms_for(&trickle, PIECE_BYTES).await));
        assert!(ms_for(&trickle, 1000 * MB).await < 7000);
        assert!(ms_for(&trickle, 1000 * MB).await < 2500);
    }
}
