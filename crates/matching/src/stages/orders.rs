//! Reading each lane's order out of its packet, whatever words the trader sent.
//!
//! The head's digits always give some asset and kind, or none. What is left of the head is called the size, and may be
//! any word. The order is valid if that is in the book's band and the bound is a key.
//!
//! An invalid lane has no book. So it may hold garbage throughout, and still never moves another's rank.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Secret;
use qm_circuit::gadgets::{Split, not_negative};
use qm_market::{BANDS, BOOKS_PER_ASSET, Book, Lots, PRICE_BOUND};
use qm_primitives::Word;

use super::bits_of;
use super::lanes::{Lanes, deal};
use crate::packet::{ASSET_AT, KIND_AT, SIZE_AT};
use crate::{Matching, PACKET_WORDS};

/// Each lane's order. All but the first are early.
pub struct Orders<'b> {
    /// The same as `asset`, a round sooner. Public tables can be read with it.
    pub late_asset: Secret<'b>,
    /// One-hot, `[lane, asset]`.
    pub asset: Secret<'b>,
    /// One-hot, `[lane, kind]`.
    pub kind: Secret<'b>,
    /// One-hot, `[lane, book]`. All zero unless the order is valid, and so some rounds later than the others.
    pub book: Secret<'b>,
    pub sells: Secret<'b>,
    pub size: Secret<'b>,
    /// The limit, as a key.
    pub bound: Split<'b>,
    /// Whether the words are an order.
    pub valid: Secret<'b>,
}

pub fn decode<'b>(matching: &Matching, lanes: &Lanes<'b>, packets: &Secret<'b>) -> Orders<'b> {
    let (builder, count, assets) = (packets.builder(), matching.shape.lanes(), matching.assets());
    builder.stage("gather");
    let seated = lanes.to_seats(&deal(matching, packets, 1..PACKET_WORDS).wire()).wire();

    builder.stage("decode");
    let [head, bound] =
        [0, 1].map(|word| Split::new(lanes.to_lanes(&seated.slice(1, word..word + 1)).reshape(&[count])));
    let kind = head.digit(KIND_AT - 1, bits_of(BOOKS_PER_ASSET - 1), BOOKS_PER_ASSET).wire();
    let late_asset = head.digit(ASSET_AT - 1, bits_of(assets - 1), assets).shared();
    let asset = late_asset.wire();
    let fields = kind.weigh(1, |kind| (kind as i64) << KIND_AT) + asset.weigh(1, |asset| (asset as i64) << ASSET_AT);
    let size = (head.value() - fields).scale(Word::ONE.div_2exp_u64(SIZE_AT as u64)).shared();

    // An asset that is not listed leaves its bits in the size, which is then in no band.
    let [least, most] = [0, 1].map(|end| {
        kind.weigh(1, |kind| <[Lots; 2]>::from(matching.limits.sizes(Book::from_index(kind)))[end].0.into())
    });
    let size_bits = bits_of(matching.limits.bands[BANDS - 1].0 as usize);
    let is_near = Split::new(&size - least).at_most((1 << size_bits) - 1).wire();
    let in_band = is_near.times(&not_negative(most - &size, size_bits + 1).wire()).wire();
    let is_key = bound.at_most(PRICE_BOUND - 1).wire();
    let valid_kind = in_band.times_each(&is_key.times(&lanes.sound).wire().times_each(&kind).wire()).wire();

    let (book, valid) = (asset.outer(&valid_kind).wire(), valid_kind.sum(1).shared());
    let sells = kind.slice(1, BANDS..BOOKS_PER_ASSET).sum(1).shared();
    Orders { late_asset, asset, kind, book, sells, size, bound, valid }
}
