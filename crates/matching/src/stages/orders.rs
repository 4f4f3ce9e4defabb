//! Reading each lane's order out of its packet, whatever words the trader sent.
//!
//! The digits always give some book and some reach, or none. What is left of the head is called the size, and may be any
//! word. The order is valid if that is in the book's band, the limit is a price, and the reach is all of its word.
//!
//! An invalid lane is not covered. So it may hold garbage throughout, and still never moves another's rank.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Secret;
use qm_circuit::gadgets::Split;
use qm_circuit::maps::Matrix;
use qm_market::{BANDS, BOOKS_PER_ASSET, Lots, PRICE_BOUND};
use qm_primitives::Word;

use super::bits_of;
use super::lanes::{Lanes, deal, long_digit};
use crate::packet::{BOOK_AT, SIZE_AT};
use crate::sealed::{Input, Inputs};
use crate::{Matching, PACKET_WORDS};

/// An order is put to this many tests, apart from those of its funds.
pub const TESTS: usize = 5;

/// Each lane's order. All but the first three are early.
pub struct Orders<'b> {
    /// The same as `book`, and a round sooner if the lanes are few. Public tables can be read with it.
    pub late_book: Secret<'b>,
    pub late_sells: Secret<'b>,
    /// How many of the tests it passes. One is that its lane is not spoilt.
    pub passed: Secret<'b>,
    /// One-hot, `[lane, book]`.
    pub book: Secret<'b>,
    /// One-hot, `[lane, reach]`: how many rungs it accepts, from none to all.
    pub reach: Secret<'b>,
    /// One-hot, `[lane, asset]`.
    pub asset: Secret<'b>,
    /// One-hot, `[lane, kind]`. The **kind** is a book's place among those of its asset.
    pub kind: Secret<'b>,
    pub size: Secret<'b>,
    /// The word that has the size, from bit [`SIZE_AT`] up.
    pub head: Split<'b>,
    pub limit: Split<'b>,
}

pub fn decode<'b>(matching: &Matching, lanes: &Lanes<'b>, packets: &Secret<'b>) -> Orders<'b> {
    let builder = packets.builder();
    builder.stage("gather");
    let seated = lanes.to_seats(&deal(matching, packets, 1..PACKET_WORDS).wire()).wire();

    builder.stage("decode");
    let words = lanes.offsets.to_lanes(&seated).relay();
    let [head, limit, doubled] = [0, 1, 2].map(|word| Split::new(words.at(1, word)));
    let digit = |word: &Split<'b>, values: usize| word.digit(0, bits_of(values - 1), values).shared();
    let (books, late_reach) = (matching.limits.book_count(), digit(&doubled, matching.rungs() + 1));
    let late_book =
        if matching.is_hurried() { digit(&head, books) } else { long_digit(&head, bits_of(books - 1), books).shared() };
    let (book, reach) = (late_book.wire(), late_reach.wire());

    let (asset, kind, late_kind) = (assets_of(&book), kinds_of(&book), kinds_of(&late_book));
    let (size, late_size) = (size_in(&head, &asset, &kind), size_in(&head, &assets_of(&late_book), &late_kind));

    // A book that is not listed leaves its bits in the size, which is then in no band.
    builder.stage("validity");
    let sizes = Matrix { matrix: Input::Sizes as usize, inner: books, cols: 2 };
    let sizes = late_book.map(&[matching.shape.lanes(), 2], sizes).shared();
    let [least, most] = [0, 1].map(|end| sizes.at(1, end));
    // Two words that are below 2^30 cannot add up to the band's width by way of p.
    let [is_within] = Split::new(Secret::stack(0, &[&late_size - least, most - &late_size])).reaches([0], 0..31);
    let is_read = Split::new(doubled.value() - late_reach.weigh(1, |reach| 2 * reach as i64)).at_most(0);
    let passed = (is_within.sum(0) + is_read + limit.at_most(PRICE_BOUND - 1) + &lanes.sound).shared();
    Orders { late_sells: sells(&late_kind), late_book, passed, book, reach, asset, kind, size, head, limit }
}

/// What is left of a head without the book that has these one-hots.
fn size_in<'b>(head: &Split<'b>, asset: &Secret<'b>, kind: &Secret<'b>) -> Secret<'b> {
    let book = kind.weigh(1, |kind| kind as i64) + asset.weigh(1, |asset| (asset * BOOKS_PER_ASSET) as i64);
    (head.value() - book * (1 << BOOK_AT)).scale(Word::ONE.div_2exp_u64(SIZE_AT as u64)).shared()
}

/// From `[lane, book]` to `[lane, asset, kind]`.
pub fn by_asset<'b>(book: &Secret<'b>) -> Secret<'b> {
    book.reshape(&[book.shape()[0], book.shape()[1] / BOOKS_PER_ASSET, BOOKS_PER_ASSET])
}

fn assets_of<'b>(book: &Secret<'b>) -> Secret<'b> {
    by_asset(book).sum(2).shared()
}

fn kinds_of<'b>(book: &Secret<'b>) -> Secret<'b> {
    by_asset(book).sum(1).shared()
}

/// Sums a last axis of kinds over those in which the trader sells.
pub fn sells<'b>(kind: &Secret<'b>) -> Secret<'b> {
    let last = kind.shape().len() - 1;
    kind.slice(last, BANDS..BOOKS_PER_ASSET).sum(last).shared()
}

/// The smallest and the largest size in each book.
pub fn publish(matching: &Matching, inputs: &mut Inputs) {
    let sizes = matching.limits.books().flat_map(|book| <[Lots; 2]>::from(matching.limits.sizes(book)));
    inputs.extend(Input::Sizes, sizes.map(|lots| Word::new(lots.0)));
}
