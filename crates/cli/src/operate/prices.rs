//! `quillmark prices`: signs reference prices, and puts them on the ledger.
//!
//! Each price that is read is signed once. It is never repeated, because going stale is what protects the makers when
//! the feed behind this command stops.

use std::collections::BTreeMap;
use std::fs;
use std::io::BufRead;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use qm_gateway::Listing;
use qm_market::{Asset, Price, Slot};
use qm_net::Meter;
use qm_primitives::{Digest, SigningKey, Time};
use qm_protocol::{References, Transaction};
use tokio::sync::mpsc;
use tracing::{info, warn};

use crate::folder::{Folder, read_text};
use crate::gauges::Gauges;
use crate::reader::Reader;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// While the ledger is down, newer prices replace older ones here, and do not pile up behind it.
const MAX_PENDING: usize = 4;
const WAITING_LINES: usize = 1024;

#[derive(clap::Args)]
pub struct Prices {
    /// The price source's folder
    folder: PathBuf,
    /// Read this file each time that it is replaced, and not standard input. Either has lines such as "ACME 101.25"
    #[arg(long)]
    file: Option<PathBuf>,
}

struct Source {
    key: SigningKey,
    listing: Listing,
    reader: Reader,
    /// The latest price of each asset that has been read since the last signing.
    unsigned: BTreeMap<Asset, Price>,
    /// The ledger takes one price for an asset and a slot.
    last_slot: Option<Slot>,
    pending: BTreeMap<Digest, (Slot, Vec<Asset>)>,
    /// For each asset, the last slot whose price the ledger took.
    taken: BTreeMap<Asset, Slot>,
    /// Lines that could not be read, and prices that the ledger did not take.
    failures: u64,
}

impl Prices {
    /// Returns once standard input has ended, and the ledger has answered for all that it held.
    pub async fn run(self) -> Result<()> {
        let folder = Folder(self.folder);
        let (venue, key) = (folder.venue()?, folder.secrets()?.identity);
        let is_source = key.public() == venue.genesis.price_source;
        ensure!(is_source, "{} does not hold this venue's price source key", folder.0.display());
        self.file.as_deref().map(read_text).transpose()?;
        let meter = Meter::default();
        let gauges = Gauges::serve(&venue, &meter, folder.config()?.monitor.as_deref())?;
        let mut source = Source {
            key,
            listing: Listing::of(&venue.genesis),
            reader: Reader::start(&venue, &meter)?,
            unsigned: BTreeMap::new(),
            last_slot: None,
            pending: BTreeMap::new(),
            taken: BTreeMap::new(),
            failures: 0,
        };
        let (mut lines, mut has_ended) = (read_lines(self.file)?, false);
        let mut looks = tokio::time::interval(LOOK_EVERY);
        while !(has_ended && source.unsigned.is_empty() && source.pending.is_empty()) {
            tokio::select! {
                line = lines.recv(), if !has_ended => match line {
                    Some(line) => source.read(&line),
                    None => has_ended = true,
                },
                ended = source.reader.step() => if let Some((id, rejection)) = ended? {
                    source.note_answer(id, rejection);
                },
                _ = looks.tick() => {
                    source.sign().await?;
                    source.show(&gauges);
                }
            }
        }
        ensure!(source.failures == 0, "{} lines or updates were not taken: the log says why", source.failures);
        Ok(())
    }
}

impl Source {
    fn read(&mut self, line: &str) {
        match parse(&self.listing, line) {
            Ok(price) => self.unsigned.extend(price),
            Err(why) => {
                self.failures += 1;
                warn!(line, "{why:#}");
            }
        }
    }

    /// Prices are signed when traders send, so that both are as fresh as each other at the seal.
    async fn sign(&mut self) -> Result<()> {
        let (now, venue) = (Time::now(), self.reader.ledger.venue().id);
        let Some(schedule) = self.reader.ledger.schedule() else { return Ok(()) };
        let from = schedule.open_slot(now);
        let is_due = self.last_slot < Some(from) && now >= schedule.send_time(from);
        if self.unsigned.is_empty() || !is_due || self.pending.len() >= MAX_PENDING {
            return Ok(());
        }
        let prices = Vec::from_iter(std::mem::take(&mut self.unsigned));
        self.last_slot = Some(from);
        let assets = prices.iter().map(|&(asset, _)| asset).collect();
        let transaction = Transaction::References(self.key.sign(&venue, References { from, prices }));
        self.pending.insert(transaction.id(), (from, assets));
        self.reader.send(transaction).await
    }

    fn note_answer(&mut self, id: Digest, rejection: Option<qm_ledger::Rejection>) {
        let Some((slot, assets)) = self.pending.remove(&id) else { return };
        if let Some(why) = rejection {
            self.failures += 1;
            return warn!(%slot, %why, "the ledger did not take the prices");
        }
        info!(%slot, assets = assets.len(), "the ledger took the prices");
        self.taken.extend(assets.into_iter().map(|asset| (asset, slot)));
    }

    fn show(&self, gauges: &Gauges) {
        let ledger = &self.reader.ledger;
        let life = u64::from(ledger.venue().genesis.terms.reference_life_slots);
        let is_stale = |asset: &Asset| self.taken.get(asset).is_none_or(|from| from.0 + life <= ledger.next_seal().0);
        let stale = self.listing.assets().filter(is_stale).count() as u64;
        let readings = [
            ("stale_references", "Assets for which this process has no fresh price on the ledger", stale),
            ("price_failures", "Lines that could not be read, and updates that were not taken", self.failures),
        ];
        let trouble = (stale > 0).then_some("an asset has no fresh price, so it is not quoted: check the feed");
        gauges.set(ledger.height(), trouble, &readings);
    }
}

/// A symbol and a price, with a space or a comma between them. A line may be empty, or end in a comment.
fn parse(listing: &Listing, line: &str) -> Result<Option<(Asset, Price)>> {
    let words = line.split([' ', '\t', ',', '\r']).filter(|word| !word.is_empty());
    match Vec::from_iter(words.take_while(|word| !word.starts_with('#')))[..] {
        [] => Ok(None),
        [symbol, price] => Ok(Some((listing.asset(symbol)?, listing.price(price)?))),
        _ => bail!("write a symbol and a price on each line, such as \"{} 101.25\"", listing.symbol(Asset(0))),
    }
}

fn read_lines(file: Option<PathBuf>) -> Result<mpsc::Receiver<String>> {
    let (sender, lines) = mpsc::channel(WAITING_LINES);
    let send = move |line: &str| sender.blocking_send(line.to_owned()).ok();
    let read = move || match file {
        Some(file) => watch(&file, send),
        None => std::io::stdin()
            .lock()
            .split(b'\n')
            .map_while(Result::ok)
            .try_for_each(|it| send(&String::from_utf8_lossy(&it))),
    };
    std::thread::Builder::new().name("prices".into()).spawn(read).context("cannot start a thread")?;
    Ok(lines)
}

/// Sends the file's lines each time that it changes. What it held at the start is of unknown age, and is skipped.
fn watch(file: &Path, send: impl Fn(&str) -> Option<()>) -> Option<()> {
    let modified = || -> Option<SystemTime> { fs::metadata(file).ok()?.modified().ok() };
    let mut seen = modified();
    loop {
        std::thread::sleep(LOOK_EVERY);
        if std::mem::replace(&mut seen, modified()) != seen {
            // A line without its end may be half written, and half a price is another price.
            let text = fs::read_to_string(file).unwrap_or_default();
            text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')).try_for_each(&send)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_market::Limits;

    use super::*;

    #[test]
    fn a_line_is_a_symbol_and_a_price_or_says_what_is_wrong() {
        let listing = Listing {
            ladder: qm_market::Ladder::usual(2),
            symbols: vec!["ACME".into()],
            decimals: 2,
            limits: Limits { assets: 1, ..Limits::default() },
        };
        for line in ["ACME 101.25", "ACME,101.25\r", "  ACME\t101.25 # noon"] {
            assert_eq!(parse(&listing, line).unwrap(), Some((Asset(0), Price(10_125))));
        }
        assert_eq!(parse(&listing, "# nothing").unwrap(), None);
        for (line, advice) in
            [("ACME 1,012.50", "a symbol and a price"), ("AMCE 1", "ACME"), ("ACME 1.234", "at most 2")]
        {
            assert!(parse(&listing, line).unwrap_err().to_string().contains(advice), "{line}");
        }
    }
}
