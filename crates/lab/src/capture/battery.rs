//! The tests that are put to every stream, and the level that they are held to.
//!
//! A slot's **window** runs from its moment of sending to the next slot's, or from the earliest such moment if the lead adapts. Each of the [`MEASURES`] is taken of each
//! window, and gives a [`Series`], as does each of the relays' probes. For each of the [`LAGS`], the values that far from an order are compared with those that far from cover, by
//! each of the [`METHODS`]. A test **fires** if its p-value is below [`LEVEL`] divided by the number of tests on the
//! honest venue (Bonferroni's correction).

use std::collections::BTreeMap;

use qm_client::Timetable;
use qm_market::Slot;
use serde::Serialize;

use super::statistics::{rank_sum, widest_gap};
use super::tap::Read;

/// The chance that any test fires on a venue with no leak.
pub const LEVEL: f64 = 0.01;

/// Of a window's reads. Times are microseconds from its start, and an empty window's are its length.
pub const MEASURES: [&str; 8] =
    ["first", FIRST_READ, "median", "last", "longest gap", "reads", "bytes", "largest read"];
/// A lead moves in whole steps, so what is left over shows a small delay whatever the lead is.
pub const FIRST_READ: &str = "first, within a step of the lead";

/// The order is handed in during the window before its own. Its outcome and its proof come in the three after.
pub const LAGS: [i64; 5] = [-1, 0, 1, 2, 3];

type Method = fn([&[u64]; 2]) -> f64;
const METHODS: [(&str, Method); 2] = [("Mann-Whitney", rank_sum), ("Kolmogorov-Smirnov", widest_gap)];

/// Which of the measured slots hold an order.
pub type Coins = [(Slot, bool)];

/// One stream, cut into windows.
pub struct Trace {
    pub name: String,
    pub reads: Vec<Read>,
    pub timetable: Timetable,
}

/// One measure, of some or all slots.
#[derive(Clone)]
pub struct Series {
    pub stream: String,
    pub measure: &'static str,
    pub values: BTreeMap<Slot, u64>,
}

/// One test's result, as a row of `tests.csv`.
#[derive(Clone, Debug, Serialize)]
pub struct Test {
    pub stream: String,
    pub measure: &'static str,
    pub lag: i64,
    pub method: &'static str,
    pub p: f64,
}

impl Trace {
    fn measure(&self, slot: Slot) -> [u64; MEASURES.len()] {
        let (start, end) = (self.timetable.send_time(slot), self.timetable.send_time(slot.next()));
        let [from, to] = [start, end].map(|time| self.reads.partition_point(|read| read.at < time));
        let reads = &self.reads[from..to];
        let offset = |read: Option<&Read>| read.map_or(end, |read| read.at).0 - start.0;
        let sizes = reads.iter().map(|read| u64::from(read.bytes));
        [
            offset(reads.first()),
            offset(reads.first()) % self.timetable.lead_step().as_micros() as u64,
            offset(reads.get(reads.len() / 2)),
            offset(reads.last()),
            reads.windows(2).map(|pair| pair[1].at.0 - pair[0].at.0).max().unwrap_or(offset(None)),
            reads.len() as u64,
            sizes.clone().sum(),
            sizes.max().unwrap_or(0),
        ]
    }

    /// Each measure of the slots before `last`. A stream that carried nothing has none.
    pub fn series(&self, last: Slot) -> Vec<Series> {
        let windows = Vec::from_iter((0..last.0).map(Slot).map(|slot| (slot, self.measure(slot))));
        let series = MEASURES.into_iter().enumerate().map(|(index, measure)| {
            let values = windows.iter().map(|(slot, measures)| (*slot, measures[index])).collect();
            Series { stream: self.name.clone(), measure, values }
        });
        if self.reads.is_empty() { Vec::new() } else { series.collect() }
    }
}

impl Series {
    /// The values `lag` slots after an order, and those as far after cover.
    pub fn samples(&self, coins: &Coins, lag: i64) -> [Vec<u64>; 2] {
        let value = |&(slot, _): &(Slot, bool)| self.values.get(&Slot(slot.0.saturating_add_signed(lag))).copied();
        [true, false].map(|is_order| coins.iter().filter(|coin| coin.1 == is_order).filter_map(value).collect())
    }

    /// Every test.
    pub fn test(&self, coins: &Coins) -> Vec<Test> {
        let mut tests = Vec::new();
        for lag in LAGS {
            let [orders, cover] = self.samples(coins, lag);
            if !orders.is_empty() && !cover.is_empty() {
                let (stream, measure) = (&self.stream, self.measure);
                let test = |(method, p): (_, Method)| Test {
                    stream: stream.clone(),
                    measure,
                    lag,
                    method,
                    p: p([&orders, &cover]),
                };
                tests.extend(METHODS.map(test));
            }
        }
        tests
    }
}

/// The least delay, in microseconds, that would have made a test fire if it had been added to every order's time.
pub fn resolution([orders, cover]: &[Vec<u64>; 2], threshold: f64) -> Option<u64> {
    if orders.is_empty() {
        return None;
    }
    (0..10_000).find(|delay| {
        let delayed = Vec::from_iter(orders.iter().map(|time| time + delay));
        METHODS.iter().any(|(_, p)| p([&delayed, cover]) < threshold)
    })
}

#[cfg(test)]
mod tests {
    use qm_primitives::Time;
    use qm_protocol::Schedule;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The measure and lag of the strongest test that fires, if `leak` changes the read that follows each order.
    fn found(lag: u64, leak: fn(&mut Read)) -> Option<(&'static str, i64)> {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let schedule = Schedule::new(Time(1_000_000), 100);
        let coins = Vec::from_iter((1..=2000).map(|slot| (Slot(slot), rng.random())));
        let mut reads = Vec::new();
        for slot in 0..2010 {
            let start = schedule.send_time(Slot(slot)).0;
            let at = [start + rng.random_range(0..500), start + rng.random_range(1_000..90_000)];
            reads.extend(at.map(|at| Read { at: Time(at), bytes: 200 + 8 * rng.random_range(0..2) }));
        }
        coins.iter().filter(|coin| coin.1).for_each(|(slot, _)| leak(&mut reads[2 * (slot.0 + lag) as usize]));
        let series = Trace { name: String::new(), reads, timetable: Timetable::new(schedule, None) }.series(Slot(2010));
        let tests = Vec::from_iter(series.iter().flat_map(|series| series.test(&coins)));
        let strongest = tests.iter().min_by(|a, b| a.p.total_cmp(&b.p))?;
        (strongest.p < LEVEL / tests.len() as f64).then_some((strongest.measure, strongest.lag))
    }

    #[test]
    fn a_leak_is_found_where_it_was_put_and_none_where_there_is_none() {
        assert_eq!(found(0, |_| {}), None);
        assert_eq!(found(0, |read| read.at.0 += 100), Some(("first", 0)));
        assert!(matches!(found(2, |read| read.bytes += 1), Some(("bytes" | "largest read", 2))));
    }
}
