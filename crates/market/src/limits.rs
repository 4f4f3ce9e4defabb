//! The venue's bounds on orders.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BANDS, BOOKS_PER_ASSET, Book, Lots, MAX_ASSETS, MAX_SIZE, Order, OrderError, PRICE_BOUND};

/// A venue's assets and size bands, fixed in its genesis file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Limits {
    /// How many assets are listed, from 1 to [`MAX_ASSETS`].
    pub assets: u8,
    /// The largest size in each band, ascending.
    pub bands: [Lots; BANDS],
}

impl Default for Limits {
    fn default() -> Self {
        Self { assets: MAX_ASSETS as u8, bands: [100, 1_000, 10_000, MAX_SIZE].map(Lots) }
    }
}

impl Limits {
    /// Checks the parameters themselves.
    pub fn validate(&self) -> Result<(), LimitsError> {
        let ascending = self.bands[0].0 > 0 && self.bands.is_sorted_by(|a, b| a < b);
        if !(1..=MAX_ASSETS).contains(&self.assets.into()) {
            Err(LimitsError::Assets)
        } else if !ascending || self.bands[BANDS - 1].0 > MAX_SIZE {
            Err(LimitsError::Bands)
        } else {
            Ok(())
        }
    }

    /// The book in which an order is served, or why it is invalid.
    pub fn book_of(&self, order: &Order) -> Result<Book, OrderError> {
        let most = self.bands[BANDS - 1];
        if order.asset.0 >= self.assets {
            Err(OrderError::Asset { assets: self.assets })
        } else if !(Lots(1)..=most).contains(&order.size) {
            Err(OrderError::Size { most })
        } else if order.limit.0 >= PRICE_BOUND {
            Err(OrderError::Limit)
        } else {
            let band = self.bands.iter().map(|&top| u8::from(top < order.size)).sum();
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
        let band = usize::from(book.band);
        (Lots(band.checked_sub(1).map_or(0, |below| self.bands[below].0) + 1), self.bands[band])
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
}
