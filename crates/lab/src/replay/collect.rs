//! Merges the machines' parts into a record.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result};
use qm_admin::trace;
use qm_home::folder::read_venue;
use qm_home::output::remark;
use qm_market::{Account, Balances, Holding, Slot};
use qm_net::SlotTraffic;
use qm_primitives::Time;
use qm_protocol::{Schedule, Venue};
use serde_json::json;

use super::history::History;
use crate::stage::{Member, Part, Plan, Role, vault};

/// Every process, and the part that it wrote in.
type Authors<'a> = BTreeMap<Member, &'a Part>;

pub fn collect(parts: &[Part], record: &Path) -> Result<()> {
    remark!("writing the record");
    let plans = parts.iter().map(|part| Plan::read(&part.0)).collect::<Result<Vec<_>>>()?;
    let authors: Authors =
        parts.iter().zip(&plans).flat_map(|(part, plan)| plan.members.iter().map(move |&it| (it, part))).collect();
    let recorder = with_role(&authors, Role::Recorder).next().context("no part is that of recorder0's machine")?.1;
    let (slots, peak) = (plans[0].slots.context("this run was not recorded")?, plans[0].peak);
    let venue = read_venue(&recorder.0.join("genesis.json"))?;

    fs::copy(recorder.0.join("genesis.json"), record.join("genesis.json"))?;
    let history = History::write(&venue, &recorder.ledger(), slots, record)?;
    let (terms, schedule) = (&venue.genesis.terms, history.schedule);
    let leads = write_trace(&authors, slots, record)?;
    let run = json!({
        "slot_ms": terms.slot_ms,
        "peak": peak,
        "lanes": venue.genesis.shape.lanes(),
        "deadline_slots": terms.deadline_slots,
        "tolerance_slots": terms.tolerance_slots,
        "silence_slots": terms.silence_slots(),
        "bond": terms.bond,
        "sealed_rules": true,
        "send_lead_ms": leads.get(leads.len() / 2),
        "packets": history.packets,
    });
    fs::write(record.join("run.json"), format!("{run:#}\n"))?;

    concatenate(&authors, record, "outcomes", "slot,trader,receipts,status,price,wait_ms")?;
    concatenate(&authors, record, "reports", "slot,maker,asset,side,band,fills,lots,told_in,price")?;
    concatenate(&authors, record, "rules", "slot,maker,asset,side,band,spread,fills")?;
    concatenate(&authors, record, "views", "client,slot,digest")?;
    write_traffic(&authors, slots, record)?;
    write_usage(&authors, schedule, slots, record)?;
    remark!("{}", trace::summary(&trace::read(record)?).trim_end());

    // A machine may have been lost for good. Any three nodes will do.
    let vaults =
        with_role(&authors, Role::Node).map(|(node, part)| part.vault(node)).filter(|it| it.exists()).collect();
    let balances = vault::read_balances(&history.ledger, vaults).context("cannot read the hidden balances")?;
    write_balances(&venue, &balances, record)
}

/// A table of the record, with its header written.
pub fn table(record: &Path, name: &str, columns: &str) -> Result<csv::Writer<File>> {
    let mut table = csv::WriterBuilder::new().has_headers(false).from_path(record.join(format!("{name}.csv")))?;
    table.write_record(columns.split(','))?;
    Ok(table)
}

fn with_role<'a>(authors: &Authors<'a>, role: Role) -> impl Iterator<Item = (Member, &'a Part)> {
    authors.iter().map(|(&member, &part)| (member, part)).filter(move |(member, _)| member.role == role)
}

fn concatenate(authors: &Authors, record: &Path, name: &str, columns: &str) -> Result<()> {
    let mut table = table(record, name, columns)?;
    for (&member, part) in authors {
        part.rows::<Vec<String>>(name, member)?.iter().try_for_each(|row| table.write_record(row))?;
    }
    Ok(table.flush()?)
}

fn write_traffic(authors: &Authors, slots: u64, record: &Path) -> Result<()> {
    let mut table = table(record, "traffic", "slot,process,messages_in,bytes_in,messages_out,bytes_out")?;
    for (member, part) in with_role(authors, Role::Node).chain(with_role(authors, Role::Relay)) {
        let mut totals = vec![SlotTraffic::default(); slots as usize];
        for (slot, messages_in, bytes_in, messages_out, bytes_out) in
            part.rows::<(usize, _, _, _, _)>("traffic", member)?
        {
            if let Some(total) = totals.get_mut(slot) {
                *total += SlotTraffic { messages_in, bytes_in, messages_out, bytes_out };
            }
        }
        for (slot, it) in totals.iter().enumerate() {
            table.serialize((slot, member, it.messages_in, it.bytes_in, it.messages_out, it.bytes_out))?;
        }
    }
    Ok(table.flush()?)
}

/// The servers' traces, the traders' leads, and how long the quickest, the median and the slowest order of each slot
/// waited. It gives those leads, sorted.
fn write_trace(authors: &Authors, slots: u64, record: &Path) -> Result<Vec<i64>> {
    let mut table = table(record, "trace", "slot,process,step,ms")?;
    let (mut waits, mut leads) = (BTreeMap::<u64, Vec<f64>>::new(), Vec::new());
    for (&member, part) in authors {
        for (slot, step, ms) in part.rows::<(u64, String, f64)>("trace", member)? {
            if slot < slots {
                table.serialize((slot, member, step, ms))?;
            }
        }
        for (slot, ms) in part.rows::<(u64, i64)>("leads", member)? {
            if slot < slots && member.role == Role::Traders {
                table.serialize((slot, member, "packets_sent", -ms))?;
                leads.push(ms);
            }
        }
        for (slot, .., wait) in part.rows::<(u64, String, String, String, String, Option<f64>)>("outcomes", member)? {
            wait.into_iter().for_each(|ms| waits.entry(slot).or_default().push(ms));
        }
    }
    for (slot, mut waits) in waits {
        waits.sort_by(f64::total_cmp);
        for (step, rank) in [("quickest", 0), ("median", waits.len() / 2), ("slowest", waits.len() - 1)] {
            table.serialize((slot, "orders", step, waits[rank]))?;
        }
    }
    table.flush()?;
    leads.sort_unstable();
    Ok(leads)
}

fn write_usage(authors: &Authors, schedule: Schedule, slots: u64, record: &Path) -> Result<()> {
    let mut table = table(record, "usage", "process,cpu_s,peak_mb,sent_mb")?;
    let span = schedule.close(Slot(0))..schedule.close(Slot(slots));
    for (&member, part) in authors {
        let sent = part.rows::<(u64, u64)>("sent", member)?;
        let sent_bytes: u64 = sent.iter().filter(|(at, _)| span.contains(&Time(*at))).map(|(_, bytes)| bytes).sum();
        for (cpu_seconds, peak_megabytes) in part.rows::<(f64, f64)>("usage", member)? {
            let [cpu, peak, sent] = [cpu_seconds, peak_megabytes, sent_bytes as f64 / 1e6].map(|it| format!("{it:.2}"));
            table.serialize((member, cpu, peak, sent))?;
        }
    }
    Ok(table.flush()?)
}

fn write_balances(venue: &Venue, balances: &[(Account, Balances)], record: &Path) -> Result<()> {
    let mut table = table(record, "balances", "party,id,asset,amount")?;
    for (account, held) in balances {
        let (party, id) = match *account {
            Account::Trader(trader) => ("trader", trader.0),
            Account::Maker(maker) => ("maker", maker.0.into()),
        };
        for holding in Holding::all(venue.genesis.limits.assets) {
            match holding {
                Holding::Cash => table.serialize((party, id, "cash", held.get(holding)))?,
                Holding::Lots(asset) => table.serialize((party, id, asset, held.get(holding)))?,
            }
        }
    }
    Ok(table.flush()?)
}
