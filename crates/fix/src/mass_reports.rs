//! The reports of mass cancels, which wait for the ledger.
//!
//! An order has an ending of its own, but a session may hear nothing else of a block or a list. So the report is sent only once no
//! standby or snapshot can go on with one. A News takes its place meanwhile.

use std::ops::Range;

use qm_api::Problem;
use qm_market::Slot;
use qm_store::Shelf;
use serde::{Deserialize, Serialize};

use super::notes::reroute;
use super::turn::Turn;
use super::wire::Message;
use super::{reports, tag};

/// With its session's name, and in the order of the requests.
const WAITING: Shelf<Waiting> = Shelf::new("fix mass reports");
const SENT_AT_ONCE: usize = 64;

#[derive(Serialize, Deserialize)]
struct Waiting {
    report: Message,
    /// Those that had been cancelled by then, and had yet to end.
    parents: Vec<String>,
    /// The last slot that had been frozen.
    slot: Slot,
}

/// Sends the report of one that has been carried out, or puts it off. `owed` has the numbers of the session's rows.
pub fn send(turn: &mut Turn, owed: &mut Range<u64>, report: Message) {
    let parents = turn.blotter.cancelled_parents();
    if owed.is_empty() && turn.blotter.check_parents_stopped(turn.line, &parents).is_ok() {
        return turn.send(report);
    }
    let id = report.get(tag::CL_ORD_ID).unwrap_or_default();
    let news = format!(
        "request {id} has acted, and what it cancels gets no further try from here. Its report follows once the ledger shows \
         that no standby or snapshot can go on with a block or a list"
    );
    turn.session.notify(&news, turn.now);
    let report = reroute(report, turn.route.as_deref().unwrap_or_default());
    let slot = Slot(turn.line.first_open(turn.now).0.saturating_sub(1));
    turn.changes.push(WAITING.put(turn.session.name(), owed.end, &Waiting { report, parents, slot }));
    owed.end += 1;
}

/// Sends those that are due.
pub fn catch_up(turn: &mut Turn, owed: &mut Range<u64>) -> Result<(), Problem> {
    if owed.is_empty() {
        return Ok(());
    }
    for (number, row) in WAITING.range(&turn.line.store, turn.session.name(), owed.start..=u64::MAX, SENT_AT_ONCE)? {
        if turn.blotter.check_parents_stopped(turn.line, &row.parents).is_err() {
            break;
        }
        // A copy of the records has the same row.
        turn.send(if turn.line.may_share_slot(row.slot) { reports::perhaps_again(row.report) } else { row.report });
        turn.changes.push(WAITING.clear(turn.session.name(), number..number + 1));
        owed.start = number + 1;
    }
    Ok(())
}
