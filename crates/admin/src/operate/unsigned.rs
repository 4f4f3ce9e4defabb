//! The prices that have been read and not yet signed.
//!
//! They are signed once in each slot, each with its age, which makers go by. That counts from the time that its line states,
//! however long the line or the price has had to wait. Whatever is in doubt makes it look older.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Error, anyhow};
use qm_api::Listing;
use qm_market::{Asset, Price, ReferencePrices, Slot};
use qm_primitives::Time;
use qm_protocol::{References, Schedule, SetBack};

use super::price_lines::{Tick, parse};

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

    fn earlier_by(self, span: Duration) -> Self {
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
    /// The ledger's last price of each asset, however old.
    pub known: ReferencePrices,
    /// The latest price of each asset, and when it was seen.
    prices: BTreeMap<Asset, (Price, Moment)>,
    /// When each asset's latest price was seen, whether or not it has been signed since.
    latest: BTreeMap<Asset, Time>,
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

    /// Takes each asset's latest price in these lines, unless that is older than `life`. It says what was wrong with any.
    pub fn read(&mut self, listing: &Listing, life: Duration, lines: &[String], now: Moment) -> Vec<Error> {
        let (mut ticks, mut errors) = (Vec::new(), Vec::new());
        for line in lines {
            match parse(listing, &self.known, line, now.time) {
                Ok(tick) => ticks.extend(tick),
                Err(why) => errors.push(why),
            }
        }
        ticks.sort_by_key(|tick| tick.seen);
        let mut newest = BTreeMap::new();
        newest.extend(ticks.into_iter().map(|tick| (tick.asset, tick)));
        for Tick { asset, price, seen } in newest.into_values() {
            let age = now.time.since(seen);
            // A time that is yet to come is from before the clock was set back.
            let is_outdated = self.latest.get(&asset).is_some_and(|&latest| seen < latest && latest <= now.time);
            if age >= life {
                let (symbol, age) = (listing.symbol(asset), age.as_secs());
                errors.push(anyhow!(
                    "{symbol}'s price is {age} s old, and was not signed: check the feed, and its clock"
                ));
            } else if !is_outdated {
                self.latest.insert(asset, seen);
                self.prices.insert(asset, (price, now.earlier_by(age)));
            }
        }
        errors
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

    /// Takes out the prices that are due. They are signed half a slot before its close, to be on the ledger by the seal. One
    /// that came after its slot's signing goes with the next.
    pub fn take_due(&mut self, schedule: Schedule, now: Moment) -> Option<References> {
        let open = schedule.open_slot(now.time);
        let from = if now.time < schedule.send_time(open) { Slot(open.0.checked_sub(1)?) } else { open };
        if self.last_slot >= Some(from) || self.is_ahead_of_ledger(schedule, now) {
            return None;
        }
        let age = |seen: Moment| {
            let slots =
                schedule.send_time(from).since(seen.earliest(now)).as_micros() / schedule.slot_length().as_micros();
            u32::try_from(slots).unwrap_or(u32::MAX)
        };
        let due = self.prices.extract_if(.., |_, (_, seen)| seen.earliest(now) < schedule.close(from));
        let prices = Vec::from_iter(due.map(|(asset, (price, seen))| (asset, price, age(seen))));
        if prices.is_empty() {
            return None;
        }
        self.last_slot = Some(from);
        Some(References { from, prices })
    }
}

#[cfg(test)]
mod tests;
