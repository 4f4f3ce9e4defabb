//! What a crowd's clients saw, as rows of the record.
//!
//! A crowd whose machine lost power goes on from its **bookmark**: the first slot whose rows may not all be on disk. It
//! drops the rows from there on, and its clients hear those slots again, so each is written once.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use qm_client::{Settled, TraderOutcome};
use qm_market::{Slot, Status};
use qm_net::write_atomically;
use qm_protocol::Verdict;
use tokio::sync::watch;

use super::{Cue, Member, Part};

/// Each table, and which of its columns is the slot.
const TABLES: [(&str, usize); 3] = [("outcomes", 0), ("reports", 0), ("views", 1)];

/// The rows of a recorded run, and what is still to come.
pub struct Diary {
    pub slots: u64,
    outcomes: csv::Writer<File>,
    reports: csv::Writer<File>,
    views: csv::Writer<File>,
    clients: usize,
    /// How many clients have reported each slot that some have not.
    reported: BTreeMap<Slot, usize>,
    /// The first slot that some client has not reported.
    next: watch::Sender<Slot>,
    /// By client, the results whose fingerprints it has not checked.
    unproved: BTreeSet<(usize, Slot)>,
}

impl Diary {
    /// Goes on from the bookmark, if there is one.
    pub fn open(part: &Part, member: Member, slots: u64, clients: usize) -> Result<Self> {
        let bookmark = part.0.join(format!("bookmark.{member}"));
        let next = std::fs::read_to_string(&bookmark).map_or(Ok(0), |text| text.parse())?;
        let [outcomes, reports, views] = TABLES.map(|(table, column)| {
            let slot = |row: &str| row.split(',').nth(column)?.parse::<u64>().ok();
            part.retain(table, member, |row| slot(row).is_some_and(|slot| slot < next))?;
            part.writer(table, member)
        });
        let (outcomes, reports, views) = (outcomes?, reports?, views?);
        let files = [&outcomes, &reports, &views].into_iter().map(|table| table.get_ref().try_clone());
        let (next, moved) = watch::channel(Slot(next));
        tokio::spawn(keep_bookmark(bookmark, files.collect::<Result<_, _>>()?, moved));
        let (reported, unproved) = Default::default();
        Ok(Self { slots, outcomes, reports, views, clients, reported, next, unproved })
    }

    /// The first slot that some client has not reported.
    pub fn next(&self) -> Slot {
        *self.next.borrow()
    }

    pub fn is_complete(&self) -> bool {
        self.next().0 >= self.slots && self.unproved.is_empty()
    }

    pub fn proved(&mut self, client: usize, slot: Slot) {
        self.unproved.remove(&(client, slot));
    }

    /// An order in the slot's `cue` has a row even if the client was not running to be given it.
    pub fn write(&mut self, client: usize, name: &str, settled: &Settled, cue: &Cue, wait: Duration) -> Result<()> {
        let (slot, wait_ms) = (settled.slot, format!("{:.1}", wait.as_secs_f64() * 1e3));
        let has_row = |it: &&TraderOutcome| {
            it.order.is_some() || it.outcome.status == Status::Filled || cue.orders.contains_key(&it.trader)
        };
        for it in settled.traders.iter().filter(has_row) {
            let (maker, price) = it.outcome.fill.map(|fill| (fill.maker, fill.price)).unzip();
            self.outcomes.serialize((slot, it.trader, it.receipts, it.outcome.status, maker, price, &wait_ms))?;
        }
        for it in &settled.makers {
            for line in &it.report.lines {
                let book = line.book;
                self.reports.serialize((slot, it.maker, book.asset, book.side, book.band, line.fills, line.lots))?;
            }
        }
        self.views.serialize((name, slot, settled.digest.to_string()))?;
        [&mut self.outcomes, &mut self.reports, &mut self.views].into_iter().try_for_each(csv::Writer::flush)?;

        if matches!(settled.verdict, Verdict::Result { .. }) {
            self.unproved.insert((client, slot));
        }
        let reported = self.reported.entry(slot).or_default();
        *reported += 1;
        if *reported == self.clients {
            self.reported.remove(&slot);
            self.next.send_replace(slot.next());
        }
        Ok(())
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
