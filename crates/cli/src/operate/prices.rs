//! `quillmark prices`: signs reference prices, and puts them on the ledger.
//!
//! Each price that is read is signed once. It is never repeated, because going stale is what protects the makers when
//! the feed behind this command stops. Nor is it made to look newer than it is: see [`super::unsigned`].

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use qm_gateway::Listing;
use qm_market::{Asset, Price, Slot};
use qm_net::Meter;
use qm_primitives::{Digest, SigningKey};
use qm_protocol::Transaction;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use tokio::sync::mpsc;
use tracing::{info, warn};

use super::unsigned::{Moment, Unsigned};
use crate::folder::{Folder, read_text};
use crate::gauges::Gauges;
use crate::reader::{Reader, Search};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// While the ledger is down, newer prices replace older ones here, and do not pile up behind it.
const MAX_PENDING: usize = 4;
const WAITING_LINES: usize = 1024;
/// As much as a pipe can hold, so that one read leaves nothing behind.
const READ_BYTES: usize = 1 << 20;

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
    /// Until it has been, even the schedule that it has may be an old one.
    has_been_at_tip: bool,
    unsigned: Unsigned,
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
        let (venue, key) = (folder.usual_venue()?, folder.secrets()?.identity);
        let is_source = key.public() == venue.genesis.price_source;
        ensure!(is_source, "{} does not hold this venue's price source key", folder.0.display());
        self.file.as_deref().map(read_text).transpose()?;
        let meter = Meter::default();
        let gauges = Gauges::serve(&venue, &meter, folder.config()?.monitor.as_deref())?;
        let mut source = Source {
            key,
            listing: Listing::of(&venue.genesis),
            reader: Reader::idle_at_genesis(&venue),
            has_been_at_tip: false,
            unsigned: Unsigned::default(),
            pending: BTreeMap::new(),
            taken: BTreeMap::new(),
            failures: 0,
        };
        let (mut lines, mut has_ended) = (read_lines(self.file)?, false);
        let via = folder.config()?.via;
        let mut search = Search::of_validators(source.reader.ledger.clone(), &via);
        let mut looks = tokio::time::interval(LOOK_EVERY);
        while !(has_ended && source.unsigned.is_empty() && source.pending.is_empty()) {
            tokio::select! {
                line = lines.recv(), if !has_ended => match line {
                    Some((line, read)) => source.read(&line, read),
                    None => has_ended = true,
                },
                () = search.finish(), if !source.has_been_at_tip => {
                    source.reader = Reader::after(search.end()?, via.clone(), &meter)?;
                    source.has_been_at_tip = search.is_borne_out();
                    if !source.has_been_at_tip {
                        warn!("nothing is signed yet, as too few validators show a ledger that moves");
                        search = Search::of_validators(source.reader.ledger.clone(), &via);
                    }
                }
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
    fn read(&mut self, line: &str, read: Moment) {
        match parse(&self.listing, line) {
            Ok(Some((asset, price))) => self.unsigned.put(asset, price, read),
            Ok(None) => {}
            Err(why) => {
                self.failures += 1;
                warn!(line, "{why:#}");
            }
        }
    }

    async fn sign(&mut self) -> Result<()> {
        let (now, ledger) = (Moment::now(), &self.reader.ledger);
        self.unsigned.see_set_back(ledger.set_back());
        self.unsigned.see_ledger(ledger.time(), now);
        let Some(schedule) = ledger.schedule() else { return Ok(()) };
        let dropped = self.unsigned.drop_too_old(schedule, now);
        if dropped > 0 {
            self.failures += 1;
            warn!(assets = dropped, "prices are too old for any slot that can still be signed for");
        }
        if self.pending.len() >= MAX_PENDING || !self.has_been_at_tip {
            return Ok(());
        }
        let Some(references) = self.unsigned.take_due(schedule, now) else { return Ok(()) };
        let (from, assets) = (references.from, references.prices.iter().map(|&(asset, _)| asset).collect());
        let transaction = Transaction::References(self.key.sign(&ledger.venue().id, references));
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
        let is_ahead = ledger.schedule().is_some_and(|it| self.unsigned.is_ahead_of_ledger(it, Moment::now()));
        let ahead = is_ahead.then_some("nothing is signed, as the clock is ahead of the ledger's: check both");
        gauges.set(ledger.height(), ahead.or(trouble), &readings);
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

/// Each line comes with the start of the look before the one that found it. It is no older than that, even if this
/// process was stopped in between.
fn read_lines(file: Option<PathBuf>) -> Result<mpsc::Receiver<(String, Moment)>> {
    let (sender, lines) = mpsc::channel(WAITING_LINES);
    let send = move |line: &str, read| sender.blocking_send((line.to_owned(), read)).ok();
    let read = move || match file {
        Some(file) => watch(&file, send),
        None => follow(std::io::stdin(), send),
    };
    std::thread::Builder::new().name("prices".into()).spawn(read).context("cannot start a thread")?;
    Ok(lines)
}

/// Sends a stream's lines until it ends. A line is as old as its first byte.
fn follow(input: impl AsFd, send: impl Fn(&str, Moment) -> Option<()>) -> Option<()> {
    let patience = Timespec::try_from(LOOK_EVERY).ok()?;
    let (mut bytes, mut unsent, mut looked) = (vec![0; READ_BYTES], Vec::new(), Moment::now());
    let mut begun = looked;
    loop {
        let look = Moment::now();
        if unsent.is_empty() {
            begun = looked;
        }
        let ready = poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&patience));
        let read = ready.and_then(|ready| (ready > 0).then(|| rustix::io::read(&input, &mut bytes[..])).transpose());
        match read {
            Ok(None) => {}
            Ok(Some(0)) => return send(&String::from_utf8_lossy(&unsent), begun),
            Ok(Some(count)) => {
                unsent.extend(&bytes[..count]);
                let whole = unsent.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
                for line in String::from_utf8_lossy(&unsent[..whole]).lines() {
                    send(line, std::mem::replace(&mut begun, looked))?;
                }
                unsent.drain(..whole);
            }
            Err(Errno::INTR) => continue,
            Err(_) => return None,
        }
        looked = look;
    }
}

/// Sends the file's lines each time that it changes. What it held at the start is of unknown age, and is skipped.
fn watch(file: &Path, send: impl Fn(&str, Moment) -> Option<()>) -> Option<()> {
    let modified = || -> Option<SystemTime> { fs::metadata(file).ok()?.modified().ok() };
    let (mut looked, mut seen) = (Moment::now(), modified());
    loop {
        std::thread::sleep(LOOK_EVERY);
        let before = std::mem::replace(&mut looked, Moment::now());
        if std::mem::replace(&mut seen, modified()) != seen {
            // A line without its end may be half written, and half a price is another price.
            let text = fs::read_to_string(file).unwrap_or_default();
            let mut lines = text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'));
            lines.try_for_each(|line| send(line, before))?;
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_market::Limits;

    use super::*;

    #[test]
    fn a_line_that_waited_in_the_pipe_is_dated_before_it_was_written() {
        let (input, feed) = std::io::pipe().unwrap();
        let (feed, dates) = (std::cell::RefCell::new(Some(feed)), std::cell::RefCell::new(Vec::new()));
        let write = |feed: &mut std::io::PipeWriter, text| std::io::Write::write_all(feed, text).unwrap();
        write(feed.borrow_mut().as_mut().unwrap(), &b"first\nsec"[..]);
        let written = std::cell::Cell::new(None);
        follow(input, |line, read| {
            // The feed writes its last line and ends, while the reader is held up.
            if let Some(mut feed) = feed.take() {
                written.set(Some(Moment::now().time));
                write(&mut feed, b"ond");
                std::thread::sleep(5 * LOOK_EVERY);
                write(&mut feed, b"\n");
            }
            dates.borrow_mut().push((line.to_owned(), Some(read.time) <= written.get()));
            Some(())
        });
        assert_eq!(dates.take()[..2], [("first".into(), true), ("second".into(), true)]);
    }

    /// The feed hangs in the middle of a line, and dies long after.
    #[test]
    fn a_line_is_as_old_as_its_first_byte() {
        let (input, mut feed) = std::io::pipe().unwrap();
        std::io::Write::write_all(&mut feed, b"first\nlast").unwrap();
        let (feed, dates) = (std::cell::RefCell::new(Some(feed)), std::cell::RefCell::new(Vec::new()));
        follow(input, |_, read| {
            if let Some(feed) = feed.take() {
                std::thread::spawn(move || (std::thread::sleep(10 * LOOK_EVERY), drop(feed)));
            }
            dates.borrow_mut().push(read.time);
            Some(())
        });
        assert!(matches!(dates.take()[..], [first, last] if first == last));
    }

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
