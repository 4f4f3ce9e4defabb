//! An archive's part in a succession. Once the old servers have stopped, only their disks have what it had yet to copy.
//!
//! Blocks and proofs are taken from those as they are, which needs none of the old venue's rules. That venue's own program
//! then audits them. Once it passes, the record is marked as [`FINISHED`]. Until then the archive is unhealthy.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qm_audit::{Finding, Slashed};
use qm_home::folder::read_text;
use qm_home::older::{run, succeeded};
use qm_home::output::remark;
use qm_home::predecessors::kept;
use qm_market::Slot;
use qm_net::FolderDisk;
use qm_protocol::estate::{Estate, FORMAT};
use qm_protocol::{Disk, proof_digest};
use qm_record::{Entry, FINISHED, GENESIS, Record, if_sound};

use super::roles::check_block;
use super::{Lineage, Party, Predecessor, Sources};

/// A result that is proved after some block is among about so many that were sealed before it, or is a later one.
const UNPROVED_SLOTS: u64 = 64;
/// An empty object, which says that blocks have been taken with no list of their proofs. Only an audit shows what those lack.
const TAKING: &str = "unfinished";
const REMEDY: &str = "Give this command a validator's data as --ledger, each node's `proof-*` files as --proofs, and an \
                      auditor's `evidence` as --evidence. No node may delete its `data/predecessors` until then";

/// The store, unless the archive has never run.
fn store(Party { folder, .. }: &Party) -> Result<Option<String>> {
    Ok(Some(qm_home::folder::store_of(folder, &folder.config()?)).filter(|location| Record::is_at(location)))
}

fn record_of(store: &str, estate: &Estate) -> Result<Record> {
    let record = Record::open(store).and_then(|top| top.predecessor(estate.venue.id, estate.format));
    record.with_context(|| format!("cannot read {store}"))
}

fn lineage(party: &Party, store: &str) -> Lineage {
    let given = Sources::of(&party.options.ledger, Some(&party.folder.0));
    Lineage::of(party.venue, Sources { archives: vec![store.into()], ..given })
}

pub fn check(party: &Party) -> Result<()> {
    let Some(store) = store(party)? else { return Ok(()) };
    let record = record_of(&store, party.estate)?;
    check_block(party.estate.end.height, record.last_height()?, "this archive")?;
    if party.options.check
        && let Some(old) = lineage(party, &store).step_back()?
        && !has_every_result(&old, &record)?
    {
        remark!("WARNING: this archive lacks the venue's last results or proofs. {REMEDY}.");
    }
    Ok(())
}

pub fn carry_over(party: &Party) -> Result<()> {
    let Some(store) = store(party)? else { return Ok(()) };
    // Each leads to the history before it, so the store must have even that of a venue at which the archive never ran.
    for estate in party.successions.iter().map(|step| &step.estate) {
        let (record, own) = (record_of(&store, estate)?, kept(&party.folder.0, estate.venue.id).join(GENESIS));
        if own.exists() && record.object(GENESIS)?.is_none() {
            record.put_object(GENESIS, read_text(&own)?.into())?;
        }
    }
    let mut lineage = lineage(party, &store);
    while let Some(old) = lineage.step_back()? {
        // The archive itself misses a record that has no block at all, and asks its peers for it.
        if old.has_started() && !(old.data.is_empty() && old.records.is_empty()) {
            complete(party, &old, &record_of(&store, &old.estate)?)?;
        }
    }
    Ok(())
}

fn complete(party: &Party, old: &Predecessor, record: &Record) -> Result<()> {
    let marks = record.list(FINISHED)?;
    if old.data.is_empty() && !marks.is_empty() {
        return Ok(());
    }
    if old.data.is_empty() && has_every_result(old, record)? && record.object(TAKING)?.is_none() {
        return mark_finished(record);
    }
    record.put_object(TAKING, Vec::new())?;
    marks.iter().try_for_each(|height| record.remove_object(&format!("{FINISHED}/{height}")))?;
    old.data.iter().try_for_each(|data| take_blocks(old, record, data))?;
    take_uncertified(old, record)?;
    for folder in &party.options.proofs {
        let set_aside = kept(folder, old.estate.venue.id);
        take_proofs(record, if set_aside.is_dir() { &set_aside } else { folder })?;
    }
    match audit_last_slots(old, record, &party.options.evidence).and_then(|()| check_end(old, record)) {
        Ok(()) => mark_finished(record)?,
        Err(error) => remark!("WARNING: {record} lacks its venue's last results or proofs: {error:#}. {REMEDY}."),
    }
    Ok(())
}

fn mark_finished(record: &Record) -> Result<()> {
    let height = record.last_segment()?.map_or(0, |entry| entry.last);
    record.put_object(&format!("{FINISHED}/{height:012}"), Vec::new())?;
    Ok(record.remove_object(TAKING)?)
}

/// Whether all that it lacks at the end is blocks with no result and no proof in them.
fn has_every_result(old: &Predecessor, record: &Record) -> Result<bool> {
    if old.records.is_empty() || !record.wanted_heights()?.is_empty() {
        return Ok(!old.has_started());
    }
    Ok(ends_in_last_result(old, record))
}

fn ends_in_last_result(old: &Predecessor, record: &Record) -> bool {
    let results = |estate: &Estate| (estate.traded_until(), estate.unfinished.clone(), estate.end.void_from);
    old.archived_estate(&record.to_string()).is_ok_and(|archived| results(&archived) == results(&old.estate))
}

/// Files each of a validator's runs of blocks that meets a hole. They stay only if they lead to a certified ledger.
fn take_blocks(old: &Predecessor, record: &Record, data: &Path) -> Result<()> {
    let (end, mut taken) = (&old.estate.end, Vec::new());
    let holes = record.holes(1..end.height + 1, end.next_seal)?;
    let disk = FolderDisk::inspect(&data.join("ledger")).with_context(|| format!("cannot read {}", data.display()))?;
    for name in disk.list("blocks-")? {
        let Some((first, blocks)) = name.split('-').nth(1).and_then(|first| first.parse().ok()).zip(disk.read(&name)?)
        else {
            continue;
        };
        let until = first + u64::from(blocks.first_chunk().copied().map_or(0, u32::from_le_bytes));
        if holes.iter().any(|hole| hole.heights.start < until && first < hole.heights.end) {
            // A later slot than the true one only has a reader begin earlier.
            let next = record.segments_from(first)?.find(|entry| entry.as_ref().is_ok_and(|it| it.first >= first));
            let entry = Entry { first, last: until - 1, slot: next.transpose()?.map_or(end.next_seal, |it| it.slot) };
            record.put_encoded_blocks(entry, blocks)?;
            taken.push(record.segment_name(entry));
        }
    }
    if !taken.is_empty()
        && let Err(error) = old.estate_from(&[record.to_string().into()])
    {
        taken.iter().try_for_each(|name| record.remove_object(name))?;
        remark!("WARNING: the blocks of {} are left out: {error:#}.", data.display());
    }
    Ok(())
}

/// After a crash, the estate may include final blocks whose certificates no validator had stored.
fn take_uncertified(old: &Predecessor, record: &Record) -> Result<()> {
    let (after, last) = (record.last_height()?, old.estate.end.height);
    if old.estate.format != FORMAT || after >= last {
        return Ok(());
    }
    let venue = old.venue()?;
    for data in &old.data {
        for (height, block) in (after + 1..=last).zip(qm_validator_process::read_final_blocks(&venue, data, after)?) {
            record.put_uncertified(height, &block)?;
        }
    }
    Ok(())
}

/// An earlier format's program reads no block without a certificate. If the validators have none, nothing can mend that.
fn check_end(old: &Predecessor, record: &Record) -> Result<()> {
    if !ends_in_last_result(old, record) {
        let lack = format!("it ends at block {}, and the venue at {}", record.last_height()?, old.estate.end.height);
        ensure!(old.estate.format < FORMAT && !old.data.is_empty(), lack);
        remark!(
            "WARNING: {record} lacks its venue's last result or proof: {lack}. These validators have no later certificate. \
             Keep their data, and give it to `audit` as --ledger."
        );
    }
    Ok(())
}

/// A proof is filed under its hash, so a false one takes no true one's place.
fn take_proofs(record: &Record, folder: &Path) -> Result<()> {
    let disk = FolderDisk::inspect(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    for name in disk.list("proof-")? {
        if let Some(proof) = disk.read(&name)? {
            let digest = proof_digest(&proof);
            if !record.has_proof(&digest)? {
                record.put_object(&Record::proof_name(&digest), proof)?;
            }
        }
    }
    Ok(())
}

/// Audits those that came after the archive's last promise, up to any that is void or was never finished. The audit names the
/// evidence that is lacking, which is then taken from these folders.
fn audit_last_slots(old: &Predecessor, record: &Record, evidence: &[PathBuf]) -> Result<()> {
    let promised = if_sound(record.manifest())?.map_or(0, |manifest| manifest.proofs_through_height);
    let sealed_by_then = record.segments_from(promised)?.next().transpose()?.filter(|entry| entry.first <= promised);
    let from = sealed_by_then.map_or(0, |entry| entry.slot.0.saturating_sub(UNPROVED_SLOTS)).max(old.first_slot.0);
    let archived = old.archived_estate(&record.to_string())?.end.next_verdict;
    let unverifiable = old.estate.unfinished.first().map(|result| result.slot).or(old.estate.end.void_from);
    let Slot(until) = unverifiable.unwrap_or(archived.max(old.estate.traded_until()));
    let Some(last) = until.checked_sub(1).filter(|&last| old.first_slot.0 <= last) else { return Ok(()) };
    let mut command = old.audit_command(&record.to_string())?;
    let mut done = run(command.args([format!("--from={}", from.min(last)), format!("--to={last}"), "--json".into()]))?;
    if !done.status.success()
        && let Ok(Audit { slashings, findings }) = serde_json::from_slice(&done.stdout)
    {
        for name in slashings.iter().map(|slashing| &slashing.evidence) {
            let mut files = evidence.iter().map(|folder| folder.join(name.trim_start_matches("evidence/")));
            if findings.iter().any(|finding| finding.detail.starts_with(&format!("{name}:")))
                && let Some(file) = files.find(|file| file.exists())
            {
                record.put_object(name, std::fs::read(file)?)?;
            }
        }
        done = run(&mut command)?;
    }
    succeeded(&done)
}

/// Of an audit's report.
#[derive(serde::Deserialize)]
struct Audit {
    slashings: Vec<Slashed>,
    findings: Vec<Finding>,
}
