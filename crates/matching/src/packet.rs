//! The three words that a trader sends in every slot.
//!
//! | word | holds |
//! | --- | --- |
//! | flag | a random non-square for an order, and a random square for cover |
//! | head | from the lowest bit: a guard, the band (2 bits), the side, a guard, the asset (5 bits), the size |
//! | bound | the limit as a [`key`] |
//!
//! Guards are zero. They let the circuit read the fields above them in one round.

use std::hint::black_box;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_circuit::kernel::quadratic_characters;
use qm_market::{Asset, BANDS, Book, Lots, MAX_ASSETS, Order, PRICE_BOUND, Price, Side};
use qm_primitives::{MODULUS, Word};
use subtle::{Choice, ConditionallySelectable, ConstantTimeGreater, ConstantTimeLess};

use crate::Matching;

/// The words in a packet.
pub const PACKET_WORDS: usize = 3;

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
