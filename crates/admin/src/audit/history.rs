//! Accounts' histories, as viewing keys give them.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use qm_api::Listing;
use qm_audit::{Activity, Entry, Viewer};
use qm_home::folder::read_text;
use qm_market::{Account, Direction};
use qm_protocol::{Venue, ViewingKeys};
use serde::Serialize;

use super::timestamp;

/// One entry, in the venue's symbols and decimals. A field that does not apply is empty.
#[derive(Default, Serialize)]
pub struct Row {
    /// When the slot closed.
    time: String,
    slot: u64,
    epoch: u32,
    account: String,
    /// `order`, `quote`, `fill`, `deposit` or `withdrawal`.
    kind: &'static str,
    /// A symbol, or `cash`.
    symbol: String,
    /// The trader's side, even in a maker's history.
    side: Option<String>,
    quantity: String,
    limit: Option<String>,
    status: &'static str,
    price: Option<String>,
    /// A quote's, in millionths of the reference.
    spread: Option<i32>,
    fills: Option<u8>,
    receipts: Option<usize>,
    proved: bool,
}

/// A viewer for each account that these files hold keys of, and the keys that can only be for a predecessor. A file has a
/// line for each venue.
pub fn read_viewers(venue: &Venue, files: &[PathBuf]) -> Result<(Vec<Viewer>, Vec<ViewingKeys>)> {
    let (mut by_account, mut earlier) = (BTreeMap::<Account, Vec<_>>::new(), Vec::new());
    for file in files {
        let lines: Option<Vec<_>> = read_text(file)?.split_whitespace().map(ViewingKeys::from_text).collect();
        let lines = lines.filter(|lines| !lines.is_empty());
        for keys in lines.with_context(|| format!("{} is not a viewing key", file.display()))? {
            if keys.venue == venue.id {
                by_account.entry(keys.account).or_default().push(keys);
            } else {
                ensure!(venue.predecessor().is_some(), "{} is a viewing key for another venue", file.display());
                earlier.push(keys);
            }
        }
    }
    // A successor's first result tells a maker of its last fills at the predecessor, whose key unlocks that.
    for keys in earlier.iter().filter(|keys| matches!(keys.account, Account::Maker(_))) {
        by_account.entry(keys.account).and_modify(|all| all.push(keys.clone()));
    }
    Ok((by_account.into_iter().map(|(account, all)| Viewer::with_files(account, all)).collect(), earlier))
}

pub fn rows(venue: &Venue, viewer: &Viewer) -> impl Iterator<Item = Row> {
    let listing = Listing::now(&venue.genesis, viewer.catalog());
    viewer.entries().map(move |entry| Row::new(&listing, viewer.account(), entry))
}

pub fn write_csv(venue: &Venue, earlier_rows: &str, viewers: &[Viewer], mut file: File) -> Result<()> {
    const HEADER: &str =
        "time,slot,epoch,account,kind,symbol,side,quantity,limit,status,price,spread,fills,receipts,proved";
    write!(file, "{HEADER}\n{earlier_rows}")?;
    let mut table = csv::WriterBuilder::new().has_headers(false).from_writer(file);
    viewers.iter().flat_map(|viewer| rows(venue, viewer)).try_for_each(|row| table.serialize(row))?;
    Ok(table.flush()?)
}

impl Row {
    fn new(
        listing: &Listing,
        account: Account,
        &Entry { slot, time, epoch, activity, is_proved, is_void }: &Entry,
    ) -> Self {
        let (time, account) = (time.map(timestamp).unwrap_or_default(), account.to_string().replace(' ', ""));
        let common = Self { time, slot: slot.0, epoch: epoch.0, account, proved: is_proved, ..Self::default() };
        let row = match activity {
            Activity::Order { order, receipts, outcome } => Self {
                kind: "order",
                symbol: listing.symbol(order.asset).into(),
                side: Some(order.side.to_string()),
                quantity: listing.units(order.asset).size(order.size.0).to_string(),
                limit: Some(listing.units(order.asset).show(order.limit)),
                status: outcome.status.name(),
                price: outcome.fill.map(|fill| listing.units(order.asset).show(fill.price)),
                receipts: Some(receipts),
                ..common
            },
            Activity::Quote { book, spread, fills, price } => Self {
                kind: "quote",
                symbol: listing.symbol(book.asset).into(),
                side: Some(book.side.to_string()),
                quantity: listing.units(book.asset).size(listing.limits.sizes(book).1.0).to_string(),
                status: if fills > 0 { "quoted" } else { "not_quoted" },
                price: price.filter(|_| fills > 0).map(|price| listing.units(book.asset).show(price)),
                spread: (fills > 0).then_some(spread),
                fills: (fills > 0).then_some(fills),
                ..common
            },
            Activity::Fill { book, fills, lots, price, .. } => Self {
                kind: "fill",
                symbol: listing.symbol(book.asset).into(),
                side: Some(book.side.to_string()),
                quantity: listing.units(book.asset).size(lots.0).to_string(),
                status: "filled",
                price: Some(listing.units(book.asset).show(price)),
                fills: Some(fills),
                ..common
            },
            Activity::Transfer(settled) => {
                let transfer = settled.instructed.transfer;
                Self {
                    kind: if transfer.direction == Direction::Deposit { "deposit" } else { "withdrawal" },
                    symbol: listing.holding(transfer.holding).into(),
                    quantity: listing.amount(transfer.holding, transfer.amount),
                    status: if settled.took_effect { "done" } else { "not_covered" },
                    ..common
                }
            }
        };
        if is_void { Self { status: "void", ..row } } else { row }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { slot, kind, symbol, quantity, status, .. } = self;
        write!(f, "slot {slot}: {} {quantity} {symbol}", self.side.as_deref().unwrap_or(kind))?;
        self.limit.iter().try_for_each(|limit| write!(f, ", limit {limit}"))?;
        self.receipts.iter().try_for_each(|receipts| write!(f, ", on {receipts} receipts"))?;
        self.fills.iter().try_for_each(|fills| write!(f, ", {fills} fills"))?;
        write!(f, ": {status}")?;
        self.price.iter().try_for_each(|price| write!(f, " at {price}"))?;
        self.spread.iter().try_for_each(|spread| write!(f, ", {spread} millionths from the reference"))?;
        f.write_str(if self.proved { "; the proof's fingerprint fits" } else { "; no proof at hand" })
    }
}
