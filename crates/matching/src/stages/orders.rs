//! Reading each lane's order out of its packet, whatever words the trader sent.
//!
//! The head's digits always give some asset and kind, or none. What is left of the head is called the size, and may be
//! any word. The order is valid if that is in the book's band and the bound is a key.
//!
//! An invalid lane reaches no rung. So it may hold garbage throughout, and still never moves another's rank.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Secret;
use qm_circuit::gadgets::Split;
use qm_market::{BANDS, BOOKS_PER_ASSET, Book, Lots, PRICE_BOUND};
use qm_primitives::Word;

use super::bits_of;
use super::cash::passes;
use super::lanes::{Lanes, deal};
use crate::packet::{ASSET_AT, KIND_AT, SIZE_AT};
use crate::{Matching, PACKET_WORDS};

/// An order is put to this many tests, apart from those of its funds.
const TESTS: i64 = 4;

/// Each lane's order. All but the first two are early.
pub struct Orders<'b> {
    /// The same as `asset`, a round sooner. Public tables can be read with it.
    pub late_asset: Secret<'b>,
    /// Whether the words are an order, and the lane is not spoilt.
    pub valid: Secret<'b>,
    /// One-hot, `[lane, asset]`.
    pub asset: Secret<'b>,
    /// One-hot, `[lane, kind]`.
    pub kind: Secret<'b>,
    pub sells: Secret<'b>,
    pub size: Secret<'b>,
    /// The word that has the size, from bit [`SIZE_AT`] up.
    pub head: Split<'b>,
    /// The limit, as a key.
    pub bound: Split<'b>,
}

impl<'b> Orders<'b> {
    /// `kind` times the bound, a round before `kind` itself. Not early.
    pub fn bound_by_kind(&self) -> Secret<'b> {
        self.head.digit_times(KIND_AT - 1, bits_of(BOOKS_PER_ASSET - 1), BOOKS_PER_ASSET, &self.bound)
    }
}

pub fn decode<'b>(matching: &Matching, lanes: &Lanes<'b>, packets: &Secret<'b>) -> Orders<'b> {
    let (builder, count, assets) = (packets.builder(), matching.shape.lanes(), matching.assets());
    builder.stage("gather");
    let seated = lanes.to_seats(&deal(matching, packets, 1..PACKET_WORDS).wire()).wire();

    builder.stage("decode");
    let [head, bound] =
        [0, 1].map(|word| Split::new(lanes.offsets.to_lanes(&seated.slice(1, word..word + 1)).reshape(&[count])));
    let late_kind = head.digit(KIND_AT - 1, bits_of(BOOKS_PER_ASSET - 1), BOOKS_PER_ASSET).shared();
    let late_asset = head.digit(ASSET_AT - 1, bits_of(assets - 1), assets).shared();
    let (kind, asset) = (late_kind.wire(), late_asset.wire());
    let (size, late_size) = (size_in(head.value(), &asset, &kind), size_in(head.value(), &late_asset, &late_kind));
    let sells = kind.slice(1, BANDS..BOOKS_PER_ASSET).sum(1).shared();

    // An asset that is not listed leaves its bits in the size, which is then in no band.
    builder.stage("validity");
    let [least, most] = [0, 1].map(|end| {
        late_kind.weigh(1, |kind| <[Lots; 2]>::from(matching.limits.sizes(Book::from_index(kind)))[end].0.into())
    });
    // Two words that are below 2^30 cannot add up to the band's width by way of p.
    let [is_within] = Split::new(Secret::stack(0, &[&late_size - least, most - &late_size])).reaches([0], 0..31);
    let passed = is_within.sum(0) + bound.at_most(PRICE_BOUND - 1) + &lanes.sound;
    let valid = passes(&passed, TESTS + 1, |passed| passed == TESTS).shared();
    Orders { late_asset, valid, asset, kind, sells, size, head, bound }
}

/// What is left of a head without the fields that have these one-hots.
pub fn size_in<'b>(head: &Secret<'b>, asset: &Secret<'b>, kind: &Secret<'b>) -> Secret<'b> {
    (head - fields(asset, kind)).scale(Word::ONE.div_2exp_u64(SIZE_AT as u64)).shared()
}

/// From the one-hots to the part of a head that is not the size.
pub fn fields<'b>(asset: &Secret<'b>, kind: &Secret<'b>) -> Secret<'b> {
    kind.weigh(1, |kind| (kind as i64) << KIND_AT) + asset.weigh(1, |asset| (asset as i64) << ASSET_AT)
}
