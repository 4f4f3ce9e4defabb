use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};

/// An instant, in microseconds since the Unix epoch: real for a process, virtual in the simulator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Time(pub u64);

impl Time {
    /// Reads the machine's clock. Only shells call this: a core is told the time.
    pub fn now() -> Self {
        Self(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    /// How long after `earlier` this is, or zero if it is before.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// How far a clock has been set, in microseconds: forward if this is positive, and back if it is negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockStep(pub i64);

impl ClockStep {
    /// The step that makes a clock which reads `old` read `new`.
    pub fn between(old: Time, new: Time) -> Self {
        Self(new.0.wrapping_sub(old.0).cast_signed())
    }

    /// Moves moments that were taken from the clock before the step, so that each is as far from the present as it was.
    pub fn shift<'a>(self, moments: impl IntoIterator<Item = &'a mut Time>) {
        moments.into_iter().for_each(|moment| moment.0 = moment.0.saturating_add_signed(self.0));
    }
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }
}

impl Sub<Duration> for Time {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(micros(span)))
    }
}
