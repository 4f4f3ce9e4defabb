//! The venue's bounds on orders.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Asset, BANDS, BOOKS_PER_ASSET, Book, Lots, MAX_ASSETS, MAX_SIZE, Order, OrderError, PRICE_BOUND};

/// A venue's assets and size bands, fixed in its genesis file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// How many assets are listed, from 1 to [`MAX_ASSETS`].
    pub assets: u8,
    /// The largest size in each band, ascending, for an asset that has no bands of its own.
    #[serde(rename = "bands")]
    pub usual_bands: [Lots; BANDS],
    /// The same for each asset that has.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub own_bands: BTreeMap<Asset, [Lots; BANDS]>,
    /// The most makers on an asset's [panel](crate::Panels). With none, every maker may quote every asset.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub panel: Option<u16>,
}

impl Default for Limits {
    fn default() -> Self {
        Self::with_bands(32, [100, 1_000, 10_000, MAX_SIZE].map(Lots))
    }
}

/// Formats 1 to 3 have just the first two fields, and their files are named by their hashes. A zero comes before any more.
impl BorshSerialize for Limits {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { assets, usual_bands, own_bands, panel } = self;
        if *assets > 0 && own_bands.is_empty() && panel.is_none() {
            return BorshSerialize::serialize(&(assets, usual_bands), writer);
        }
        BorshSerialize::serialize(&(0u8, assets, usual_bands, own_bands, panel), writer)
    }
}

impl BorshDeserialize for Limits {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        if let assets @ 1.. = u8::deserialize_reader(reader)? {
            return Ok(Self::with_bands(assets, BorshDeserialize::deserialize_reader(reader)?));
        }
        let (assets, usual_bands, own_bands, panel) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { assets, usual_bands, own_bands, panel })
    }
}

impl Limits {
    /// Assets that all have these bands, and no panels.
    pub fn with_bands(assets: u8, usual_bands: [Lots; BANDS]) -> Self {
        Self { assets, usual_bands, own_bands: BTreeMap::new(), panel: None }
    }

    /// The largest size in each of an asset's bands.
    pub fn bands(&self, asset: Asset) -> [Lots; BANDS] {
        self.own_bands.get(&asset).copied().unwrap_or(self.usual_bands)
    }

    /// Checks the parameters themselves.
    pub fn validate(&self) -> Result<(), LimitsError> {
        let rise =
            |tops: &[Lots; BANDS]| tops[0].0 > 0 && tops.is_sorted_by(|a, b| a < b) && tops[BANDS - 1].0 <= MAX_SIZE;
        if !(1..=MAX_ASSETS).contains(&self.assets.into()) || self.own_bands.keys().any(|it| it.0 >= self.assets) {
            Err(LimitsError::Assets)
        } else if !self.own_bands.values().chain([&self.usual_bands]).all(rise) {
            Err(LimitsError::Bands)
        } else if self.panel == Some(0) {
            Err(LimitsError::Panel)
        } else {
            Ok(())
        }
    }

    /// The book in which an order is served, or why it is invalid.
    pub fn book_of(&self, order: &Order) -> Result<Book, OrderError> {
        let bands @ [.., most] = self.bands(order.asset);
        if order.asset.0 >= self.assets {
            Err(OrderError::Asset { assets: self.assets })
        } else if !(Lots(1)..=most).contains(&order.size) {
            Err(OrderError::Size { most })
        } else if order.limit.0 >= PRICE_BOUND {
            Err(OrderError::Limit)
        } else {
            let band = bands.iter().map(|&top| u8::from(top < order.size)).sum();
            Ok(Book { asset: order.asset, side: order.side, band })
        }
    }

    /// The number of books.
    pub fn book_count(&self) -> usize {
        BOOKS_PER_ASSET * usize::from(self.assets)
    }

    /// Every book, in the order of [`Book::index`].
    pub fn books(&self) -> impl Iterator<Item = Book> + Clone + use<> {
        (0..self.book_count()).map(Book::from_index)
    }

    /// The smallest and the largest size in a book's band.
    pub fn sizes(&self, book: Book) -> (Lots, Lots) {
        let (band, bands) = (usize::from(book.band), self.bands(book.asset));
        (Lots(band.checked_sub(1).map_or(0, |below| bands[below].0) + 1), bands[band])
    }
}

/// What is wrong with a venue's market parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum LimitsError {
    #[error("a venue lists from 1 to {MAX_ASSETS} assets")]
    Assets,
    #[error("the tops of the bands must rise, from at least 1 to at most {MAX_SIZE} lots")]
    Bands,
    #[error("a panel must have room for a maker")]
    Panel,
}
