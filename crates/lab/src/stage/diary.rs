//! What a crowd's clients saw, as rows of the record.
//!
//! A crowd whose machine lost power goes on from its **bookmark**: the first slot whose rows may not all be on disk. It
//! drops the rows from there on, and its clients hear those slots again, so each is written once.
//!
//! However many clients a crowd has, it writes one view of each slot: once all have reported it, next in their order
//! and with the same digest. A client that reports anything else gets a row under its own name, and the crowd none, so
//! that the record fails its check.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use qm_client::{MakerOutcome, Settled, TraderOutcome};
use qm_market::{BOOKS_PER_ASSET, Book, Ladder, MakerId, Quote, ReportLine, Slot, Status};
use qm_net::write_atomically;
use qm_primitives::Digest;
use qm_protocol::Verdict;
use tokio::sync::watch;

use super::{Cue, Member, Part};

/// Each table, and which of its columns is the slot.
const TABLES: [(&str, usize); 5] = [("leads", 0), ("outcomes", 0), ("reports", 7), ("rules", 0), ("views", 1)];

/// The rows of a recorded run, and what is still to come.
pub struct Diary {
    pub slots: u64,
    leads: csv::Writer<File>,
    outcomes: csv::Writer<File>,
    reports: csv::Writer<File>,
    /// The makers' quotes as their clients read them out of each result, as changes from the result before. The diary is
    /// not complete until the fingerprints have confirmed them all.
    rules: csv::Writer<File>,
    views: csv::Writer<File>,
    ladder: Ladder,
    /// By maker and book, the quotes that were last written.
    quoted: BTreeMap<MakerId, Vec<Quote>>,
    member: Member,
    agreement: Agreement,
    /// The first slot that some client has not reported.
    next: watch::Sender<Slot>,
    /// By client, the results whose fingerprints it has not checked.
    unproved: BTreeSet<(usize, Slot)>,
    /// The clients that have had no result since the run's last slot.
    uncleared: BTreeSet<usize>,
}

impl Diary {
    /// Goes on from the bookmark, if there is one.
    pub fn open(part: &Part, member: Member, slots: u64, clients: usize, ladder: &Ladder) -> Result<Self> {
        let bookmark = part.0.join(format!("bookmark.{member}"));
        let next = std::fs::read_to_string(&bookmark).map_or(Ok(0), |text| text.parse())?;
        let [leads, outcomes, reports, rules, views] = TABLES.map(|(table, column)| {
            let slot = |row: &str| row.split(',').nth(column)?.parse::<u64>().ok();
            part.retain(table, member, |row| slot(row).is_some_and(|slot| slot < next))?;
            part.writer(table, member)
        });
        let (outcomes, reports, rules, views) = (outcomes?, reports?, rules?, views?);
        let files = [&outcomes, &reports, &rules, &views].into_iter().map(|table| table.get_ref().try_clone());
        let (next, moved) = watch::channel(Slot(next));
        tokio::spawn(keep_bookmark(bookmark, files.collect::<Result<_, _>>()?, moved));
        let agreement = Agreement::new(clients, *next.borrow());
        let (ladder, quoted, unproved) = (ladder.clone(), BTreeMap::new(), BTreeSet::new());
        Ok(Self {
            slots,
            leads: leads?,
            outcomes,
            reports,
            rules,
            views,
            ladder,
            quoted,
            member,
            agreement,
            next,
            unproved,
            uncleared: (0..clients).collect(),
        })
    }

    /// The first slot that some client has not reported.
    pub fn next(&self) -> Slot {
        *self.next.borrow()
    }

    pub fn is_complete(&self) -> bool {
        self.next().0 >= self.slots && self.unproved.is_empty() && self.uncleared.is_empty()
    }

    pub fn proved(&mut self, client: usize, slot: Slot) {
        self.unproved.remove(&(client, slot));
    }

    pub fn note_lead(&mut self, slot: Slot, lead: Duration) -> Result<()> {
        self.leads.serialize((slot, lead.as_millis()))?;
        Ok(self.leads.flush()?)
    }

    /// An order in the slot's `cue` has a row even if the client was not running to be given it.
    pub fn write(&mut self, client: usize, settled: &Settled, cue: &Cue, wait: Duration) -> Result<()> {
        let (slot, wait_ms) = (settled.slot, format!("{:.1}", wait.as_secs_f64() * 1e3));
        let has_row = |it: &&TraderOutcome| {
            it.order.is_some() || it.outcome.status == Status::Filled || cue.orders.contains_key(&it.trader)
        };
        for it in settled.traders.iter().filter(has_row) {
            let price = it.outcome.fill.map(|fill| fill.price);
            self.outcomes.serialize((slot, it.trader, it.receipts, it.outcome.status, price, &wait_ms))?;
        }
        for it in &settled.makers {
            self.write_rules(slot, it)?;
        }
        self.write_reports(settled)?;
        if matches!(settled.verdict, Verdict::Result { .. }) {
            self.unproved.insert((client, slot));
        }
        match self.agreement.hear(client, slot, settled.digest) {
            Heard::Agrees => return Ok(()),
            Heard::Completes => self.views.serialize((self.member, slot, settled.digest.to_string()))?,
            Heard::Differs => {
                self.views.serialize((format!("{}.{client}", self.member), slot, settled.digest.to_string()))?;
            }
        }
        [&mut self.outcomes, &mut self.reports, &mut self.rules, &mut self.views]
            .into_iter()
            .try_for_each(csv::Writer::flush)?;
        self.next.send_replace(self.agreement.next());
        Ok(())
    }

    /// Takes a slot that is after the run's last. The first result there tells the makers of their last trades.
    pub fn write_late(&mut self, client: usize, settled: &Settled) -> Result<()> {
        if matches!(settled.verdict, Verdict::Result { .. }) && self.uncleared.remove(&client) {
            self.unproved.insert((client, settled.slot));
            self.write_reports(settled)?;
            self.reports.flush()?;
        }
        Ok(())
    }

    fn write_reports(&mut self, settled: &Settled) -> Result<()> {
        for MakerOutcome { maker, cleared, .. } in &settled.makers {
            for (ReportLine { book: Book { asset, side, band }, fills, lots }, price) in &cleared.lines {
                self.reports.serialize((cleared.slot, maker, asset, side, band, fills, lots, settled.slot, price))?;
            }
        }
        Ok(())
    }

    /// The rows of one maker and asset replace that maker's whole rule for the asset.
    fn write_rules(&mut self, slot: Slot, told: &MakerOutcome) -> Result<()> {
        let quotes =
            told.quotes.clone().unwrap_or_else(|| vec![Quote::default(); self.ladder.steps.len() * BOOKS_PER_ASSET]);
        let before = self.quoted.insert(told.maker, quotes.clone()).unwrap_or_default();
        for (first, rule) in (0..).step_by(BOOKS_PER_ASSET).zip(quotes.chunks(BOOKS_PER_ASSET)) {
            if before.get(first..first + BOOKS_PER_ASSET) == Some(rule) {
                continue;
            }
            for (index, quote) in (first..).zip(rule).filter(|&(index, quote)| index == first || quote.fills > 0) {
                let book = Book::from_index(index);
                let spread = self.ladder.spread(book, quote.rung);
                self.rules.serialize((slot, told.maker, book.asset, book.side, book.band, spread, quote.fills))?;
            }
        }
        Ok(())
    }
}

/// Whether a crowd's clients all see the same.
struct Agreement {
    /// By client, the slot that it should report next.
    expected: Vec<Slot>,
    /// For each slot that some have not reported: the first digest, and how many have reported that.
    open: BTreeMap<Slot, (Digest, usize)>,
}

#[derive(Debug, PartialEq)]
enum Heard {
    Agrees,
    Completes,
    Differs,
}

impl Agreement {
    fn new(clients: usize, first: Slot) -> Self {
        Self { expected: vec![first; clients], open: BTreeMap::new() }
    }

    fn next(&self) -> Slot {
        self.expected.iter().copied().min().unwrap_or_default()
    }

    fn hear(&mut self, client: usize, slot: Slot, digest: Digest) -> Heard {
        let is_in_order = std::mem::replace(&mut self.expected[client], slot.next()) == slot;
        let (first, count) = self.open.entry(slot).or_insert((digest, 0));
        if !is_in_order || *first != digest {
            return Heard::Differs;
        }
        *count += 1;
        if *count < self.expected.len() {
            return Heard::Agrees;
        }
        self.open.remove(&slot);
        Heard::Completes
    }
}

/// Works aside, so that no wait is measured while the disk is waited for.
async fn keep_bookmark(path: PathBuf, tables: Vec<File>, mut moved: watch::Receiver<Slot>) -> io::Result<()> {
    let shared = std::sync::Arc::new((path, tables));
    while moved.changed().await.is_ok() {
        let (next, shared) = (*moved.borrow_and_update(), shared.clone());
        let save = move || {
            shared.1.iter().try_for_each(File::sync_data)?;
            write_atomically(&shared.0, &[next.0.to_string().as_bytes()])
        };
        tokio::task::spawn_blocking(save).await??;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::Heard::{Agrees, Completes, Differs};
    use super::*;

    #[test]
    fn a_client_that_skips_repeats_or_sees_another_verdict_stands_out() {
        let heard = |reports: [(usize, u64, u8); 3]| {
            let mut agreement = Agreement::new(2, Slot(0));
            reports.map(|(client, slot, digest)| agreement.hear(client, Slot(slot), Digest([digest; 32])))
        };
        assert_eq!(heard([(0, 0, 7), (0, 1, 8), (1, 0, 7)]), [Agrees, Agrees, Completes]);
        assert_eq!(heard([(0, 0, 7), (0, 1, 8), (1, 1, 8)]), [Agrees, Agrees, Differs]);
        assert_eq!(heard([(0, 0, 7), (1, 0, 7), (1, 0, 7)]), [Agrees, Completes, Differs]);
        assert_eq!(heard([(0, 0, 7), (0, 1, 8), (1, 0, 9)]), [Agrees, Agrees, Differs]);
    }
}
