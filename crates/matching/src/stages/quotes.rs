//! Which quotes are live, and who owns each of a book's fills.
//!
//! Prices are public, so each book is sorted in the clear, best first, with ties in the order of the makers' lottery.
//! Think of a book's live fills as numbered **tickets** in that order. A position's entry is the number of tickets up
//! to and including its own, so ticket n belongs to the first position whose entry is above n.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Secret;
use qm_circuit::gadgets::{Packed, Split, not_negative};
use qm_market::{Holding, LOTS_BOUND, MAX_FILLS, MakerId, PRICE_BOUND};
use qm_primitives::Word;

use super::bits_of;
use super::cash::is_covered;
use super::pick::Codes;
use crate::lottery::maker_draw;
use crate::packet::key;
use crate::sealed::{Input, Inputs};
use crate::state::limbs;
use crate::{Matching, Sealed, Shape};

pub struct Quotes<'b> {
    /// `[maker, holding]`, cash first: whether it covers the worst case of the quotes that it pays for.
    pub live: Secret<'b>,
    pub tickets: Tickets<'b>,
}

/// Each book's entries, `[book, word]`, packed for comparing as [`Shape::ticket_packings`] says.
pub struct Tickets<'b> {
    /// The last entry of each stretch.
    pub ends: Secret<'b>,
    /// The rest. Each stretch starts a new word.
    pub others: Secret<'b>,
}

impl Shape {
    /// For the difference between a rank and any entry, and between a rank and an entry of its own stretch.
    pub(crate) fn ticket_packings(&self) -> (Packed, Packed) {
        let tickets = |positions: usize| positions * usize::from(MAX_FILLS);
        let coarse = Packed { bits: bits_of(self.lanes().max(tickets(self.makers.into()))) };
        (coarse, Packed { bits: bits_of(tickets(self.stretch() - 1)) })
    }
}

pub fn find_live<'b>(matching: &Matching, makers: &Secret<'b>) -> Quotes<'b> {
    let (builder, shape, layout) = (makers.builder(), &matching.shape, matching.layout());
    builder.stage("live quotes");
    let spare = makers - builder.public(makers.shape(), Input::Needs.constant());
    let has_cash = is_covered(&Split::new(spare.at(1, layout.low)), spare.at(1, layout.high)).wire();
    let has_lots = not_negative(spare.slice(1, 0..layout.low), LOTS_BOUND.ilog2() as usize).wire();
    let live = Secret::concat(1, &[has_cash.repeat(1, 1), has_lots]).shared();

    let (books, stretches, last) = (matching.limits.book_count(), shape.stretches(), shape.stretch() - 1);
    let own = live.map(&[books, shape.width()], Input::Tickets.entries()).shared();
    let entries = (own.sums_before(1) + own).shared().reshape(&[books * stretches, last + 1]);
    let (coarse, fine) = shape.ticket_packings();
    let ends = coarse.pack(&entries.at(1, last).reshape(&[books, stretches]));
    let others = fine.pack(&entries.slice(1, 0..last));
    let all = Secret::concat(1, &[ends.clone(), others.reshape(&[books, others.size() / books])]).wire();
    let [ends, others] = [0..ends.shape()[1], ends.shape()[1]..all.shape()[1]].map(|words| all.slice(1, words));
    Quotes { live, tickets: Tickets { ends, others } }
}

pub fn publish(matching: &Matching, Sealed { board, lottery, .. }: &Sealed, inputs: &mut Inputs) {
    let (width, codes, assets) = (matching.shape.width(), Codes::of(matching), matching.assets());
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
            inputs.entry(Input::Tickets, book.index() * width + position, live, quote.fills.into());
            needs[live] += board.worst_case(book, quote);
        }
        // An empty position has a key that no limit accepts.
        let keys = quotes.iter().map(|quote| key(book.side, quote.price.0)).chain(std::iter::repeat(PRICE_BOUND));
        inputs.extend(Input::Keys, keys.take(width).map(Word::new));
        let makers = quotes.iter().map(|quote| quote.maker).chain(std::iter::repeat(MakerId(0)));
        inputs.numbers(Input::MakerCodes, codes.pack(&Vec::from_iter(makers.take(width))));
    }
    for needs in needs.chunks_exact(assets + 1) {
        let lots = needs[1..].iter().map(|&lots| Word::from_u64(lots));
        inputs.extend(Input::Needs, lots.chain(limbs(needs[0]).map(Word::from_i64)));
    }
}
