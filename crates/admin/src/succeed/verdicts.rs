//! Getting the verdicts on transfers that an earlier venue's ledger had forgotten by its end.
//!
//! Only that venue's program can read its blocks, and an estate is all that it gives to somebody with no key. But an estate
//! has the last thousand verdicts or more, and says how many came before them. So the program is asked for the estates that
//! earlier blocks end in, by halves, until no verdict falls between two of them.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qm_custody::Books;
use qm_home::folder::read_text;
use qm_home::reader::Disks;
use qm_ledger::Ledger;
use qm_protocol::estate::{Estate, FORMAT};
use qm_protocol::{Genesis, Venue};
use qm_record::Record;

use super::{Lineage, Predecessor, Sources};

/// Notes those that the books lack, as far as the store of this record has the earlier venues' blocks.
pub fn recover_verdicts(books: &mut Books, archive: &Record, latest: &Ledger) -> Result<()> {
    let sources = Sources { archives: vec![archive.store_location()], ..Sources::default() };
    let mut lineage = Lineage::of(latest.venue(), sources);
    while books.lacking(latest) > 0
        && lineage.next_estate().is_some_and(|estate| estate.money.forgotten > 0)
        && let Some(old) = lineage.step_back()?
    {
        let Some(record) = old.records.first().map(|location| Record::open(location)).transpose()? else { continue };
        let inherited = lineage.next_estate().map_or(0, |estate| note(books, &estate, &old.estate));
        // Some blocks, and the verdicts that were given in them and forgotten by the last. The latest are taken first.
        let mut gaps = vec![(1..record.last_height()? + 1, inherited..old.estate.money.forgotten)];
        while let Some((heights, verdicts)) = gaps.pop() {
            if !heights.is_empty() && !verdicts.is_empty() && books.lacking(latest) > 0 {
                let middle = heights.start.midpoint(heights.end);
                let unread = || format!("cannot read {record} up to block {middle}");
                let then = estate_at(&old, &record, middle).with_context(unread)?;
                gaps.push((heights.start..middle, verdicts.start..then.money.forgotten));
                gaps.push((middle + 1..heights.end, note(books, &then, &old.estate)..verdicts.end));
            }
        }
    }
    Ok(())
}

/// Notes the verdicts that still stand at the venue's `end`, and says how many from the first need no further look.
fn note(books: &mut Books, then: &Estate, end: &Estate) -> u64 {
    let standing = then.money.settled.iter().filter(|settled| end.end.void_from.is_none_or(|from| settled.slot < from));
    let records = then.since_format_3.transfers.as_ref().map(|named| named.vouchers.clone()).unwrap_or_default();
    let void = then.money.settled.len() - standing.clone().count();
    then.money.forgotten + books.note_settled(standing, &records) + void as u64
}

/// The estate at the end of the segment that has this block.
fn estate_at(old: &Predecessor, record: &Record, height: u64) -> Result<Estate> {
    let folder = tempfile::tempdir()?;
    record.copy_up_to(height, &Record::open(&folder.path().to_string_lossy())?)?;
    let copies = [folder.path().into()];
    if old.estate.format == FORMAT {
        let venue = Arc::new(Venue::new(Genesis::from_json(&read_text(&old.genesis_file())?)?)?);
        return Ok(Disks::open(&venue, &copies)?.read(Ledger::new(venue))?.0.estate()?);
    }
    let estate = old.estate_from(&copies)?;
    // Only its own program can check a genesis file of format 1.
    ensure!(estate.venue.id == old.estate.venue.id, "{record} has a false genesis file");
    Ok(estate)
}
