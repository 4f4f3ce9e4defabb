//! A core's time: the monotonic clock, counted from a reading of the machine's wall clock.
//!
//! So it never jumps unannounced. When the wall clock is set, a main core is told by how much, and is given the new time
//! from then on. A worker only measures spans, and is never told.

use std::time::{Duration, Instant};

use qm_primitives::{ClockStep, Time};

/// The two clocks are read within this of each other, and a step that is under twice as long is not followed.
const PRECISION: Duration = Duration::from_micros(500);

/// One moment, by both clocks.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    instant: Instant,
    time: Time,
}

impl Clock {
    pub fn read() -> Self {
        loop {
            // A thread that is held up between the two readings would take that for a step.
            let (instant, time) = (Instant::now(), Time::now());
            if instant.elapsed() <= PRECISION {
                return Self { instant, time };
            }
        }
    }

    pub fn now(&self) -> Time {
        self.time + self.instant.elapsed()
    }

    /// Goes on from a later reading if the wall clock has been set meanwhile, and says by how much.
    pub fn follow(&mut self, reading: Self) -> Option<ClockStep> {
        let step = ClockStep::between(self.time + (reading.instant - self.instant), reading.time);
        if Duration::from_micros(step.0.unsigned_abs()) < 2 * PRECISION {
            return None;
        }
        *self = reading;
        Some(step)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cores_time_comes_back_with_a_clock_that_was_ahead() {
        const HOUR_US: i64 = 3_600_000_000;
        let start = Clock::read();
        let reading = |seconds, error_us| {
            let passed = Duration::from_secs(seconds);
            Clock { instant: start.instant + passed, time: Time((start.time + passed).0.strict_add_signed(error_us)) }
        };
        let mut clock = start;
        let readings = [reading(1, 400), reading(2, HOUR_US), reading(3, HOUR_US), reading(4, 0), reading(5, 0)];
        let steps = readings.map(|reading| clock.follow(reading).map(|step| step.0));
        assert_eq!(steps, [None, Some(HOUR_US), None, Some(-HOUR_US), None]);
        assert_eq!(clock.time, reading(4, 0).time);
    }
}
