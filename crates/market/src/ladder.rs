//! The public ladder of prices on which makers place their sealed quotes.
//!
//! A quote is a secret rung and a secret number of fills. A rung is a fixed distance from the asset's reference price,
//! so the circuit compares small public thresholds, and never sorts prices. The reference is only the ladder's anchor:
//! a maker knows it before it chooses its rungs, and so knows every price that it offers.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Asset, BANDS, Balances, Book, Holding, Limits, MAX_FILLS, Order, PRICE_BOUND, Price, Request, Side};

const MILLION: i64 = 1_000_000;
const MAX_RUNGS: usize = 256;
const MAX_STEP: u32 = 1_000;
/// A bound on assets times `most_fills`. It keeps the worst case of one maker's quotes below 2^54.
const MAX_ALL_FILLS: usize = 1024;

/// The spreads at which makers may quote. It is fixed in the genesis file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ladder {
    /// Each rung's spread against the trader, in steps, rising. The last is at most [`Ladder::SPAN`] above the first.
    pub rungs: Vec<i32>,
    /// By asset and band, a step in millionths of the reference.
    pub steps: Vec<[u32; BANDS]>,
    /// The most orders that one quote takes in one slot.
    pub most_fills: u8,
}

/// What a maker says about one book in one slot. The default is no quote.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Quote {
    /// Its place on the ladder. Rung 0 is the best for the trader.
    pub rung: u8,
    /// How many orders it takes. Zero means no quote.
    pub fills: u8,
}

opaque_debug!(Quote);

/// One slot's reference prices. An asset whose reference is missing or stale has none, and its books are closed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReferencePrices(
    /// By asset. Zero stands for none, so that the encoding has one length.
    Box<[Price]>,
);

impl ReferencePrices {
    /// An asset's reference.
    pub fn get(&self, asset: Asset) -> Option<Price> {
        self.0.get(asset.index()).copied().filter(|price| price.0 > 0)
    }
}

/// From each asset's reference, in order.
impl FromIterator<Option<Price>> for ReferencePrices {
    fn from_iter<I: IntoIterator<Item = Option<Price>>>(prices: I) -> Self {
        Self(prices.into_iter().map(Option::unwrap_or_default).collect())
    }
}

/// One book's ladder in one slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rungs {
    /// The trader's side.
    pub side: Side,
    /// By rung. Neighbours may be equal, if a step is less than a cash unit.
    pub prices: Vec<Price>,
}

impl Rungs {
    /// How many rungs a trader with this limit accepts.
    pub fn within(&self, limit: Price) -> u16 {
        self.prices.iter().filter(|&&price| self.side.cost(price) <= self.side.cost(limit)).count() as u16
    }

    /// The tightest rung that is at least as good for the maker as `price`. `None` if that is wider than the ladder.
    pub fn rung_for(&self, price: Price) -> Option<u8> {
        let tighter = self.prices.iter().filter(|&&rung| self.side.cost(rung) < self.side.cost(price)).count();
        (tighter < self.prices.len()).then_some(tighter as u8)
    }
}

impl Ladder {
    /// A distance from the reference is measured to this many bits below a step.
    pub const FRACTION_BITS: usize = 19;
    /// The most steps from the first rung to the last. With the fraction, a distance along the ladder has 29 bits.
    pub const SPAN: i32 = 1 << (29 - Self::FRACTION_BITS);
    /// From a quarter of a basis point for the smallest band, to a whole one for the largest.
    pub const USUAL_STEPS: [u32; BANDS] = [25, 50, 75, 100];

    /// Those of the [even](Self::even) ladder, which a new venue gets unless it names another.
    pub const EVEN_STEPS: [u32; BANDS] = [100; BANDS];

    /// 32 rungs, one step apart near the reference and further apart away from it, with the usual steps.
    pub fn usual(assets: u8) -> Self {
        let wide = [14, 17, 21, 27, 37, 52, 76, 116, 181, 290, 470];
        let rungs = [-135, -44, -16, -7].into_iter().chain(-4..=12).chain(wide).collect();
        Self { rungs, steps: vec![Self::USUAL_STEPS; assets.into()], most_fills: 8 }
    }

    /// 32 rungs that are at most two steps apart from -10 to 30. A step is a basis point in every band.
    pub fn even(assets: u8) -> Self {
        let near = (-10..=30).filter(|rung| rung % 2 == 0 || (-2..10).contains(rung));
        let rungs = [-30, -18].into_iter().chain(near).chain([42, 70, 150]).collect();
        Self { rungs, steps: vec![Self::EVEN_STEPS; assets.into()], most_fills: 8 }
    }

    /// Checks the bounds on which the circuit's arithmetic rests.
    pub fn validate(&self, limits: &Limits) -> Result<(), LadderError> {
        let &[first, .., last] = &self.rungs[..] else { return Err(LadderError::Rungs) };
        if self.rungs.len() > MAX_RUNGS || !self.rungs.is_sorted_by(|a, b| a < b) {
            Err(LadderError::Rungs)
        } else if first < -Self::SPAN || last > Self::SPAN || last - first > Self::SPAN {
            Err(LadderError::Span)
        } else if self.steps.len() != usize::from(limits.assets) {
            Err(LadderError::Assets)
        } else if !self.steps.as_flattened().iter().all(|step| (1..=MAX_STEP).contains(step)) {
            Err(LadderError::Step)
        } else if !(1..=MAX_FILLS).contains(&self.most_fills)
            || self.steps.len() * usize::from(self.most_fills) > MAX_ALL_FILLS
        {
            Err(LadderError::Fills)
        } else {
            Ok(())
        }
    }

    /// Checks that there is a quote for each book, and that each is within bounds.
    pub fn check(&self, limits: &Limits, quotes: &[Quote]) -> Result<(), QuoteError> {
        if quotes.len() != limits.book_count() {
            return Err(QuoteError::Count { books: limits.book_count() });
        }
        for (book, quote) in limits.books().zip(quotes) {
            if usize::from(quote.rung) >= self.rungs.len() {
                return Err(QuoteError::Rung { book, rungs: self.rungs.len() });
            }
            if quote.fills > self.most_fills {
                return Err(QuoteError::Fills { book, most: self.most_fills });
            }
        }
        Ok(())
    }

    /// A book's step, in millionths of the reference. Panics if its asset is not listed.
    pub fn step(&self, book: Book) -> u32 {
        self.steps[book.asset.index()][usize::from(book.band)]
    }

    /// A rung's spread in a book, in millionths of the reference. Panics if there is no such rung.
    pub fn spread(&self, book: Book, rung: u8) -> i32 {
        self.rungs[usize::from(rung)] * self.step(book) as i32
    }

    /// The quote on the tightest rung whose spread is at least this many millionths. No quote if there is none.
    pub fn quote_at_spread(&self, book: Book, spread: i32, fills: u8) -> Quote {
        let tighter = self.rungs.iter().filter(|&&rung| rung * (self.step(book) as i32) < spread).count();
        if tighter < self.rungs.len() && fills > 0 { Quote { rung: tighter as u8, fills } } else { Quote::default() }
    }

    /// A book's prices, rounded against the trader.
    ///
    /// `None` if the book is closed for the slot: its asset has no reference, or some rung would have no price.
    pub fn prices(&self, book: Book, references: &ReferencePrices) -> Option<Rungs> {
        let price = self.pricing(book, references)?;
        Some(Rungs { side: book.side, prices: self.rungs.iter().map(price).collect::<Option<_>>()? })
    }

    /// Gives the price of a rung's spread, unless that is out of bounds. It is monotonic.
    fn pricing(&self, book: Book, references: &ReferencePrices) -> Option<impl Fn(&i32) -> Option<Price>> {
        let reference = i64::from(references.get(book.asset)?.0);
        let step = reference * i64::from(self.step(book));
        let scale = ((MILLION << Self::FRACTION_BITS) + step / 2) / step;
        Some(move |&spread: &i32| {
            let distance = -(-i64::from(spread) << Self::FRACTION_BITS).checked_div_euclid(scale)?;
            let price = if book.side == Side::Buy { reference + distance } else { reference - distance };
            u32::try_from(price).ok().filter(|price| (1..PRICE_BOUND).contains(price)).map(Price)
        })
    }

    /// An order as a client sends it in the slot that has these references.
    pub fn request(&self, limits: &Limits, references: &ReferencePrices, order: Order) -> Request {
        let rungs = limits.book_of(&order).ok().and_then(|book| self.prices(book, references));
        Request { order, reach: rungs.map_or(0, |rungs| rungs.within(order.limit)) }
    }

    /// The most that a trader can get for a lot in a book of sales, unless that is closed.
    pub fn highest_bid(&self, book: Book, references: &ReferencePrices) -> Option<Price> {
        let price = self.pricing(book, references)?;
        price(self.rungs.last()?).and(price(self.rungs.first()?))
    }

    /// The most that one fill can cost a maker, in [`Book::maker_pays`]. Cash is reckoned at the highest bid, as the
    /// rung that was quoted is secret.
    pub fn worst_fill(&self, limits: &Limits, book: Book, references: &ReferencePrices) -> u64 {
        let lots = u64::from(limits.sizes(book).1.0);
        match book.side {
            Side::Buy => lots,
            Side::Sell => self.highest_bid(book, references).map_or(0, |bid| lots * u64::from(bid.0)),
        }
    }

    /// What a maker must hold for all these quotes, one for each book, to be live.
    pub fn needs(&self, limits: &Limits, references: &ReferencePrices, quotes: &[Quote]) -> Balances {
        let mut needs = Balances::default();
        for (book, quote) in limits.books().zip(quotes) {
            let worst = u64::from(quote.fills) * self.worst_fill(limits, book, references);
            needs.set(book.maker_pays(), needs.get(book.maker_pays()) + worst);
        }
        needs
    }

    /// What it must hold for them to be live in every slot. One slot's worst case is withheld in the next.
    pub fn standing_needs(&self, limits: &Limits, references: &ReferencePrices, quotes: &[Quote]) -> Balances {
        let mut needs = self.needs(limits, references, quotes);
        Holding::all(limits.assets).for_each(|holding| needs.set(holding, 2 * needs.get(holding)));
        needs
    }
}

/// What is wrong with a venue's ladder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum LadderError {
    #[error("ladder.rungs: give from 2 to {MAX_RUNGS} spreads, rising")]
    Rungs,
    #[error("ladder.rungs: each must be within {0} steps of the reference, and of every other", Ladder::SPAN)]
    Span,
    #[error("ladder.steps: give four steps for each asset")]
    Assets,
    #[error("ladder.steps: each must be from 1 to {MAX_STEP} millionths")]
    Step,
    #[error("ladder.most_fills: from 1 to {MAX_FILLS}, and at most {MAX_ALL_FILLS} divided by the number of assets")]
    Fills,
}

/// Why a maker's quotes are not sent. It names the place, and not the secret number in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum QuoteError {
    #[error("give one quote for each of the venue's {books} books")]
    Count { books: usize },
    #[error("asset {}, {}, band {}: the rung must be below {rungs}", book.asset, book.side, book.band)]
    Rung { book: Book, rungs: usize },
    #[error("asset {}, {}, band {}: the fills must be at most {most}", book.asset, book.side, book.band)]
    Fills { book: Book, most: u8 },
}
