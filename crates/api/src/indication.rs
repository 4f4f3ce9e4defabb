//! What a trader can know of prices without asking: the public reference, the spreads that makers publish, and those that its
//! own fills paid.
//!
//! Makers' quotes are sealed, and nothing public follows them. All of this is worked out on the trader's own machine.

use std::collections::{BTreeMap, VecDeque};

use qm_market::{Asset, BOOKS_PER_ASSET, Book, Price, ReferencePrices, Side, Slot};
use qm_protocol::{Indicated, IndicationPage};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Listing, Size};

/// A book's spread is the mean of up to this many fills, none older than [`RECENT_SLOTS`].
const RECENT_FILLS: usize = 5;
const RECENT_SLOTS: u64 = 3600;

/// An indication of prices. It binds nobody: the makers' quotes are sealed.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Quotes {
    /// The slot whose references these are.
    pub slot: u64,
    /// Always false: an order may get another price, or none.
    #[serde(default)]
    pub firm: bool,
    /// One for each asset.
    pub assets: Vec<AssetQuotes>,
}

/// One asset's indication.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct AssetQuotes {
    /// The asset.
    pub symbol: String,
    /// Null if the venue has none, or it was seen over ten slots before.
    pub reference: Option<String>,
    /// From the smallest sizes to the largest.
    pub bands: Vec<BandQuote>,
}

/// For a range of sizes, the best spread that a maker publishes. Where none does, that of the trader's own last five fills within
/// 3,600 slots. A side with neither is null.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct BandQuote {
    /// The largest size that it is for.
    pub up_to: Size,
    /// The reference, less `bid_spread_bps`.
    pub bid: Option<String>,
    /// How far below the reference that is.
    pub bid_spread_bps: Option<f64>,
    /// The reference, plus `ask_spread_bps`.
    pub ask: Option<String>,
    /// How far above the reference that is.
    pub ask_spread_bps: Option<f64>,
    /// Where the bid is from.
    pub bid_source: Option<Source>,
    /// Where the ask is from.
    pub ask_source: Option<Source>,
}

/// Where an indication is from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// A maker has published it.
    Makers,
    /// The account's own recent fills.
    Fills,
}

/// All that is known of spreads.
#[derive(Default)]
pub struct Spreads {
    /// By the book's index: the slots of the latest fills, and their spreads against the trader in millionths.
    fills: BTreeMap<usize, VecDeque<(Slot, i64)>>,
    /// By the asset's index: the first slot for which its rungs are too old, and those.
    published: BTreeMap<usize, (Slot, [Indicated; BOOKS_PER_ASSET])>,
}

impl Spreads {
    /// Takes in one of the account's fills.
    pub fn add(&mut self, slot: Slot, book: Book, price: Price, reference: Price) {
        let recent = self.fills.entry(book.index()).or_default();
        let against = book.side.cost(price) - book.side.cost(reference);
        recent.push_back((slot, 1_000_000 * against / i64::from(reference.0)));
        // One from an archive may be older than the others.
        recent.make_contiguous().sort_unstable();
        recent.drain(..recent.len().saturating_sub(RECENT_FILLS));
    }

    /// Takes in a page, which is shown for so many slots.
    pub fn publish(&mut self, page: &IndicationPage, life: u64) {
        let lapses = Slot(page.slot.0 + life);
        self.published.extend((page.first.index()..).zip(page.rungs.map(|rungs| (lapses, rungs))));
    }

    fn rung(&self, book: Book, now: Slot) -> Option<u8> {
        let (_, rungs) = self.published.get(&book.asset.index()).filter(|(lapses, _)| now < *lapses)?;
        rungs[book.index() % BOOKS_PER_ASSET].rung()
    }

    fn mean(&self, book: Book, now: Slot) -> Option<i64> {
        let recent = self.fills.get(&book.index())?.iter().filter(|(slot, _)| now.0 < slot.0 + RECENT_SLOTS);
        recent.clone().map(|(_, spread)| spread).sum::<i64>().checked_div(recent.count() as i64)
    }

    /// What they suggest at these references.
    pub fn indication(&self, listing: &Listing, slot: Slot, references: &ReferencePrices) -> Quotes {
        let side = |asset: Asset, side, band| {
            let book = Book { asset, side, band };
            if let Some(rung) = self.rung(book, slot) {
                let price = listing.ladder.prices(book, references).map(|all| all.prices[usize::from(rung)]);
                let spread = f64::from(listing.ladder.spread(book, rung)) / 100.0;
                return (price.map(|price| listing.units(asset).show(price)), Some(spread), Some(Source::Makers));
            }
            let spread = self.mean(book, slot);
            let price = spread.zip(references.get(asset)).map(|(spread, Price(reference))| {
                let moved = 1_000_000 + if side == Side::Buy { spread } else { -spread };
                listing.units(asset).show(Price(((i64::from(reference) * moved + 500_000) / 1_000_000).max(1) as u32))
            });
            (price, spread.map(|spread| spread as f64 / 100.0), spread.map(|_| Source::Fills))
        };
        let asset = |asset| {
            let band = |(band, largest): (u8, qm_market::Lots)| {
                let [(bid, bid_spread_bps, bid_source), (ask, ask_spread_bps, ask_source)] =
                    [Side::Sell, Side::Buy].map(|of| side(asset, of, band));
                BandQuote {
                    up_to: listing.units(asset).size(largest.0),
                    bid,
                    bid_spread_bps,
                    ask,
                    ask_spread_bps,
                    bid_source,
                    ask_source,
                }
            };
            AssetQuotes {
                symbol: listing.symbol(asset).to_owned(),
                reference: references.get(asset).map(|price| listing.units(asset).show(price)),
                bands: (0..).zip(listing.limits.bands(asset)).map(band).collect(),
            }
        };
        Quotes { slot: slot.0, firm: false, assets: listing.assets().map(asset).collect() }
    }
}
