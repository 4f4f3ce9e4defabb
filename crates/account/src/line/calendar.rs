//! When a venue's slots closed.
//!
//! Slots close at even steps from an **origin**, the close of slot 0. Each [set-back](SetBack) of the ledger's time moves the
//! origin of the slots after it, and leaves those before it as they were. A verdict's certificate says which it has.

use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::SetBack;
use serde::{Deserialize, Serialize};

/// Origins are in microseconds since 1970. One can be negative, if the servers' clocks have been that far back.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Calendar {
    /// The origin of the slots to come.
    #[serde(rename = "first_close_us")]
    latest: Option<i64>,
    /// The origin that the venue opened with.
    first: Option<i64>,
    /// Each origin that a verdict has had, with the first slot that is known to have it. Oldest first, from slot 0.
    #[serde(default)]
    eras: Vec<(Slot, i64)>,
    /// When the latest was first heard of, by the daemon's own clock. All the slots of other origins had closed by then.
    latest_heard_us: Option<u64>,
}

fn signed(us: u64) -> i64 {
    us.try_into().unwrap_or(i64::MAX)
}

fn close_from(origin: i64, slot: Slot, slot_ms: u32) -> Time {
    Time(slot.0.saturating_mul(1000 * u64::from(slot_ms)).saturating_add_signed(origin))
}

/// The first slot that closes at this time or later.
fn slot_at(origin: i64, time: Time, slot_ms: u32) -> Slot {
    Slot(time.0.saturating_sub_signed(origin).div_ceil(1000 * u64::from(slot_ms)))
}

impl Calendar {
    /// Takes in the venue's schedule, as it stood at this time or earlier.
    pub fn follow(&mut self, first_close: Time, set_back: SetBack, now: Option<Time>) {
        let first = *self.first.insert(signed(first_close.0));
        if self.eras.is_empty() {
            // Format 2 kept only the latest.
            self.eras.push((Slot(0), self.latest.unwrap_or(first)));
        }
        let origin = first - signed(set_back.0);
        if self.latest.is_none_or(|latest| origin < latest) {
            (self.latest, self.latest_heard_us) = (Some(origin), now.map(|now| now.0));
        }
    }

    /// Takes in the set-back that a slot's verdict was certified with. They may come in any order.
    pub fn note(&mut self, slot: Slot, set_back: SetBack) {
        let Some(origin) = self.first.map(|first| first - signed(set_back.0)) else { return };
        let at = self.eras.partition_point(|&(_, other)| other > origin);
        match self.eras.get_mut(at) {
            Some((from, known)) if *known == origin => *from = slot.min(*from),
            _ => self.eras.insert(at, (if at == 0 { Slot(0) } else { slot }, origin)),
        }
        self.eras[at + 1..].iter_mut().for_each(|(from, _)| *from = slot.next().max(*from));
    }

    /// When a slot closed. It is exact if its verdict has been noted, and otherwise the latest that it can have been.
    pub fn close(&self, slot: Slot, slot_ms: u32) -> Option<Time> {
        let era = self.eras.iter().rfind(|&&(from, _)| from <= slot);
        Some(close_from(era.map(|&(_, origin)| origin).or(self.latest)?, slot, slot_ms))
    }

    /// When a slot that has no verdict yet is to close.
    pub fn coming_close(&self, slot: Slot, slot_ms: u32) -> Option<Time> {
        Some(close_from(self.latest?, slot, slot_ms))
    }

    /// Every slot before this one closed before that time.
    pub fn first_that_may_close_from(&self, time: Time, slot_ms: u32) -> Option<Slot> {
        let by_latest = self.first_sure_to_close_from(time, slot_ms)?;
        if self.latest_heard_us.is_some_and(|heard| heard < time.0) {
            return Some(by_latest);
        }
        self.eras.iter().map(|&(from, origin)| from.max(slot_at(origin, time, slot_ms))).chain([by_latest]).min()
    }

    /// No slot from this one on closes before that time.
    pub fn first_sure_to_close_from(&self, time: Time, slot_ms: u32) -> Option<Slot> {
        Some(slot_at(self.latest?, time, slot_ms))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::SliceRandom;

    use super::*;

    const OPENED: Time = Time(1_800_000_000_000_000);
    const SECOND: u64 = 1_000_000;

    #[test]
    fn verdicts_in_any_order_date_each_slot_by_its_own_set_back() {
        // The last takes the ledger to 1970, and so the origin to before that.
        let eras = [(0, 0), (4000, 3630 * SECOND), (9000, OPENED.0 + 5000 * SECOND)];
        let mut verdicts = Vec::from_iter(eras.iter().flat_map(|&(from, us)| (from..from + 5).map(move |at| (at, us))));
        let of_format_2 = format!(r#"{{"first_close_us": {}}}"#, OPENED.0 - eras[1].1);
        for seed in 0..50 {
            let mut calendar: Calendar = serde_json::from_str(if seed % 2 == 0 { "{}" } else { &of_format_2 }).unwrap();
            // A client that starts may hear an old certificate first, or last.
            [0, eras[2].1, 0].into_iter().for_each(|us| calendar.follow(OPENED, SetBack(us), None));
            verdicts.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
            for (count, &(noted, us)) in verdicts.iter().enumerate() {
                calendar.note(Slot(noted), SetBack(us));
                for &(slot, us) in &verdicts[..=count] {
                    let close = Time(OPENED.0 + slot * SECOND - us);
                    assert_eq!(calendar.close(Slot(slot), 1000), Some(close));
                    assert!(calendar.first_that_may_close_from(close, 1000) <= Some(Slot(slot)));
                    assert!(calendar.first_sure_to_close_from(Time(close.0 + 1), 1000) > Some(Slot(slot)));
                }
            }
        }
    }
}
