//! `quillmark prices`: signs reference prices, and puts them on the ledger.
//!
//! Each price is signed with its age, by the time that its line states. So it goes stale when the feed behind this command stops
//! or lags, which is what protects the makers. See [`super::unsigned`].

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use qm_api::Listing;
use qm_home::folder::Folder;
use qm_home::gauges::Gauges;
use qm_home::reader::{Reader, Search};
use qm_market::{Asset, Slot};
use qm_net::Meter;
use qm_primitives::{Digest, SigningKey};
use qm_protocol::{References, Transaction};
use qm_web::health::is_too_old;
use tracing::{info, warn};

use super::post::Post;
use super::price_feed::{LOOK_EVERY, Lines, read_lines};
use super::unsigned::{Moment, Unsigned};

/// While the ledger is down, newer prices replace older ones here, and do not pile up behind it.
const MAX_PENDING: usize = 4;
/// A long file may be wrong in every line. Only its last errors are logged.
const LOGGED_ERRORS: usize = 32;

#[derive(clap::Args)]
pub struct Prices {
    /// The price source's folder
    folder: PathBuf,
    /// Read this file whenever it changes, and not standard input. Either has lines with a symbol, a price and when that was
    /// seen, such as "ACME 101.25 2027-01-04T09:30:00.250Z", or with Unix time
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
    pending: BTreeMap<Digest, References>,
    /// For each asset, the slot in which the last price that the ledger took was seen.
    taken: BTreeMap<Asset, Slot>,
    /// Lines that could not be read, and prices that the ledger did not take.
    failures: u64,
}

impl Prices {
    /// Returns once standard input has ended, and the ledger has answered for all that it held.
    pub async fn run(self) -> Result<()> {
        let folder = Folder(self.folder);
        let (config, venue, key) = (folder.start_config()?, folder.usual_venue()?, folder.secrets()?.identity);
        Post::PriceSource.check(&folder, key.public(), &venue, None)?;
        qm_home::unused_settings::refuse(&folder, &config, qm_protocol::Recipient::Reader, &venue)?;
        let meter = Meter::default();
        let gauges = Gauges::serve(&venue, &meter, config.monitor.as_deref())?;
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
        let (via, has_blanks) = (config.via, venue.genesis.symbols.len() < venue.genesis.limits.assets.into());
        let mut search = Search::of_validators(source.reader.ledger.clone(), &via);
        let mut looks = tokio::time::interval(LOOK_EVERY);
        while !(has_ended && source.unsigned.is_empty() && source.pending.is_empty()) {
            tokio::select! {
                // Only the ledger knows the symbols that have been listed.
                read = lines.recv(), if !has_ended && (source.has_been_at_tip || !has_blanks) => match read {
                    Some(lines) => source.read(lines),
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
    fn read(&mut self, lines: Lines) {
        self.listing = Listing::now(&self.reader.ledger.venue().genesis, self.reader.ledger.catalog());
        let terms = &self.reader.ledger.venue().genesis.terms;
        self.unsigned.known = self.listing.assets().map(|asset| self.reader.ledger.last_reference(asset)).collect();
        let errors = match lines {
            Ok(lines) => {
                self.unsigned.read(&self.listing, terms.span(terms.reference_life_slots), &lines, Moment::now())
            }
            Err(why) => vec![why],
        };
        self.failures += errors.len() as u64;
        errors.iter().rev().take(LOGGED_ERRORS).rev().for_each(|why| warn!("{why:#}"));
    }

    async fn sign(&mut self) -> Result<()> {
        let (now, ledger) = (Moment::now(), &self.reader.ledger);
        self.unsigned.see_set_back(ledger.set_back());
        self.unsigned.see_ledger(ledger.time(), now);
        let Some(schedule) = ledger.schedule() else { return Ok(()) };
        if self.pending.len() >= MAX_PENDING || !self.has_been_at_tip {
            return Ok(());
        }
        let Some(references) = self.unsigned.take_due(schedule, now) else { return Ok(()) };
        let transaction = Transaction::References(self.key.sign(&ledger.venue().id, references.clone()));
        self.pending.insert(transaction.id(), references);
        self.reader.send(transaction).await
    }

    fn note_answer(&mut self, id: Digest, rejection: Option<qm_ledger::Rejection>) {
        let Some(References { from: slot, prices }) = self.pending.remove(&id) else { return };
        if let Some(why) = rejection {
            self.failures += 1;
            return warn!(%slot, %why, "the ledger did not take the prices");
        }
        // The ledger takes an update if it wants any one of its prices.
        let (taken, dropped): (Vec<_>, Vec<_>) = prices
            .into_iter()
            .partition(|&(asset, price, _)| self.reader.ledger.signed_reference(slot, asset) == Some(price));
        for &(asset, ..) in &dropped {
            self.failures += 1;
            let symbol = self.listing.symbol(asset);
            warn!(%slot, symbol, "a price was not taken, as the ledger has another: is a second source running?");
        }
        if !taken.is_empty() {
            info!(%slot, assets = taken.len(), "the ledger took the prices");
        }
        self.taken.extend(taken.into_iter().map(|(asset, _, age)| (asset, Slot(slot.0.saturating_sub(age.into())))));
    }

    fn show(&self, gauges: &Gauges) {
        let ledger = &self.reader.ledger;
        let is_stale = |asset: &Asset| is_too_old(ledger, self.taken.get(asset).copied());
        let stale = Listing::now(&ledger.venue().genesis, ledger.catalog())
            .assets()
            .filter(|asset| is_stale(asset) && ledger.wants_price(*asset, ledger.next_seal()))
            .count() as u64;
        let readings = [
            ("stale_references", "Assets for which this process has no fresh price on the ledger", stale),
            ("price_failures", "Lines that could not be read, and updates that were not taken", self.failures),
        ];
        let trouble = (stale > 0)
            .then_some("an asset has no fresh price, so it is not quoted: check the feed, and this machine's clock");
        let is_ahead = ledger.schedule().is_some_and(|it| self.unsigned.is_ahead_of_ledger(it, Moment::now()));
        let ahead = is_ahead.then_some("nothing is signed, as the clock is ahead of the ledger's: check both");
        gauges.set(ledger.height(), ahead.or(trouble), &readings);
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_market::Price;
    use qm_web::health::alarms;

    use super::*;

    fn post(stage: &mut Stage, from: Slot, prices: &[(u8, u32)]) -> (Digest, References) {
        let references = References::fresh(from, prices.iter().map(|&(it, price)| (Asset(it), Price(price))).collect());
        let signed = stage.keyring.price_source().identity.sign(&stage.venue.id, references.clone());
        let transaction = Transaction::References(signed);
        assert_eq!(stage.block(vec![transaction.clone()]).rejected, []);
        (transaction.id(), references)
    }

    #[test]
    fn a_price_that_the_ledger_drops_for_another_sources_is_a_failure() {
        let mut stage = Stage::opened();
        let slot = stage.ledger.next_seal();
        post(&mut stage, slot, &[(0, 10_000)]);
        let (id, references) = post(&mut stage, slot, &[(0, 10_100), (1, 5_000)]);
        let mut source = Source {
            key: stage.keyring.price_source().identity,
            listing: Listing::of(&stage.venue.genesis),
            reader: Reader::idle_at_genesis(&stage.venue),
            has_been_at_tip: true,
            unsigned: Unsigned::default(),
            pending: [(id, references)].into(),
            taken: BTreeMap::new(),
            failures: 0,
        };
        source.reader.ledger = stage.ledger.clone();
        source.note_answer(id, None);
        assert_eq!((source.failures, source.taken), (1, [(Asset(1), slot)].into()));
    }

    #[test]
    fn prices_that_are_born_too_old_for_makers_raise_the_alarm() {
        for (slow_by, is_raised) in [(0, false), (3, false), (4, true)] {
            let mut stage = Stage::opened();
            stage.slots(5);
            for _ in 0..4 {
                let from = Slot(stage.ledger.next_seal().0 - slow_by);
                post(&mut stage, from, &[(0, 10_000), (1, 5_000)]);
                stage.slots(1);
            }
            assert_eq!(
                alarms(&stage.ledger, None).iter().any(|it| it.name == "ReferenceStale"),
                is_raised,
                "{slow_by}"
            );
        }
    }
}
