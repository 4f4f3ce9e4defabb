//! The words that each party sends in every slot. A trader sends four:
//!
//! | word | holds |
//! | --- | --- |
//! | flag | a random non-square for an order, and a random square for cover |
//! | head | from the lowest bit: a guard, the book, a guard, the size |
//! | limit | the limit |
//! | reach | a guard, and how many of the book's rungs are within the limit in this slot |
//!
//! Guards are zero. They let the circuit read the fields above them in one round. The first three words are the order. The
//! fourth follows from them and the slot's references, and spares the circuit a search.
//!
//! A maker sends three for each book: the stretch of its quote's rung, the rung's place in that stretch, and the fills.
//! Zeros are no quote. Three more words follow, which the circuit does not read: the maker knows its packet by them.

use std::hint::black_box;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_circuit::kernel::quadratic_characters;
use qm_market::{Account, Asset, BANDS, BOOKS_PER_ASSET, Book, Lots, MAX_ASSETS, Order, PRICE_BOUND, Price, Quote};
use qm_market::{MakerId, Panels, ReferencePrices, Request, Side};
use qm_primitives::{MODULUS, Word};
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq, ConstantTimeGreater, ConstantTimeLess};

use crate::Matching;

/// The words in a trader's packet.
pub const PACKET_WORDS: usize = 4;
/// Those of them that say what its order is.
pub const ORDER_WORDS: usize = 3;
/// The words for one book in a maker's packet.
pub const QUOTE_WORDS: usize = 3;

/// Where the head's fields start.
pub(crate) const BOOK_AT: usize = 1;
pub(crate) const SIZE_AT: usize = BOOK_AT + (MAX_ASSETS * BOOKS_PER_ASSET).ilog2() as usize + 1;

/// Stands for every order that cannot be served.
const INVALID: Order = Order { asset: Asset(0), side: Side::Buy, size: Lots(0), limit: Price(0) };

/// Every rung's price in one slot, from which a limit is turned into a number of rungs. The default has no book open.
#[derive(Clone, Debug, Default)]
pub struct PriceList {
    /// By book, and by rung: its [`Side::cost`]. A closed book's are above every limit.
    costs: Vec<Vec<i32>>,
}

impl PriceList {
    /// The word that follows an order's. It reads every book, as which one is meant is secret.
    pub fn reach(&self, [_, head, limit]: [Word; ORDER_WORDS]) -> Word {
        let book = (head.as_canonical_u32() % (1 << (SIZE_AT - 1))) >> BOOK_AT;
        let limit = Price(limit.as_canonical_u32() % PRICE_BOUND);
        let in_book = |(at, costs): (usize, &Vec<i32>)| {
            let cost = Book::from_index(at).side.cost(limit) as i32;
            let within = costs.iter().map(|&rung| u32::from(rung <= cost)).sum();
            u32::conditional_select(&0, &within, (at as u32).ct_eq(&book))
        };
        Word::new(2 * self.costs.iter().enumerate().map(in_book).sum::<u32>())
    }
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

    /// Sets to zero the words of a maker's packet that the circuit does not read, as it is not on their assets' panels.
    pub fn keep_to_panels(&self, words: &mut [Word], maker: MakerId, panels: &Panels) {
        let by_asset = (0..self.limits.assets).map(Asset).zip(words.chunks_mut(BOOKS_PER_ASSET * QUOTE_WORDS));
        by_asset
            .filter(|(asset, _)| !panels.admits(&self.limits, *asset, maker))
            .for_each(|(_, it)| it.fill(Word::ZERO));
    }

    /// What the circuit makes of any words in a maker's packet that [it reads](Self::keep_to_panels). `None` if one of
    /// them is out of bounds.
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

    /// The prices that these references give.
    pub fn price_list(&self, references: &ReferencePrices) -> PriceList {
        let costs = |book: Book| match self.ladder.prices(book, references) {
            Some(rungs) => rungs.prices.iter().map(|&price| book.side.cost(price) as i32).collect(),
            None => vec![i32::MAX; self.rungs()],
        };
        PriceList { costs: self.limits.books().map(costs).collect() }
    }

    /// The words of an order, or of cover. The work is the same for both, and no branch depends on the order.
    ///
    /// `random` must be fresh, secret and uniform. An order outside the venue's limits comes back `invalid`.
    pub fn encode(&self, order: Option<Order>, random: u64) -> [Word; ORDER_WORDS] {
        let is_real = Choice::from(u8::from(order.is_some()));
        // `unwrap_or` on the order itself compiles to a jump. A choice between two addresses on the stack does not.
        let stand_in = black_box(INVALID);
        let &Order { asset, side, size: Lots(size), limit: Price(limit) } =
            black_box(order.as_ref().unwrap_or(&stand_in));
        let root = Word::new(1 + ((u128::from(random) * u128::from(MODULUS - 1)) >> 64) as u32);
        let flag = root.square() * Word::new(u32::conditional_select(&1, &(MODULUS - 1), is_real));

        let mut tops = self.limits.usual_bands.map(|top| top.0);
        for (other, own) in &self.limits.own_bands {
            let is_meant = other.0.ct_eq(&asset.0);
            tops.iter_mut().zip(own).for_each(|(top, own)| top.conditional_assign(&own.0, is_meant));
        }
        let band: u32 = tops.iter().map(|top| u32::from(size.ct_gt(top).unwrap_u8())).sum();
        let fits = asset.0.ct_lt(&self.limits.assets) & band.ct_lt(&(BANDS as u32)) & limit.ct_lt(&PRICE_BOUND);
        let book = u32::from(asset.0) * BOOKS_PER_ASSET as u32 + side as u32 * BANDS as u32 + band;
        let head = book << BOOK_AT | size << SIZE_AT;
        let [head, limit] = [head, limit].map(|word| Word::new(u32::conditional_select(&0, &word, fits)));
        [flag, head, limit]
    }

    /// The same, with its reach at these prices.
    pub fn packet(&self, order: Option<Order>, prices: &PriceList, random: u64) -> [Word; PACKET_WORDS] {
        let words @ [flag, head, limit] = self.encode(order, random);
        [flag, head, limit, prices.reach(words)]
    }

    /// The order in any three words. Words that are no valid order give an order of size zero.
    pub fn decode(&self, [flag, head, limit]: [Word; ORDER_WORDS]) -> Option<Order> {
        let field = |at: usize| head.as_canonical_u32() >> at;
        let Book { asset, side, .. } = Book::from_index(field(BOOK_AT) as usize % (MAX_ASSETS * BOOKS_PER_ASSET));
        let order = Order { asset, side, size: Lots(field(SIZE_AT)), limit: Price(limit.as_canonical_u32()) };
        let is_valid = self.limits.book_of(&order).is_ok() && self.encode(Some(order), 0)[1..] == [head, limit];
        (quadratic_characters(&[flag]) == [Word::NEG_ONE]).then_some(if is_valid { order } else { INVALID })
    }

    /// What the circuit makes of any packet. One whose reach is no number of rungs has no valid order either.
    pub fn decode_packet(&self, [words @ .., reach]: [Word; PACKET_WORDS]) -> Option<Request> {
        let (order, doubled) = (self.decode(words)?, reach.as_canonical_u32());
        Some(if doubled % 2 == 0 && doubled as usize <= 2 * self.rungs() {
            Request { order, reach: doubled as u16 / 2 }
        } else {
            Request { order: INVALID, reach: 0 }
        })
    }
}
