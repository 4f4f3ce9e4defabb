//! An audit's report, for a person or for a script. It always says which slots it speaks of.

use anyhow::Result;
use qm_audit::{Report, Slots, Standing, Viewer, list_slots};
use qm_home::output;
use qm_primitives::Time;
use qm_protocol::Venue;
use serde_json::{Value, json};

use super::history::{Row, rows};
use super::predecessor::Answer;
use super::timestamp;

/// Prints the report of an audit that has ended. With a doubt that it read the latest block, it does not pass.
pub fn print(
    venue: &Venue,
    (earlier, report): (Option<&Answer>, &Report),
    doubt: Option<&str>,
    viewers: &[Viewer],
    lists_entries: bool,
    json: bool,
) -> Result<()> {
    let entries = |viewer| Vec::from_iter(rows(venue, viewer).filter(|_| lists_entries));
    let passes = report.passes() && doubt.is_none() && earlier.is_none_or(|answer| answer.failure.is_none());
    if json {
        let account = |viewer| {
            let (read, unread) = coverage(report, viewer);
            let mut account = json!({ "account": viewer.account().to_string(), "read": read, "unread": unread });
            account["entries"] = if lists_entries { json!(entries(viewer)) } else { Value::Null };
            account
        };
        let mut value = as_json(venue, report);
        value["passes"] = passes.into();
        value["predecessor"] = earlier.map(Answer::as_json).into();
        value["doubt"] = doubt.into();
        value["accounts"] = viewers.iter().map(account).collect();
        return Ok(output::print(&format!("{value}\n"))?);
    }
    let mut lines = [earlier.map(Answer::in_words).unwrap_or_default(), in_words(venue, report)].concat();
    for viewer in viewers {
        let ((read, unread), count) = (coverage(report, viewer), viewer.entries().count());
        lines.push(format!("history    {}: {count} entries, from slots {}", viewer.account(), list_slots(&read)));
        if !unread.is_empty() {
            let why = "the viewing keys are for other epochs, the slots are not covered, or no result that was read tells of their fills";
            lines.push(format!("NOT READ   slots {}: {why}", list_slots(&unread)));
        }
        lines.extend(entries(viewer).iter().map(Row::to_string));
    }
    lines.extend(doubt.map(|doubt| format!("UNSURE     that those blocks are the latest: {doubt}")));
    if passes {
        let caveat = if report.expired.is_empty() { "" } else { ", but for the proofs that are no longer kept" };
        let verdict = format!("the record verifies for slots {}{caveat}", list_slots(&report.asked));
        lines.push(if report.asked.is_empty() {
            "the blocks verify, and there is no slot yet".into()
        } else {
            verdict
        });
        lines.extend(earlier.map(|_| "the history verifies through the succession".into()));
    }
    Ok(output::print(&(lines.join("\n") + "\n"))?)
}

/// Prints the report of an auditor that follows the venue.
pub fn print_so_far(venue: &Venue, report: &Report, json: bool) -> Result<()> {
    let text = if json { as_json(venue, report).to_string() } else { in_words(venue, report).join("\n") };
    Ok(output::print(&(text + "\n"))?)
}

/// The slots asked for that a viewer has read, and those that it has not.
fn coverage(report: &Report, viewer: &Viewer) -> (Slots, Slots) {
    let read = viewer.slots_read();
    (read & &report.asked, report.asked.iter().flat_map(|range| read.gaps(range)).collect())
}

fn as_json(venue: &Venue, report: &Report) -> Value {
    let finding = |finding| {
        let mut value = json!(finding);
        value["standing"] = json!(report.standing(finding));
        value
    };
    json!({
        "venue": venue.id.to_string(),
        "asked": report.asked,
        "covered": &report.covered & &report.asked,
        "uncovered": report.uncovered(),
        "proofs_expired": report.expired,
        "results_verified": report.verified,
        "slots_refused": report.refused,
        "blocks": report.blocks,
        "last_block_time": timestamp(Time(report.time_micros)),
        "slashings": report.slashings,
        "changes": report.changes,
        "findings": Vec::from_iter(report.findings.iter().map(finding)),
        "accepted": report.accepted,
    })
}

fn in_words(venue: &Venue, report: &Report) -> Vec<String> {
    let (blocks, time) = (list_slots(&report.blocks), timestamp(Time(report.time_micros)));
    let Report { verified, refused, .. } = report;
    let mut lines = vec![
        format!("venue      {} ({})", venue.genesis.name, venue.id),
        format!("blocks     {blocks}, certified and run again. The last is of {time}"),
        format!("asked      slots {}", list_slots(&report.asked)),
        format!("covered    slots {}", list_slots(&(&report.covered & &report.asked))),
        format!("results    {verified} with every proof verified, and {refused} slots refused"),
    ];
    if !report.expired.is_empty() {
        lines.push(format!("UNCHECKED  the proofs of slots {}, which are no longer kept", list_slots(&report.expired)));
    }
    lines.push(format!("slashings  {} in those blocks", report.slashings.len()));
    for it in &report.slashings {
        lines.push(format!("           {} lost {} after slot {}: {}", it.node, it.amount, it.slot, it.evidence));
    }
    lines.extend(report.changes.iter().map(|(height, change)| format!("change     in block {height}, {change}")));
    for finding in &report.findings {
        let heading = match report.standing(finding) {
            Standing::Open if finding.kind.is_omission() => "UNVERIFIED",
            Standing::Open => "WRONG",
            Standing::Mended => "late",
            Standing::Accepted => "cleared",
        };
        lines.push(format!("{heading:<10} {finding}"));
    }
    lines.extend(report.accepted.iter().map(|acceptance| format!("accepted   {acceptance}")));
    lines
}
