//! The prices that have been read and not yet signed, and the slots that they may be signed for.
//!
//! The ledger reckons a reference's age from the slot that it is signed for, and makers go by that age. So a price is
//! signed for the slot in which it was read, however long it has had to wait. Whatever is in doubt makes it look older.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use qm_market::{Asset, Price, Slot};
use qm_primitives::Time;
use qm_protocol::{References, Schedule, SetBack};

/// Blocks take a while to come, so the clock may seem this far ahead of the ledger's, or a slot if that is longer.
const LEAST_TOLERANCE: Duration = Duration::from_secs(1);

/// A time, and what a monotonic clock said then.
#[derive(Clone, Copy)]
pub struct Moment {
    pub time: Time,
    steady: Instant,
}

impl Moment {
    pub fn now() -> Self {
        Self { time: Time::now(), steady: Instant::now() }
    }

    pub fn earlier_by(self, span: Duration) -> Self {
        Self { time: self.time - span, steady: self.steady - span }
    }

    /// What the time is by the clock of this moment, had nobody set it since.
    fn carried_to(self, now: Self) -> Time {
        self.time + now.steady.duration_since(self.steady)
    }

    /// The earlier of the two times that the clocks give for it. One may have been set, and the other suspended.
    fn earliest(self, now: Self) -> Time {
        self.time.min(now.time - now.steady.duration_since(self.steady))
    }
}

#[derive(Default)]
pub struct Unsigned {
    /// The latest price of each asset, and a moment before it came.
    prices: BTreeMap<Asset, (Price, Moment)>,
    /// The ledger takes one price for an asset and a slot.
    last_slot: Option<Slot>,
    /// The time of the block that came soonest after it was made, and when it came.
    ledger_clock: Option<Moment>,
    set_back: SetBack,
}

impl Unsigned {
    pub fn is_empty(&self) -> bool {
        self.prices.is_empty()
    }

    pub fn put(&mut self, asset: Asset, price: Price, read: Moment) {
        self.prices.insert(asset, (price, read));
    }

    /// Forgets the ledger's time, if that has been set back.
    pub fn see_set_back(&mut self, set_back: SetBack) {
        if std::mem::replace(&mut self.set_back, set_back) != set_back {
            self.ledger_clock = None;
        }
    }

    /// Takes note of the time of the last block that has come.
    pub fn see_ledger(&mut self, time: Time, now: Moment) {
        if self.ledger_clock.is_none_or(|clock| clock.carried_to(now) < time) {
            self.ledger_clock = Some(Moment { time, ..now });
        }
    }

    /// Nothing is signed while this is so: a price for a slot that is yet to come would wait for it, and then look new.
    pub fn is_ahead_of_ledger(&self, schedule: Schedule, now: Moment) -> bool {
        let tolerance = schedule.slot_length().max(LEAST_TOLERANCE);
        self.ledger_clock.is_none_or(|clock| clock.carried_to(now) + tolerance < now.time)
    }

    /// Drops the prices that came too long before the first slot to be signed for it, once that slot is due, and those
    /// whose own slot and the next have both been signed for.
    pub fn drop_too_old(&mut self, schedule: Schedule, now: Moment) -> usize {
        let (first, count) = (schedule.send_time(Slot(0)), self.prices.len());
        if now.time >= first {
            self.prices.retain(|_, (_, read)| read.earliest(now) + schedule.slot_length() >= first);
        }
        self.prices.retain(|_, (_, read)| self.last_slot <= Some(schedule.open_slot(read.earliest(now))));
        count - self.prices.len()
    }

    /// Takes out the prices of the earliest slot, if that is due. They are signed half a slot before its close, to be
    /// on the ledger by the seal. One that came after its slot's signing goes with the next.
    pub fn take_due(&mut self, schedule: Schedule, now: Moment) -> Option<References> {
        let first_free = self.last_slot.map_or(Slot(0), Slot::next);
        let slot_of = |read: Moment| schedule.open_slot(read.earliest(now)).max(first_free);
        let from = self.prices.values().map(|&(_, read)| slot_of(read)).min()?;
        if now.time < schedule.send_time(from) || self.is_ahead_of_ledger(schedule, now) {
            return None;
        }
        self.last_slot = Some(from);
        let due = self.prices.extract_if(.., |_, &mut (_, read)| slot_of(read) == from);
        Some(References { from, prices: due.map(|(asset, (price, _))| (asset, price)).collect() })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use super::*;

    /// Slot `n` closes at second `100 + n`.
    const SCHEDULE: Schedule = Schedule::new(Time(100_000_000), 1000);

    /// At this many true ms, on a clock that is `error_ms` ahead.
    fn off(ms: u64, error_ms: u64) -> Moment {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        Moment { time: Time(1000 * (ms + error_ms)), steady: *START + Duration::from_millis(ms) }
    }

    fn at(ms: u64) -> Moment {
        off(ms, 0)
    }

    #[test]
    fn a_clock_that_stays_ahead_after_a_set_back_is_noticed() {
        let mut unsigned = Unsigned::default();
        unsigned.see_ledger(off(0, 60_000).time, off(0, 60_000));
        unsigned.see_set_back(SetBack(1));
        unsigned.see_ledger(at(1000).time, off(1000, 60_000));
        assert!(unsigned.is_ahead_of_ledger(SCHEDULE, off(1000, 60_000)));
    }

    fn in_touch() -> Unsigned {
        let mut unsigned = Unsigned::default();
        unsigned.see_ledger(at(900).time, at(1000));
        unsigned
    }

    /// The slot and the assets of what is signed.
    fn sign(unsigned: &mut Unsigned, now: Moment) -> Option<(u64, Vec<u8>)> {
        let References { from, prices } = unsigned.take_due(SCHEDULE, now)?;
        Some((from.0, prices.iter().map(|(asset, _)| asset.0).collect()))
    }

    #[test]
    fn prices_are_signed_once_a_slot_when_traders_send() {
        let mut unsigned = in_touch();
        unsigned.put(Asset(0), Price(1), at(104_200));
        assert_eq!([104_400, 104_500].map(|ms| sign(&mut unsigned, at(ms))), [None, Some((5, vec![0]))]);
        unsigned.put(Asset(0), Price(2), at(104_600));
        unsigned.put(Asset(1), Price(2), at(105_100));
        assert_eq!([105_200, 105_500].map(|ms| sign(&mut unsigned, at(ms))), [None, Some((6, vec![0, 1]))]);
    }

    #[test]
    fn a_price_that_has_waited_out_a_stall_is_signed_for_the_slot_in_which_it_was_read() {
        let mut unsigned = in_touch();
        unsigned.put(Asset(0), Price(1), at(113_200));
        unsigned.put(Asset(1), Price(1), at(190_200));
        let signed = [(); 3].map(|()| sign(&mut unsigned, at(190_600)));
        assert_eq!(signed, [Some((14, vec![0])), Some((91, vec![1])), None]);
    }

    /// The process was stopped, and now signs in between the lines that waited in its pipe.
    #[test]
    fn lines_that_waited_together_do_not_each_take_a_later_slot() {
        let (mut unsigned, now) = (in_touch(), at(125_600));
        let signed = [0, 1, 2, 3].map(|asset| {
            unsigned.put(Asset(asset), Price(1), at(113_200));
            unsigned.drop_too_old(SCHEDULE, now);
            sign(&mut unsigned, now).map(|(slot, _)| slot)
        });
        assert_eq!(signed, [Some(14), Some(15), None, None]);
        assert!(unsigned.is_empty());
    }

    #[test]
    fn a_fast_clock_makes_no_price_look_newer() {
        let mut unsigned = in_touch();
        unsigned.put(Asset(0), Price(1), off(104_200, 30_000));
        assert_eq!(sign(&mut unsigned, off(104_600, 30_000)), None);
        assert_eq!(sign(&mut unsigned, at(140_600)), Some((5, vec![0])));
    }

    #[test]
    fn a_price_from_long_before_the_opening_is_dropped() {
        let mut unsigned = in_touch();
        unsigned.put(Asset(0), Price(1), at(20_000));
        unsigned.put(Asset(1), Price(1), at(99_000));
        assert_eq!([99_100, 99_500].map(|ms| unsigned.drop_too_old(SCHEDULE, at(ms))), [0, 1]);
        assert_eq!(sign(&mut unsigned, at(99_500)), Some((0, vec![1])));
    }
}
