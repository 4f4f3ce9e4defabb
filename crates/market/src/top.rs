//! The best public prices of one asset, which is all that a trader needs of the makers' rules.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BOOKS_PER_ASSET, Book, PRICE_BOUND, Price, Rule};

const PRICES: usize = 1 + BOOKS_PER_ASSET;
const PRICE_BITS: usize = PRICE_BOUND.ilog2() as usize;
const BYTES: usize = (PRICES * PRICE_BITS).div_ceil(8);

/// An asset's reference, and the best price in each of its books.
///
/// They are only indicative: a quote may not be live, or others may use it up. Every trader is sent these in every
/// slot, so they are encoded with no bit to spare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Top {
    /// The reference, and then the books in the order of [`Book::index`]. Zero stands for no price.
    prices: [u32; PRICES],
}

impl Top {
    /// An asset that nobody quotes yet. Without a reference, nobody can.
    pub fn new(reference: Option<Price>) -> Self {
        let mut top = Self::default();
        top.prices[0] = reference.map_or(0, |price| price.0);
        top
    }

    /// Takes in one maker's rule for this asset.
    pub fn offer(&mut self, rule: &Rule) {
        let Some(reference) = self.reference() else { return };
        for (book, terms) in rule.books().filter(|(_, terms)| terms.fills > 0) {
            let prices = terms.price(book.side, reference).into_iter().chain(self.best(book));
            self.prices[place(book)] = prices.min_by_key(|&price| book.side.cost(price)).map_or(0, |price| price.0);
        }
    }

    /// The reference price, unless it is missing or stale.
    pub fn reference(&self) -> Option<Price> {
        self.price(0)
    }

    /// The best price in one of this asset's books.
    pub fn best(&self, book: Book) -> Option<Price> {
        self.price(place(book))
    }

    fn price(&self, place: usize) -> Option<Price> {
        Some(Price(self.prices[place])).filter(|price| price.0 > 0)
    }
}

fn place(book: Book) -> usize {
    1 + book.index() % BOOKS_PER_ASSET
}

impl BorshSerialize for Top {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bytes = [0; BYTES];
        for bit in 0..PRICES * PRICE_BITS {
            bytes[bit / 8] |= ((self.prices[bit / PRICE_BITS] >> (bit % PRICE_BITS) & 1) as u8) << (bit % 8);
        }
        writer.write_all(&bytes)
    }
}

impl BorshDeserialize for Top {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (bytes, mut top) = (<[u8; BYTES]>::deserialize_reader(reader)?, Self::default());
        if bytes[BYTES - 1] >> (PRICES * PRICE_BITS % 8) != 0 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "bits are set after the last price"));
        }
        for bit in 0..PRICES * PRICE_BITS {
            top.prices[bit / PRICE_BITS] |= u32::from(bytes[bit / 8] >> (bit % 8) & 1) << (bit % PRICE_BITS);
        }
        Ok(top)
    }
}
