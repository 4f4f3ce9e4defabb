//! Puts the tests to what was captured, and writes down what they found.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use qm_market::{Slot, Status};
use rayon::prelude::*;

use super::battery::{LEVEL, Test, Trace, resolution};
use super::plot::histograms;

/// A capture says nothing unless the venue traded: this share of the honest trader's orders must have filled.
const LEAST_FILLED: f64 = 0.9;

/// One trader's orders, and the streams in which they are looked for.
pub struct Case {
    pub title: &'static str,
    pub coins: Vec<(Slot, bool)>,
    pub outcomes: BTreeMap<Slot, Status>,
    /// The first is what the trader sent.
    pub traces: Vec<Trace>,
}

impl Case {
    fn tests(&self) -> Vec<Test> {
        self.traces.par_iter().flat_map_iter(|trace| trace.test(&self.coins)).collect()
    }

    fn statuses(&self, of_orders: bool) -> BTreeMap<&'static str, usize> {
        let mut counts = BTreeMap::new();
        for (slot, _) in self.coins.iter().filter(|coin| coin.1 == of_orders) {
            *counts.entry(self.outcomes.get(slot).map_or("unreported", |status| status.name())).or_default() += 1;
        }
        counts
    }
}

/// Writes `report.md`, `tests.csv` and `timing.svg`. The cases are the honest trader, fast cover and the extra byte. It
/// is an error if a test fires on the first, or if none does on either of the others.
pub fn judge(cases: &[Case; 3], out: &Path) -> Result<()> {
    let tests = cases.each_ref().map(Case::tests);
    let threshold = LEVEL / tests[0].len() as f64;
    let times = cases.each_ref().map(|case| case.traces[0].first_reads(&case.coins));
    let report = report(cases, &tests, &times[0], threshold)?;
    print!("{report}");
    fs::write(out.join("report.md"), report)?;
    fs::write(out.join("timing.svg"), histograms(&[0, 1].map(|case| (cases[case].title, &times[case])))?)?;
    let mut table = csv::Writer::from_path(out.join("tests.csv"))?;
    tests.iter().flatten().try_for_each(|test| table.serialize(test))?;
    table.flush()?;

    let [leaks, planted @ ..] = tests.map(|tests| tests.iter().any(|test| test.p < threshold));
    let filled = cases[0].statuses(true).get(Status::Filled.name()).copied().unwrap_or(0);
    ensure!(!leaks, "a test told the honest trader's orders from its cover");
    ensure!(
        planted == [true; 2],
        "a planted leak was missed, so this run shows nothing: give it more --slots, or a quieter machine"
    );
    ensure!(filled as f64 >= LEAST_FILLED * times[0][0].len() as f64, "too few orders filled: try longer slots");
    println!("\nNo test told an order from cover, and both planted leaks were caught.");
    Ok(())
}

fn report(cases: &[Case; 3], tests: &[Vec<Test>; 3], times: &[Vec<u64>; 2], threshold: f64) -> Result<String> {
    let (mut text, honest) = (String::new(), &cases[0]);
    let (slots, slot_ms, count) = (honest.coins.len(), honest.traces[0].schedule.slot_ms, tests[0].len());
    writeln!(text, "{slots} slots of {slot_ms} ms. A test fires at p < {threshold:.1e}, which is {LEVEL} / {count}.")?;
    for (name, is_order, times) in [("orders", true, &times[0]), ("cover", false, &times[1])] {
        let mut times = times.clone();
        times.sort_unstable();
        let [low, median, high] = [10, 50, 90].map(|percent| times[times.len() * percent / 100]);
        let statuses = honest.statuses(is_order);
        writeln!(text, "- Honest {name}: {statuses:?}. Sent after {low}, {median} and {high} µs (10%, 50%, 90%).")?;
    }
    if let Some(delay) = resolution(times, threshold) {
        writeln!(text, "- A test would have fired had the orders been sent {delay} µs later.")?;
    }
    writeln!(text, "\n| stream | reads | tests | fired | least p | from |\n| --- | --- | --- | --- | --- | --- |")?;
    for (case, tests) in cases.iter().zip(tests) {
        for Trace { name, reads, .. } in &case.traces {
            let own = Vec::from_iter(tests.iter().filter(|test| test.stream == *name));
            let (reads, count, fired) = (reads.len(), own.len(), own.iter().filter(|it| it.p < threshold).count());
            let Some(Test { measure, lag, method, p, .. }) = own.iter().min_by(|a, b| a.p.total_cmp(&b.p)) else {
                continue;
            };
            writeln!(text, "| {name} | {reads} | {count} | {fired} | {p:.1e} | {measure}, lag {lag}, {method} |")?;
        }
    }
    Ok(text)
}
