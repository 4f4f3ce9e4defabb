//! Which quotes are live, and who owns each of a book's fills.
//!
//! Prices are public, so each book is sorted in the clear, best first, with ties in the order of the makers' lottery.
//! Think of a book's live fills as numbered **tickets** in that order. A position's entry is the number of tickets up
//! to and including its own, so ticket n belongs to the first position whose entry is above n.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Secret;
use qm_circuit::gadgets::{Split, not_negative};
use qm_market::{Holding, LOTS_BOUND, MakerId, PRICE_BOUND};
use qm_primitives::Word;

use super::bits_of;
use super::cash::is_covered;
use crate::lottery::maker_draw;
use crate::packet::key;
use crate::sealed::{Input, Inputs};
use crate::state::limbs;
use crate::{Matching, Sealed};

pub struct Quotes<'b> {
    /// `[maker, holding]`, cash first: whether it covers the worst case of the quotes that it pays for.
    pub live: Secret<'b>,
    /// `[book, position]`: the count of tickets and the position's maker, in one word as [`Packing`] says.
    pub tickets: Secret<'b>,
}

/// From the lowest bit: a guard, the low digit of the maker, a guard, its high digit, a guard, the count of tickets.
///
/// Selecting one word for both saves a row of words in every lane.
#[derive(Clone, Copy)]
pub struct Packing {
    pub low_bits: usize,
    pub high_bits: usize,
}

impl Packing {
    pub fn of(matching: &Matching) -> Self {
        let bits = bits_of(matching.makers() - 1);
        Self { low_bits: bits / 2, high_bits: bits - bits / 2 }
    }

    pub fn high_guard(self) -> usize {
        1 + self.low_bits
    }

    pub fn count_guard(self) -> usize {
        self.high_guard() + 1 + self.high_bits
    }

    fn code(self, MakerId(maker): MakerId) -> usize {
        let (high, low) = (usize::from(maker) >> self.low_bits, usize::from(maker) % (1 << self.low_bits));
        low << 1 | high << (self.high_guard() + 1)
    }
}

pub fn find_live<'b>(matching: &Matching, makers: &Secret<'b>) -> Quotes<'b> {
    let (builder, layout) = (makers.builder(), matching.layout());
    builder.stage("live quotes");
    let spare = makers - builder.public(makers.shape(), Input::Needs.constant());
    let has_cash = is_covered(&Split::new(spare.at(1, layout.low)), spare.at(1, layout.high));
    let has_lots = not_negative(spare.slice(1, 0..layout.low), LOTS_BOUND.ilog2() as usize).wire();
    let live = Secret::concat(1, &[has_cash.repeat(1, 1), has_lots]).shared();

    let books = [matching.limits.book_count(), matching.shape.width()];
    let own = live.map(&books, Input::Tickets.entries()).shared();
    let tickets = own.sums_before(1) + own + builder.public(&books, Input::MakerCodes.constant());
    Quotes { live, tickets: tickets.wire() }
}

pub fn publish(matching: &Matching, Sealed { board, lottery, .. }: &Sealed, inputs: &mut Inputs) {
    let (width, packing, assets) = (matching.shape.width(), Packing::of(matching), matching.assets());
    let mut turn = vec![0; matching.makers()];
    maker_draw(&matching.shape, lottery)
        .iter()
        .enumerate()
        .for_each(|(at, maker)| turn[usize::from(maker.0)] = at as u64);

    let mut needs = vec![0; matching.makers() * (assets + 1)];
    for book in matching.limits.books() {
        let mut quotes = board.quotes(book).to_vec();
        quotes.sort_by_cached_key(|quote| {
            u64::from(key(book.side, quote.price.0)) << 16 | turn[usize::from(quote.maker.0)]
        });
        let holding = match book.maker_pays() {
            Holding::Cash => 0,
            Holding::Lots(asset) => 1 + asset.index(),
        };
        for (position, &quote) in quotes.iter().enumerate() {
            let live = usize::from(quote.maker.0) * (assets + 1) + holding;
            let tickets = i64::from(quote.fills) << (packing.count_guard() + 1);
            inputs.entry(Input::Tickets, book.index() * width + position, live, tickets);
            needs[live] += board.worst_case(book, quote);
        }
        // An empty position has a key that no limit accepts.
        let keys = quotes.iter().map(|quote| key(book.side, quote.price.0)).chain(std::iter::repeat(PRICE_BOUND));
        inputs.extend(Input::Keys, keys.take(width).map(Word::new));
        let codes = quotes.iter().map(|quote| packing.code(quote.maker)).chain(std::iter::repeat(0));
        inputs.numbers(Input::MakerCodes, codes.take(width));
    }
    for needs in needs.chunks_exact(assets + 1) {
        let lots = needs[1..].iter().map(|&lots| Word::from_u64(lots));
        inputs.extend(Input::Needs, lots.chain(limbs(needs[0]).map(Word::from_i64)));
    }
}
