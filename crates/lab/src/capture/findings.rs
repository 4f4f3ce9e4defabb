//! Puts the tests to what was captured, and writes down what they found.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use qm_home::output::{self, tell};
use qm_market::Slot;
use rayon::prelude::*;

use super::battery::{FIRST_READ, LEVEL, Series, Test, resolution};
use super::daemons::Traded;
use super::plot::histograms;

/// A capture says nothing unless the venue traded: each daemon must have this many fills for each order.
const LEAST_FILLED: f64 = 0.9;

/// Some orders, and the measurements in which they are looked for.
pub struct Case {
    pub title: String,
    pub coins: Vec<(Slot, bool)>,
    /// Only for a daemon.
    pub traded: Option<Traded>,
    /// The first is of what the subject sent.
    pub series: Vec<Series>,
}

impl Case {
    fn tests(&self) -> Vec<Test> {
        self.series.par_iter().flat_map_iter(|series| series.test(&self.coins)).collect()
    }

    fn orders(&self) -> usize {
        self.coins.iter().filter(|coin| coin.1).count()
    }

    /// How long after its send point the subject's first byte left, with an order and without.
    fn first_reads(&self) -> [Vec<u64>; 2] {
        let first = self.series.iter().find(|series| series.measure == FIRST_READ);
        first.map(|series| series.samples(&self.coins, 0)).unwrap_or_default()
    }
}

/// Writes `report.md`, `tests.csv` and `timing.svg`. It is an error if a test fires on any honest case, or if none does
/// on some planted one.
pub fn judge(honest: &[Case], planted: &[Case], slot_ms: u32, out: &Path) -> Result<()> {
    let cases = Vec::from_iter(honest.iter().chain(planted));
    let tests = Vec::from_iter(cases.iter().map(|case| case.tests()));
    let (of_honest, of_planted) = tests.split_at(honest.len());
    let count = of_honest.iter().flatten().count();
    let threshold = LEVEL / count as f64;
    let mut report = format!("{} slots of {slot_ms} ms. ", honest[0].coins.len());
    writeln!(report, "A test fires at p < {threshold:.1e}, which is {LEVEL} / {count}.\n")?;
    describe_daemons(&mut report, honest, threshold)?;
    describe_streams(&mut report, &Vec::from_iter(tests.iter().flatten()), threshold)?;
    output::print_done(&report);
    fs::write(out.join("report.md"), report)?;
    // The trader on the slowest disk, beside the planted delay.
    let plotted = honest.iter().rfind(|case| case.title.contains("FIX")).into_iter().chain(planted.first());
    let plotted = Vec::from_iter(plotted.map(|case| (&*case.title, case.first_reads())));
    fs::write(
        out.join("timing.svg"),
        histograms(&Vec::from_iter(plotted.iter().map(|(title, times)| (*title, times))))?,
    )?;
    let mut table = csv::Writer::from_path(out.join("tests.csv"))?;
    tests.iter().flatten().try_for_each(|test| table.serialize(test))?;
    table.flush()?;

    let fires = |tests: &Vec<Test>| tests.iter().any(|test| test.p < threshold);
    ensure!(!of_honest.iter().any(fires), "a test told orders from cover");
    ensure!(
        of_planted.iter().all(fires),
        "a planted leak was missed, so this run shows nothing: give it more --slots, or a quieter machine"
    );
    for (case, Traded { fills, slices, cancels }) in honest.iter().filter_map(|case| Some((case, case.traded?))) {
        let title = &case.title;
        ensure!(slices != Some(0) && cancels != Some(0), "the {title} filled no slice, or cancelled no order");
        ensure!(
            fills as f64 >= LEAST_FILLED * case.orders() as f64,
            "too few orders filled ({title}): try longer slots"
        );
        ensure!(!case.first_reads()[0].is_empty(), "the {title} went round its tap: it ignores `via`");
    }
    tell!("\nNo test told an order from cover, and both planted leaks were caught.");
    Ok(())
}

fn describe_daemons(text: &mut String, cases: &[Case], threshold: f64) -> Result<()> {
    writeln!(
        text,
        "| daemon | fills | of blocks | cancels | first byte after an order (10%, 50%, 90%) | after cover | would have seen |"
    )?;
    writeln!(text, "| --- | --- | --- | --- | --- | --- | --- |")?;
    for (case, traded) in cases.iter().filter_map(|case| Some((case, case.traded.as_ref()?))) {
        let times = case.first_reads();
        let delay = resolution(&times, threshold).map_or("nothing".into(), |delay| format!("{delay} µs"));
        let [orders, cover] = times.map(|mut times| {
            times.sort_unstable();
            let quantile = |percent| times.get(times.len() * percent / 100).map_or("-".into(), u64::to_string);
            [10, 50, 90].map(quantile).join(", ")
        });
        let [slices, cancels] = [traded.slices, traded.cancels].map(|it| it.map_or("-".into(), |it| it.to_string()));
        writeln!(
            text,
            "| {} | {} | {slices} | {cancels} | {orders} µs | {cover} µs | {delay} |",
            case.title, traded.fills
        )?;
    }
    Ok(())
}

fn describe_streams(text: &mut String, tests: &[&Test], threshold: f64) -> Result<()> {
    writeln!(text, "\n| stream | tests | fired | least p | from |\n| --- | --- | --- | --- | --- |")?;
    for own in tests.chunk_by(|a, b| a.stream == b.stream) {
        let fired = own.iter().filter(|test| test.p < threshold).count();
        if let Some(Test { stream, measure, lag, method, p, .. }) = own.iter().min_by(|a, b| a.p.total_cmp(&b.p)) {
            writeln!(text, "| {stream} | {} | {fired} | {p:.1e} | {measure}, lag {lag}, {method} |", own.len())?;
        }
    }
    Ok(())
}
