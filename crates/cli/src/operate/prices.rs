//! `quillmark prices`: signs reference prices, and puts them on the ledger.
//!
//! Each price that is read is signed once. It is never repeated, because going stale is what protects the makers when
//! the feed behind this command stops. Nor is it made to look newer than it is: see [`super::unsigned`].

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use qm_gateway::Listing;
use qm_market::{Asset, Slot};
use qm_net::Meter;
use qm_primitives::{Digest, SigningKey};
use qm_protocol::Transaction;
use tracing::{info, warn};

use super::post::Post;
use super::price_lines::{LOOK_EVERY, parse, read_lines};
use super::unsigned::{Moment, Unsigned};
use crate::folder::Folder;
use crate::gauges::Gauges;
use crate::reader::{Reader, Search};

/// While the ledger is down, newer prices replace older ones here, and do not pile up behind it.
const MAX_PENDING: usize = 4;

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
        Post::PriceSource.check(&folder, key.public(), &venue, None)?;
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
                    Some((line, read)) => source.read(line, read),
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
                    if source.has_been_at_tip {
                        Post::PriceSource.check(&folder, source.key.public(), &venue, Some(&source.reader.ledger))?;
                    }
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
    fn read(&mut self, line: Result<String>, read: Moment) {
        match line.and_then(|line| parse(&self.listing, &line)) {
            Ok(Some((asset, price))) => self.unsigned.put(asset, price, read),
            Ok(None) => {}
            Err(why) => {
                self.failures += 1;
                warn!("{why:#}");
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
        let stale =
            self.listing.assets().filter(|asset| is_stale(asset) && !ledger.measures().halted.contains(asset)).count()
                as u64;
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
