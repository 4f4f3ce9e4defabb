//! Moves format 1's FIX journal, the file `fix` beside the records, into the records.
//!
//! Each session moves in one transaction, and one that the records have is never moved again. The file goes last. So a
//! crash at any moment leaves a folder from which the next start goes on.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use qm_account::line::Line;
use qm_api::{OrderRequest, OrderState, Ticket};
use qm_desk::unlisted::{REJECTIONS, Rejection};
use qm_market::Order;
use qm_store::{StoreError, decode, disk, open_database, read_table};
use redb::{Database, ReadableTable, TableDefinition};
use serde::Deserialize;

use super::reports::{self, Refusal, Subject, Told};
use super::session::{Numbers, Sent};
use super::tables::{FILLS, FORMAT_1_ORDERS, Fill, Owed, PUT_OFF, Progress, PutOff, SENT, SESSIONS};
use super::tag;
use super::wire::Message;

const OLD_MARKS: TableDefinition<&str, &[u8]> = TableDefinition::new("marks");
const OLD_SENT: TableDefinition<(&str, u64), &[u8]> = TableDefinition::new("sent");
/// By session and ClOrdID, the fills that stand.
const OLD_FILLS: TableDefinition<(&str, &str), ()> = TableDefinition::new("fills");
const OLD_REJECTED: TableDefinition<&str, ()> = TableDefinition::new("rejected");

const CACHE_BYTES: usize = 4 << 20;

#[derive(Deserialize)]
struct OldMark {
    numbers: Numbers,
    watched: BTreeMap<String, Told>,
    put_off: BTreeMap<String, (Option<Order>, Message)>,
    was_slow: bool,
}

/// Call it at each start, before the desk takes or finds any order.
pub fn take_over_journal(line: &mut Line) -> Result<(), StoreError> {
    if FORMAT_1_ORDERS.get(&line.store, "", 0)?.is_none() {
        line.store.commit(&line.mark, &[], &[FORMAT_1_ORDERS.put("", 0, &line.mark.entries)])?;
    }
    let file = line.folder.join("fix");
    if !file.try_exists().map_err(disk)? {
        return Ok(());
    }
    move_all(line, &file).map_err(|error| StoreError::Journal(error.into()))?;
    std::fs::remove_file(file).map_err(disk)
}

fn move_all(line: &Line, file: &Path) -> Result<(), StoreError> {
    let journal = open_database(file, CACHE_BYTES)?;
    move_rejections(line, &journal)?;
    let Some(marks) = read_table(&journal, OLD_MARKS)? else { return Ok(()) };
    for row in marks.iter().map_err(disk)? {
        let (client, mark) = row.map_err(disk)?;
        if SESSIONS.get(&line.store, client.value(), 0)?.is_none() {
            move_session(line, &journal, client.value(), decode(mark.value())?)?;
        }
    }
    Ok(())
}

/// Format 1 let a rejected id be taken after all. Such an id is its order's, which is always looked for first.
fn move_rejections(line: &Line, journal: &Database) -> Result<(), StoreError> {
    let Some(rejected) = read_table(journal, OLD_REJECTED)? else { return Ok(()) };
    let rejection = Rejection {
        reason: Refusal::Stale as u8,
        advice: "it has been rejected already".into(),
        was_canceled: false,
        retired: 0,
    };
    let mut changes = Vec::new();
    for row in rejected.iter().map_err(disk)? {
        let (id, _) = row.map_err(disk)?;
        changes.extend(OrderRequest::check_id(id.value()).is_ok().then(|| REJECTIONS.put(id.value(), 0, &rejection)));
    }
    line.store.commit(&line.mark, &[], &changes)
}

fn move_session(line: &Line, journal: &Database, client: &str, mark: OldMark) -> Result<(), StoreError> {
    let (OldMark { numbers, mut watched, put_off, was_slow }, mut changes) = (mark, Vec::new());
    let mut standing = BTreeSet::new();
    let fills = read_table(journal, OLD_FILLS)?.ok_or(StoreError::Damaged)?;
    for row in fills.range((client, "")..(client, "\u{7f}")).map_err(disk)? {
        standing.insert(row.map_err(disk)?.0.value().1.to_owned());
    }
    let sent = read_table(journal, OLD_SENT)?.ok_or(StoreError::Damaged)?;
    for row in sent.range((client, 0)..=(client, u64::MAX)).map_err(disk)? {
        let sent: Sent = decode(row.map_err(disk)?.1.value())?;
        changes.push(SENT.put(client, sent.number, &sent));
        // The journal may be newer than the records, and then only the report itself knows of its fill.
        if let Some((id, slot)) = fill_in(&sent.body)
            && standing.remove(id)
        {
            changes.push(FILLS.put(client, slot, &Fill::Stands(sent.body)));
        }
    }
    // A reset has forgotten the reports of these.
    for id in standing {
        match line.store.named::<Ticket>(&id)? {
            Some(ticket) if matches!(ticket.state, OrderState::Filled | OrderState::Void) => {
                let report = reports::fill(&Subject::of(line, &ticket, client, true)?, ticket.slot);
                changes.push(FILLS.put(client, ticket.slot, &Fill::Stands(report)));
            }
            Some(_) => _ = watched.insert(id, Told::Placed),
            None => {}
        }
    }
    for (id, (terms, rejection)) in put_off {
        changes.push(PUT_OFF.put(client, PutOff::key(&id), &PutOff::new(&id, terms, rejection)));
    }
    let progress = Progress {
        numbers,
        unread_from: numbers.next_out,
        owed: Owed { watched, ..Owed::default() },
        was_slow,
        user: None,
    };
    changes.push(SESSIONS.put(client, 0, &progress));
    line.store.commit(&line.mark, &[], &changes)
}

/// The ClOrdID and the slot of the fill that a report tells of.
fn fill_in(report: &Message) -> Option<(&str, u64)> {
    let slot = report.get(tag::TEXT)?.strip_prefix("slot ")?.split_once(':')?.0.parse().ok()?;
    (report.get(tag::EXEC_TYPE)? == "F").then_some((report.get(tag::CL_ORD_ID)?, slot))
}
