//! A maker's pricing rule, and the venue's bounds on rules and orders.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Asset, BANDS, BOOKS_PER_ASSET, Book, Lots, MAX_ASSETS, MAX_FILLS, MAX_SIZE, Order, OrderError};
use crate::{PRICE_BOUND, Price, Side, Slot};

const MILLION: i64 = 1_000_000;

/// What a rule says about one book.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Terms {
    /// In millionths of the reference, against the trader. A negative spread is a skew.
    pub spread: i32,
    /// How many orders the quote takes in one slot. Zero means no quote.
    pub fills: u8,
}

impl Terms {
    /// The price, rounded against the trader. `None` if it is zero or too high, and then the quote is dropped.
    pub fn price(self, side: Side, reference: Price) -> Option<Price> {
        let (reference, spread) = (i64::from(reference.0), i64::from(self.spread));
        let millionths = match side {
            Side::Buy => reference.checked_mul(MILLION + spread)?.checked_add(MILLION - 1)?,
            Side::Sell => reference.checked_mul(MILLION - spread)?,
        };
        u32::try_from(millionths / MILLION).ok().filter(|price| (1..PRICE_BOUND).contains(price)).map(Price)
    }
}

/// One maker's quotes for one asset. It replaces the maker's earlier rule for that asset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Rule {
    /// What is quoted.
    pub asset: Asset,
    /// By [`Side::index`], and then by band.
    pub terms: [[Terms; BANDS]; 2],
    /// The first slot in which the rule is no longer in force.
    pub expiry: Slot,
}

impl Rule {
    /// Each of the asset's books, with its terms.
    pub fn books(&self) -> impl Iterator<Item = (Book, Terms)> + '_ {
        let first = BOOKS_PER_ASSET * self.asset.index();
        self.terms.as_flattened().iter().enumerate().map(move |(i, &terms)| (Book::from_index(first + i), terms))
    }
}

/// A venue's market parameters, fixed in its genesis file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Limits {
    /// How many assets are listed, from 1 to [`MAX_ASSETS`].
    pub assets: u8,
    /// The largest size in each band, ascending.
    pub bands: [Lots; BANDS],
    /// The bound on a spread of either sign, in millionths.
    pub max_spread: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { assets: MAX_ASSETS as u8, bands: [100, 1_000, 10_000, MAX_SIZE].map(Lots), max_spread: 50_000 }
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
        } else if i64::from(self.max_spread) >= MILLION {
            Err(LimitsError::Spread)
        } else {
            Ok(())
        }
    }

    /// Checks that a rule is within the venue's bounds.
    pub fn check(&self, rule: &Rule) -> Result<(), RuleError> {
        if rule.asset.0 >= self.assets {
            return Err(RuleError::Asset { asset: rule.asset, assets: self.assets });
        }
        for (book, Terms { spread, fills }) in rule.books() {
            if spread.unsigned_abs() > self.max_spread {
                return Err(RuleError::Spread { book, spread, most: self.max_spread });
            }
            if fills > MAX_FILLS {
                return Err(RuleError::Fills { book, fills });
            }
        }
        Ok(())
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
    #[error("the largest spread must be below a million millionths")]
    Spread,
}

/// Why a rule is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RuleError {
    #[error("asset {asset} is not listed: the venue has {assets} assets, counted from 0")]
    Asset { asset: Asset, assets: u8 },
    #[error("{} band {}: a spread of {spread} millionths is beyond the venue's {most}", book.side, book.band)]
    Spread { book: Book, spread: i32, most: u32 },
    #[error("{} band {}: {fills} fills is more than the {MAX_FILLS} allowed", book.side, book.band)]
    Fills { book: Book, fills: u8 },
}
