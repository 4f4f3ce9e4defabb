//! Which entries may hold a day's fills, so that an export need not read the whole history.
//!
//! Entries are numbered as they come, and an archive may supply an old fill at any time. So each **run** of numbers has a row
//! with the first and the last slot of its fills. That is written together with the entries, and only ever widens. A run
//! with no row may hold anything: format 4 wrote none, and those are made up one with each later commit.

use std::collections::BTreeMap;
use std::ops::Range;

use qm_market::Slot;
use qm_store::{Change, Shelf, StoreError};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::line::Line;

const RUN: u64 = 1024;

/// With no name, and by run. A run with no fills has none.
type Span = Option<(Slot, Slot)>;
const SPANS: Shelf<Span> = Shelf::new("slots of fills");

/// What a ticket and a maker's fill both have.
#[derive(Deserialize)]
struct Dated {
    slot: Slot,
    price: Option<IgnoredAny>,
}

/// An entry that cannot be read may be of any day, whose export then fails.
fn widen(span: Span, entry: Result<Dated, StoreError>) -> Span {
    let (first, last) = match entry {
        Ok(Dated { price: None, .. }) => return span,
        Ok(Dated { slot, .. }) => (slot, slot),
        Err(_) => (Slot(0), Slot(u64::MAX)),
    };
    Some(span.map_or((first, last), |span| (span.0.min(first), span.1.max(last))))
}

fn numbers(run: u64) -> Range<u64> {
    run * RUN..(run + 1) * RUN
}

/// Keeps the rows up to date.
#[derive(Default)]
pub(crate) struct Spans {
    /// Every earlier run is known to have its row.
    checked_before: u64,
}

impl Spans {
    /// The changes that go with the entries which the line is about to write.
    pub fn changes(line: &mut Line) -> Result<Vec<Change>, StoreError> {
        let mut spans = BTreeMap::new();
        for entries in line.entries.chunk_by(|one, next| one.number() / RUN == next.number() / RUN) {
            let run = entries[0].number() / RUN;
            let (stored, span) = match spans.remove(&run) {
                Some(known) => known,
                None => read(line, run)?,
            };
            spans.insert(run, (stored, entries.iter().map(|entry| entry.read()).fold(span, widen)));
        }
        if !line.entries.is_empty()
            && let Some(run) = Self::next_without_a_row(line)?.filter(|run| !spans.contains_key(run))
        {
            spans.insert(run, read(line, run)?);
        }
        let changed = spans.into_iter().filter(|&(_, (stored, span))| stored != Some(span));
        Ok(changed.map(|(run, (_, span))| SPANS.put("", run, &span)).collect())
    }

    /// It looks at a bounded number of rows, as an order may be waiting for the commit.
    fn next_without_a_row(line: &mut Line) -> Result<Option<u64>, StoreError> {
        let runs = line.spans.checked_before..(line.mark.entries / RUN).min(line.spans.checked_before + RUN);
        if runs.is_empty() {
            return Ok(None);
        }
        let rows = SPANS.range(&line.store, "", runs.start..=runs.end - 1, usize::MAX)?;
        let present = runs.clone().zip(rows).take_while(|(run, (row, _))| run == row).count() as u64;
        line.spans.checked_before += present;
        Ok(Some(line.spans.checked_before).filter(|run| runs.contains(run)))
    }
}

/// A run's row if it has one, and the span of its stored entries.
fn read(line: &Line, run: u64) -> Result<(Option<Span>, Span), StoreError> {
    match SPANS.get(&line.store, "", run)? {
        Some(span) => Ok((Some(span), span)),
        None => Ok((None, line.store.snapshot_of(numbers(run))?.fold(None, widen))),
    }
}

/// The numbers of all entries that may be fills in these slots, in order. A slot that the line cannot date may be any.
pub(super) fn numbers_for(line: &Line, slots: Range<Slot>) -> Result<Vec<Range<u64>>, StoreError> {
    let rows = BTreeMap::from_iter(SPANS.range(&line.store, "", 0..=u64::MAX, usize::MAX)?);
    let may_hold = |run: &u64| match rows.get(run) {
        None => true,
        Some(None) => false,
        Some(&Some((first, last))) => {
            (first < slots.end && slots.start <= last) || line.close(first).is_none() || line.close(last).is_none()
        }
    };
    let runs = Vec::from_iter((0..=line.mark.entries / RUN).filter(may_hold));
    let in_a_row = runs.chunk_by(|one, next| one + 1 == *next);
    Ok(in_a_row.map(|runs| numbers(runs[0]).start..numbers(runs[runs.len() - 1]).end).collect())
}
