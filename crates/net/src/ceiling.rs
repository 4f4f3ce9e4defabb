//! A limit on the rate of a connection whose bursts lose packets. `journal/paced-bursts.md` has the measurements.
//!
//! A round leaves as fast as the machine can send it. That is best while the path's queues hold it. Where one overflows,
//! each long round waits a round trip more for what was lost, and the next overflows it again.

use std::time::Duration;

use tokio::time::Instant;

use crate::gauge::Reading;

/// In bytes a second. It is twice what a full venue's busiest link carries during a run, so losses that have another
/// cause starve nothing.
const RATE: u32 = 100_000_000;
const UNLIMITED: u32 = u32::MAX;
/// An overflow loses several packets at once. One or two are sent again whenever a peer is slow to answer.
const OVERFLOW_PACKETS: i32 = 4;
/// Finding out that the queue is still short slows one slot, which must be far fewer than one in a hundred.
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(crate) struct Ceiling {
    lost_packets: u32,
    until: Option<Instant>,
}

impl Ceiling {
    /// Takes a reading a few times a second, and gives the connection's new limit, if it has one.
    pub fn change(&mut self, now: Instant, reading: Reading) -> Option<u32> {
        let lost = reading.resent_packets.wrapping_sub(reading.duplicates);
        let newly_lost = lost.wrapping_sub(std::mem::replace(&mut self.lost_packets, lost)).cast_signed();
        if newly_lost >= OVERFLOW_PACKETS {
            return self.until.replace(now + KEPT_FOR).is_none().then_some(RATE);
        }
        self.until.take_if(|until| *until <= now).map(|_| UNLIMITED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reading has its second, the packets that were sent again so far, and those that then came twice.
    fn changes<const N: usize>(readings: [(u64, u32, u32); N]) -> [Option<u32>; N] {
        let (mut ceiling, start) = (Ceiling::default(), Instant::now());
        readings.map(|(second, resent_packets, duplicates)| {
            let reading = Reading { resent_packets, duplicates, ..Reading::default() };
            ceiling.change(start + Duration::from_secs(second), reading)
        })
    }

    #[test]
    fn an_overflow_limits_a_connection_until_ten_minutes_after_the_last() {
        let readings = [(0, 0, 0), (1, 9, 0), (300, 18, 0), (899, 18, 0), (900, 18, 0), (901, 18, 0), (902, 27, 0)];
        assert_eq!(changes(readings), [None, Some(RATE), None, None, Some(UNLIMITED), None, Some(RATE)]);
    }

    #[test]
    fn single_losses_and_packets_that_were_only_late_limit_nothing() {
        assert_eq!(changes([(0, 1, 0), (1, 3, 0), (2, 5, 0), (3, 5, 5), (4, 25, 25)]), [None; 5]);
    }
}
