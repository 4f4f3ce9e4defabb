//! What the simulated parties hold and do.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qm_home::folder::read_text;
use qm_market::{Asset, BANDS, BOOKS_PER_ASSET, Balances, Book, Holding, Ladder, Limits, Lots, MakerId, Order, Price};
use qm_market::{Panels, Quote, Side, Slot, TraderId};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::Fault;

/// One maker's quotes for one asset, in the order of its books.
pub type Rule = [Quote; BOOKS_PER_ASSET];

/// What happens in one slot.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Cue {
    /// At most one for each trader.
    pub orders: BTreeMap<TraderId, Order>,
    /// The rules that are replaced. They stand until they are replaced again.
    pub rules: BTreeMap<MakerId, BTreeMap<Asset, Rule>>,
    /// Every reference that stands, whether or not it has changed, as one that is not signed again goes stale.
    pub references: BTreeMap<Asset, Price>,
}

/// A run's whole input.
#[derive(Debug)]
pub struct Workload {
    /// The assets and bands.
    pub limits: Limits,
    /// Who may quote each asset, if the limits have panels.
    pub panels: Panels,
    /// The spreads at which makers quote.
    pub ladder: Ladder,
    /// Each trader's opening balances.
    pub traders: Vec<Balances>,
    /// How many of the last traders are left for a person to run.
    pub own_traders: u32,
    /// And how many of the last makers.
    pub own_makers: u16,
    /// Each maker's opening balances.
    pub makers: Vec<Balances>,
    /// One for each slot.
    pub cues: Vec<Cue>,
    /// What goes wrong.
    pub faults: Vec<Fault>,
}

#[derive(Deserialize)]
struct VenueFile {
    traders: u32,
    makers: u16,
    assets: u8,
    slots: u32,
    bands: [Lots; BANDS],
    #[serde(default)]
    own_bands: BTreeMap<Asset, [Lots; BANDS]>,
    /// By asset.
    panels: Option<Vec<BTreeSet<MakerId>>>,
    ladder: LadderFile,
}

#[derive(Deserialize)]
struct LadderFile {
    rungs: Vec<i32>,
    steps: [u32; BANDS],
    #[serde(default)]
    own_steps: BTreeMap<Asset, [u32; BANDS]>,
    most_fills: u8,
}

impl Workload {
    /// Reads a folder in the format of `docs/replay.md`.
    pub fn read(folder: &Path) -> Result<Self> {
        let venue: VenueFile = serde_json::from_str(&read_text(&folder.join("venue.json"))?).context("venue.json")?;
        let LadderFile { rungs, steps, own_steps, most_fills } = venue.ladder;
        let steps = (0..venue.assets).map(|asset| own_steps.get(&Asset(asset)).copied().unwrap_or(steps)).collect();
        let panel = venue.panels.iter().flatten().map(|panel| panel.len().clamp(1, u16::MAX.into()) as u16).max();
        let mut workload = Self {
            limits: Limits { assets: venue.assets, usual_bands: venue.bands, own_bands: venue.own_bands, panel },
            panels: Panels((0..=u8::MAX).map(Asset).zip(venue.panels.into_iter().flatten()).collect()),
            ladder: Ladder { rungs, steps, most_fills },
            traders: vec![Balances::default(); venue.traders as usize],
            own_traders: 0,
            own_makers: 0,
            makers: vec![Balances::default(); venue.makers.into()],
            cues: vec![Cue::default(); venue.slots as usize],
            faults: Vec::new(),
        };
        workload.limits.validate().context("venue.json")?;
        workload.panels.check(&workload.limits, venue.makers).context("venue.json")?;
        workload.ladder.validate(&workload.limits).context("venue.json")?;
        ensure!(venue.traders > 0 && venue.makers > 0 && venue.slots > 0, "venue.json: a count is zero");
        read_rows(folder, "funds.csv", "party,id,asset,amount", |row| workload.fund(row))?;
        read_rows(folder, "market.csv", "slot,asset,reference", |row| workload.refer(row))?;
        read_rows(folder, "rules.csv", "slot,maker,asset,side,band,spread,fills", |row| workload.quote(row))?;
        read_rows(folder, "orders.csv", "slot,trader,asset,side,size,limit", |row| workload.order(row))?;
        read_rows(folder, "faults.csv", "slot,action,target,slots", |row| workload.fault(row))?;
        let mut standing = BTreeMap::new();
        for cue in &mut workload.cues {
            standing.append(&mut cue.references);
            cue.references = standing.clone();
        }
        Ok(workload)
    }

    /// The number of orders in the busiest slot.
    pub fn peak(&self) -> u32 {
        self.cues.iter().map(|cue| cue.orders.len() as u32).max().unwrap_or(0)
    }

    fn cue(&mut self, slot: Slot) -> Result<&mut Cue> {
        self.cues.get_mut(slot.0 as usize).context("the slot is past the last")
    }

    fn listed(&self, asset: Asset) -> Result<Asset> {
        ensure!(asset.0 < self.limits.assets, "there is no asset {asset}");
        Ok(asset)
    }

    fn fund(&mut self, (party, id, asset, amount): (String, usize, String, u64)) -> Result<()> {
        let holding = if asset == "cash" { Holding::Cash } else { Holding::Lots(self.listed(Asset(asset.parse()?))?) };
        let accounts = match party.as_str() {
            "trader" => &mut self.traders,
            "maker" => &mut self.makers,
            _ => bail!("the party must be trader or maker"),
        };
        let balances = accounts.get_mut(id).with_context(|| format!("there is no {party} {id}"))?;
        balances.set(holding, balances.get(holding).saturating_add(amount));
        Ok(())
    }

    fn refer(&mut self, (slot, asset, reference): (Slot, Asset, Price)) -> Result<()> {
        let asset = self.listed(asset)?;
        self.cue(slot)?.references.insert(asset, reference);
        Ok(())
    }

    fn quote(&mut self, row: (Slot, MakerId, Asset, Side, usize, i32, u8)) -> Result<()> {
        let (slot, maker, asset, side, band, spread, fills) = row;
        ensure!(usize::from(maker.0) < self.makers.len(), "there is no maker {maker}");
        ensure!(band < BANDS, "there is no band {band}");
        let book = Book { asset: self.listed(asset)?, side, band: band as u8 };
        ensure!(self.panels.admits(&self.limits, asset, maker), "maker {maker} is not on the panel of asset {asset}");
        let quote = self.ladder.quote_at_spread(book, spread, fills);
        ensure!(fills <= self.ladder.most_fills, "a quote takes at most {} fills", self.ladder.most_fills);
        ensure!(
            fills == 0 || (quote.fills > 0 && self.ladder.spread(book, quote.rung) == spread),
            "the spread is not on the ladder"
        );
        self.cue(slot)?.rules.entry(maker).or_default().entry(asset).or_default()[book.index() % BOOKS_PER_ASSET] =
            quote;
        Ok(())
    }

    fn order(
        &mut self,
        (slot, trader, asset, side, size, limit): (Slot, TraderId, i128, Side, i128, i128),
    ) -> Result<()> {
        ensure!((trader.0 as usize) < self.traders.len(), "there is no trader {trader}");
        // It is for the venue to find an order invalid. A number that does not fit becomes another that is invalid.
        let order = Order {
            asset: Asset(asset.try_into().unwrap_or(u8::MAX)),
            side,
            size: Lots(size.try_into().unwrap_or(u32::MAX)),
            limit: Price(limit.try_into().unwrap_or(u32::MAX)),
        };
        ensure!(self.cue(slot)?.orders.insert(trader, order).is_none(), "trader {trader} has two orders in one slot");
        Ok(())
    }

    fn fault(&mut self, row: (Slot, String, String, u32)) -> Result<()> {
        self.faults.append(&mut Fault::of_row(row, self.faults.len())?);
        Ok(())
    }
}

fn read_rows<Row: DeserializeOwned>(
    folder: &Path,
    name: &str,
    columns: &str,
    mut take: impl FnMut(Row) -> Result<()>,
) -> Result<()> {
    let path = folder.join(name);
    let mut reader = csv::Reader::from_path(&path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(reader.headers()?.iter().eq(columns.split(',')), "{name}: the first line must be {columns}");
    for (row, line) in reader.deserialize().zip(2u64..) {
        row.map_err(Into::into).and_then(&mut take).with_context(|| format!("{name}, line {line}"))?;
    }
    Ok(())
}
