//! How long a relay's bytes wait on their way, by how late its [marks](Mark) come.
//!
//! A relay can make its own link look as it likes, and no other. So what is read from a relay's marks is only ever held
//! against that relay.
//!
//! A relay also chooses its marks, and sees what the client makes of them. That must not let it time the client's thread
//! between two messages, so the client [reads its clock coarsely](coarse).

use std::time::Duration;

use qm_primitives::{ClockStep, Time};
use qm_protocol::{Mark, Terms};

use crate::reckoning::next_multiple;

/// A mark is late by more than this, or an eighth of a slot if that is longer. TCP takes 200 ms to mend a lost tail.
const LATE: Duration = Duration::from_millis(150);
const GRID: Duration = Duration::from_millis(25);
/// How far two clocks may drift apart between two marks.
const DRIFT: Duration = Duration::from_millis(1);
/// Only so many marks are named in a position or set the origin. With more, a relay could find just where in its stream a
/// freeze fell, or a step of the grid.
const HEEDED_PER_SLOT: u32 = 4;
/// A relay that is set aside twice over one backlog rests for this many times its delay, so copies take a small share of the path.
const REST_FACTOR: u32 = 4;
const LONGEST_REST_SLOTS: u32 = 64;
/// A rest ends early if no slot comes for so long.
const RESTING_PATIENCE_SLOTS: u32 = 2;

/// The latest step of a fixed grid. Whatever a relay's message dates is dated so.
pub(crate) fn coarse(now: Time) -> Time {
    next_multiple(now, GRID) - GRID
}

/// The longest delay that is not late, with slots of this length.
pub(crate) fn tolerance(slot: Duration) -> Duration {
    LATE.max(slot / 8)
}

/// What one link's marks have shown.
#[derive(Default)]
pub(crate) struct Marks {
    /// What positions name.
    pub read: Mark,
    /// The longest delay since the last freeze.
    pub worst: Duration,
    /// It has been set aside for ending a slot after another relay, and no mark has yet shown that its link was the cause.
    pub is_only_slower: bool,
    /// How often it has been set aside since the client last had all that was offered.
    pub strikes: u32,
    /// How much later than the quickest the latest came.
    delay: Duration,
    rest_until: Time,
    heeded: u32,
    /// When a mark of zero would have come, had it been as quick as the quickest.
    origin: Option<Time>,
}

impl Marks {
    /// Says whether it is late.
    pub fn take(&mut self, now: Time, mark: Mark, slot: Duration) -> bool {
        let implied = coarse(now) - Duration::from_micros(mark.0);
        if self.heeded < HEEDED_PER_SLOT {
            self.origin = Some(self.origin.map_or(implied, |origin| implied.min(origin + DRIFT)));
            (self.read, self.heeded) = (mark, self.heeded + 1);
        }
        self.delay = implied.since(self.origin.unwrap_or(implied));
        self.worst = self.worst.max(self.delay);
        let is_late = self.delay > tolerance(slot);
        self.is_only_slower &= !is_late;
        is_late
    }

    /// Follows each mark of a relay that stands by.
    pub fn review_rest(&mut self, now: Time, is_level: bool, terms: &Terms) {
        let slot = terms.span(1);
        if self.delay <= tolerance(slot) && is_level {
            (self.strikes, self.rest_until) = (0, Time(0));
        } else if self.delay > tolerance(slot) && self.strikes > 1 {
            let rest = self.delay.saturating_mul(REST_FACTOR).min(terms.allowance(LONGEST_REST_SLOTS));
            self.rest_until = (coarse(now) + rest).max(self.rest_until);
        }
    }

    /// For how long no slot must have come before this relay is called on, unless it is prompt.
    pub fn patience(&self, now: Time, terms: &Terms) -> Option<Duration> {
        let rest = (now < self.rest_until).then_some(terms.allowance(RESTING_PATIENCE_SLOTS));
        Some(self.delay).filter(|&delay| delay > tolerance(terms.span(1))).max(rest)
    }

    /// Takes the link to be so late, until a mark says.
    pub fn note_outrun(&mut self, by: Duration) {
        (self.delay, self.is_only_slower) = (self.delay.max(by), true);
    }

    pub fn begin_turn(&mut self) {
        (self.worst, self.heeded) = (Duration::ZERO, 0);
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.origin.iter_mut().chain([&mut self.rest_until]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_choice_of_marks_shows_how_long_the_thread_took_between_two() {
        let (start, slot, first) = (Time(1 << 50), Duration::from_secs(1), 10_000_000);
        let judge = |gap_us: u64, second: u64| {
            let (mut marks, at) = (Marks::default(), coarse(start) + Duration::from_millis(3));
            marks.take(at, Mark(first), slot);
            let is_late = marks.take(at + Duration::from_micros(gap_us), Mark(second), slot);
            (is_late, marks.worst, marks.patience(at, &Terms::new(1000)))
        };
        let seconds = (first - 153_000..first - 147_000).step_by(7);
        assert!(seconds.clone().all(|second| judge(20, second) == judge(2000, second)));
        assert!(
            seconds.clone().any(|second| judge(20, second).0) && !seconds.clone().all(|second| judge(20, second).0)
        );
    }
}
