//! The words that each party sends in every slot. A trader sends three:
//!
//! | word | holds |
//! | --- | --- |
//! | flag | a random non-square for an order, and a random square for cover |
//! | head | from the lowest bit: a guard, the band (2 bits), the side, a guard, the asset (5 bits), the size |
//! | bound | the limit as a [`key`] |
//!
//! Guards are zero. They let the circuit read the fields above them in one round.
//!
//! A maker sends three for each book: the stretch of its quote's rung, the rung's place in that stretch, and the fills.
//! Zeros are no quote. Three more words follow, which the circuit does not read: the maker knows its packet by them.

use std::hint::black_box;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_circuit::kernel::quadratic_characters;
use qm_market::{Account, Asset, BANDS, Book, Lots, MAX_ASSETS, Order, PRICE_BOUND, Price, Quote, Side};
use qm_primitives::{MODULUS, Word};
use subtle::{Choice, ConditionallySelectable, ConstantTimeGreater, ConstantTimeLess};

use crate::Matching;

/// The words in a trader's packet.
pub const PACKET_WORDS: usize = 3;
/// The words for one book in a maker's packet.
pub const QUOTE_WORDS: usize = 3;

/// Where the head's fields start. The **kind** is a book's place among those of its asset.
pub(crate) const KIND_AT: usize = 1;
pub(crate) const ASSET_AT: usize = 5;
pub(crate) const SIZE_AT: usize = 10;

/// Stands for every order that cannot be served.
const INVALID: Order = Order { asset: Asset(0), side: Side::Buy, size: Lots(0), limit: Price(0) };

/// A price, turned over for sellers, so that a lower key is better for the trader on either side.
///
/// It is its own inverse.
pub(crate) fn key(side: Side, price: u32) -> u32 {
    price ^ (side as u32 * (PRICE_BOUND - 1))
}

impl Matching {
    /// The words in a maker's packet.
    pub fn quote_packet_words(&self) -> usize {
        QUOTE_WORDS * (self.limits.book_count() + 1)
    }

    /// The words in an account's packet.
    pub fn packet_words(&self, account: Account) -> usize {
        match account {
            Account::Trader(_) => PACKET_WORDS,
            Account::Maker(_) => self.quote_packet_words(),
        }
    }

    /// The words of one quote. No branch depends on it, and it is not divided, as division takes no fixed time.
    pub fn encode_quote(&self, Quote { rung, fills }: Quote) -> [Word; QUOTE_WORDS] {
        let (rung, stretch) = (u32::from(rung), u32::from(self.shape.stretch));
        // This is exact, since both numbers are below 2^8.
        let high = (rung * (1u32 << 16).div_ceil(stretch)) >> 16;
        [high, rung - high * stretch, fills.into()].map(Word::new)
    }

    /// A maker's packet, from a quote for each book. Its last three words are zero.
    pub fn encode_quotes(&self, quotes: &[Quote]) -> Vec<Word> {
        quotes.iter().flat_map(|&quote| self.encode_quote(quote)).chain([Word::ZERO; QUOTE_WORDS]).collect()
    }

    /// What the circuit makes of any words in a maker's packet. `None` if one of them is out of bounds.
    ///
    /// No branch depends on the quotes. A relay chooses when a client reads its own, and so could time it.
    pub fn decode_quotes(&self, words: &[Word]) -> Option<Vec<Quote>> {
        let (stretches, stretch) = (self.stretches() as u32, u32::from(self.shape.stretch));
        let mut is_sound = words.len() == self.quote_packet_words();
        let quotes =
            Vec::from_iter(words.as_chunks::<QUOTE_WORDS>().0.iter().take(self.limits.book_count()).map(|words| {
                let [high, low, fills] = words.map(|word| word.as_canonical_u32());
                is_sound &= black_box((high < stretches) & (low < stretch) & (fills <= self.ladder.most_fills.into()));
                Quote { rung: high.wrapping_mul(stretch).wrapping_add(low) as u8, fills: fills as u8 }
            }));
        is_sound.then_some(quotes)
    }

    /// The words of an order, or of cover. The work is the same for both, and no branch depends on the order.
    ///
    /// `random` must be fresh, secret and uniform. An order outside the venue's limits comes back `invalid`.
    pub fn encode(&self, order: Option<Order>, random: u64) -> [Word; PACKET_WORDS] {
        let is_real = Choice::from(u8::from(order.is_some()));
        // `unwrap_or` on the order itself compiles to a jump. A choice between two addresses on the stack does not.
        let stand_in = black_box(INVALID);
        let &Order { asset, side, size: Lots(size), limit: Price(limit) } =
            black_box(order.as_ref().unwrap_or(&stand_in));
        let root = Word::new(1 + ((u128::from(random) * u128::from(MODULUS - 1)) >> 64) as u32);
        let flag = root.square() * Word::new(u32::conditional_select(&1, &(MODULUS - 1), is_real));

        let band: u32 = self.limits.bands.iter().map(|top| u32::from(size.ct_gt(&top.0).unwrap_u8())).sum();
        let fits = asset.0.ct_lt(&self.limits.assets) & band.ct_lt(&(BANDS as u32)) & limit.ct_lt(&PRICE_BOUND);
        let head = (band | (side as u32 * BANDS as u32)) << KIND_AT | u32::from(asset.0) << ASSET_AT | size << SIZE_AT;
        let [head, bound] = [head, key(side, limit)].map(|word| Word::new(u32::conditional_select(&0, &word, fits)));
        [flag, head, bound]
    }

    /// What the circuit makes of any three words. Words that are no valid order give an order of size zero.
    pub fn decode(&self, [flag, head, bound]: [Word; PACKET_WORDS]) -> Option<Order> {
        let field = |at: usize| (head.as_canonical_u32() >> at) as usize;
        let order = Order {
            asset: Asset((field(ASSET_AT) % MAX_ASSETS) as u8),
            side: Book::from_index(field(KIND_AT)).side,
            size: Lots(field(SIZE_AT) as u32),
            limit: Price(key(Book::from_index(field(KIND_AT)).side, bound.as_canonical_u32())),
        };
        let is_valid = self.limits.book_of(&order).is_ok() && self.encode(Some(order), 0)[1..] == [head, bound];
        (quadratic_characters(&[flag]) == [Word::NEG_ONE]).then_some(if is_valid { order } else { INVALID })
    }
}
