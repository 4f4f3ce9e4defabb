//! Whether one server's blocks are the latest, if that server is honest.

use std::time::Duration;

use qm_primitives::Time;

/// For how long the ledger must keep pace, if its blocks are new by this machine's clock, and if they are not.
const BRIEF_PACE: Duration = Duration::from_millis(100);
const LONG_PACE: Duration = Duration::from_secs(5);
/// It must also have had to wait so often, and for so long, as a hold-up among old blocks makes them keep pace too.
const WAITS: u32 = 2;
const LEAST_WAIT: Duration = Duration::from_millis(10);

/// Tells when a reader has caught up, without trusting this machine's clock.
///
/// Old blocks come far faster than they were made. At the tip, the ledger's time keeps pace with the time that passes.
#[derive(Default)]
pub struct Pace {
    /// A block's time, and when it was read. Every block since has kept pace with that one.
    since: Option<(Time, Duration)>,
    /// How many of those it has had to wait for.
    waits: u32,
    /// The time of the block before, and when that was read.
    last: Time,
    last_read_at: Duration,
}

impl Pace {
    /// Takes a block's time, read after `elapsed` by a reader that began at `began` by its own clock.
    pub fn has_caught_up(&mut self, time: Time, elapsed: Duration, began: Time) -> bool {
        // A clock that agrees is a second witness. If the blocks are older than it says, it is probably right.
        let (slack, wait) = if time >= began { (BRIEF_PACE / 2, BRIEF_PACE) } else { (LONG_PACE / 5, LONG_PACE) };
        let (first, read_at) = *self.since.get_or_insert((time, elapsed));
        let (made_in, read_in) = (time.since(first), elapsed - read_at);
        self.waits +=
            u32::from(read_in.min(elapsed - std::mem::replace(&mut self.last_read_at, elapsed)) >= LEAST_WAIT);
        // Blocks that are dated ahead may be old ones, from before a set-back. The last of those all have one time.
        let (is_ahead, last) = (time > began + elapsed + LONG_PACE, std::mem::replace(&mut self.last, time));
        if is_ahead && time == last {
            return read_in >= LONG_PACE && self.waits >= WAITS;
        }
        let has_paused = (time < began || is_ahead) && read_in > made_in + slack;
        if made_in > read_in + slack || has_paused || time < last {
            (self.since, self.waits) = (Some((time, elapsed)), 0);
            return false;
        }
        read_in >= wait && self.waits >= WAITS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Blocks are 50 ms apart, and the first 600 are old. Gives the block at which a reader stops.
    fn stops_at(clock_error_ms: i64) -> u64 {
        let (now_ms, mut pace) = (1_000_000_000, Pace::default());
        let began = Time(1000 * (now_ms + clock_error_ms) as u64);
        let has_caught_up = |&height: &i64| {
            let made_ms = 50 * (height - 600);
            let elapsed = Duration::from_millis(made_ms.max(height / 10) as u64);
            pace.has_caught_up(Time(1000 * (now_ms + made_ms) as u64), elapsed, began)
        };
        (1..100_000).find(has_caught_up).unwrap() as u64
    }

    #[test]
    fn a_reader_stops_at_the_tip_whatever_its_clock_says() {
        for clock_error_ms in [-3_600_000, -5000, 0] {
            assert!((600..605).contains(&stops_at(clock_error_ms)), "{}", stops_at(clock_error_ms));
        }
        assert!((600..720).contains(&stops_at(3_600_000)));
    }

    /// A hundred blocks are an hour ahead, 200 stand still there, and the next 300 are old too.
    #[test]
    fn a_reader_does_not_stop_before_a_set_back() {
        let (now_ms, mut pace) = (1_000_000_000, Pace::default());
        let has_caught_up = |&height: &i64| {
            let made_ms = 50 * (height - 600);
            let dated_ms = if height < 300 { 3_600_000 + 50 * height.min(100) } else { made_ms };
            let elapsed = Duration::from_millis((made_ms.max(0) + 2 * height.min(600)) as u64);
            pace.has_caught_up(Time(1000 * (now_ms + dated_ms) as u64), elapsed, Time(1000 * now_ms as u64))
        };
        let height = (1..100_000).find(has_caught_up).unwrap();
        assert!((600..605).contains(&height), "{height}");
    }

    /// The blocks are from before a set-back, and come as fast as they are read.
    #[test]
    fn a_reader_does_not_stop_because_it_was_held_up_once() {
        for (ahead_ms, held_at, held_ms) in [(3_600_000, 51, 100), (3_600_000, 150, 6000), (1000, 50, 2000)] {
            let (now_ms, mut pace) = (1_000_000_000, Pace::default());
            let has_caught_up = |&height: &u64| {
                let elapsed = Duration::from_millis(height / 10 + if height >= held_at { held_ms } else { 0 });
                pace.has_caught_up(
                    Time(1000 * (now_ms + ahead_ms + 50 * height.min(100))),
                    elapsed,
                    Time(1000 * now_ms),
                )
            };
            assert_eq!((1..300).find(has_caught_up), None, "held up for {held_ms} ms");
        }
    }
}
