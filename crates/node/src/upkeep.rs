//! Keeping the store in step with the ledger: fetching what this node missed, and pruning what nobody needs.

use std::collections::BTreeSet;

use qm_ledger::{Ledger, StockItem};
use qm_mpc::JobId;
use qm_protocol::{Schedule, Task};

use crate::context::Context;
use crate::health::Inventory;
use crate::shelves::{AT_ONCE, Shelves, files_of};
use crate::store::{Kind, Label, Store};

/// What the disk lacks of these items.
fn missing<'a>(cx: &Context, store: &Store, items: impl Iterator<Item = &'a StockItem>) -> Vec<Label> {
    let items = items.filter(|item| cx.ledger.epoch(item.epoch).is_some_and(|record| cx.serves(record)));
    items.flat_map(|item| files_of(cx, item)).filter(|label| !store.is_on_disk(&label.digest)).collect()
}

/// For each unused tape of the working stock, whether it is here.
pub(crate) fn tapes_held(cx: &Context, store: &Store) -> impl Iterator<Item = bool> {
    let unused = cx.ledger.stock().filter(|item| !item.is_sheet() && item.assigned.is_none());
    unused.map(|item| store.has(&Label::of_tape(item).digest))
}

/// Fetches the current state, and says whether it is here.
pub(crate) fn fetch_state(cx: &mut Context, store: &mut Store) -> bool {
    let Some(label) = Label::of_state(cx.ledger.hidden_state()) else { return true };
    store.need(cx, label).is_some()
}

/// Fetches what this node lacks of the stock, oldest first: the tapes, so that any three nodes can go on with all of them,
/// and beside them the proofs, which must outlast their makers' disks for results to be checked. After the tapes, and
/// as if they were some, come the states that await an auditor.
///
/// A tape is about as long as all that a node sends in a run, so its fetch starts only well clear of one. Where runs leave
/// no such time, one tape a slot is fetched all the same.
pub(crate) fn fetch_stock(cx: &mut Context, store: &mut Store, shelves: &mut Shelves) {
    let (ledger, mut missing) = (cx.ledger, missing(cx, store, cx.ledger.stock()));
    missing.extend(shelves.wanted(cx));
    missing.extend(store.lacking_unaudited().take(AT_ONCE));
    missing.retain(|label| !store.has(&label.digest));
    store.complete_tapes(cx, missing.is_empty() && !shelves.is_disk_filling_up);
    let (tapes, proofs): (Vec<_>, Vec<_>) = missing.into_iter().partition(|label| label.kind != Kind::Proof);
    let is_clear = |schedule: Schedule| schedule.open_slot(cx.now + cx.slots(1) / 4) <= ledger.next_verdict();
    let now = ledger.steady_time();
    let is_time = ledger.schedule().is_none_or(is_clear) || now.since(shelves.tapes_wait_since) >= cx.slots(1);
    if tapes.is_empty() || fetch_first(cx, store, tapes, is_time) {
        shelves.tapes_wait_since = now;
    }
    fetch_first(cx, store, proofs, true);
}

/// Fetches the first of these that is not lost, and goes on asking for those before it. Says whether a fetch has begun.
fn fetch_first(cx: &mut Context, store: &mut Store, labels: Vec<Label>, may_begin: bool) -> bool {
    for label in labels {
        let is_new = !store.is_seeking(&label.digest);
        if may_begin || !is_new {
            store.need(cx, label);
        }
        if !store.is_lost(&label.digest) {
            return may_begin && is_new;
        }
    }
    false
}

/// Goes on reading the stock's files, so that any damaged one is fetched again. The shelves must have been reviewed in this pass.
pub(crate) fn check_stock(cx: &mut Context, store: &mut Store, shelves: &mut Shelves) {
    let ledger = cx.ledger;
    let in_stock = |label: &Label| {
        let mut makings = ledger.stock().flat_map(|item| &item.makings);
        label.kind == Kind::Tape || makings.any(|it| it.proof == label.digest)
    };
    if store.check_up(cx, in_stock) {
        shelves.recount(cx, store);
    }
}

/// Holds the disk against what the slots to come will need. What past slots stand on is the archives' to keep. The shelves
/// must have been reviewed in this pass.
pub(crate) fn inventory(cx: &Context, store: &Store, shelves: &Shelves) -> Inventory {
    let is_unspent = |item: &&StockItem| {
        item.assigned.is_none() && item.sheet_of.is_none_or(|slot| slot >= cx.ledger.next_verdict())
    };
    let working = missing(cx, store, cx.ledger.stock().filter(is_unspent));
    let lacks_state = Label::of_state(cx.ledger.hidden_state()).is_some_and(|state| !store.is_on_disk(&state.digest));
    let mut sought = working.iter().copied().chain(shelves.wanted(cx));
    // After a halt no auditor will come, and the state that counts is the ledger's own.
    let unaudited = store.lacking_unaudited().filter(|_| cx.ledger.halt().is_none()).count();
    Inventory {
        lacking: working.len() + shelves.lacking() + unaudited + store.unchecked() + usize::from(lacks_state),
        has_loss: sought.any(|label| store.is_lost(&label.digest)),
        lacks_room: shelves.is_sparing(cx) && shelves.lacking() > 0,
    }
}

pub(crate) fn prune(cx: &mut Context, store: &mut Store, shelves: &mut Shelves) {
    shelves.review(cx, store);
    let (ledger, config) = (cx.ledger, &cx.own.config);
    let (runs, states) = runs_in_use(ledger);
    // An archive asks for a making's proof only when a result stands on it, and a tape may lie in stock for days.
    // So none that is in stock grows older than this, and all are kept that much longer.
    let oldest_in_stock = 2 * u64::from(cx.own.venue.genesis.terms.working_slots());
    let in_stock = ledger.stock().flat_map(|item| &item.makings).map(|making| making.proof);
    store.renew_proofs(cx, oldest_in_stock, in_stock.clone());
    store.sweep(cx, config.keep_proofs_slots.saturating_add(oldest_in_stock), |label| {
        let tape = JobId(label.number);
        match label.kind {
            Kind::State => runs.contains(&tape) || states.contains(&tape),
            Kind::Record => {
                ledger.job(JobId(label.number)).is_some() || ledger.failed_job(JobId(label.number)).is_some()
            }
            Kind::Words => runs.contains(&tape),
            Kind::Tape => {
                let is_being_made = ledger.job(tape).is_some_and(|work| matches!(work.job.task, Task::MakeTape(_)));
                let is_unspent = ledger.stock_item(tape).is_some_and(|item| item.assigned.is_none());
                is_being_made
                    || is_unspent && !shelves.has_declined(label)
                    || runs.contains(&tape)
                    || states.contains(&tape)
            }
            Kind::Proof => in_stock.clone().any(|proof| proof == label.digest),
        }
    });
}

/// The tapes of the attempts that may still be run, proved or looked into, and those of the states that are needed.
fn runs_in_use(ledger: &Ledger) -> (BTreeSet<JobId>, BTreeSet<JobId>) {
    let unproved = ledger.slots().filter(|record| record.proof.is_none() || record.verdict.is_none());
    let unproved = unproved.filter_map(|record| record.attempt.as_ref());
    let failed = ledger.failed_jobs().filter(|failed| failed.work.attempt.is_some());
    // A report that a job was spoilt may come after its end, and an inquiry with it.
    let open_to_inquiry = failed.filter(|failed| failed.inquiries_left > 0 || failed.is_unsearched());
    let attempts = unproved.chain(open_to_inquiry.filter_map(|failed| failed.work.attempt.as_ref())).map(|it| &**it);
    let attempts = Vec::from_iter(attempts.chain(ledger.booking().map(|booking| &booking.attempt)));
    let parents = attempts.iter().map(|attempt| &attempt.parent).chain([ledger.hidden_state()]);
    (attempts.iter().map(|attempt| attempt.tape).collect(), parents.filter_map(|it| Some(it.tape?.1)).collect())
}
