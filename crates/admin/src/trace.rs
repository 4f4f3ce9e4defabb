//! `quillmark trace`: where slots' time went, at a running server or in a record. See `docs/trace.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_home::folder::{Folder, read_text};

/// How many of the slowest slots a summary shows.
const SLOWEST: usize = 4;
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct ShowTrace {
    /// The folder of a running node, validator or relay that has `monitor` set, or a replay's record
    folder: PathBuf,
    /// Show this slot at each server, and not a summary
    #[arg(long)]
    slot: Option<u64>,
}

impl ShowTrace {
    pub fn run(self) -> Result<()> {
        let rows = if self.folder.join("trace.csv").exists() { read(&self.folder)? } else { fetch(self.folder)? };
        ensure!(!rows.is_empty(), "no slot has been traced yet");
        let text = match self.slot {
            Some(slot) => one_slot(&rows, slot).with_context(|| format!("there is no trace of slot {slot}"))?,
            None => summary(&rows),
        };
        Ok(qm_home::output::print(&text)?)
    }
}

#[derive(serde::Deserialize)]
pub struct Row {
    slot: u64,
    /// A server does not name itself.
    #[serde(default)]
    process: String,
    step: String,
    ms: f64,
}

impl Row {
    fn role(&self) -> &str {
        self.process.trim_end_matches(|c: char| c.is_ascii_digit())
    }
}

/// The traces in a record.
pub fn read(record: &Path) -> Result<Vec<Row>> {
    parse(&read_text(&record.join("trace.csv"))?)
}

fn fetch(folder: PathBuf) -> Result<Vec<Row>> {
    let address = Folder(folder).config()?.monitor.context("set `monitor` in config.toml, and restart the server")?;
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).timeout_global(Some(PATIENCE)).build());
    let text = agent.get(format!("http://{address}/trace")).call().and_then(|it| it.into_body().read_to_string());
    parse(&text.with_context(|| format!("no answer from {address}: check that the server is running"))?)
}

fn parse(text: &str) -> Result<Vec<Row>> {
    csv::Reader::from_reader(text.as_bytes()).deserialize().collect::<Result<_, _>>().context("cannot read the trace")
}

/// For each role and step, the median server's time: in the median slot, at the 99th percentile, and in the slots that
/// ended last. The last column is the slowest server's, in the median slot. Of a step that was repeated, the greatest counts.
pub fn summary(rows: &[Row]) -> String {
    let (mut times, mut steps) = (BTreeMap::<_, BTreeMap<u64, BTreeMap<&str, f64>>>::new(), Vec::new());
    for row in rows {
        let step = (row.role(), row.step.as_str());
        steps.extend((!times.contains_key(&step)).then_some(step));
        let ms = times.entry(step).or_default().entry(row.slot).or_default().entry(&row.process).or_insert(row.ms);
        *ms = row.ms.max(*ms);
    }
    let by_slot = |step, share| {
        BTreeMap::from_iter(times[step].iter().map(|(&slot, servers)| (slot, quantile(servers.values(), share))))
    };
    let last_step = ["slowest", "verdict"].iter().find_map(|name| steps.iter().find(|(_, step)| step == name));
    let mut slowest = Vec::from_iter(last_step.into_iter().flat_map(|step| by_slot(step, 0.5)));
    let title = format!("ms, over {} slots", slowest.len());
    slowest.sort_by(|a, b| b.1.total_cmp(&a.1));
    slowest.truncate(SLOWEST);

    let heads = slowest.iter().map(|(slot, _)| format!("slot {slot}")).chain(["last server".into()]);
    let mut text = line(&title, ["median".into(), "99%".into()].into_iter().chain(heads));
    for step in &steps {
        let medians = by_slot(step, 0.5);
        let overall = [0.5, 0.99].map(|share| Some(quantile(medians.values(), share)));
        let cells = overall.into_iter().chain(slowest.iter().map(|(slot, _)| medians.get(slot).copied()));
        let cells = cells.chain([Some(quantile(by_slot(step, 1.0).values(), 0.5))]);
        let cells = cells.map(|ms| ms.map_or("-".into(), |ms| format!("{ms:.0}")));
        text += &line(format!("{} {}", step.0, step.1).trim(), cells);
    }
    text
}

/// A table for each role, with a column for each server. A step that was taken again has each of its times.
fn one_slot(rows: &[Row], slot: u64) -> Option<String> {
    let rows = Vec::from_iter(rows.iter().filter(|row| row.slot == slot));
    let mut text = String::new();
    for rows in rows.chunk_by(|a, b| a.role() == b.role()) {
        let (processes, mut shown) = (BTreeSet::from_iter(rows.iter().map(|row| &row.process)), BTreeSet::new());
        text += &line(&format!("ms, in slot {slot}"), processes.iter().map(|&process| process.clone()));
        for step in rows.iter().map(|row| &row.step).filter(|&step| shown.insert(step)) {
            let cell = |&process: &&String| {
                let own = rows.iter().filter(|row| row.process == *process && row.step == *step);
                Vec::from_iter(own.map(|row| format!("{:.0}", row.ms))).join("/")
            };
            text += &line(step, processes.iter().map(cell));
        }
    }
    (!text.is_empty()).then_some(text)
}

fn line(head: &str, cells: impl Iterator<Item = String>) -> String {
    let mut text = format!("{head:<30}");
    cells.for_each(|cell| _ = write!(text, " {cell:>11}"));
    text + "\n"
}

/// By nearest rank. There must be a value.
fn quantile<'a>(values: impl Iterator<Item = &'a f64>, share: f64) -> f64 {
    let mut values = Vec::from_iter(values.copied());
    values.sort_by(f64::total_cmp);
    values[(share * values.len() as f64).ceil() as usize - 1]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_summary_has_the_median_server_and_the_slowest_slots_first() {
        let rows = "slot,process,step,ms\n0,node0,verdict,10\n0,node1,verdict,20\n0,node2,verdict,90\n\
                    1,node0,verdict,300\n1,node1,verdict,5\n1,node1,verdict,400\n1,node2,verdict,500\n";
        let text = summary(&parse(rows).unwrap());
        let words = Vec::from_iter(text.split_whitespace()).join(" ");
        assert_eq!(words, "ms, over 2 slots median 99% slot 1 slot 0 last server node verdict 20 400 400 20 90");
    }
}
